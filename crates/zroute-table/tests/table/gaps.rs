//! Lookups while an owner's rows have a change without an earlier one.

use std::sync::atomic::{AtomicBool, Ordering};

use zroute_table::{InstanceBuffer, LookupError, OwnerIndex, Reader, Row, Selection, State, Writer};

use crate::fixture::{add_owners, create_anonymous_table, create_row};

/// Checks that no call finds a route of `app`, and returns whether they are fresh.
fn is_empty_answer_fresh(reader: &Reader, app: &str) -> bool {
    let answer = reader.pick(app, 0);
    assert!(matches!(answer, Ok(None) | Err(LookupError::Stale(None))), "{answer:?}");
    let selected = reader.lookup_selected_into(app, &Selection::default(), 8, &mut InstanceBuffer::default());
    assert_eq!(
        [reader.lookup(app, 8).is_ok(), reader.get_app_stamp(app).is_ok(), selected.is_ok()],
        [answer.is_ok(); 3]
    );
    answer.is_ok()
}

/// Writes one row for each of `apps`, and deletes it in a gap.
fn remove_apps_in_gap(writer: &mut Writer, owner: OwnerIndex, apps: &[impl AsRef<str>]) {
    apps.iter().for_each(|app| writer.upsert_row(owner, &create_row(app.as_ref(), app.as_ref())));
    writer.commit();
    writer.set_owner_gap(owner, true);
    apps.iter().for_each(|app| writer.delete_row(owner, app.as_ref()));
    writer.commit();
    writer.renew_freshness();
}

fn close_gap(writer: &mut Writer, owner: OwnerIndex) {
    writer.set_owner_gap(owner, false);
    writer.release_closed_gaps();
    writer.renew_freshness();
}

#[test]
fn app_is_stale_until_the_gaps_of_all_its_owners_have_closed_also_across_a_restart() {
    let (mut writer, reader, owners) = create_anonymous_table(3, 1);
    writer.upsert_row(owners[2], &create_row("a", "unchanged"));
    remove_apps_in_gap(&mut writer, owners[0], &["web", "db"]);
    remove_apps_in_gap(&mut writer, owners[1], &["web"]);
    let mut writer = Writer::reopen_anonymous(writer).unwrap();
    writer.release_closed_gaps();
    let unchanged_stamp = reader.get_app_stamp("unchanged");
    let list_freshness = || ["web", "db", "absent"].map(|app| is_empty_answer_fresh(&reader, app));
    assert_eq!(list_freshness(), [false, false, true]);
    assert!(reader.list_apps().is_err() && !reader.are_rows_missing());
    for (owner, expected) in [(owners[0], [false, true, true]), (owners[1], [true; 3])] {
        let table_stamp = reader.get_table_stamp();
        close_gap(&mut writer, owner);
        assert_eq!(list_freshness(), expected);
        assert_ne!(reader.get_table_stamp(), table_stamp);
    }
    assert_eq!(reader.get_app_stamp("unchanged"), unchanged_stamp);
    assert_eq!(reader.list_apps(), Ok(vec!["unchanged".to_owned()]));
}

#[test]
fn missing_rows_and_gaps_are_independent() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    let list_freshness = || ["web", "absent"].map(|app| is_empty_answer_fresh(&reader, app));
    remove_apps_in_gap(&mut writer, owners[0], &["web"]);
    for are_missing in [true, false, true] {
        writer.set_rows_missing(are_missing);
        assert_eq!(list_freshness(), [false, !are_missing]);
    }
    close_gap(&mut writer, owners[0]);
    assert_eq!(list_freshness(), [false; 2]);
}

#[test]
fn update_in_a_gap_counts_as_a_removal_only_if_a_filter_can_lose_the_route() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    let row = create_row("a", "web");
    writer.set_owner_gap(owners[0], true);
    for (row, is_listed) in [(row, false), (Row { weight: 7, ..row }, false), (Row { metadata: b"x", ..row }, true)] {
        writer.upsert_row(owners[0], &row);
        writer.commit();
        assert_eq!(writer.get_gap_apps().contains("web"), is_listed);
        assert!(reader.pick("web", 0).unwrap().is_some() && reader.list_apps().is_ok());
    }
}

