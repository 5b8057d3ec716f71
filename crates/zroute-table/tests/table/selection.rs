//! Filters and the order by key.

use std::{
    collections::{BTreeMap, HashMap},
    thread,
};

use zroute_table::{
    InstanceBuffer, LookupError, OwnerIndex, OwnerVisibility, Reader, Route, Row, Selection, State, Writer,
};

use crate::fixture::{add_owners, create_anonymous_table, create_row};

/// Row `index` has the ID `iINDEX`, one of three weights and one of three releases.
fn write_rows(writer: &mut Writer, owners: &[OwnerIndex], indexes: impl Iterator<Item = usize>, state: State) {
    for index in indexes {
        let release = format!("v{}", index / 3 % 3);
        let metadata = postcard::to_stdvec(&BTreeMap::from([("a", "first"), ("release", &release)])).unwrap();
        let (id, weight) = (format!("i{index}"), get_weight(index));
        writer.reserve(1, 64).unwrap();
        let row = Row { weight, state, metadata: &metadata, ..create_row(&id, "web") };
        writer.upsert_row(owners[index % owners.len()], &row);
    }
    writer.commit();
}

fn get_weight(index: usize) -> u16 {
    [1, 2, 5][index % 3]
}

fn get_index(id: &str) -> usize {
    id[1..].parse().unwrap()
}

fn create_table(owner_count: usize, region_count: usize, row_count: usize) -> (Writer, Reader, Vec<OwnerIndex>) {
    let (mut writer, reader, owners) = create_anonymous_table(owner_count, region_count);
    write_rows(&mut writer, &owners, 0..row_count, State::Running);
    (writer, reader, owners)
}

// A slow test outlasts the table's freshness, so these two accept last known answers.
fn list_indexes(reader: &Reader, selection: Selection<'_>, limit: usize) -> Vec<usize> {
    let mut buffer = InstanceBuffer::default();
    reader.lookup_selected_into("web", &selection, limit, &mut buffer).or_else(LookupError::into_last_known).unwrap();
    buffer.iter().map(|instance| get_index(instance.id)).collect()
}

fn pick_route(reader: &Reader, selection: Selection<'_>, random: u64, excluded: &[Route]) -> Option<Route> {
    reader.pick_selected("web", &selection, random, excluded).or_else(LookupError::into_last_known).unwrap()
}

fn pick_indexes_by_key(reader: &Reader, selection: Selection<'_>, key_count: u64) -> Vec<usize> {
    let pick = |key: u64| pick_route(reader, selection.with_key(&key.to_le_bytes()), 0, &[]).unwrap();
    (0..key_count).map(|key| get_index(pick(key).id())).collect()
}

/// Owner and row counts that give a root record, a root list, mixed lists, many owners and large owners.
const SHAPES: [(usize, usize); 6] = [(1, 1), (4, 14), (40, 100), (7, 700), (700, 3000), (2, 3000)];

