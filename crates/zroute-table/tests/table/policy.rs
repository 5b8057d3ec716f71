//! Allowed regions, named ports, spillover, splits, overdue servers and startable instances.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use zroute_table::{
    InstanceBuffer, LookupError, MetadataParts, OwnerIndex, OwnerVisibility, Reader, Route, Row, Selection, Split,
    State, Withdrawal, Writer,
};

use crate::fixture::{create_anonymous_table, create_row};

const REGION_NAMES: [&str; 4] = ["region-0", "region-1", "region-2", "region-3"];
const GRPC_PORT: u16 = 9000;

#[derive(Clone, Copy, Debug)]
struct TestRow {
    owner: usize,
    state: State,
    is_canary: bool,
    has_port: bool,
    weight: u16,
}

impl TestRow {
    fn new(owner: usize) -> Self {
        Self { owner, state: State::Running, is_canary: false, has_port: false, weight: 100 }
    }

    fn get_region(self) -> usize {
        self.owner % REGION_NAMES.len()
    }
}

/// Each row has its index as its ID. Owner `n` is in region `n % 4`.
fn create_table(owner_count: usize, rows: &[TestRow]) -> (Writer, Reader, Vec<OwnerIndex>) {
    let (mut writer, reader, owners) = create_anonymous_table(owner_count, REGION_NAMES.len());
    for (index, &TestRow { owner, state, is_canary, has_port, weight }) in rows.iter().enumerate() {
        let release = if is_canary { "v2" } else { "v1" };
        let mut metadata = postcard::to_stdvec(&BTreeMap::from([("release", release)])).unwrap();
        MetadataParts::append_trailer(&mut metadata, ["web.test"], has_port.then_some(("grpc", GRPC_PORT)));
        writer.upsert_row(
            owners[owner],
            &Row { state, weight, metadata: &metadata, ..create_row(&index.to_string(), "web") },
        );
    }
    writer.commit();
    (writer, reader, owners)
}

// A slow test outlasts the table's freshness.
fn pick_route(reader: &Reader, selection: Selection<'_>, random: u64, excluded: &[Route]) -> Option<Route> {
    reader.pick_selected("web", &selection, random, excluded).or_else(LookupError::into_last_known).unwrap()
}

fn pick_index(reader: &Reader, selection: Selection<'_>, random: u64) -> usize {
    pick_route(reader, selection, random, &[]).unwrap().id().parse().unwrap()
}

/// Returns the percentage of picks, and that of keys, whose row satisfies `is_counted`.
fn measure_percentages(reader: &Reader, selection: Selection<'_>, is_counted: impl Fn(usize) -> bool) -> [f64; 2] {
    const PICK_COUNT: u64 = 20_000;
    [false, true].map(|is_keyed| {
        let pick = |random: u64| match is_keyed {
            true => pick_index(reader, selection.with_key(&random.to_le_bytes()), 0),
            false => pick_index(reader, selection, random),
        };
        (0..PICK_COUNT).map(pick).filter(|&index| is_counted(index)).count() as f64 * 100.0 / PICK_COUNT as f64
    })
}

#[track_caller]
fn assert_near(percentages: [f64; 2], expected: f64) {
    let tolerance = 5.0 * (expected * (100.0 - expected) / 20_000.0).sqrt();
    assert!(
        percentages.iter().all(|found| (found - expected).abs() <= tolerance),
        "{percentages:?}, expected {expected}"
    );
}

#[test]
fn split_holds_wherever_the_canary_runs_and_whatever_its_weight() {
    for (canary_owner, row_count) in [(0, 3), (3, 3), (0, 200), (3, 200)] {
        let canary = TestRow { is_canary: true, weight: 1, ..TestRow::new(canary_owner) };
        let rows = Vec::from_iter([canary].into_iter().chain((1..row_count).map(|index| TestRow::new(1 + index % 2))));
        let (mut writer, reader, owners) = create_table(4, &rows);
        for percent in [0, 5, 100] {
            let selection = Selection::default().with_split("release", "v2", percent);
            assert_near(measure_percentages(&reader, selection, |index| index == 0), percent.into());
        }
        writer.set_owner_visibility(owners[canary_owner], OwnerVisibility::LastKnown);
        assert_near(
            measure_percentages(&reader, Selection::default().with_split("release", "v2", 50), |index| index == 0),
            0.0,
        );
    }
}

/// K1061.
#[test]
fn restricted_selection_keeps_its_side_and_has_no_fallback() {
    let canary = TestRow { is_canary: true, ..TestRow::new(2) };
    let (_writer, reader, _) = create_table(4, &[canary, TestRow::new(0)]);
    let (_canary_writer, canary_reader, _) = create_table(4, &[canary]);
    let selection = Selection::default().with_split("release", "v2", 50);
    for random in 0..200 {
        let (side, expected) = (selection.restrict_to_side("Web", random), pick_index(&reader, selection, random));
        assert_eq!(pick_index(&reader, side.with_key("web"), 0), expected);
        assert_eq!(pick_route(&canary_reader, side, random, &[]).is_some(), expected == 0);
    }
}

