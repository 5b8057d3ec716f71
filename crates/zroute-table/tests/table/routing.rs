//! The distribution and order of answers, and the cost of lookups in allocations.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use zroute_table::{
    InstanceBuffer, LookupError, Order, OwnerIndex, OwnerVisibility, Query, Reader, Route, Row, Writer,
};

use crate::fixture::{create_anonymous_table, create_row};

/// Gives the app `web` instances with weights from 1 to 7, in turn on each of `owners`.
fn add_instances(writer: &mut Writer, owners: &[OwnerIndex], count: usize) {
    for (index, &owner) in owners.iter().cycle().take(count).enumerate() {
        writer.upsert_row(owner, &Row { weight: 1 + index as u16 % 7, ..create_row(&index.to_string(), "web") });
    }
    writer.commit();
}

fn list_routes(reader: &Reader) -> Vec<Route> {
    let instances = reader.lookup("web", usize::MAX).or_else(LookupError::into_last_known).unwrap();
    instances.into_iter().map(|instance| instance.route).collect()
}

fn list_ids(reader: &Reader, limit: usize, order: Order) -> BTreeSet<String> {
    let mut buffer = InstanceBuffer::default();
    let query = Query { limit, order, ..Query::default() };
    reader.lookup_into("web", query, &mut buffer).or_else(LookupError::into_last_known).unwrap();
    buffer.iter().map(|instance| instance.id.to_owned()).collect()
}

#[test]
fn picks_are_in_proportion_to_weight_among_eligible_instances() {
    const PICK_COUNT: u64 = 200_000;
    // Owners, instances, and the interval of routable owners: a list, a trie of one owner, and tries of many.
    for (owner_count, instance_count, interval) in [(3, 9, 2), (1, 300, 1), (100, 400, 1), (100, 900, 25), (6, 900, 5)]
    {
        for excluded_count in [0, 3] {
            let (mut writer, reader, owners) = create_anonymous_table(owner_count, 1);
            add_instances(&mut writer, &owners, instance_count);
            owners.iter().for_each(|&owner| {
                writer.set_owner_visibility(
                    owner,
                    if owner.0 % interval == 0 { OwnerVisibility::Routable } else { OwnerVisibility::Hidden },
                )
            });
            let mut routes = list_routes(&reader);
            routes.sort_by(|left, right| left.id().cmp(right.id()));
            let (excluded, eligible) = routes.split_at(excluded_count);
            let mut counts: HashMap<_, _> = eligible.iter().map(|route| (route.id(), 0.0)).collect();
            for random in 0..PICK_COUNT {
                let route = reader.pick_next("web", random, excluded).or_else(LookupError::into_last_known);
                *counts.get_mut(route.unwrap().unwrap().id()).expect("picked an ineligible instance") += 1.0;
            }
            let total_weight: f64 = eligible.iter().map(|route| f64::from(route.weight)).sum();
            for route in eligible {
                let (count, expected) =
                    (counts[route.id()], PICK_COUNT as f64 * f64::from(route.weight) / total_weight);
                assert!(
                    (count - expected).abs() < 5.0 * expected.sqrt(),
                    "{route:?}: {count} picks, expected {expected}"
                );
            }
        }
    }
}

#[test]
fn random_order_starts_at_every_instance() {
    for (owner_count, instance_count) in [(1, 5), (3, 9), (1, 200), (40, 200)] {
        let (mut writer, reader, owners) = create_anonymous_table(owner_count, 1);
        add_instances(&mut writer, &owners, instance_count);
        let first_ids: BTreeSet<_> = (0..30_000).flat_map(|_| list_ids(&reader, 1, Order::Random)).collect();
        assert_eq!(first_ids.len(), instance_count);
    }
}