#[test]
fn filters_return_exactly_the_matching_rows_nearest_first() {
    for (owner_count, row_count) in SHAPES {
        let (mut writer, reader, owners) = create_table(owner_count, 2, row_count);
        let dead_owner = (owner_count > 3).then_some(3);
        dead_owner.inspect(|&owner| writer.set_owner_visibility(owners[owner], OwnerVisibility::Hidden));
        let get_region = |index: &usize| index % owner_count % 2;
        let check = |selection: Selection<'_>, matches: &dyn Fn(&usize) -> bool| {
            let expected = (0..row_count).filter(|index| Some(index % owner_count) != dead_owner).filter(matches);
            let expected: Vec<_> = expected.collect();
            for selection in [selection, selection.with_key("user")] {
                let mut indexes = list_indexes(&reader, selection, usize::MAX);
                assert!(indexes.is_sorted_by_key(get_region), "{selection:?}");
                indexes.sort_unstable();
                assert_eq!(indexes, expected, "{selection:?}");

                let mut limited = list_indexes(&reader, selection, 5);
                limited.sort_unstable();
                limited.dedup();
                assert_eq!(limited.len(), expected.len().min(5), "{selection:?}");
                assert!(limited.iter().all(|index| expected.contains(index)), "{selection:?}");

                let picked = pick_route(&reader, selection, 7, &[]).map(|route| get_index(route.id()));
                assert_eq!(picked.as_ref().map(get_region), expected.iter().map(get_region).min(), "{selection:?}");
                assert!(picked.is_none_or(|index| expected.contains(&index)), "{selection:?}");
            }
        };
        let (all, release) = (Selection::default(), [("release", "v1"), ("a", "first")]);
        check(all, &|_| true);
        check(all.with_region("REGION-1"), &|index| get_region(index) == 1);
        check(all.with_metadata(&release), &|index| index / 3 % 3 == 1);
        check(all.with_metadata(&release).with_region("region-1"), &|index| {
            index / 3 % 3 == 1 && get_region(index) == 1
        });
        for expected in [0, 3, 5, row_count - 1, row_count] {
            check(all.with_id(&format!("I{expected}")), &|&index| index == expected);
        }
        check(all.with_id("i0").with_metadata(&release), &|_| false);
        check(all.with_id(&"i".repeat(64)), &|_| false);
        check(all.with_region("absent"), &|_| false);
        for metadata in [("release", "V1"), ("release", "v"), ("release", ""), ("absent", ""), ("first", "release")] {
            check(all.with_metadata(&[metadata]), &|_| false);
        }
    }
}

/// Row `index` has the ID `iINDEX`, and its owner is one of `owner_count` in one region.
fn create_table_with_metadata(owner_count: usize, maps: &[BTreeMap<&str, String>]) -> (Writer, Reader) {
    let (mut writer, reader, owners) = create_anonymous_table(owner_count, 1);
    for (index, map) in maps.iter().enumerate() {
        let (id, metadata) = (format!("i{index}"), postcard::to_stdvec(map).unwrap());
        let metadata = if map.is_empty() { &[][..] } else { &metadata };
        writer.reserve(1, 64 + metadata.len()).unwrap();
        let row = Row { weight: get_weight(index), metadata, ..create_row(&id, "web") };
        writer.upsert_row(owners[index % owner_count], &row);
    }
    writer.commit();
    (writer, reader)
}

/// The values also occur in other values, under other keys and in IDs. Most rows have no template.
#[test]
fn filters_are_exact_for_metadata_of_any_length() {
    let values = ["", "1", "i1", "11", "111", "release", "v1-with-a-long-suffix", "v2-with-a-long-suffix"];
    let values = Vec::from_iter(values.map(String::from).into_iter().chain(["1".repeat(200)]));
    let create_map = |index: usize| {
        let hash = xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()).to_le_bytes().map(usize::from);
        let padding_length = if hash[0] < 32 { hash[1] * 14 } else { hash[1] % 40 };
        let entries = [
            ("a", values[hash[2] % values.len()].clone()),
            ("padding", format!("{index:x<padding_length$}")),
            ("release", values[hash[3] % values.len()].clone()),
        ];
        BTreeMap::from_iter(entries.into_iter().zip(&hash[4..]).filter(|(_, byte)| **byte > 50).map(|(entry, _)| entry))
    };
    for (owner_count, row_count) in SHAPES {
        let maps = Vec::from_iter((0..row_count).map(create_map));
        let (_writer, reader) = create_table_with_metadata(owner_count, &maps);
        let check = |selection: Selection<'_>, matches: &dyn Fn(usize) -> bool| {
            for selection in [selection, selection.with_key("user")] {
                let mut indexes = list_indexes(&reader, selection, usize::MAX);
                indexes.sort_unstable();
                assert_eq!(indexes, Vec::from_iter((0..row_count).filter(|&index| matches(index))), "{selection:?}");
            }
        };
        let has_entry = |index: usize, key, value| maps[index].get(key) == Some(value);
        let all = Selection::default();
        for value in &values {
            check(all.with_metadata(&[("release", value)]), &|index| has_entry(index, "release", value));
            check(all.with_metadata(&[("a", "11"), ("release", value)]), &|index| {
                has_entry(index, "a", &values[3]) && has_entry(index, "release", value)
            });
            for (percent, is_chosen_side) in [(100, true), (0, false)] {
                let is_chosen = |index| has_entry(index, "release", value) == is_chosen_side;
                let has_chosen_row = (0..row_count).any(is_chosen);
                check(all.with_split("release", value, percent), &|index| is_chosen(index) == has_chosen_row);
            }
        }
    }
}

