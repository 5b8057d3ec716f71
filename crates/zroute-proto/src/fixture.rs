//! The lower components of one node, for the unit tests of each component. Nothing here dispatches events.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use zroute_table::{OwnerIndex, Writer};

use crate::config::{Config, Contacts};
use crate::data::change::{Change, Content};
use crate::data::change_set::ChangeSet;
use crate::data::label::NodeId;
use crate::data::page::{PageReply, ReplyScope};
use crate::data::replica::Replica;
use crate::data::snapshot::Snapshot;
use crate::data::store::Store;
use crate::data::transaction::{Transaction, TransactionHeader};
use crate::detector::FailureDetector;
use crate::environment::Environment;
use crate::identity::dots::{DotSet, WriterId};
use crate::identity::lineage::WriterRecord;
use crate::link::{LinkSet, LocalView};
use crate::network::{Channel, ConnectionId, Network};
use crate::replicas::{ReplicaStore, SavedState, StagedSlice};
use crate::state::{Class, Death, LifecycleState};
use crate::timers::{Time, millis};
use crate::topology::Topology;
use crate::wire::{Hello, LinkRecord, MapEntry, Message, Notice, OwnerHead, Padding};

pub(crate) const START: Time = millis(100_000);
pub(crate) const UNIX_TIME_US: u64 = 1 << 40;
pub(crate) const BOOT_ID: u64 = 1;
/// The writer of the member `peer`, and the version of its first change.
pub(crate) const WRITER: WriterId = WriterId(7);
pub(crate) const FIRST_VERSION: u64 = 1000;

/// Records what a component sends.
#[derive(Default)]
pub(crate) struct RecordingNetwork {
    pub dialed_addresses: Vec<SocketAddr>,
    pub datagrams: Vec<(ConnectionId, Vec<u8>)>,
    pub messages: Vec<(ConnectionId, Message)>,
    pub scheduling_delays: Vec<(ConnectionId, Duration)>,
}

impl Network for RecordingNetwork {
    fn connect(&mut self, address: SocketAddr) -> ConnectionId {
        self.dialed_addresses.push(address);
        ConnectionId(1000 + self.dialed_addresses.len() as u64)
    }
    fn close(&mut self, _: ConnectionId) {}
    fn send_datagram(&mut self, connection: ConnectionId, datagram: &[u8]) {
        self.datagrams.push((connection, datagram.to_vec()));
    }
    fn send_message(&mut self, connection: ConnectionId, channel: Channel, message: Bytes) {
        self.messages.push((connection, Message::decode(&message, channel).unwrap()));
    }
    fn get_queued_bytes(&self, _: ConnectionId, _: Channel) -> usize {
        0
    }
    fn set_scheduling_delay(&mut self, connection: ConnectionId, delay: Duration) {
        self.scheduling_delays.push((connection, delay));
    }
    fn flush(&mut self) {}
}

pub(crate) struct Fixture {
    pub env: Environment,
    pub links: LinkSet,
    pub topology: Topology,
    pub detector: FailureDetector,
    pub replicas: ReplicaStore,
}

pub(crate) fn create_address(port: u16) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], port))
}

/// Returns an entry of a member that lists no links.
pub(crate) fn create_entry(node: &str, region: &str, sequence: u64) -> MapEntry {
    let record = LinkRecord {
        node: node.into(),
        region: region.into(),
        unknown_fields: Default::default(),
        region_distance: Default::default(),
        address: create_address(2),
        incarnation: 1,
        sequence,
        boot_id: BOOT_ID,
        lock_id: None,
        uptime_s: 0,
        superseded_incarnations: Vec::new(),
        is_established: true,
        is_ready: true,
        is_provisional: false,
        last_writer: Some(WRITER),
        links: Vec::new(),
    };
    MapEntry { record, removal: None, death: None }
}

