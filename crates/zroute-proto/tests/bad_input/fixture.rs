//! One node with scripted neighbors, under a virtual clock. The fuzz targets share it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use zroute_proto::log::{LogContent, Replay};
use zroute_proto::wire::{
    COMPACT_KIND, CompactItem, CompactTransaction, Datagram, Hello, LinkRecord, MapEntry, Message, Notice, PACK_KIND,
    Padding, Part, Payload, RecordLink, Routed, split_items, unpack_items,
};
use zroute_proto::{
    Change, ChangeSetBuilder, Channel, Config, ConnectionId, Event, Network, Node, NodeId, Rejection, StartError,
    Startup, Time, TransactionHeader, Write, WriteId,
};
use zroute_table::{State, Writer};

use crate::inputs::{FIRST_VERSION, WRITER, create_record, encode_changes};

/// First byte of an item that is a fragment of another.
const FRAGMENT_KIND: u8 = 2;
/// The node, its three neighbors, and a name that is not a member.
pub(crate) const NAMES: [&str; 5] = ["nrt-1", "nrt-2", "nrt-3", "syd-1", "syd-2"];
/// A neighbor's connection is its index in [`NAMES`].
pub(crate) const NODE: usize = 0;
pub(crate) const FAULTY: usize = 1;
pub(crate) const HEALTHY: usize = 2;
pub(crate) const NEIGHBORS: [usize; 3] = [FAULTY, HEALTHY, 3];
const HELLO_INTERVAL: Duration = Duration::from_millis(400);
/// Calls of `advance` at one instant after which the node counts as hung.
const MAX_IMMEDIATE_STEPS: usize = 100_000;

pub(crate) fn get_id(peer: usize) -> NodeId {
    NodeId::from_name(NAMES[peer])
}

pub(crate) fn get_region(node: &str) -> &str {
    &node[..3]
}

pub(crate) fn get_address(node: &str) -> SocketAddr {
    ([10, 1, 0, 1], NodeId::from_name(node).0 as u16).into()
}

/// Returns the entry of a live member that hears `neighbors`.
pub(crate) fn create_entry(node: &str, sequence: u64, neighbors: impl Iterator<Item = NodeId>) -> MapEntry {
    let links = neighbors.map(|id| RecordLink { id, rtt_ms: 0, is_working: true, is_selected: false }).collect();
    let (region, address) = (get_region(node).into(), get_address(node));
    let record = LinkRecord {
        node: node.into(),
        region,
        unknown_fields: Default::default(),
        region_distance: Default::default(),
        address,
        incarnation: 1,
        boot_id: 0,
        sequence,
        lock_id: None,
        uptime_s: 0,
        superseded_incarnations: Vec::new(),
        is_established: true,
        is_ready: true,
        is_provisional: false,
        last_writer: Some(WRITER),
        links,
    };
    MapEntry { record, removal: None, death: None }
}

pub(crate) fn create_header(owner: usize, offset: u64, change_count: usize) -> TransactionHeader {
    TransactionHeader {
        owner: get_id(owner),
        writer: WRITER,
        first_version: FIRST_VERSION + offset,
        change_count: change_count as u32,
        commit_time_ms: 0,
        replaces_route: false,
        actor: None,
    }
}