/// So few rows match that sampling seldom finds one. Owner 0 has one of them, and owner 1 has the others.
#[test]
fn picks_follow_the_weights_of_rare_rows() {
    const PICK_COUNT: u64 = 4000;
    let rare_indexes = [0, 1, 3, 5];
    let get_release = |index| if rare_indexes.contains(&index) { "v2" } else { "v1" };
    let maps = Vec::from_iter((0..1100).map(|index| BTreeMap::from([("release", get_release(index).into())])));
    let (_writer, reader) = create_table_with_metadata(2, &maps);
    let (selection, mut counts) = (Selection::default().with_metadata(&[("release", "v2")]), [0.0; 6]);
    for random in 0..PICK_COUNT {
        counts[get_index(pick_route(&reader, selection, random, &[]).unwrap().id())] += 1.0;
    }
    let total_weight = f64::from(rare_indexes.map(get_weight).iter().sum::<u16>());
    for index in rare_indexes {
        let expected = PICK_COUNT as f64 * f64::from(get_weight(index)) / total_weight;
        assert!((counts[index] - expected).abs() < 7.0 * expected.sqrt(), "row {index}: {counts:?}");
    }
}

#[test]
fn limits_and_retries_follow_one_order_for_a_key() {
    for (owner_count, row_count) in SHAPES {
        let (_writer, reader, _) = create_table(owner_count, 1, row_count);
        let selections = [Selection::default(), Selection::default().with_metadata(&[("release", "v2")])];
        for selection in ["a", "b", "c", "d"].iter().flat_map(|key| selections.map(|selection| selection.with_key(key)))
        {
            let order = list_indexes(&reader, selection, usize::MAX);
            assert_eq!(list_indexes(&reader, selection, 8), order[..order.len().min(8)]);

            let mut failed = Vec::new();
            while failed.len() < 20
                && let Some(route) = pick_route(&reader, selection, failed.len() as u64, &failed)
            {
                failed.push(route);
            }
            assert!(failed.iter().map(|route| get_index(route.id())).eq(order.iter().copied().take(20)));
        }
    }
}

#[test]
fn order_of_up_to_256_admitted_rows_does_not_depend_on_rejected_rows() {
    for (owner_count, row_count) in [(4, 14), (40, 100), (7, 700), (700, 765), (2, 765)] {
        let (_writer, reader, _) = create_table(owner_count, 1, row_count);
        let (mut writer, admitted_reader, owners) = create_table(owner_count, 1, 0);
        write_rows(&mut writer, &owners, (0..row_count).filter(|index| index / 3 % 3 == 2), State::Running);
        for key in (0..50_u64).map(u64::to_le_bytes) {
            let selection = Selection::default().with_key(&key);
            let filtered = list_indexes(&reader, selection.with_metadata(&[("release", "v2")]), 8);
            assert_eq!(filtered, list_indexes(&admitted_reader, selection, 8));
        }
    }
}