#[test]
fn key_stays_with_the_canary_while_its_share_rises() {
    let (_writer, reader, _) = create_table(4, &[TestRow { is_canary: true, ..TestRow::new(2) }, TestRow::new(0)]);
    for key in (0..500_u32).map(u32::to_le_bytes) {
        let pick =
            |percent| pick_index(&reader, Selection::default().with_key(&key).with_split("release", "v2", percent), 0);
        assert!([0, 5, 20, 50, 100].map(pick).is_sorted_by(|lower, higher| lower >= higher));
    }
    assert_eq!(Split::parse("image:app:v2:5"), Some(Split { key: "image", value: "app:v2", percent: 5 }));
    assert_eq!(["release:5", "release:v2:101", "release:v2:", "release:v2:-1"].map(Split::parse), [None; 4]);
}

#[test]
fn spillover_draws_by_weight_from_the_regions_that_reach_min_routes() {
    for remote_count in [3, 50, 2000] {
        let local = TestRow { weight: 1000, ..TestRow::new(0) };
        let remote = (0..remote_count).map(|index| TestRow { weight: 10, ..TestRow::new(1 + index % 5 * 4) });
        let rows = Vec::from_iter([local, TestRow::new(2)].into_iter().chain(remote));
        let (_writer, reader, _) = create_table(20, &rows);
        let measure = |min_routes, index| {
            measure_percentages(&reader, Selection::default().with_min_routes(min_routes), |found| found == index)
        };
        let pool_weight = 1000.0 + 10.0 * remote_count as f64;
        assert_near(measure(1, 0), 100.0);
        assert_near(measure(2, 0), 100_000.0 / pool_weight);
        assert_near(measure(remote_count + 1, 1), 0.0);
        assert_near(measure(remote_count + 2, 1), 10_000.0 / (pool_weight + 100.0));
    }
}

#[test]
fn tables_with_other_layouts_choose_the_same_instance_to_start() {
    let rows = Vec::from_iter((0..40).map(|owner| TestRow { state: State::Suspended, ..TestRow::new(owner) }));
    let (mut writer, reader, owners) = create_table(40, &rows);
    let directory = tempfile::tempdir().unwrap();
    let mut other = Writer::create(directory.path().join("table")).unwrap();
    let regions = REGION_NAMES.map(|name| other.add_region(name).unwrap());
    for index in (0..40).rev() {
        let owner = other.add_owner(&format!("node-{index}"), regions[index % 4]).unwrap();
        other.set_owner_visibility(owner, OwnerVisibility::Routable);
        other.upsert_row(owner, &Row { state: State::Suspended, ..create_row(&index.to_string(), "web") });
    }
    other.commit();
    other.renew_freshness();
    let pick = |reader: &Reader, key: &str| reader.pick_startable("WEB", key, &[]).unwrap().unwrap().id().to_owned();
    let keys = Vec::from_iter((0..100).map(|key| key.to_string()));
    let ids = Vec::from_iter(keys.iter().map(|key| pick(&reader, key)));
    assert!(keys.iter().map(|key| pick(&other.create_reader().unwrap(), key)).eq(ids.clone()));
    assert_eq!(BTreeSet::from_iter(&ids).len(), 10);
    assert_eq!((reader.pick("web", 0), reader.list_apps()), (Ok(None), Ok(Vec::new())));
    assert_eq!(reader.pick_startable("unknown", "", &[]), Ok(None));

    let index: usize = ids[0].parse().unwrap();
    writer.withdraw_row(owners[index], &ids[0], Withdrawal::Stop);
    writer.commit();
    assert_ne!(pick(&reader, &keys[0]), ids[0]);
}

#[test]
fn picks_with_a_policy_do_not_allocate() {
    let rows = Vec::from_iter((0..500).map(|index| TestRow {
        has_port: true,
        is_canary: index == 7,
        ..TestRow::new(index % 8)
    }));
    let (_writer, reader, _) = create_table(8, &rows);
    let selection = Selection::default().with_regions(&REGION_NAMES).with_port("grpc").with_min_routes(200);
    let selection = selection.with_split("release", "v2", 50).with_avoid_overdue();
    let pick_all = || {
        (0..100).for_each(|random| {
            _ = [selection, selection.with_key("a")].map(|selection| pick_index(&reader, selection, random))
        })
    };
    pick_all();
    assert_eq!(allocation_counter::measure(pick_all).count_total, 0);
}

