//! Property tests of the merge, epoch and recovery rules against a plain map of the owner's history.

use std::collections::BTreeMap;

use proptest::prelude::*;
use zroute_table::Writer;

use super::*;
use crate::data::change::Content;
use crate::data::recovery::CurrentBoot;

const KEYS: [&str; 4] = ["a", "b", "c", "d"];
const REPLICA_COUNT: usize = 3;
const EPOCH_SPAN: u64 = 1000;

struct Peer {
    replica: Replica,
    store: Store,
}

impl Peer {
    fn new() -> Self {
        let mut table = Writer::create_anonymous().unwrap();
        let region = table.add_region("nrt").unwrap();
        let index = table.add_owner("owner", region).unwrap();
        Self { replica: Replica::new(NodeId(1), index), store: Store::new(table) }
    }

    /// Returns the version of the client's write of each row that is not in doubt.
    fn get_rows(&self) -> BTreeMap<String, u64> {
        let rows = self.store.table.iter_rows(self.replica.index).filter(Row::is_serving);
        rows.map(|row| (row.id.to_owned(), Stamp::from_row(&row).version)).collect()
    }

    /// Returns the version of each row, in doubt or not.
    fn get_versions(&self) -> BTreeMap<String, u64> {
        self.store.table.iter_rows(self.replica.index).map(|row| (row.id.to_owned(), row.version)).collect()
    }

    fn apply(&mut self, version: u64, (key, is_delete): (usize, bool)) {
        let content = Content {
            app: "app",
            address: ([10, 0, 0, 1], 80).into(),
            state: 1,
            weight: 1,
            metadata: &[],
            health: &[],
        };
        self.store.table.reserve(16, 1024).unwrap();
        let change = Change::new(KEYS[key], (!is_delete).then_some(content));
        self.replica.apply_change(&mut self.store, version, change);
        self.replica.get_seen().insert(version..version + 1);
        self.store.table.commit();
    }

    fn build_snapshot(&self, receiver: &Self) -> Snapshot {
        let snapshot =
            self.replica.build_snapshot(&self.store, receiver.replica.get_seen(), self.replica.get_watermark());
        snapshot.validate().unwrap();
        snapshot
    }

    fn merge(&mut self, snapshot: &Snapshot) {
        if self.replica.check_compatibility(snapshot, &DotSet::default()) == Compatibility::Mergeable {
            self.store.table.reserve(16, 1024).unwrap();
            self.replica.merge(&mut self.store, snapshot, |_| true);
            self.store.table.commit();
        }
    }
}

#[derive(Clone, Debug)]
enum Step {
    /// The owner changes a key, and the change is sent to the replicas in the mask.
    Write {
        key: usize,
        is_delete: bool,
        receiver_mask: u8,
    },
    /// A snapshot is built now and delivered later. The sender [`REPLICA_COUNT`] is the owner.
    Sync {
        sender: usize,
        receiver: usize,
    },
    Deliver {
        position: usize,
        is_duplicated: bool,
    },
    Recover {
        sender: usize,
    },
    Backup,
    Restart {
        loses_disk: bool,
    },
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        10 => (0..KEYS.len(), any::<bool>(), any::<u8>())
            .prop_map(|(key, is_delete, receiver_mask)| Step::Write { key, is_delete, receiver_mask }),
        12 => (0..REPLICA_COUNT + 2, 0..REPLICA_COUNT)
            .prop_map(|(sender, receiver)| Step::Sync { sender: sender.min(REPLICA_COUNT), receiver }),
        30 => (any::<usize>(), prop::bool::weighted(0.2))
            .prop_map(|(position, is_duplicated)| Step::Deliver { position, is_duplicated }),
        3 => (0..REPLICA_COUNT).prop_map(|sender| Step::Recover { sender }),
        1 => Just(Step::Backup),
        2 => any::<bool>().prop_map(|loses_disk| Step::Restart { loses_disk }),
    ]
}

#[derive(Clone)]
enum Packet {
    Change(u64),
    Snapshot(Snapshot),
}

