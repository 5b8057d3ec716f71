//! The merge rule under random histories of one name, checked against the real-time order of the writes.
//!
//! The oracle knows no dot. It tracks which writes each node has learned of, and which ones each write's host knew.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use zroute_table::{State, Writer};

use super::*;
use crate::data::change::Content;
use crate::data::health::Health;
use crate::identity::control::ControlChange;
use crate::identity::deletes::KEPT_TOMBSTONE_COUNT;
use crate::identity::dots::WriterId;
use crate::identity::history::HistoryDelta;
use crate::identity::settings::SettingKey;

const KEYS: [&str; 3] = ["a", "b", "c"];
/// Nodes with a lower index have the owner's name. The others are its peers.
const HOST_COUNT: usize = 2;
const NODE_COUNT: usize = 4;
/// Every node takes this boot for the owner's current one.
const LIVE_BOOT_ID: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Request {
    Start(usize),
    Stop(usize),
    Delete(usize),
    /// Deletes of other keys, so many that all earlier tombstones are dropped.
    DeleteMany,
    /// The marker of a replacement that lists the rows which its host has.
    Replace,
    Drain(bool),
    /// The owner's own rewrite of a row, as for a check that passes again.
    Verdict(usize),
}

impl Request {
    fn get_key(self) -> Option<usize> {
        if let Self::Start(key) | Self::Stop(key) | Self::Delete(key) = self { Some(key) } else { None }
    }
}

#[derive(Clone, Debug)]
enum Step {
    Write {
        host: usize,
        request: Request,
    },
    /// The host continues with its state, and a new writer.
    Restart {
        host: usize,
        is_live_boot: bool,
    },
    SaveBackup {
        host: usize,
    },
    /// The host continues with the last backup of any host, or with nothing.
    ReplaceDisk {
        host: usize,
        has_backup: bool,
    },
    /// Any earlier transaction reaches a peer.
    Flood {
        position: prop::sample::Index,
        peer: usize,
    },
    /// A snapshot is built now, and merged unless it `is_delayed`.
    Sync {
        sender: usize,
        receiver: usize,
        is_delayed: bool,
    },
    DeliverSnapshot(prop::sample::Index),
}

fn generate_steps() -> impl Strategy<Value = Vec<Step>> {
    let key = || 0..KEYS.len();
    let request = prop_oneof![
        10 => key().prop_map(Request::Start),
        4 => key().prop_map(Request::Stop),
        4 => key().prop_map(Request::Delete),
        1 => Just(Request::DeleteMany),
        1 => Just(Request::Replace),
        2 => any::<bool>().prop_map(Request::Drain),
        4 => key().prop_map(Request::Verdict),
    ];
    let step = prop_oneof![
        12 => (0..HOST_COUNT, request).prop_map(|(host, request)| Step::Write { host, request }),
        1 => (0..HOST_COUNT, any::<bool>()).prop_map(|(host, is_live_boot)| Step::Restart { host, is_live_boot }),
        1 => (0..HOST_COUNT).prop_map(|host| Step::SaveBackup { host }),
        1 => (0..HOST_COUNT, any::<bool>()).prop_map(|(host, has_backup)| Step::ReplaceDisk { host, has_backup }),
        12 => (any::<prop::sample::Index>(), HOST_COUNT..NODE_COUNT).prop_map(|(position, peer)| Step::Flood { position, peer }),
        8 => (0..NODE_COUNT, 0..NODE_COUNT, any::<bool>())
            .prop_map(|(sender, receiver, is_delayed)| Step::Sync { sender, receiver, is_delayed }),
        3 => any::<prop::sample::Index>().prop_map(Step::DeliverSnapshot),
    ];
    prop::collection::vec(step, 0..80)
}

/// Indexes into [`World::writes`].
type WriteSet = BTreeSet<usize>;

struct Write {
    request: Request,
    is_live_boot: bool,
    table_id: u64,
    known_writes: WriteSet,
    first_dot: Dot,
    changes: Vec<u8>,
    writers: HistoryDelta,
}

struct Node {
    replica: Replica,
    store: Store,
    known_writes: WriteSet,
    shown_versions: BTreeMap<usize, u64>,
    /// The dot of a host's next change. Without one, that creates a writer.
    next_dot: Option<Dot>,
    is_in_other_boot: bool,
    /// A host's first write chooses it.
    table_id: Option<u64>,
}