#[test]
fn over_1024_admitted_rows_keep_the_unfiltered_order() {
    for owner_count in [2, 700] {
        let (_writer, reader, _) = create_table(owner_count, 1, 3300);
        for key in ["a", "b", "c", "d"] {
            let selection = Selection::default().with_key(key);
            let order = list_indexes(&reader, selection, usize::MAX).into_iter();
            let expected: Vec<_> = order.filter(|index| index / 3 % 3 == 2).take(8).collect();
            assert_eq!(list_indexes(&reader, selection.with_metadata(&[("release", "v2")]), 8), expected);
        }
    }
}

#[test]
fn rejected_row_moves_no_more_keys_than_an_admitted_one_among_many_admitted_rows() {
    const KEY_COUNT: u64 = 5000;
    let (mut writer, reader, owners) = create_table(400, 1, 0);
    let is_admitted = |index: &usize| index / 3 % 3 == 2;
    write_rows(&mut writer, &owners, (0..3300).filter(is_admitted), State::Running);
    let selection = Selection::default().with_metadata(&[("release", "v2")]);
    let before = pick_indexes_by_key(&reader, selection, KEY_COUNT);
    // The rejected rows have 2% of the weight of the 1,098 admitted ones.
    write_rows(&mut writer, &owners, (0..33).filter(|index| !is_admitted(index)), State::Running);
    let after = pick_indexes_by_key(&reader, selection, KEY_COUNT);
    let moved_count = before.iter().zip(&after).filter(|(before, after)| before != after).count();
    assert!(moved_count as f64 <= 2.0 * 0.02 * KEY_COUNT as f64, "{moved_count} keys moved");
}

#[test]
fn order_does_not_depend_on_the_table_that_holds_the_rows() {
    for (owner_count, row_count) in SHAPES {
        let (_writer, reader, _) = create_table(owner_count, 1, row_count);
        // The other table has other owner indexes, another history, and rows of a dead owner.
        let mut writer = Writer::create_anonymous().unwrap();
        let region = writer.add_region("region-0").unwrap();
        let dead_owner = writer.add_owner("dead", region).unwrap();
        write_rows(&mut writer, &[dead_owner], 0..2000, State::Running);
        let owners = add_owners(&mut writer, owner_count, 1);
        write_rows(&mut writer, &owners, (0..2 * row_count).rev(), State::Running);
        write_rows(&mut writer, &owners, row_count..2 * row_count, State::Stopped);
        let other_reader = writer.create_reader().unwrap();
        let pick = |reader| pick_indexes_by_key(reader, Selection::default(), 200);
        assert_eq!(pick(&reader), pick(&other_reader));
    }
}

/// An upgrade must not move keys, and agents of two releases must agree.
#[test]
fn order_is_that_of_earlier_releases() {
    let pick = |row_count| pick_indexes_by_key(&create_table(10, 1, row_count).1, Selection::default(), 8);
    assert_eq!(
        [pick(100), pick(600), pick(2000)],
        [
            [63, 68, 41, 8, 54, 62, 77, 95],
            [148, 588, 426, 110, 560, 419, 314, 95],
            [677, 1059, 1886, 242, 1133, 839, 974, 140]
        ]
    );
}

#[test]
fn picks_follow_the_weights_of_the_matching_rows() {
    const PICK_COUNT: u64 = 30_000;
    // The owners' total weights differ, because the owner count is a multiple of the number of weights.
    for (owner_count, row_count) in [(3, 18), (30, 630), (60, 1800)] {
        let (_writer, reader, _) = create_table(owner_count, 1, row_count);
        let selection = Selection::default().with_metadata(&[("release", "v1")]);
        let pick_randomly = |random| get_index(pick_route(&reader, selection, random, &[]).unwrap().id());
        for picks in [pick_indexes_by_key(&reader, selection, PICK_COUNT), (0..PICK_COUNT).map(pick_randomly).collect()]
        {
            let mut counts = HashMap::<usize, f64>::new();
            picks.into_iter().for_each(|index| *counts.entry(index).or_default() += 1.0);
            let matching: Vec<_> = (0..row_count).filter(|index| index / 3 % 3 == 1).collect();
            let total_weight: f64 = matching.iter().map(|&index| f64::from(get_weight(index))).sum();
            let compute_term = |index: &usize| {
                let expected = PICK_COUNT as f64 * f64::from(get_weight(*index)) / total_weight;
                (counts.get(index).unwrap_or(&0.0) - expected).powi(2) / expected
            };
            let (chi_square, degrees) = (matching.iter().map(compute_term).sum::<f64>(), matching.len() as f64 - 1.0);
            assert!(chi_square < degrees + 10.0 * degrees.sqrt() + 20.0, "{row_count} rows: chi-square {chi_square}");
        }
    }
}