/// Returns the upsert of one running row.
pub(crate) fn create_changes(id: &str) -> ChangeSet {
    let content = Content {
        app: "web",
        address: create_address(80),
        state: zroute_table::State::Running as u8,
        weight: 1,
        metadata: &[],
        health: &[],
    };
    let mut changes = ChangeSet::default();
    changes.push(&Change::new(id, Some(content)));
    changes
}

/// Returns the transaction of the member `peer` with the version `offset` above [`FIRST_VERSION`].
pub(crate) fn create_transaction(offset: u64) -> Transaction {
    let header = TransactionHeader {
        owner: NodeId::from_name("peer"),
        writer: WRITER,
        first_version: FIRST_VERSION + offset,
        change_count: 1,
        commit_time_ms: 0,
        replaces_route: false,
        actor: None,
    };
    Transaction { header, changes: create_changes(&format!("row-{offset}")).share_encoding() }
}

pub(crate) fn create_writer_record() -> WriterRecord {
    WriterRecord {
        id: WRITER,
        start: FIRST_VERSION - 1,
        boot_id: BOOT_ID,
        table_id: 1,
        min_verified_version: 0,
        parent: None,
        added: DotSet::default(),
    }
}

/// Returns the dots of the record of [`WRITER`] and of its first `change_count` changes.
pub(crate) fn create_coverage(change_count: u64) -> DotSet {
    WRITER.get_dots(FIRST_VERSION - 1..FIRST_VERSION + change_count).into()
}

pub(crate) fn create_head(change_count: u64) -> OwnerHead {
    OwnerHead { coverage: create_coverage(change_count), writer: WRITER, boot_id: BOOT_ID }
}

impl Replica {
    /// Returns all that a peer with the dots `seen` lacks, without a limit on its size.
    pub(crate) fn build_snapshot(&self, store: &Store, seen: &DotSet) -> Snapshot {
        let (mut skipped, mut pages) = (seen.clone(), Vec::new());
        loop {
            match self.build_page(store, seen, &skipped, usize::MAX, ReplyScope::Changes) {
                PageReply::Page(page) => {
                    skipped.insert_all(&page.covered);
                    pages.push(page.snapshot);
                }
                PageReply::Last(last) => {
                    return pages.into_iter().rfold(*last, |later, page| Snapshot {
                        sent: page.sent.union(&later.sent),
                        entries: [page.entries, later.entries].concat().into(),
                        checksum: page.checksum.wrapping_add(later.checksum),
                        ..later
                    });
                }
            }
        }
    }
}

impl Fixture {
    /// Returns the components of the node `local` in the region `home`.
    pub(crate) fn new() -> Self {
        let config = Config::new("local", "home", create_address(1));
        let saved_state = SavedState::new(START, Duration::ZERO, 1);
        let (mut replicas, own_index) =
            ReplicaStore::new(Writer::create_anonymous().unwrap(), &config, saved_state).unwrap();
        let mut env = Environment::new(config, own_index, START, UNIX_TIME_US, 0);
        replicas.restore_state(&mut env, Default::default()).unwrap();
        let topology =
            Topology::new(&env, 1, BOOT_ID, &[(replicas[own_index].region, "home".into())], Contacts::default());
        Self {
            links: LinkSet::new(&env),
            topology,
            detector: FailureDetector::new(&env, replicas[own_index].region),
            replicas,
            env,
        }
    }

    /// Adds the member `peer` of the region `far`, which counts as dead and has created [`WRITER`] without rows.
    pub(crate) fn add_peer(&mut self) -> OwnerIndex {
        self.add_named_peer("peer")
    }

