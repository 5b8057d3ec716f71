//! Property tests of the union of two histories with verdicts, against a plain map of the clients' writes.

use std::collections::BTreeMap;

use proptest::prelude::*;
use zroute_table::{Row, Writer};

use super::*;
use crate::data::label::NodeId;
use crate::data::snapshot::Epoch;
use crate::data::version_set::VersionSet;

const KEYS: [&str; 3] = ["a", "b", "c"];

#[derive(Clone, Copy, Debug)]
enum Operation {
    Write,
    Delete,
    Verdict,
}

type Step = (usize, Operation);
/// Each key's weight, which is the version of the client's write.
type Weights = BTreeMap<String, u16>;

struct Owner {
    replica: Replica,
    store: Store,
    tombstone_floor: Stamp,
}

impl Owner {
    fn new() -> Self {
        let mut table = Writer::create_anonymous().unwrap();
        let region = table.add_region("nrt").unwrap();
        let index = table.add_owner("owner", region).unwrap();
        table.reserve(100, 10_000).unwrap();
        Self { replica: Replica::new(NodeId(1), index), store: Store::new(table), tombstone_floor: Stamp::default() }
    }

    /// Runs `steps` in the epoch `start`, and records the clients' writes in `expected`.
    fn run_epoch(&mut self, start: u64, steps: &[Step], expected: &mut Weights) {
        self.replica.enter_epoch(&mut self.store, Epoch { start, ..Epoch::default() });
        for &(key, operation) in steps {
            let (id, version) = (KEYS[key], self.replica.get_watermark());
            let row = self.store.table.get_row(self.replica.index, id);
            let (weight, write_version) = match (operation, row) {
                (Operation::Write, _) => (Some(version as u16), None),
                (Operation::Delete, _) => (None, None),
                (Operation::Verdict, Some(row)) => (Some(row.weight), Some(Stamp::from_row(&row).version)),
                (Operation::Verdict, None) => continue,
            };
            if write_version.is_none() {
                expected.remove(id);
                expected.extend(weight.map(|weight| (id.to_owned(), weight)));
            }
            let health = &Health { ttl_seconds: Some(1), write_version, ..Health::default() }.encode();
            let address = ([10, 0, 0, 1], 80).into();
            let content = weight.map(|weight| Content { app: "app", address, state: 1, weight, metadata: &[], health });
            self.replica.apply_change(&mut self.store, version, Change::new(id, content));
            self.replica.versions.insert(version..version + 1);
        }
    }

    fn iter_rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.store.table.iter_rows(self.replica.index)
    }

    /// Recovers from `peer`, checks that no version goes back on either side, and returns the rows.
    fn recover_from(&mut self, peer: &Self) -> Weights {
        let previous =
            Vec::from_iter(self.iter_rows().chain(peer.iter_rows()).map(|row| (row.id.to_owned(), row.version)));
        let snapshot = peer.replica.build_snapshot(&peer.store, &VersionSet::default(), peer.replica.get_watermark());
        let mut winners = Winners::default();
        self.replica.recover(
            &mut self.store,
            &snapshot,
            HashSet::default(),
            &mut self.tombstone_floor,
            0,
            &mut winners,
        );
        let boot = CurrentBoot::new(0, [(self.replica.epoch, &self.replica.versions)]);
        let first_version = self.replica.versions.get_end().max(4000);
        self.replica.rewrite_winners(&mut self.store, winners, first_version, &boot);
        for (id, version) in previous {
            assert!(self.store.table.get_row(self.replica.index, &id).is_none_or(|row| row.version >= version));
        }
        self.iter_rows().map(|row| (row.id.to_owned(), row.weight)).collect()
    }

    fn is_in_doubt(&self, id: &str) -> bool {
        self.store.table.get_row(self.replica.index, id).is_some_and(|row| Health::decode(row.health).is_in_doubt())
    }
}

/// Returns the history that the disk has lost, the one that followed from the old disk, and the expected rows.
fn build_histories([shared_steps, lost_steps, later_steps]: &[Vec<Step>; 3]) -> (Owner, Owner, Weights) {
    let (mut lost, mut later, mut expected) = (Owner::new(), Owner::new(), Weights::new());
    later.run_epoch(1000, shared_steps, &mut Weights::new());
    lost.run_epoch(1000, shared_steps, &mut expected);
    lost.run_epoch(2000, lost_steps, &mut expected);
    later.run_epoch(3000, later_steps, &mut expected);
    (lost, later, expected)
}

fn generate_steps() -> impl Strategy<Value = [Vec<Step>; 3]> {
    let operation = prop::sample::select(&[Operation::Write, Operation::Delete, Operation::Verdict][..]);
    prop::array::uniform3(prop::collection::vec((0..KEYS.len(), operation), 0..8))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn last_write_of_a_client_wins_over_any_verdict(steps in generate_steps()) {
        let (lost, mut later, expected) = build_histories(&steps);
        prop_assert_eq!(later.recover_from(&lost), expected);
    }

    /// After a second disk loss, a deleted row may remain in doubt.
    #[test]
    fn recovered_verdict_restores_no_superseded_row(steps in generate_steps()) {
        let (mut lost, later, expected) = build_histories(&steps);
        let mut rows = lost.recover_from(&later);
        rows.retain(|id, _| expected.contains_key(id) || !lost.is_in_doubt(id));
        prop_assert_eq!(rows, expected);
    }
}