/// The port of a row is the index of its write plus one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ShownRow {
    write_index: usize,
    version: u64,
    standing: Standing,
    is_routed: bool,
}

impl Node {
    fn new() -> Self {
        let mut table = Writer::create_anonymous().unwrap();
        let region = table.add_region("nrt").unwrap();
        let mut replica = Replica::new(NodeId(1), table.add_owner("owner", region).unwrap());
        replica.history.set_live_boot_id(LIVE_BOOT_ID);
        let (known_writes, shown_versions, next_dot, is_in_other_boot, table_id) = Default::default();
        Self { replica, store: Store::new(table), known_writes, shown_versions, next_dot, is_in_other_boot, table_id }
    }

    fn commit_rows(&mut self) {
        if self.replica.history.changes.has_new_standings {
            self.replica.update_standings(&mut self.store);
        }
        self.store.table.commit();
    }

    fn apply_write(&mut self, index: usize, write: &Write) {
        let changes = Vec::from_iter(crate::data::change::ChangeIter(&write.changes));
        let Dot { writer, version } = write.first_dot;
        let dots = DotSet::from(writer.get_dots(version..version + changes.len() as u64));
        self.replica.history.insert_writers(&write.writers);
        self.replica.history.expect_dots(&dots);
        self.store.table.reserve(128, 4096).unwrap();
        dots.iter().zip(changes).for_each(|(dot, change)| self.replica.apply_change(&mut self.store, dot, change));
        self.replica.history.record_dots(&dots);
        self.commit_rows();
        self.known_writes.insert(index);
    }

    fn build_snapshot(&self, seen: &DotSet) -> (Snapshot, WriteSet) {
        let snapshot = self.replica.build_snapshot(&self.store, seen);
        snapshot.validate().unwrap();
        (snapshot, self.known_writes.clone())
    }

    fn merge_snapshot(&mut self, (snapshot, known_writes): &(Snapshot, WriteSet)) {
        // Anti-entropy also merges a neighbor that has the same dots, if their digests differ.
        let is_useful = !self.replica.covers(&snapshot.seen) || *self.replica.get_seen() == snapshot.seen;
        if self.replica.has_seen_omitted_entries(snapshot, &DotSet::default()) && is_useful {
            assert!(self.replica.prepare_entries(snapshot));
            self.store.table.reserve(128, 4096).unwrap();
            self.replica.merge(&mut self.store, snapshot);
            self.commit_rows();
            self.known_writes.extend(known_writes);
            self.next_dot = None;
        }
    }

    fn find_row(&self, key: usize) -> Option<ShownRow> {
        let row = self.store.table.get_row(self.replica.index, KEYS[key])?;
        let version = self.replica.get_shown_version(row.id, Dot::from(&row), row.standing);
        Some(ShownRow {
            write_index: usize::from(row.address.port() - 1),
            version,
            standing: row.standing,
            is_routed: row.is_serving(),
        })
    }

    /// Returns `None` for a verdict on a row that is not running.
    fn encode_request(&self, request: Request, write_index: usize) -> Option<Vec<u8>> {
        let (address, mut encoded) = (([10, 0, 0, 1], write_index as u16 + 1).into(), Vec::new());
        let create_content = |state: State| {
            Some(Content { app: "app", address, state: state as u8, weight: 1, metadata: &[], health: &[] })
        };
        let mut append_change = |id: &str, content| Change::new(id, content).encode(&mut encoded);
        match request {
            Request::Start(key) => append_change(KEYS[key], create_content(State::Running)),
            Request::Stop(key) => append_change(KEYS[key], create_content(State::Stopped)),
            Request::Delete(key) => append_change(KEYS[key], None),
            Request::DeleteMany => (0..KEPT_TOMBSTONE_COUNT).for_each(|index| append_change(&index.to_string(), None)),
            Request::Replace => append_change(&ControlChange::Replacement.format_id(), None),
            Request::Drain(is_enabled) => {
                append_change(&ControlChange::Setting { key: SettingKey::Drain, is_enabled }.format_id(), None)
            }
            Request::Verdict(key) => {
                let (dot, change, standing) = self.replica.find_shown_entry(&self.store, KEYS[key])?;
                (standing == Standing::Current && change.is_routable() && !self.is_in_other_boot).then_some(())?;
                let health = &Health::default().with_write_dot(Some(change.get_write_dot(dot))).encode();
                Change::new(change.id, Some(Content { health, ..change.content? })).encode(&mut encoded);
            }
        }
        Some(encoded)
    }
}