    /// Adds a live and confirmed peer with `row_count` routes.
    pub(crate) fn add_peer_with_rows(&mut self, row_count: usize) -> OwnerIndex {
        let index = self.add_peer();
        let Self { env, replicas, .. } = self;
        replicas.mark_alive(env, index, START);
        replicas.accept_head(env, index, create_head(0), START);
        let (template, mut changes) = (create_changes("a"), ChangeSet::default());
        let content = template.iter().next().unwrap().content;
        (0..row_count).for_each(|number| changes.push(&Change::new(&number.to_string(), content)));
        let header = TransactionHeader { change_count: row_count as u32, ..create_transaction(0).header };
        replicas.queue_transaction(env, index, Transaction { header, changes: changes.share_encoding() }, Class::Bulk);
        while replicas[index].is_partly_applied() {
            let mut slice = StagedSlice::default();
            while replicas.apply_next_staged(env, &mut slice) {}
        }
        index
    }

    pub(crate) fn add_named_peer(&mut self, node: &str) -> OwnerIndex {
        let (record, region) = (create_entry(node, "far", 1).record, self.replicas.add_region("far").unwrap());
        let index = self.replicas.allocate_owner(node, region).unwrap();
        self.replicas.add_owner(&mut self.env, index, region, &record);
        self.detector.add_member(index, Death { as_of: self.env.now, dead_for: Duration::ZERO }, false);
        self.topology.add_region(region, "far");
        self.topology.add_member(index, region, record);
        self.replicas.add_writers(&mut self.env, index, &[create_writer_record()]);
        index
    }

    /// Opens a working link to a subscribed neighbor in the region `far`.
    pub(crate) fn connect_neighbor(&mut self, node: &str, connection: ConnectionId) {
        self.connect_neighbor_in_region(node, "far", connection);
    }

    pub(crate) fn connect_neighbor_in_region(&mut self, node: &str, region: &str, connection: ConnectionId) {
        self.links.open_link(&mut self.env, connection, None);
        self.receive_hello(node, region, connection, false);
    }

    pub(crate) fn receive_hello(&mut self, node: &str, region: &str, connection: ConnectionId, lacks_members: bool) {
        self.receive_modified_hello(node, region, connection, |hello| hello.lacks_members = lacks_members);
    }

    pub(crate) fn receive_modified_hello(
        &mut self,
        node: &str,
        region: &str,
        connection: ConnectionId,
        modify: impl FnOnce(&mut Hello<'_>),
    ) {
        let id = NodeId::from_name(node);
        let mut hello = Hello {
            id,
            region,
            incarnation: 1,
            nonce: 0,
            sent_at_us: 0,
            echo_us: Some(0),
            root: (id, 1),
            next_sequence: 0,
            subscription_ms: Some(0),
            needs_bulk: false,
            is_forwarding: false,
            is_joined: true,
            needs_link: true,
            needs_reply: false,
            needs_redundancy: false,
            lacks_members: false,
            needs_whole_rows: false,
            lateness: Default::default(),
            baseline: Default::default(),
            padding: Padding { is_requested: false, is_present: true },
        };
        modify(&mut hello);
        let (peer, confirmed_at) =
            self.links.handle_hello(&mut self.env, self.detector.get_clock(), connection, &hello).unwrap();
        self.links.confirm_adjacency(&mut self.env, connection, peer, confirmed_at);
    }

    /// Issues a link record with the current adjacencies, and rebuilds the graph.
    pub(crate) fn publish_links(&mut self) -> Option<Notice> {
        let cx =
            &mut crate::topology::Context { env: &mut self.env, state: LifecycleState::Fresh, links: &mut self.links };
        let notice = self.topology.issue_own_record(cx, |_| true, |_| None);
        self.topology.update_graph(&mut self.env);
        notice
    }

    /// Moves the time to `elapsed` after [`START`], and runs the links' timers.
    pub(crate) fn run_link_timers(&mut self, elapsed: Duration) -> RecordingNetwork {
        let view = LocalView {
            is_catching_up: false,
            hubs: [None; 2],
            clock: self.detector.get_clock(),
            is_joined: true,
            is_hub: false,
            lacks_members: false,
            uplink_candidates: &[],
        };
        let mut network = RecordingNetwork::default();
        self.env.now = START + elapsed;
        self.links.run_timers(&mut self.env, view, &mut network);
        network
    }
}