#[test]
fn stopping_instances_moves_few_keys() {
    const KEY_COUNT: u64 = 20_000;
    // The last element bounds the moved keys, as a multiple of those that the stopped instances had.
    for (owner_count, row_count, max_factor) in [(2, 10, 1.0), (16, 256, 1.0), (30, 900, 3.2), (100, 3000, 2.1)] {
        let (mut writer, reader, owners) = create_table(owner_count, 1, row_count);
        let before = pick_indexes_by_key(&reader, Selection::default(), KEY_COUNT);
        let stopped = 0..row_count.div_ceil(50);
        write_rows(&mut writer, &owners, stopped.clone(), State::Stopped);
        let after = pick_indexes_by_key(&reader, Selection::default(), KEY_COUNT);
        let moved_count = before.iter().zip(&after).filter(|(before, after)| before != after).count();
        let min_count = before.iter().filter(|index| stopped.contains(index)).count();
        println!("{row_count} rows: {moved_count} keys moved, at least {min_count} had to");
        assert!(min_count > 0 && moved_count as f64 <= max_factor * min_count as f64);

        write_rows(&mut writer, &owners, stopped, State::Running);
        assert_eq!(pick_indexes_by_key(&reader, Selection::default(), KEY_COUNT), before);
    }
}

#[test]
#[allow(clippy::result_large_err, reason = "the closure returns the result of a pick")]
fn selection_without_a_live_match_returns_last_known_routes_as_stale() {
    let (mut writer, reader, owners) = create_table(2, 1, 4);
    writer.set_owner_visibility(owners[1], OwnerVisibility::LastKnown);
    writer.renew_freshness();
    let pick = |selection: Selection<'_>| reader.pick_selected("web", &selection, 0, &[]);
    let (all, mut buffer) = (Selection::default().with_key("user"), InstanceBuffer::default());
    assert_eq!(pick(all).unwrap().unwrap().node(), "node-0");
    assert_eq!(pick(all.with_id("i9")), Ok(None));
    for selection in [all.with_id("i3"), all.with_metadata(&[("release", "v1")])] {
        assert!(matches!(pick(selection), Err(LookupError::Stale(Some(route))) if route.id() == "i3"));
        assert_eq!(reader.lookup_selected_into("web", &selection, 8, &mut buffer), Err(LookupError::Stale(())));
        assert!(buffer.iter().map(|instance| instance.id).eq(["i3"]));
    }
    writer.set_rows_missing(true);
    assert_eq!(pick(all.with_id("i9")), Err(LookupError::Stale(None)));
}

#[test]
fn large_app_costs_a_small_part_of_its_rows() {
    let mut buffer = InstanceBuffer::default();
    let mut fits_budget = |reader: &Reader, selection: Selection<'_>, max_visit_count| {
        let result = reader.try_lookup_selected_into("web", &selection, 1, max_visit_count, &mut buffer);
        assert_eq!(buffer.len(), usize::from(result.is_some()));
        result.is_some()
    };
    let (all, release) = (Selection::default(), [("release", "v1")]);
    let (_writer, reader, _) = create_table(1000, 1, 100_000);
    assert!(fits_budget(&reader, all.with_key("user"), 1100));
    assert!(fits_budget(&reader, all.with_key("user").with_metadata(&release), 4000));
    assert!(!fits_budget(&reader, all.with_metadata(&[("release", "absent")]), 50_000));

    let (_writer, reader, _) = create_table(1, 1, 100_000);
    assert!(fits_budget(&reader, all.with_id("i77777"), 50));
    assert!(!fits_budget(&reader, all.with_key("user"), 50_000));
}