struct Model {
    owner: Peer,
    tombstone_floor: Stamp,
    backup: Option<(Snapshot, Stamp)>,
    next_version: u64,
    disk_loss_budget: usize,
    replicas: Vec<Peer>,
    highest_seen: Vec<BTreeMap<String, u64>>,
    /// Like `highest_seen`, for the rows' own versions, which a recovery raises.
    highest_row_versions: Vec<BTreeMap<String, u64>>,
    history: BTreeMap<u64, (usize, bool)>,
    in_flight: Vec<(usize, Packet)>,
}

impl Model {
    fn open_epoch(&mut self) {
        self.next_version = (self.next_version / EPOCH_SPAN + 1) * EPOCH_SPAN;
        self.owner.replica.enter_epoch(&mut self.owner.store, Epoch { start: self.next_version, ..Epoch::default() });
    }

    fn recover(&mut self, sender: usize) {
        let peer = &self.replicas[sender];
        let has_health = self.owner.store.table.iter_rows(self.owner.replica.index).any(|row| !row.health.is_empty());
        let mut snapshot =
            if has_health { peer.build_snapshot(&Peer::new()) } else { peer.build_snapshot(&self.owner) };
        // The first replica stands for one whose process has restarted.
        if sender != 0 {
            peer.replica.add_recent_deletes(&peer.store, &mut snapshot);
            snapshot.validate().unwrap();
        }
        if !self.owner.replica.get_seen().is_superset(&snapshot.seen) {
            self.owner.store.table.reserve(16, 1024).unwrap();
            let (held_ids, mut winners) = Default::default();
            self.owner.replica.recover(
                &mut self.owner.store,
                &snapshot,
                held_ids,
                &mut self.tombstone_floor,
                0,
                &mut winners,
            );
            self.open_epoch();
            let boot = CurrentBoot::new(0, [(self.owner.replica.epoch, self.owner.replica.get_seen())]);
            self.owner.replica.rewrite_winners(&mut self.owner.store, winners, self.next_version, &boot);
            self.owner.store.table.commit();
            self.open_epoch();
        }
    }

    fn run_step(&mut self, step: &Step) {
        match *step {
            Step::Write { key, is_delete, receiver_mask } => {
                let version = self.next_version;
                self.next_version += 1;
                self.history.insert(version, (key, is_delete));
                self.owner.apply(version, (key, is_delete));
                let receivers = (0..REPLICA_COUNT).filter(|receiver| receiver_mask >> (2 * receiver) & 3 != 0);
                self.in_flight.extend(receivers.map(|receiver| (receiver, Packet::Change(version))));
            }
            Step::Sync { sender, receiver } => {
                let snapshot =
                    self.replicas.get(sender).unwrap_or(&self.owner).build_snapshot(&self.replicas[receiver]);
                self.in_flight.push((receiver, Packet::Snapshot(snapshot)));
            }
            Step::Deliver { position, is_duplicated } if !self.in_flight.is_empty() => {
                let position = position % self.in_flight.len();
                let (receiver, packet) =
                    if is_duplicated { self.in_flight[position].clone() } else { self.in_flight.remove(position) };
                self.deliver(receiver, &packet);
            }
            Step::Deliver { .. } => {}
            Step::Recover { sender } => self.recover(sender),
            Step::Backup => {
                let snapshot = self.owner.replica.build_snapshot(&self.owner.store, &DotSet::default(), 0);
                self.backup = Some((snapshot, self.tombstone_floor));
            }
            Step::Restart { loses_disk } => {
                if loses_disk && self.disk_loss_budget > 0 {
                    (self.owner, self.tombstone_floor) = (Peer::new(), Stamp::default());
                    if let Some((snapshot, tombstone_floor)) = &self.backup {
                        self.owner.merge(snapshot);
                        self.tombstone_floor = *tombstone_floor;
                    }
                    self.disk_loss_budget -= 1;
                }
                self.open_epoch();
            }
        }
    }