struct World {
    nodes: Vec<Node>,
    writes: Vec<Write>,
    backup: Option<(Snapshot, WriteSet)>,
    delayed_snapshots: Vec<(usize, (Snapshot, WriteSet))>,
}

impl World {
    fn run_steps(steps: &[Step]) -> Self {
        let nodes = (0..NODE_COUNT).map(|_| Node::new()).collect();
        let mut world = Self { nodes, writes: Vec::new(), backup: None, delayed_snapshots: Vec::new() };
        for step in steps {
            world.run_step(step);
            (0..NODE_COUNT).for_each(|node| world.check_node(node));
        }
        world
    }

    fn run_step(&mut self, step: &Step) {
        match *step {
            Step::Write { host, request } => self.submit_write(host, request),
            Step::Restart { host, is_live_boot } => {
                (self.nodes[host].next_dot, self.nodes[host].is_in_other_boot) = (None, !is_live_boot);
            }
            Step::SaveBackup { host } => self.backup = Some(self.nodes[host].build_snapshot(&DotSet::default())),
            Step::ReplaceDisk { host, has_backup } => {
                self.nodes[host] = Node::new();
                self.backup.iter().filter(|_| has_backup).for_each(|backup| self.nodes[host].merge_snapshot(backup));
            }
            Step::Flood { position, peer } if !self.writes.is_empty() => {
                let index = position.index(self.writes.len());
                self.nodes[peer].apply_write(index, &self.writes[index]);
            }
            Step::Sync { sender, receiver, is_delayed } => {
                let snapshot = self.nodes[sender].build_snapshot(self.nodes[receiver].replica.get_seen());
                if is_delayed {
                    self.delayed_snapshots.push((receiver, snapshot));
                } else {
                    self.nodes[receiver].merge_snapshot(&snapshot);
                }
            }
            Step::DeliverSnapshot(position) if !self.delayed_snapshots.is_empty() => {
                let (receiver, snapshot) = position.get(&self.delayed_snapshots);
                self.nodes[*receiver].merge_snapshot(snapshot);
            }
            Step::Flood { .. } | Step::DeliverSnapshot(_) => {}
        }
    }

    fn submit_write(&mut self, host: usize, request: Request) {
        let (node, index) = (&mut self.nodes[host], self.writes.len());
        let Some(changes) = node.encode_request(request, index) else { return };
        let (history, is_live_boot) = (&mut node.replica.history, !node.is_in_other_boot);
        let boot_id = if is_live_boot { LIVE_BOOT_ID } else { LIVE_BOOT_ID + 1 + host as u64 };
        let table_id = *node.table_id.get_or_insert(index as u64 + 1);
        let first_dot = node.next_dot.unwrap_or_else(|| {
            let id = WriterId(crate::encoding::hash_pair(index as u64, 1) >> 16);
            let record = history.get_lineage().create_record(id, boot_id, table_id, history.get_seen());
            assert!(history.insert_records([&record]));
            record.get_dot().get_next()
        });
        let (known_writes, writers) = (node.known_writes.clone(), history.copy_writers(&DotSet::default()));
        self.writes.push(Write { request, is_live_boot, table_id, known_writes, first_dot, changes, writers });
        node.apply_write(index, &self.writes[index]);
        node.next_dot = Some(first_dot.writer.get_dot(node.replica.get_seen().get_writer_end(first_dot.writer)));
    }

    fn iter_known_writes(&self, node: usize) -> impl DoubleEndedIterator<Item = (usize, &Write)> {
        self.nodes[node].known_writes.iter().map(|&index| (index, &self.writes[index]))
    }

    fn find_last_write(&self, node: usize, key: usize) -> Option<(usize, &Write)> {
        self.iter_known_writes(node).rfind(|(_, write)| write.request.get_key() == Some(key))
    }