#[test]
fn repeated_picks_do_not_allocate() {
    let (_writer, reader, _) = create_table(100, 1, 3000);
    let selection = Selection::default().with_metadata(&[("release", "v1")]);
    let pick = || [selection, selection.with_key("user")].map(|selection| pick_route(&reader, selection, 1, &[]));
    let expected = pick();
    assert_eq!(allocation_counter::measure(|| assert_eq!(pick(), expected)).count_total, 0);
}

#[test]
fn answers_do_not_change_while_the_writer_reuses_their_memory() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = Writer::create(directory.path().join("table")).unwrap();
    let owners = add_owners(&mut writer, 3, 1);
    write_rows(&mut writer, &owners, 0..3000, State::Running);
    let (reader, selection) = (writer.create_reader().unwrap(), Selection::default().with_key("user"));
    let list_all = || {
        let filtered = [selection.with_metadata(&[("release", "v1")]), selection.with_id("i7")];
        [selection, filtered[0], filtered[1]].map(|selection| list_indexes(&reader, selection, 8))
    };
    let expected = list_all();
    thread::scope(|scope| {
        let writing = scope.spawn(|| {
            for start in (0..3000).step_by(100).cycle().take(10_000) {
                write_rows(&mut writer, &owners, start..start + 100, State::Running);
            }
        });
        while !writing.is_finished() {
            assert_eq!(list_all(), expected);
        }
    });
}

#[test]
fn order_of_the_rows_with_one_id_does_not_depend_on_other_rows() {
    let (mut writer, reader, owners) = create_table(5, 1, 0);
    owners[..4].iter().for_each(|&owner| write_rows(&mut writer, &[owner], 9000..9001, State::Running));
    let list_nodes = |selection: Selection<'_>| {
        let mut buffer = InstanceBuffer::default();
        let result = reader.lookup_selected_into("web", &selection, usize::MAX, &mut buffer);
        result.or_else(LookupError::into_last_known).unwrap();
        Vec::from_iter(buffer.iter().filter(|instance| instance.id == "i9000").map(|instance| instance.node.to_owned()))
    };
    let list_orders = |selection: Selection<'_>| {
        Vec::from_iter((0..50_u64).map(|key| list_nodes(selection.with_key(&key.to_le_bytes()))))
    };
    let expected = list_orders(Selection::default());
    write_rows(&mut writer, &owners, 0..2000, State::Running);
    assert_eq!(list_orders(Selection::default().with_id("i9000")), expected);
}

#[test]
fn route_of_another_table_excludes_the_instance_of_its_node() {
    let create_reader = |nodes: &[&str]| {
        let mut writer = Writer::create_anonymous().unwrap();
        let region = writer.add_region("nrt").unwrap();
        for node in nodes {
            let owner = writer.add_owner(node, region).unwrap();
            writer.set_owner_visibility(owner, OwnerVisibility::Routable);
            write_rows(&mut writer, &[owner], 0..1, State::Running);
        }
        writer.create_reader().unwrap()
    };
    let excluded = [pick_route(&create_reader(&["failed"]), Selection::default(), 0, &[]).unwrap()];
    for reader in [create_reader(&["healthy", "failed"]), create_reader(&["healthy"])] {
        for selection in [Selection::default(), Selection::default().with_key("user")] {
            assert_eq!(pick_route(&reader, selection, 0, &excluded).unwrap().node(), "healthy");
        }
    }
}