/// K1128.
#[test]
fn stable_subset_has_each_owner_in_proportion_to_its_instances() {
    let (mut writer, reader, owners) = create_anonymous_table(2, 1);
    let owner_cycle = Vec::from_iter((0..20).map(|index| owners[usize::from(index > 0)]));
    add_instances(&mut writer, &owner_cycle, 400);
    for (limit, prefix_length, expected_count) in [(2, 2, 1), (80, 80, 4), (400, 80, 4), (400, 400, 20)] {
        let mut buffer = InstanceBuffer::default();
        reader.lookup_into("web", Query { limit, order: Order::Stable, ..Query::default() }, &mut buffer).unwrap();
        let ids = Vec::from_iter(buffer.iter().map(|instance| instance.id.to_owned()));
        let is_of_small_owner = |id: &&String| id.parse::<usize>().unwrap() % 20 == 0;
        assert_eq!(ids[..prefix_length].iter().filter(is_of_small_owner).count(), expected_count, "limit {limit}");
    }
}

#[test]
fn stable_subset_rarely_changes_when_other_instances_leave() {
    for owner_count in [1, 200] {
        let (mut writer, reader, owners) = create_anonymous_table(owner_count, 1);
        add_instances(&mut writer, &owners, 1000);
        let subset = list_ids(&reader, 8, Order::Stable);
        let mut changed_count = 0;
        for (index, &owner) in owners.iter().cycle().take(400).enumerate() {
            if !subset.contains(&index.to_string()) {
                writer.delete_row(owner, &index.to_string());
                writer.commit();
                changed_count += usize::from(list_ids(&reader, 8, Order::Stable) != subset);
            }
        }
        assert!(changed_count < 40, "the subset differed after {changed_count} of 400 deletes on {owner_count} owners");
    }
}

#[test]
fn pick_and_lookup_into_a_used_buffer_do_not_allocate() {
    let (mut writer, reader, owners) = create_anonymous_table(100, 3);
    add_instances(&mut writer, &owners, 5000);
    let (excluded, mut buffer) = (list_routes(&reader), InstanceBuffer::default());
    let _ = reader.lookup_into("web", Query::default(), &mut buffer);
    let allocations = allocation_counter::measure(|| {
        for random in 0..100 {
            let _ = (reader.pick("WEB", random), reader.pick_next("web", random, &excluded[..4]), reader.pick("x", 0));
            let _ = reader.lookup_into("web", Query { limit: 50, ..Query::default() }, &mut buffer);
        }
    });
    assert_eq!((allocations.count_total, buffer.len()), (0, 50));
}

#[test]
fn apps_with_equal_hashes_stay_apart() {
    // Among this many names, about ten pairs have the same 32-bit hash.
    let apps: Vec<_> = (0..300_000).map(|index| format!("app-{index}")).collect();
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    apps.iter().for_each(|app| writer.upsert_row(owners[0], &create_row(app, app)));
    writer.commit();
    apps.iter().step_by(2).for_each(|app| writer.delete_row(owners[0], app));
    writer.commit();
    for (index, app) in apps.iter().enumerate() {
        let route = reader.pick(app, 0).or_else(LookupError::into_last_known).unwrap();
        assert_eq!(route.as_ref().map(Route::id), (index % 2 == 1).then_some(&**app));
    }
}

#[test]
fn app_stamp_ignores_other_apps() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    add_instances(&mut writer, &owners, 3);
    let get_stamps = || {
        [reader.get_app_stamp("web"), reader.get_table_stamp()].map(|stamp| stamp.or_else(LookupError::into_last_known))
    };
    let before = get_stamps();
    writer.upsert_row(owners[0], &create_row("other", "other"));
    writer.commit();
    assert_eq!(get_stamps()[0], before[0]);
    assert_ne!(get_stamps()[1], before[1]);
}

#[test]
fn metadata_decodes_to_the_map_that_was_stored() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    for map in [BTreeMap::from([("release", "v42"), ("zone", "é")]), BTreeMap::new()] {
        let metadata = if map.is_empty() { vec![] } else { postcard::to_stdvec(&map).unwrap() };
        writer.upsert_row(owners[0], &Row { metadata: &metadata, ..create_row("a", "web") });
        writer.commit();
        assert_eq!(reader.lookup("web", 1).or_else(LookupError::into_last_known).unwrap()[0].decode_metadata(), map);
    }
}

#[test]
fn reader_and_writer_can_move_between_threads() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    std::thread::spawn(move || add_instances(&mut writer, &owners, 3)).join().unwrap();
    std::thread::scope(|scope| scope.spawn(|| assert_eq!(list_routes(&reader).len(), 3)).join()).unwrap();
}