pub(crate) fn create_transaction(owner: usize, offset: u64, changes: &[Change<'_>]) -> Bytes {
    create_header(owner, offset, changes.len()).encode(&encode_changes(changes))
}

/// Records what the node sends. Reliable messages stay queued until the test takes them.
#[derive(Default)]
pub(crate) struct RecordingNetwork {
    pub datagrams: Vec<(usize, Vec<u8>)>,
    pub messages: Vec<(usize, Channel, Bytes)>,
    pub closed: Vec<usize>,
    queued_bytes: BTreeMap<(ConnectionId, Channel), usize>,
    dial_count: u64,
}

impl Network for RecordingNetwork {
    fn connect(&mut self, _: SocketAddr) -> ConnectionId {
        self.dial_count += 1;
        ConnectionId(1000 + self.dial_count)
    }

    fn close(&mut self, connection: ConnectionId) {
        self.closed.push(connection.0 as usize);
    }

    fn send_datagram(&mut self, connection: ConnectionId, datagram: &[u8]) {
        self.datagrams.push((connection.0 as usize, datagram.to_vec()));
    }

    fn send_message(&mut self, connection: ConnectionId, channel: Channel, message: Bytes) {
        *self.queued_bytes.entry((connection, channel)).or_default() += message.len();
        self.messages.push((connection.0 as usize, channel, message));
    }

    fn get_queued_bytes(&self, connection: ConnectionId, channel: Channel) -> usize {
        self.queued_bytes.get(&(connection, channel)).copied().unwrap_or(0)
    }

    fn flush(&mut self) {}
}

pub(crate) struct Fixture {
    pub node: Node,
    pub now: Time,
    pub network: RecordingNetwork,
    pub rejections: Vec<Rejection>,
    pub log_file: Vec<u8>,
    /// The file that will replace `log_file`.
    pub staged_log: Vec<u8>,
    /// The nonce of the last head query among the messages taken.
    pub last_nonce: u64,
    /// The parts that have arrived from a neighbor other than their owner.
    pub relayed_parts: BTreeSet<Bytes>,
    /// The connections on which a hello has named another node.
    renamed_peers: BTreeSet<usize>,
    next_sequences: [u64; NAMES.len()],
    next_hello_at: Time,
}

impl Fixture {
    /// Returns a node without neighbors that has not yet run.
    pub(crate) fn create(replay: Option<Replay>, configure: impl FnOnce(&mut Config)) -> Result<Self, StartError> {
        let mut config = Config::new(NAMES[NODE], get_region(NAMES[NODE]), get_address(NAMES[NODE]));
        config.bootstrap = true;
        configure(&mut config);
        let (table, now) = (Writer::create_anonymous().unwrap(), Duration::from_secs(1));
        let startup = Startup {
            table,
            replay,
            contacts: None,
            unix_time_us: 1_000_000,
            host_time: Default::default(),
            boot_id: 0,
            seed: 1,
        };
        let node = Node::new(config, startup, now)?;
        let (network, rejections, log_file, last_nonce, relayed_parts, next_sequences) = Default::default();
        let (renamed_peers, next_hello_at) = (BTreeSet::new(), Time::MAX);
        Ok(Self {
            node,
            now,
            network,
            rejections,
            log_file,
            staged_log: Vec::new(),
            last_nonce,
            relayed_parts,
            renamed_peers,
            next_sequences,
            next_hello_at,
        })
    }

    /// Returns a ready node with the [`NEIGHBORS`], each of which has created [`WRITER`] and has no rows.
    pub(crate) fn start() -> Self {
        Self::start_with(|_| {})
    }

    pub(crate) fn start_with(configure: impl FnOnce(&mut Config)) -> Self {
        let mut fixture = Self::create(None, configure).unwrap();
        fixture.run_for(0);
        fixture.connect_neighbors();
        for peer in NEIGHBORS {
            let owner = get_id(peer);
            let entry = create_entry(NAMES[peer], 1, [get_id(NODE)].into_iter());
            fixture.send_item(peer, &Notice::Record { origin: owner, entry }.encode());
            fixture.send_item(peer, &Notice::WriterCreated { owner, record: create_record() }.encode());
        }
        fixture.run_for(150);
        fixture.take_sent_messages();
        fixture
    }

    pub(crate) fn connect_neighbors(&mut self) {
        NEIGHBORS.into_iter().for_each(|peer| self.node.handle_connected(self.now, ConnectionId(peer as u64)));
        self.next_hello_at = self.now;
        self.run_for(0);
    }

    /// Runs the node, while the neighbors send only hellos.
    pub(crate) fn run_for(&mut self, duration_ms: u64) {
        let (end, mut step_count) = (self.now + Duration::from_millis(duration_ms), 0);
        loop {
            if self.now >= self.next_hello_at {
                self.next_hello_at = self.now + HELLO_INTERVAL;
                NEIGHBORS.into_iter().for_each(|peer| self.send_hello(peer, true));
            }
            let deadline = self.node.advance(self.now, &mut self.network);
            if self.handle_events() || deadline <= self.now {
                step_count += 1;
                assert!(step_count < MAX_IMMEDIATE_STEPS, "the node never sleeps");
            } else if self.now == end {
                return;
            } else {
                (self.now, step_count) = (deadline.min(end).min(self.next_hello_at), 0);
            }
        }
    }

    pub(crate) fn write_log(&mut self, replace: bool, content: LogContent) {
        self.staged_log.truncate(if content.starts_file() { 0 } else { usize::MAX });
        let completes_file = replace && content.is_complete();
        if replace { &mut self.staged_log } else { &mut self.log_file }.extend(content.encode());
        if completes_file {
            self.log_file = std::mem::take(&mut self.staged_log);
        }
        self.node.handle_log_result(self.now, Ok(()));
    }

    /// Returns whether there was any event.
    fn handle_events(&mut self) -> bool {
        let mut has_event = false;
        while let Some(event) = self.node.poll_event() {
            has_event = true;
            match event {
                Event::Rejected(rejection) => self.rejections.push(rejection),
                Event::WriteLog { replace, content } => self.write_log(replace, content),
                _ => {}
            }
        }
        has_event
    }

    pub(crate) fn send_hello(&mut self, peer: usize, is_subscribed: bool) {
        let hello = Hello {
            id: get_id(peer),
            region: get_region(NAMES[peer]),
            incarnation: 1,
            nonce: 1,
            sent_at_us: self.now.as_micros() as u64,
            echo_us: Some(u64::MAX),
            root: (NAMES[..3].iter().map(|name| NodeId::from_name(name)).min().unwrap(), 1),
            next_sequence: self.next_sequences[peer],
            subscription_ms: is_subscribed.then_some(1000),
            needs_bulk: true,
            is_forwarding: true,
            is_joined: true,
            needs_link: true,
            needs_reply: false,
            needs_redundancy: false,
            lacks_members: false,
            needs_whole_rows: true,
            lateness: Default::default(),
            baseline: Default::default(),
            padding: Padding { is_requested: false, is_present: true },
        };
        self.send_datagram(peer, &Datagram::Hello(hello).encode());
    }

    pub(crate) fn send_datagram(&mut self, peer: usize, datagram: &[u8]) {
        if matches!(Datagram::decode(datagram), Ok(Datagram::Hello(hello)) if hello.id != get_id(peer)) {
            self.renamed_peers.insert(peer);
        }
        self.node.handle_datagram(self.now, ConnectionId(peer as u64), datagram);
    }

    /// Sends an item in the live class.
    pub(crate) fn send_item(&mut self, peer: usize, item: &[u8]) {
        let (sequence, items) = (self.next_sequences[peer], postcard::to_stdvec(item).unwrap());
        self.next_sequences[peer] += 1;
        self.send_datagram(
            peer,
            &Datagram::Data { sequence, sent_at_ms: self.now.as_millis() as u32, is_urgent: false, items: &items }
                .encode(),
        );
    }

    pub(crate) fn send_bytes(&mut self, peer: usize, channel: Channel, bytes: Bytes) {
        let is_relayed = |part: Part| part.header.owner != get_id(peer) || self.renamed_peers.contains(&peer);
        if channel == Channel::Bulk {
            let packed = unpack_items(&bytes).ok().filter(|_| bytes[0] == PACK_KIND).unwrap_or_default();
            let items = split_items(&packed).flatten().map(Bytes::copy_from_slice).chain([bytes.clone()]);
            self.relayed_parts.extend(items.filter(|item| Part::decode(item).is_ok_and(is_relayed)));
        }
        self.node.handle_message(self.now, ConnectionId(peer as u64), channel, bytes);
    }

    pub(crate) fn send_message(&mut self, peer: usize, message: &Message) {
        self.send_bytes(peer, Channel::Sync, message.encode());
    }

    /// Sends `copy_count` copies of `payload` from `peer` in one message.
    pub(crate) fn send_routed(&mut self, peer: usize, destination: usize, payload: Payload, copy_count: usize) {
        let routed =
            Routed { source: get_id(peer), destinations: vec![get_id(destination)].into(), hop_count: 0, payload };
        self.send_message(peer, &Message::Routed(vec![routed; copy_count]));
    }

    /// Commits running rows of the node itself, in one transaction.
    pub(crate) fn write_rows(&mut self, ids: &[String]) {
        let (mut builder, metadata) = (ChangeSetBuilder::default(), BTreeMap::new());
        for id in ids {
            builder.push_upsert(id, "web", get_address(id), State::Running, 100, &metadata).unwrap();
        }
        self.node.submit_write(self.now, WriteId(0), Write::Changes(builder.finish().unwrap()));
        self.run_for(0);
    }

    /// Returns the number of an owner's changes that the node has seen, besides the record of [`WRITER`].
    pub(crate) fn count_seen_changes(&self, owner: usize) -> u64 {
        self.node.get_member(get_id(owner)).unwrap().versions.count_dots() - 1
    }

    pub(crate) fn count_rows(&self, owner: usize) -> usize {
        self.node.table().get_row_count(self.node.get_member(get_id(owner)).unwrap().index)
    }

    /// Returns the decoded control and sync messages, with their receivers, and empties all queues.
    ///
    /// It panics if a correct receiver would reject one.
    pub(crate) fn take_sent_messages(&mut self) -> Vec<(usize, Message)> {
        self.network.queued_bytes.clear();
        self.network.datagrams.clear();
        let messages = self.network.messages.drain(..).filter(|(_, channel, _)| *channel != Channel::Bulk);
        let messages: Vec<_> =
            messages.map(|(peer, channel, bytes)| (peer, Message::decode(&bytes, channel).unwrap())).collect();
        for (_, message) in &messages {
            match message {
                Message::HeadRequest { nonce, .. } => self.last_nonce = *nonce,
                Message::Routed(batch) if let Payload::HeadQuery(nonce) = batch[0].payload => self.last_nonce = nonce,
                _ => {}
            }
        }
        messages
    }

    /// Returns the flooded items that the node has sent since [`Self::take_sent_messages`], with fragments reassembled.
    pub(crate) fn list_sent_items(&self) -> Vec<Bytes> {
        let mut sent_items = Vec::new();
        let mut partial_items = BTreeMap::<_, BTreeMap<u8, &[u8]>>::new();
        for (connection, datagram) in &self.network.datagrams {
            let Datagram::Data { items, .. } = Datagram::decode(datagram).unwrap() else { continue };
            for item in split_items(items).map(Result::unwrap) {
                if item[0] != FRAGMENT_KIND {
                    sent_items.push(Bytes::copy_from_slice(item));
                    continue;
                }
                let (item_id, index, count, bytes): ([u8; 8], u8, u8, &[u8]) =
                    postcard::from_bytes(&item[1..]).unwrap();
                let fragments = partial_items.entry((connection, item_id)).or_default();
                fragments.insert(index, bytes);
                if fragments.len() == usize::from(count) {
                    sent_items.push(std::mem::take(fragments).into_values().flatten().copied().collect());
                }
            }
        }
        for (_, channel, bytes) in &self.network.messages {
            if *channel == Channel::Bulk {
                sent_items.push(bytes.clone());
            } else if let Message::Notice(item) = Message::decode(bytes, *channel).unwrap() {
                sent_items.push(item);
            }
        }
        sent_items.into_iter().flat_map(expand_pack).collect()
    }
}

/// Returns the items of `item` if it is a pack or a compact item, and otherwise `item` itself.
pub(crate) fn expand_pack(item: Bytes) -> Vec<Bytes> {
    if item[0] == COMPACT_KIND {
        let mut compact = CompactItem::default();
        compact.decode(&item).unwrap();
        let restore = |transaction: CompactTransaction<'_>| {
            let mut encoded = Vec::new();
            transaction.restore(&mut encoded, |_| None).unwrap();
            Bytes::from(encoded)
        };
        return compact.iter().map(restore).collect();
    }
    if item[0] != PACK_KIND {
        return vec![item];
    }
    let items = unpack_items(&item).unwrap();
    split_items(&items).map(|item| items.slice_ref(item.unwrap())).collect()
}