    fn check_node(&mut self, node: usize) {
        let last_drain = self.iter_known_writes(node).rfind(|(_, write)| matches!(write.request, Request::Drain(_)));
        let is_drain_due = last_drain.is_some_and(|(_, write)| write.request == Request::Drain(true));
        assert!(!is_drain_due || self.nodes[node].replica.is_drained(), "node {node} has lost a drain");
        for key in 0..KEYS.len() {
            let Some((last_index, last)) = self.find_last_write(node, key) else { continue };
            let Some(row) = self.nodes[node].find_row(key) else {
                assert_eq!(last.request, Request::Delete(key), "node {node} has lost write {last_index}");
                continue;
            };
            // A verdict can bring a row whose write the node has not received.
            if row.is_routed && row.write_index <= last_index {
                self.check_route(node, row.write_index, last_index);
            }
            let previous = self.nodes[node].shown_versions.insert(key, row.version);
            assert!(previous <= Some(row.version), "node {node} shows {row:?} after version {previous:?}");
        }
    }

    fn check_route(&self, node: usize, routed_index: usize, last_index: usize) {
        let last = &self.writes[last_index];
        assert!(matches!(last.request, Request::Start(_)), "node {node} has undone the stop {last_index}");
        assert!(self.writes[routed_index].is_live_boot, "node {node} routes write {routed_index} of another boot");
        assert!(
            routed_index == last_index || !last.is_live_boot,
            "node {node} routes the outdated write {routed_index}"
        );
        for (index, marker) in self.iter_known_writes(node).filter(|(_, write)| write.request == Request::Replace) {
            let is_applied = marker.known_writes.is_subset(&self.nodes[node].known_writes)
                && self.nodes[node].replica.history.get_deletes().get_forgotten(marker.first_dot.writer)
                    >= marker.first_dot.version;
            let is_listed = marker.known_writes.iter().any(|known| self.is_write_or_verdict(*known, routed_index));
            assert!(index < last_index || is_listed || !is_applied, "node {node} has undone the replacement {index}");
        }
    }

    /// Returns whether write `index` is `original_index`, or a verdict on it.
    fn is_write_or_verdict(&self, index: usize, original_index: usize) -> bool {
        let change = crate::data::change::ChangeIter(&self.writes[index].changes).next().unwrap();
        change.content.is_some_and(|content| usize::from(content.address.port() - 1) == original_index)
    }

    fn sync_all_nodes(&mut self) {
        for sender in (0..NODE_COUNT).cycle().take(3 * NODE_COUNT) {
            let receiver = (sender + 1) % NODE_COUNT;
            self.run_step(&Step::Sync { sender, receiver, is_delayed: false });
            self.check_node(receiver);
        }
    }

