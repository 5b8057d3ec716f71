use std::net::{IpAddr, SocketAddr};

use proptest::prelude::*;
use zroute_table::State;

use super::ring::BLOCK_BYTES;
use super::*;
use crate::data::change::Change;
use crate::data::replica::Replica;
use crate::data::store::Store;
use crate::fixture::{FIRST_VERSION, Fixture, WRITER, create_changes, create_writer_record};
use crate::replicas::create_private_table;

const OTHER: OwnerIndex = OwnerIndex(1);

fn create_row(id: &str, version: u64) -> Row<'_> {
    let (address, state, standing) = (([10, 0, 0, 1], 80).into(), State::Running, Standing::Current);
    let (metadata, health) = (&[], &[]);
    Row { id, app: "web", address, state, weight: 1, metadata, health, version, writer_id: 0, standing, checksum: 0 }
}

fn create_recorder(block_count: usize) -> (ChangeRecorder, Writer) {
    let mut table = Writer::create_anonymous().unwrap();
    let region = table.add_region("nrt").unwrap();
    let [own_index, _] = ["nrt-1", "nrt-2"].map(|node| table.add_owner(node, region).unwrap());
    let mut recorder = ChangeRecorder::new(own_index, [block_count * BLOCK_BYTES; 2], 1, false);
    recorder.renew_budget();
    (recorder, table)
}

fn record_inserts(recorder: &mut ChangeRecorder, table: &Writer, versions: std::ops::Range<u64>) {
    let id = NodeId::from_name("nrt-2");
    recorder.begin_transaction(OTHER, id, Some(&"deploy".parse().unwrap()), versions.clone().count());
    versions.for_each(|version| {
        recorder.record_change(table, table.find_row(OTHER, "a"), "a", Some(&create_row("a", version)))
    });
    recorder.end_transaction(OTHER, id, || false);
}

/// Returns the version of each change of the actor `deploy`, and 0 for each gap.
fn list_versions(recorder: &ChangeRecorder) -> Vec<u64> {
    let blocks = recorder.share_other_records();
    let get_version = |entry| match entry {
        HistoryEntry::Change(HistoryChange { version: Some(version), actor: Some("deploy"), .. }) => version,
        HistoryEntry::Gap { .. } => 0,
        entry => panic!("unexpected {entry:?}"),
    };
    blocks.iter().flat_map(|block| HistoryEntries::new(block)).map(get_version).collect()
}

#[test]
fn every_missing_change_is_marked_by_a_gap_and_the_memory_is_bounded() {
    let ((mut recorder, table), mut next_version) = (create_recorder(4), 1);
    for change_count in [10, 2000, 2000, 2000, 50_000, 1, 50_000] {
        recorder.renew_budget();
        record_inserts(&mut recorder, &table, next_version..next_version + change_count);
        next_version += change_count;
        let versions = [vec![u64::MAX], list_versions(&recorder), vec![next_version]].concat();
        for &[previous, next] in versions.array_windows() {
            assert!(previous == 0 || next == 0 || next == previous.wrapping_add(1).max(1), "{previous} and {next}");
        }
        assert_eq!(versions.contains(&0), next_version > 5000, "up to version {next_version}");
        assert_eq!(versions.contains(&(next_version - 1)), change_count < 50_000);
        assert!(recorder.share_other_records().iter().map(|block| block.len()).sum::<usize>() <= 4 * BLOCK_BYTES + 32);
    }
}

#[test]
fn merge_or_overtaken_transaction_without_an_effect_leaves_a_gap() {
    let (mut recorder, table) = create_recorder(4);
    recorder.end_catch_up(&table, OTHER, false);
    for is_overtaken in [false, true] {
        recorder.begin_transaction(OTHER, NodeId(1), None, 1);
        recorder.end_transaction(OTHER, NodeId(1), || is_overtaken);
    }
    recorder.end_catch_up(&table, OTHER, true);
    assert_eq!(list_versions(&recorder), [0, 0]);
}

type Fields = (IpAddr, (u16, u16, u64), usize, String, Vec<u8>, Vec<u8>);

fn generate_fields() -> impl Strategy<Value = Option<Fields>> {
    let (ip, bytes) = (prop_oneof![Just([1; 4].into()), any::<IpAddr>()], || prop::collection::vec(0..2u8, 0..3));
    prop::option::of((ip, any::<(u16, u16, u64)>(), 0..State::ALL.len(), "[ab]{1,2}", bytes(), bytes()))
}