fn generate_row(owner_count: usize) -> impl Strategy<Value = TestRow> {
    let state = prop_oneof![Just(State::Running), prop::sample::select(&State::ALL[..])];
    (0..owner_count, state, prop::bool::weighted(0.2), prop::bool::weighted(0.7), 1..200_u16)
        .prop_map(|(owner, state, is_canary, has_port, weight)| TestRow { owner, state, is_canary, has_port, weight })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn any_combination_returns_the_admitted_rows_in_the_order_of_pools_and_tiers(
        rows in prop_oneof![prop::collection::vec(generate_row(12), 0..12), prop::collection::vec(generate_row(12), 0..900)],
        (hidden_mask, overdue_mask) in (any::<[u16; 2]>().prop_map(|[left, right]| left & right), any::<u16>()),
        region_mask in prop::option::of(0..16_usize),
        percent in prop::option::of(prop::sample::select(&[0, 100][..])),
        min_routes in prop_oneof![Just(0), 0..8_usize, 0..300_usize],
        [has_port, avoid_overdue, startable, has_key] in any::<[bool; 4]>(),
    ) {
        let (mut writer, reader, owners) = create_table(12, &rows);
        for (index, &owner) in owners.iter().enumerate() {
            writer.set_owner_overdue(owner, overdue_mask >> index & 1 != 0);
            if hidden_mask >> index & 1 != 0 {
                writer.set_owner_visibility(owner, OwnerVisibility::Hidden);
            }
        }
        let is_allowed = |region: usize| region_mask.is_none_or(|mask| mask >> region & 1 != 0);
        let names = Vec::from_iter((0..4).rev().filter(|&region| is_allowed(region)).map(|region| REGION_NAMES[region]));
        let mut selection = Selection::default().with_min_routes(min_routes);
        selection.regions = region_mask.map(|_| &names[..]);
        selection.split = percent.map(|percent| Split { key: "release", value: "v2", percent });
        (selection.port, selection.key) = (has_port.then_some("GRPC"), has_key.then_some(&b"key"[..]));
        (selection.avoid_overdue, selection.startable) = (avoid_overdue, startable);

        // Returns the position of each admitted row in the expected order, in which equal positions are interchangeable.
        let list_positions = |excluded: &[Route]| {
            let mut admitted = BTreeMap::from_iter(rows.iter().copied().enumerate());
            admitted.retain(|index, row| {
                hidden_mask >> row.owner & 1 == 0
                    && is_allowed(row.get_region())
                    && (row.has_port || !has_port)
                    && (if startable { row.state.is_startable() } else { row.state == State::Running })
                    && excluded.iter().all(|route| route.id() != index.to_string())
            });
            let is_on_side = |row: &TestRow| percent.is_none_or(|percent| row.is_canary == (percent == 100));
            if admitted.values().any(is_on_side) {
                admitted.retain(|_, row| is_on_side(row));
            }
            let count_up_to = |region| admitted.values().filter(|row| row.get_region() <= region).count();
            let last_pooled_region = (0..4).find(|&region| count_up_to(region) >= min_routes).unwrap_or(3);
            BTreeMap::from_iter(admitted.iter().map(|(&index, row)| {
                let is_avoided = avoid_overdue && overdue_mask >> row.owner & 1 != 0;
                (index, (row.get_region().max(last_pooled_region), is_avoided, row.state == State::Suspended))
            }))
        };
        let expected_port = if has_port { GRPC_PORT } else { 8080 };
        let (positions, mut buffer) = (list_positions(&[]), InstanceBuffer::default());
        for limit in [3, usize::MAX] {
            reader.lookup_selected_into("web", &selection, limit, &mut buffer).or_else(LookupError::into_last_known).unwrap();
            let indexes = Vec::from_iter(buffer.iter().map(|instance| instance.id.parse::<usize>().unwrap()));
            let mut expected = Vec::from_iter(positions.values());
            expected.sort();
            expected.truncate(limit);
            prop_assert_eq!(Vec::from_iter(indexes.iter().map(|index| &positions[index])), expected);
            prop_assert_eq!(BTreeSet::from_iter(&indexes).len(), indexes.len());
            for (instance, row) in buffer.iter().zip(indexes.iter().map(|&index| rows[index])) {
                let expected = (expected_port, row.state, REGION_NAMES[row.get_region()]);
                prop_assert_eq!((instance.address.port(), instance.state, instance.region), expected);
            }
        }
        let mut excluded = Vec::new();
        for random in 0..6 {
            let (positions, route) = (list_positions(&excluded), pick_route(&reader, selection, random, &excluded));
            prop_assert_eq!(route.map(|route| &positions[&route.id().parse().unwrap()]), positions.values().min());
            if let Some(route) = route {
                let row = rows[route.id().parse::<usize>().unwrap()];
                let expected = (expected_port, row.state, REGION_NAMES[row.get_region()]);
                prop_assert_eq!((route.address.port(), route.state, route.region()), expected);
                excluded.push(route);
            }
        }
    }
}