/// K1022.
#[test]
fn app_that_loses_a_startable_row_in_a_gap_is_stale_unless_the_row_has_started() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    for app in ["deleted", "started"] {
        writer.upsert_row(owners[0], &Row { state: State::Suspended, ..create_row(app, app) });
    }
    writer.commit();
    writer.set_owner_gap(owners[0], true);
    writer.delete_row(owners[0], "deleted");
    writer.upsert_row(owners[0], &create_row("started", "started"));
    writer.commit();
    let is_freshly_absent = |app| reader.pick_startable(app, app, &[]) == Ok(None);
    assert!(!is_empty_answer_fresh(&reader, "deleted"));
    assert_eq!(["deleted", "started"].map(is_freshly_absent), [false, true]);
    close_gap(&mut writer, owners[0]);
    assert!(is_freshly_absent("deleted"));
}

/// U25.
#[test]
fn only_the_apps_of_a_large_gap_are_stale_until_a_restart() {
    let (mut writer, reader, owners) = create_anonymous_table(2, 1);
    let apps = Vec::from_iter((0..20_000).map(|index| format!("app-{index}")));
    for batch in apps.chunks(1000) {
        remove_apps_in_gap(&mut writer, owners[0], batch);
    }
    remove_apps_in_gap(&mut writer, owners[1], &["web", "app-0"]);
    assert!(apps.iter().all(|app| reader.pick(app, 0).is_err()));
    let list_freshness = || ["app-0", "web", "absent"].map(|app| is_empty_answer_fresh(&reader, app));
    assert_eq!(list_freshness(), [false, false, true]);
    close_gap(&mut writer, owners[1]);
    assert_eq!(list_freshness(), [false, true, true]);
    remove_apps_in_gap(&mut writer, owners[1], &["web"]);
    close_gap(&mut writer, owners[0]);
    assert_eq!(list_freshness(), [true, false, true]);

    remove_apps_in_gap(&mut writer, owners[0], &apps[..5000]);
    let mut writer = Writer::reopen_anonymous(writer).unwrap();
    assert_eq!(list_freshness(), [false; 3]);
    owners.iter().for_each(|&owner| close_gap(&mut writer, owner));
    assert_eq!(list_freshness(), [true; 3]);
}

#[test]
fn removal_in_a_gap_needs_no_space() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    writer.upsert_row(owners[0], &create_row("a", "web"));
    writer.set_capacity_limit(Some(64 << 10));
    for index in 0.. {
        writer.commit();
        if writer.reserve(1, 64).is_err() {
            break;
        }
        writer.upsert_row(owners[0], &create_row(&index.to_string(), "filler"));
    }
    writer.set_owner_gap(owners[0], true);
    writer.delete_row(owners[0], "a");
    writer.commit();
    assert!(!is_empty_answer_fresh(&reader, "web"));
    close_gap(&mut writer, owners[0]);
    assert!(is_empty_answer_fresh(&reader, "web"));
}

#[test]
fn concurrent_lookups_get_no_fresh_empty_answer_while_stops_overtake_starts() {
    check_concurrent_lookups(0);
}

/// U25.
#[test]
fn concurrent_lookups_get_no_fresh_empty_answer_beside_a_large_gap() {
    check_concurrent_lookups(5000);
}

/// Lets stops overtake starts, while `other_app_count` apps are in the gap of another owner.
fn check_concurrent_lookups(other_app_count: usize) {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = Writer::create(directory.path().join("table")).unwrap();
    let (owners, reader) = (add_owners(&mut writer, 2, 1), writer.create_reader().unwrap());
    let owner = owners[0];
    writer.upsert_row(owner, &create_row("a", "web"));
    remove_apps_in_gap(
        &mut writer,
        owners[1],
        &Vec::from_iter((0..other_app_count).map(|index| format!("app-{index}"))),
    );
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                assert!(!matches!(reader.pick("web", 0), Ok(None) | Err(LookupError::Corrupt)));
                assert!(!matches!(reader.lookup("web", 8).as_deref(), Ok([]) | Err(LookupError::Corrupt)));
            }
        });
        for _ in 0..200_000 {
            writer.set_owner_gap(owner, true);
            writer.delete_row(owner, "a");
            writer.commit();
            writer.upsert_row(owner, &create_row("a", "web"));
            writer.commit();
            close_gap(&mut writer, owner);
        }
        is_finished.store(true, Ordering::Relaxed);
    });
}