#[test]
fn write_between_a_row_in_doubt_and_the_forgotten_delete_is_in_doubt_too() {
    let run_history = |start, operation| {
        let mut owner = Owner::new();
        owner.run_epoch(start, &[(0, operation)], &mut Weights::new());
        owner
    };
    for is_owner_in_doubt in [true, false] {
        let (mut first, second) = (run_history(1000, Operation::Write), run_history(2000, Operation::Write));
        first.recover_from(&run_history(3000, Operation::Delete));
        let (mut owner, peer) = if is_owner_in_doubt { (first, second) } else { (second, first) };
        assert_eq!(owner.recover_from(&peer)[KEYS[0]], 2000);
        assert!(owner.is_in_doubt(KEYS[0]), "is_owner_in_doubt {is_owner_in_doubt}");
    }
}

#[test]
fn tombstone_from_a_second_peer_deletes_a_row_in_doubt() {
    let (mut owner, mut peer) = (Owner::new(), Owner::new());
    owner.run_epoch(1000, &[(0, Operation::Write), (1, Operation::Write)], &mut Weights::new());
    peer.run_epoch(2000, &[(0, Operation::Delete)], &mut Weights::new());
    owner.recover_from(&peer);
    assert!(owner.is_in_doubt(KEYS[0]) && owner.is_in_doubt(KEYS[1]));

    let snapshot = peer.replica.build_snapshot(&peer.store, &VersionSet::default(), 0);
    let (floor, winners) = (&mut owner.tombstone_floor, &mut Winners::default());
    owner.replica.recover(&mut owner.store, &snapshot, HashSet::default(), floor, 0, winners);
    assert_eq!(Vec::from_iter(owner.iter_rows().map(|row| row.id)), [KEYS[1]]);
}

#[test]
fn outdated_recent_delete_of_a_peer_does_not_replace_a_later_tombstone() {
    let (mut owner, mut peer, mut holder) = (Owner::new(), Owner::new(), Owner::new());
    for history in [&mut owner, &mut peer] {
        history.run_epoch(1000, &[(0, Operation::Delete)], &mut Weights::new());
    }
    holder.run_epoch(2000, &[(0, Operation::Write)], &mut Weights::new());
    owner.run_epoch(3000, &[(0, Operation::Delete)], &mut Weights::new());
    // The peer gets the second delete by a snapshot, which has no key.
    let snapshot = owner.replica.build_snapshot(&owner.store, &peer.replica.versions, owner.replica.get_watermark());
    peer.replica.merge(&mut peer.store, &snapshot, |_| true);
    peer.replica.drop_tombstones_below(peer.replica.get_watermark());

    let mut snapshot = peer.replica.build_snapshot(&peer.store, &VersionSet::default(), 0);
    peer.replica.add_recent_deletes(&peer.store, &mut snapshot);
    let (floor, winners) = (&mut owner.tombstone_floor, &mut Winners::default());
    owner.replica.recover(&mut owner.store, &snapshot, HashSet::default(), floor, 0, winners);
    assert_eq!(owner.recover_from(&holder), Weights::new());
}

#[test]
fn row_that_only_a_removal_has_purged_from_another_history_stays() {
    use Operation::{Delete, Verdict, Write};
    // The steps that the original has lost, its steps after the removal, the replacement's steps, and the keys that remain.
    let cases: [([&[Step]; 3], &[&str]); 5] = [
        ([&[], &[], &[(2, Write)]], &["a", "b", "c"]),
        ([&[], &[(0, Verdict)], &[]], &["a", "b"]),
        ([&[], &[(0, Delete)], &[]], &["b"]),
        // The original has lost a purged delete, and so cannot tell which row that has deleted.
        ([&[(0, Delete)], &[], &[]], &[]),
        // The snapshot has no tombstone for this delete.
        ([&[], &[], &[(0, Delete)]], &[]),
    ];
    for ([lost_steps, later_steps, replacement_steps], expected_ids) in cases {
        let (mut original, mut peer, mut replacement) = (Owner::new(), Owner::new(), Owner::new());
        let steps = [(0, Write), (1, Write)];
        original.run_epoch(1000, &steps, &mut Weights::new());
        original.run_epoch(2000, later_steps, &mut Weights::new());
        peer.run_epoch(1000, &[&steps, lost_steps].concat(), &mut Weights::new());
        replacement.replica.delete_bounds.removal_end = peer.replica.versions.get_end();
        replacement.run_epoch(3000, replacement_steps, &mut Weights::new());
        assert!(replacement.recover_from(&peer).keys().all(|id| id == "c"));

        assert_eq!(Vec::from_iter(original.recover_from(&replacement).into_keys()), expected_ids);
        // Replicas of the replacement's history have deleted the rows of the versions in it.
        let is_purged = |row: Row<'_>| row.id != "c" && replacement.replica.versions.contains(row.version);
        assert!(!original.iter_rows().any(is_purged));
    }
}

#[test]
fn row_that_a_later_replacement_lists_wins_over_an_overwrite_in_the_other_history() {
    // The other history's change of the listed key, and the expected weight of that key.
    for (operation, expected_weight) in [(Operation::Write, Some(1000)), (Operation::Delete, None)] {
        let (mut owner, mut peer) = (Owner::new(), Owner::new());
        for history in [&mut owner, &mut peer] {
            history.run_epoch(1000, &[(0, Operation::Write)], &mut Weights::new());
        }
        peer.run_epoch(2000, &[(0, operation)], &mut Weights::new());
        // The replacement lists the row unchanged, so only its marker takes a version.
        owner.run_epoch(3000, &[], &mut Weights::new());
        owner.replica.versions.insert(3000..3001);
        owner.replica.delete_bounds.replacement_epoch = 3000;
        owner.replica.delete_bounds.replacement_end = Stamp { version: 3001, write_time_ms: 0 };

        assert_eq!(owner.recover_from(&peer).get(KEYS[0]).copied(), expected_weight, "{operation:?}");
    }
}