    /// Returns whether the last write of `key` is ordered with all other writes of it, and with all deletes.
    fn is_last_write_ordered(&self, key: usize) -> bool {
        let Some((last_index, last)) = self.find_last_write(0, key) else { return false };
        // A verdict can bring a row whose write is lost.
        if self.nodes[0].find_row(key).is_some_and(|row| row.write_index > last_index) {
            return false;
        }
        // A verdict relists a deleted row. One from the table of its write leaves no proof that the row is not deleted.
        let is_in_doubt = |verdict: &Write| last.request != Request::Start(key) || verdict.table_id == last.table_id;
        let mut later_writes = self.iter_known_writes(0).filter(|(index, _)| *index > last_index);
        if later_writes.any(|(_, write)| write.request == Request::Verdict(key) && is_in_doubt(write))
            && self.nodes[0].replica.history.get_lineage().is_forked()
        {
            return false;
        }
        let is_related = |request| match request {
            Request::Start(other) | Request::Stop(other) | Request::Verdict(other) => other == key,
            Request::Delete(_) | Request::DeleteMany | Request::Replace => true,
            Request::Drain(_) => false,
        };
        self.iter_known_writes(0).filter(|(_, write)| is_related(write.request)).all(|(index, write)| {
            // A forgotten delete cannot be told from an earlier change of its writer, so those must be known too.
            let is_known = last.known_writes.contains(&index) && write.known_writes.is_subset(&last.known_writes);
            index == last_index || is_known || write.known_writes.contains(&last_index)
        })
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn replicas_converge_and_show_ordered_writes_without_a_conflict(steps in generate_steps()) {
        let mut world = World::run_steps(&steps);
        world.sync_all_nodes();
        let describe_node = |node: &Node| {
            let (rows, history) = ([0, 1, 2].map(|key| node.find_row(key)), &node.replica.history);
            (rows, node.replica.digest, history.hash_registers(), history.copy_unseen(&DotSet::default()).deletes)
        };
        for node in &world.nodes {
            prop_assert_eq!(describe_node(node), describe_node(&world.nodes[0]));
        }
        for key in (0..KEYS.len()).filter(|key| world.is_last_write_ordered(*key)) {
            let (index, last) = world.find_last_write(0, key).unwrap();
            let standing = if last.is_live_boot { Standing::Current } else { Standing::OtherBoot };
            let expected = (last.request != Request::Delete(key)).then_some((index, standing));
            prop_assert_eq!(world.nodes[0].find_row(key).map(|row| (row.write_index, row.standing)), expected);
        }
    }

    #[test]
    fn later_deletes_make_no_conflict_after_a_heal(steps in generate_steps()) {
        let mut world = World::run_steps(&steps);
        world.sync_all_nodes();
        let list_standings = |world: &World| [0, 1, 2].map(|key| world.nodes[0].find_row(key).map(|row| row.standing));
        let expected = list_standings(&world);
        world.run_step(&Step::Restart { host: 0, is_live_boot: true });
        for request in [Request::DeleteMany, Request::DeleteMany, Request::Replace] {
            world.submit_write(0, request);
        }
        prop_assert_eq!(list_standings(&world), expected);
    }

    #[test]
    fn one_write_after_a_heal_ends_any_conflict(steps in generate_steps()) {
        let mut world = World::run_steps(&steps);
        world.sync_all_nodes();
        world.run_step(&Step::Restart { host: 0, is_live_boot: true });
        for request in [Request::Drain(false), Request::Start(0), Request::Delete(1), Request::Stop(2), Request::Replace] {
            world.submit_write(0, request);
        }
        world.sync_all_nodes();
        let peer = &world.nodes[NODE_COUNT - 1];
        let rows = [0, 1, 2].map(|key| peer.find_row(key).map(|row| (row.standing, row.is_routed)));
        prop_assert_eq!(rows, [Some((Standing::Current, true)), None, Some((Standing::Current, false))]);
        prop_assert!(!peer.replica.is_drained());
    }
}

/// Returns the standing of a row that both hosts have, after one has made a verdict on it and the other `request`.
fn merge_verdict_with_concurrent_request(verdict_host: usize, request: Request) -> Option<Standing> {
    let mut world = World::run_steps(&[
        Step::Write { host: 0, request: Request::Start(0) },
        Step::SaveBackup { host: 0 },
        Step::ReplaceDisk { host: 1, has_backup: true },
        Step::Write { host: verdict_host, request: Request::Verdict(0) },
        Step::Write { host: 1 - verdict_host, request },
        Step::Write { host: 1 - verdict_host, request: Request::DeleteMany },
    ]);
    world.sync_all_nodes();
    world.nodes[NODE_COUNT - 1].find_row(0).map(|row| row.standing)
}

#[test]
fn verdict_after_a_disk_loss_is_a_conflict_only_if_a_lost_delete_has_ended_its_row() {
    assert_eq!(merge_verdict_with_concurrent_request(1, Request::Delete(1)), Some(Standing::Current));
    assert_eq!(merge_verdict_with_concurrent_request(1, Request::Delete(0)), Some(Standing::Conflict));
}

#[test]
#[should_panic(expected = "K603")]
fn lost_verdict_is_no_conflict_after_deletes_of_other_rows() {
    assert_eq!(merge_verdict_with_concurrent_request(0, Request::Delete(1)), Some(Standing::Current), "K603");
}

#[test]
#[should_panic(expected = "K603")]
fn deleted_row_is_not_listed_after_a_concurrent_verdict() {
    assert_eq!(merge_verdict_with_concurrent_request(1, Request::Delete(0)), None, "K603");
}

/// Both hosts start key 0 in boots that have ended, and host 0 has the higher version. Each of `informed_hosts` then
/// merges the other's start and creates a writer. Returns the host whose start a peer shows, and its standing.
fn show_starts_of_ended_boots(informed_hosts: &[usize]) -> (usize, Standing) {
    let (peer, create_writer) = (HOST_COUNT, |host| Step::Write { host, request: Request::Drain(false) });
    let mut world = World::run_steps(&[
        Step::Restart { host: 0, is_live_boot: false },
        Step::Restart { host: 1, is_live_boot: false },
        create_writer(0),
        Step::Write { host: 0, request: Request::Start(0) },
        Step::Write { host: 1, request: Request::Start(0) },
    ]);
    for &host in informed_hosts {
        world.run_step(&Step::Sync { sender: 1 - host, receiver: host, is_delayed: false });
        world.run_step(&create_writer(host));
    }
    world.writes.iter().enumerate().for_each(|(index, write)| world.nodes[peer].apply_write(index, write));
    let row = world.nodes[peer].find_row(0).unwrap();
    (row.write_index - 1, row.standing)
}

/// K860.
#[test]
fn siblings_of_ended_boots_show_the_boot_that_has_merged_the_other() {
    for host in 0..HOST_COUNT {
        assert_eq!(show_starts_of_ended_boots(&[host]), (host, Standing::OtherBoot));
    }
}

#[test]
fn siblings_of_ended_boots_without_an_order_are_a_conflict() {
    for informed_hosts in [&[][..], &[0, 1], &[1, 0]] {
        assert_eq!(show_starts_of_ended_boots(informed_hosts).1, Standing::Conflict, "{informed_hosts:?}");
    }
}

/// The peer lacks the version that the delete has reused, and has a higher one of its key from the abandoned run.
#[test]
fn delete_after_a_revert_makes_a_conflict_of_a_higher_version() {
    let (abandoned, restored, peer) = (0, 1, HOST_COUNT);
    let share_rows = |receiver| Step::Sync { sender: abandoned, receiver, is_delayed: false };
    let first_write = Step::Write { host: abandoned, request: Request::Start(0) };
    let mut world = World::run_steps(&[first_write, share_rows(restored), share_rows(peer)]);
    world.nodes[restored].next_dot = world.nodes[abandoned].next_dot;
    world.submit_write(abandoned, Request::Start(1));
    world.submit_write(abandoned, Request::Start(0));
    world.nodes[peer].apply_write(2, &world.writes[2]);
    world.submit_write(restored, Request::Delete(0));

    let (Node { replica, store, .. }, (snapshot, _)) =
        (&world.nodes[restored], world.nodes[peer].build_snapshot(&DotSet::default()));
    let repairs = replica.list_fork_repairs(store, &snapshot, snapshot.iter_entries(), Default::default());
    let repairs = crate::data::change::ChangeIter(&repairs).map(|change| (change.id, change.has_conflict_verdict()));
    assert_eq!(Vec::from_iter(repairs), [(KEYS[0], true)]);
}

/// K871. The merge keeps the deleted row, since its sender holds another row under that dot.
#[test]
fn row_under_a_reused_dot_is_a_conflict_once_a_flooded_writer_forks_the_history() {
    let (original, copy, peer) = (0, 1, HOST_COUNT);
    let share_rows = |receiver| Step::Sync { sender: original, receiver, is_delayed: false };
    let first_write = Step::Write { host: original, request: Request::Start(0) };
    let mut world = World::run_steps(&[first_write, share_rows(copy), share_rows(peer)]);
    world.nodes[copy].next_dot = world.nodes[original].next_dot;
    world.submit_write(copy, Request::Start(2));
    world.nodes[peer].apply_write(1, &world.writes[1]);
    world.submit_write(original, Request::Start(1));
    world.submit_write(original, Request::Delete(2));
    let whole_snapshot = world.nodes[original].build_snapshot(&DotSet::default());
    world.nodes[peer].merge_snapshot(&whole_snapshot);
    assert_eq!(world.nodes[peer].find_row(2).map(|row| row.standing), Some(Standing::Current));

    world.run_step(&Step::Restart { host: copy, is_live_boot: true });
    world.submit_write(copy, Request::Start(0));
    world.nodes[peer].apply_write(4, &world.writes[4]);
    assert_eq!(world.nodes[peer].find_row(2).map(|row| row.standing), Some(Standing::Conflict));
}
