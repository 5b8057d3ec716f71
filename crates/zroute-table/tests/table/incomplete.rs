//! Lookups in a table with last known owners or missing rows.

use zroute_table::{InstanceBuffer, LookupError, OwnerIndex, OwnerVisibility, Query, Reader, Scope, Writer};

use crate::fixture::{create_anonymous_table, create_row};

/// Returns whether `result` is fresh, and its answer.
fn split_result<T>(result: Result<T, LookupError<T>>) -> (bool, T) {
    (result.is_ok(), result.or_else(LookupError::into_last_known).ok().unwrap())
}

/// Returns whether a lookup of `web` is fresh, and the sorted indexes of its distinct owners.
fn query_owners(reader: &Reader, scope: Scope<'_>) -> (bool, Vec<usize>) {
    let mut buffer = InstanceBuffer::default();
    let (is_fresh, ()) = split_result(reader.lookup_into("web", Query { scope, ..Query::default() }, &mut buffer));
    let mut owners: Vec<_> = buffer.iter().map(|instance| instance.node[5..].parse().unwrap()).collect();
    owners.sort_unstable();
    owners.dedup();
    (is_fresh, owners)
}

/// Owners 0 and 2 are in `region-0`, and owner 1 in `region-1`.
fn create_table(rows_per_owner: usize) -> (Writer, Reader, Vec<OwnerIndex>) {
    let (mut writer, reader, owners) = create_anonymous_table(3, 2);
    for &owner in &owners {
        (0..rows_per_owner).for_each(|id| writer.upsert_row(owner, &create_row(&id.to_string(), "web")));
    }
    writer.commit();
    (writer, reader, owners)
}

#[test]
fn every_call_gives_live_routes_then_last_known_ones_then_an_empty_answer() {
    const VISIBILITIES: [OwnerVisibility; 3] =
        [OwnerVisibility::Hidden, OwnerVisibility::LastKnown, OwnerVisibility::Routable];
    // The app is a list, or a branch.
    for rows_per_owner in [1, 100] {
        let (mut writer, reader, owners) = create_table(rows_per_owner);
        let mut previous_stamps = (0, 0);
        // A step that is coprime to the number of cases visits them all, through varied transitions.
        for case in (0..108).map(|step| step * 25 % 108) {
            let visibilities = [case % 3, case / 3 % 3, case / 9 % 3].map(|index| VISIBILITIES[index]);
            let (are_missing, is_renewed) = (case / 27 % 2 == 1, case < 54);
            owners.iter().zip(visibilities).for_each(|(&owner, value)| writer.set_owner_visibility(owner, value));
            writer.set_rows_missing(are_missing);
            if is_renewed {
                writer.renew_freshness()
            } else {
                writer.expire_freshness()
            }
            let get_expected = |scope: &[usize]| {
                let select =
                    |value| Vec::from_iter(scope.iter().copied().filter(|&owner| visibilities[owner] == value));
                match (select(OwnerVisibility::Routable), select(OwnerVisibility::LastKnown)) {
                    (live, _) if !live.is_empty() => (is_renewed, live),
                    (_, last_known) => (is_renewed && !are_missing && last_known.is_empty(), last_known),
                }
            };
            let (is_fresh, expected) = get_expected(&[0, 1, 2]);
            assert_eq!(query_owners(&reader, Scope::All), (is_fresh, expected.clone()), "case {case}");
            assert_eq!(query_owners(&reader, Scope::Region("region-0")), get_expected(&[0, 2]), "case {case}");
            assert_eq!(query_owners(&reader, Scope::Region("unknown")), get_expected(&[]), "case {case}");
            assert_eq!(split_result(reader.lookup("web", 0)), (is_fresh, vec![]));
            let (is_pick_fresh, route) = split_result(reader.pick("web", case as u64));
            assert_eq!((is_pick_fresh, route.is_some()), (is_fresh, !expected.is_empty()));
            assert!(route.is_none_or(|route| expected.contains(&route.node()[5..].parse().unwrap())));

            let is_absence_known = is_renewed && !are_missing;
            assert_eq!(split_result(reader.pick("other", 0)), (is_absence_known, None));
            assert_eq!(split_result(reader.get_app_stamp("other")), (is_absence_known, u64::from(are_missing)));
            assert_eq!(split_result(reader.list_apps()), (is_absence_known, vec!["web".to_owned()]));
            assert_eq!((reader.is_fresh(), reader.are_rows_missing()), (is_renewed, are_missing));
            let (app_stamp, table_stamp) = (reader.get_app_stamp("web"), reader.get_table_stamp());
            assert_eq!((app_stamp.is_ok(), table_stamp.is_ok()), (is_fresh, is_renewed));
            let stamps = (split_result(app_stamp).1, split_result(table_stamp).1);
            assert!(stamps.0 != previous_stamps.0 && stamps.1 != previous_stamps.1);
            previous_stamps = stamps;
        }
    }
}

#[test]
fn pick_next_continues_with_last_known_routes_after_the_live_ones() {
    let (mut writer, reader, owners) = create_table(1);
    writer.set_owner_visibility(owners[0], OwnerVisibility::LastKnown);
    writer.set_owner_visibility(owners[2], OwnerVisibility::Hidden);
    let live = reader.pick("web", 0).unwrap().unwrap();
    let (is_fresh, last_known) = split_result(reader.pick_next("web", 0, &[live]));
    assert_eq!((live.node(), is_fresh, last_known.unwrap().node()), ("node-1", false, "node-0"));
    assert_eq!(reader.pick_next("web", 0, &[live, last_known.unwrap()]), Ok(None));
    writer.set_rows_missing(true);
    assert_eq!(reader.pick_next("web", 0, &[live, last_known.unwrap()]), Err(LookupError::Stale(None)));
}