fn convert_fields((ip, (port, weight, version), state, app, metadata, health): &Fields) -> Row<'_> {
    let (address, state, weight) = (SocketAddr::new(*ip, *port), State::ALL[*state], *weight);
    Row { app, address, state, weight, metadata, health, ..create_row("a", *version) }
}

proptest! {
    #[test]
    fn change_is_decoded_as_encoded_and_a_prefix_is_not(before in generate_fields(), after in generate_fields()) {
        prop_assume!(before.is_some() || after.is_some());
        let (before, after) = (before.as_ref().map(convert_fields), after.as_ref().map(convert_fields));
        let mut block = Vec::new();
        encoding::append_source(&mut block, 5, NodeId(6), None);
        let start = block.len();
        append_change(&mut block, "a", (before.as_ref(), after.as_ref()), 7);
        prop_assert!(block.len() - start <= estimate_change_bytes("a", before.as_ref(), after.as_ref()));
        let version = Some(after.map_or(7, |row| row.version));
        let change = HistoryChange { time_ms: 5, owner: NodeId(6), actor: None, id: "a", version, before, after };
        prop_assert_eq!(Vec::from_iter(HistoryEntries::new(&block)), [HistoryEntry::Change(change)]);
        prop_assert!((0..block.len()).all(|length| HistoryEntries::new(&block[..length]).next().is_none()));
    }
}

/// Returns the records of `changes`, each a version, an id and whether it is a delete, when applied in that order.
fn record_own_changes(changes: &[(u64, &str, bool)]) -> Vec<u8> {
    let env = Fixture::new().env;
    let mut store = Store::new(create_private_table(&env).unwrap());
    let mut replica = Replica::new(env.id, env.own_index);
    replica.history.insert_records([&create_writer_record()]);
    store.recorder = Some(ChangeRecorder::new(env.own_index, [4 * BLOCK_BYTES; 2], 1, false).into());
    for &(version, id, is_delete) in changes {
        let (dot, upsert) = (WRITER.get_dot(version), create_changes(id));
        let change = if is_delete { Change::new(id, None) } else { upsert.iter().next().unwrap() };
        let recorder = store.recorder.as_mut().unwrap();
        recorder.begin_transaction(env.own_index, env.id, None, 1);
        recorder.set_version(version);
        store.reserve_change(&change).unwrap();
        replica.history.expect_dots(&DotRange::from(dot).into());
        replica.apply_change(&mut store, dot, change);
        let mut encoded = Vec::new();
        change.encode(&mut encoded);
        store.recorder.as_mut().unwrap().record_ineffective_changes(env.id, dot.into(), &encoded);
        replica.history.record_dots(&DotRange::from(dot).into());
    }
    store.recorder.unwrap().copy_own_records()
}

proptest! {
    /// K1030, K1031.
    #[test]
    fn own_records_of_any_order_are_sorted_to_those_of_the_order_of_versions(
        changes in prop::collection::vec((prop::sample::select(&["a", "b"][..]), any::<bool>()), 1..8)
            .prop_map(|changes| Vec::from_iter((FIRST_VERSION..).zip(changes).map(|(version, (id, is_delete))| (version, id, is_delete))))
            .prop_shuffle(),
    ) {
        let mut sorted_changes = changes.clone();
        sorted_changes.sort_unstable();
        let (records, expected) = (record_own_changes(&changes), record_own_changes(&sorted_changes));
        let sorted = HistoryEntries::sort_records(&records, FIRST_VERSION - 1).unwrap_or(records);
        prop_assert_eq!(Vec::from_iter(HistoryEntries::new(&sorted)), Vec::from_iter(HistoryEntries::new(&expected)));
    }
}

/// K1030: 0.4.0 has stored such records.
#[test]
fn change_below_the_start_of_its_records_is_followed_by_a_gap() {
    let records = HistoryEntries::sort_records(&record_own_changes(&[(FIRST_VERSION, "a", false)]), FIRST_VERSION + 1);
    assert!(matches!(HistoryEntries::new(&records.unwrap()).last(), Some(HistoryEntry::Gap { .. })));
}
