//! A member that holds the cluster key and follows the protocol, and also sends whatever a test tells it to.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use tokio::sync::oneshot;
use zroute_proto::{
    ChangeSetBuilder, Channel, Config, ConnectionId, Event, Network, Node, NodeId, PROTOCOL_VERSION, Startup,
    TransactionHeader, Write, WriteId,
};
use zroute_table::{State, Writer};
use zroute_transport::{ClusterKeys, Transport, TransportConfig, TransportEvent};

use super::later_release::ExtendingNetwork;
use crate::harness::{KEY, wait_until};

pub(super) const NAME: &str = "nrt-9";
/// A repeated input waits while its channel holds more than this.
const MAX_QUEUED_BYTES: usize = 256 << 10;
const REPEATS_PER_ITERATION: usize = 64;

/// A message on a channel, or a datagram.
pub(super) type Input = (Option<Channel>, Bytes);
type Command = Box<dyn FnOnce(&mut PeerState) + Send>;

pub(super) struct PeerState {
    pub(super) node: Node,
    transport: Transport,
    start_time: Instant,
    /// The one agent that gets the bad input, and the connections to it.
    target: SocketAddr,
    connections: Vec<ConnectionId>,
    /// Returns the next of an endless series of inputs.
    pub(super) create_input: Option<Box<dyn FnMut() -> Input + Send>>,
    pub(super) sent_count: usize,
    /// The node's datagrams and messages get a field that no agent knows.
    pub(super) adds_fields: bool,
}

impl PeerState {
    fn run_iteration(&mut self) {
        let network: &mut dyn Network =
            if self.adds_fields { &mut ExtendingNetwork(&mut self.transport) } else { &mut self.transport };
        self.node.advance(self.start_time.elapsed(), network);
        while let Some(event) = self.node.poll_event() {
            match event {
                Event::WriteLog { .. } => self.node.handle_log_result(self.start_time.elapsed(), Ok(())),
                // A node has a writer only after its first write. This one changes no row.
                Event::Ready => {
                    let write = Write::Mute { node: "absent".to_owned(), is_muted: true };
                    self.node.submit_write(self.start_time.elapsed(), WriteId(0), write);
                }
                _ => {}
            }
        }
        for _ in 0..REPEATS_PER_ITERATION {
            let Some(input) = self.create_input.as_mut().map(|create_input| create_input()) else { break };
            self.try_send(&input);
        }
        let Self { node, transport, connections, start_time, .. } = self;
        let mut handle_event = |event: TransportEvent<'_>| match (event, start_time.elapsed()) {
            (TransportEvent::Connected(connection), now) => {
                connections.push(connection);
                node.handle_connected(now, connection);
            }
            (TransportEvent::Closed { connection, .. }, now) => node.handle_closed(now, connection),
            (TransportEvent::Datagram(connection, datagram), now) => node.handle_datagram(now, connection, datagram),
            (TransportEvent::Message(connection, channel, bytes), now) => {
                node.handle_message(now, connection, channel, bytes)
            }
        };
        transport.poll(Duration::from_millis(1), &mut handle_event).unwrap();
        connections.retain(|connection| transport.get_remote_address(*connection) == Some(self.target));
    }

    /// Returns the version that the peer has negotiated with its target.
    pub(super) fn get_protocol_version(&self) -> Option<u16> {
        self.transport.get_protocol_version(*self.connections.first()?)
    }

    /// Returns whether the input was queued. Of two connections, one is about to close.
    fn try_send(&mut self, (channel, bytes): &Input) -> bool {
        let [connection] = self.connections[..] else { return false };
        match *channel {
            Some(channel) if self.transport.get_queued_bytes(connection, channel) > MAX_QUEUED_BYTES => return false,
            Some(channel) => self.transport.send_message(connection, channel, bytes.clone()),
            None => self.transport.send_datagram(connection, bytes),
        }
        self.sent_count += 1;
        true
    }

    /// Commits rows of the app `faulty` in the regular way, under this node's own default limits.
    pub(super) fn write_rows(&mut self, ids: &[String], state: State) {
        let (mut builder, metadata) = (ChangeSetBuilder::default(), BTreeMap::new());
        ids.iter().for_each(|id| builder.push_upsert(id, "faulty", self.target, state, 100, &metadata).unwrap());
        self.node.submit_write(self.start_time.elapsed(), WriteId(0), Write::Changes(builder.finish().unwrap()));
    }

    /// Returns the header of this node's next transaction.
    pub(super) fn create_header(&self, change_count: u32) -> TransactionHeader {
        let own = self.node.get_member(NodeId::from_name(NAME)).unwrap();
        let last = own.versions.iter_ranges().max_by_key(|range| range.end).unwrap();
        TransactionHeader {
            owner: own.id,
            writer: last.writer,
            first_version: last.end,
            change_count,
            commit_time_ms: 0,
            replaces_route: false,
            actor: None,
        }
    }
}

/// The peer's thread ends when this is dropped.
pub(super) struct FaultyPeer(mpsc::Sender<Command>);

impl FaultyPeer {
    pub(super) async fn start(target: SocketAddr) -> Self {
        let (sender, commands) = mpsc::channel::<Command>();
        thread::spawn(move || {
            let keys = ClusterKeys::parse(KEY).unwrap();
            // Like a later release, the peer also offers a version that no agent has.
            let transport = Transport::bind(TransportConfig {
                protocol_versions: PROTOCOL_VERSION..=PROTOCOL_VERSION + 1,
                ..TransportConfig::new(([127, 0, 0, 1], 0).into(), keys, PROTOCOL_VERSION)
            })
            .unwrap();
            let config = Config { seeds: vec![target], ..Config::new(NAME, "nrt", transport.get_local_address()) };
            let (table, unix_time_us) =
                (Writer::create_anonymous().unwrap(), SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64);
            let startup = Startup {
                table,
                replay: None,
                contacts: None,
                unix_time_us,
                host_time: Default::default(),
                boot_id: 0,
                seed: rand::random(),
            };
            let (node, start_time) = (Node::new(config, startup, Duration::ZERO).unwrap(), Instant::now());
            let (connections, create_input, sent_count, adds_fields) = Default::default();
            let mut state =
                PeerState { node, transport, start_time, target, connections, create_input, sent_count, adds_fields };
            loop {
                match commands.try_recv() {
                    Ok(command) => command(&mut state),
                    Err(mpsc::TryRecvError::Empty) => state.run_iteration(),
                    Err(mpsc::TryRecvError::Disconnected) => return,
                }
            }
        });
        let peer = Self(sender);
        let is_ready = |state: &mut PeerState| state.node.is_fresh() && state.node.get_status().writer_count > 0;
        wait_until("the faulty peer is ready", async || peer.run(is_ready).await).await;
        peer
    }

    /// Runs `command` on the peer's thread.
    pub(super) async fn run<T: Send + 'static>(&self, command: impl FnOnce(&mut PeerState) -> T + Send + 'static) -> T {
        let (sender, result) = oneshot::channel();
        self.0.send(Box::new(move |state| drop(sender.send(command(state))))).unwrap();
        result.await.unwrap()
    }

    pub(super) async fn send_input(&self, input: Input) {
        wait_until("the faulty peer can send", async || {
            let input = input.clone();
            self.run(move |state| state.try_send(&input)).await
        })
        .await;
    }
}