    /// Delivers a packet, then checks that no row went backward and that no superseded row is held.
    fn deliver(&mut self, receiver: usize, packet: &Packet) {
        let peer = &mut self.replicas[receiver];
        match packet {
            Packet::Change(version) if version / EPOCH_SPAN * EPOCH_SPAN == peer.replica.epoch.start => {
                peer.apply(*version, self.history[version]);
            }
            Packet::Change(_) => {}
            Packet::Snapshot(snapshot) => peer.merge(snapshot),
        }
        peer.replica.drop_tombstones_below(peer.replica.get_watermark());
        for (id, version) in peer.get_versions() {
            let previous = self.highest_row_versions[receiver].insert(id, version);
            assert!(previous <= Some(version), "row version {version} follows {previous:?}");
        }
        for (id, version) in peer.get_rows() {
            let mut later_changes = self.history.range(version + 1..).filter(|(_, (key, _))| KEYS[*key] == id);
            assert!(!later_changes.any(|(later, _)| peer.replica.get_seen().contains(*later)), "{id} is superseded");
            let previous = self.highest_seen[receiver].insert(id, version);
            assert!(previous <= Some(version), "version {version} follows {previous:?}");
        }
    }
}

/// Runs the steps and then a full sync. Returns the owner's rows, and the latest rows among the versions that it has.
fn run_history(steps: &[Step], disk_loss_budget: usize) -> (BTreeMap<String, u64>, BTreeMap<String, u64>) {
    let mut model = Model {
        owner: Peer::new(),
        tombstone_floor: Stamp::default(),
        backup: None,
        next_version: 0,
        disk_loss_budget,
        replicas: (0..REPLICA_COUNT).map(|_| Peer::new()).collect(),
        highest_seen: vec![BTreeMap::new(); REPLICA_COUNT],
        highest_row_versions: vec![BTreeMap::new(); REPLICA_COUNT],
        history: BTreeMap::new(),
        in_flight: Vec::new(),
    };
    model.open_epoch();
    steps.iter().for_each(|step| model.run_step(step));
    (0..REPLICA_COUNT).for_each(|sender| model.recover(sender));
    for receiver in 0..REPLICA_COUNT {
        model.deliver(receiver, &Packet::Snapshot(model.owner.build_snapshot(&model.replicas[receiver])));
        let peer = &model.replicas[receiver];
        assert_eq!(peer.get_rows(), model.owner.get_rows());
        assert_eq!(peer.get_versions(), model.owner.get_versions());
        assert_eq!(peer.replica.digest, model.owner.replica.digest);
        assert!(peer.replica.tombstones.is_empty());
    }
    let mut expected_rows = BTreeMap::new();
    for version in model.owner.replica.get_seen().iter().filter(|version| model.history.contains_key(version)) {
        match model.history[&version] {
            (key, true) => expected_rows.remove(KEYS[key]),
            (key, false) => expected_rows.insert(KEYS[key].to_owned(), version),
        };
    }
    let Peer { store, replica } = &model.owner;
    expected_rows.keys().for_each(|id| assert!(store.table.get_row(replica.index, id).is_some(), "{id} was dropped"));
    let doubtful_count = store.table.iter_rows(replica.index).filter(|row| !row.is_serving()).count();
    assert!(disk_loss_budget > 1 || doubtful_count == 0, "{doubtful_count} rows are in doubt after one disk loss");
    (model.owner.get_rows(), expected_rows)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn one_disk_loss_drops_nothing_that_a_peer_held(steps in prop::collection::vec(generate_step(), 0..200)) {
        let (rows, expected_rows) = run_history(&steps, 1);
        prop_assert_eq!(rows, expected_rows);
    }

    #[test]
    fn several_disk_losses_never_expose_a_superseded_row(steps in prop::collection::vec(generate_step(), 0..200)) {
        let (rows, expected_rows) = run_history(&steps, 5);
        prop_assert!(rows.iter().all(|(id, version)| expected_rows.get(id) == Some(version)));
    }
}
