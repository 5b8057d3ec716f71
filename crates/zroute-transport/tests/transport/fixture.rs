//! Several transports on one emulated network, polled by the test's thread.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tempfile::TempDir;
use zroute_emulator::Controller;
use zroute_network::{Channel, ConnectionId, Network};
use zroute_transport::{CloseReason, ClusterKey, ClusterKeys, Transport, TransportConfig, TransportEvent};

/// Only a failing test waits this long.
const TIMEOUT: Duration = Duration::from_secs(120);
pub(crate) const REGION_COUNT: usize = 3;

pub(crate) struct Node {
    pub(crate) transport: Transport,
    pub(crate) connections: Vec<ConnectionId>,
    pub(crate) closures: Vec<(ConnectionId, SocketAddr, CloseReason)>,
    pub(crate) datagrams: Vec<Vec<u8>>,
    pub(crate) messages: Vec<(Channel, Bytes)>,
}

impl Node {
    pub(crate) fn bind(config: TransportConfig) -> Self {
        let transport = Transport::bind(config).unwrap();
        Self { transport, connections: vec![], closures: vec![], datagrams: vec![], messages: vec![] }
    }

    pub(crate) fn get_close_reasons(&self) -> Vec<CloseReason> {
        self.closures.iter().map(|closure| closure.2).collect()
    }

    /// Records events, and checks that data arrives only between a connection's first and last event.
    pub(crate) fn poll(&mut self, timeout: Duration) {
        let Self { transport, connections, closures, datagrams, messages } = self;
        let mut handle_event = |event: TransportEvent<'_>| {
            let connection = match event {
                TransportEvent::Connected(connection) => return connections.push(connection),
                TransportEvent::Closed { connection, address, reason } => {
                    assert!(closures.iter().all(|closure| closure.0 != connection));
                    return closures.push((connection, address, reason));
                }
                TransportEvent::Datagram(connection, datagram) => {
                    datagrams.push(datagram.to_vec());
                    connection
                }
                TransportEvent::Message(connection, channel, message) => {
                    messages.push((channel, message));
                    connection
                }
            };
            assert!(connections.contains(&connection) && closures.iter().all(|closure| closure.0 != connection));
        };
        transport.poll(timeout, &mut handle_event).unwrap();
    }
}

pub(crate) struct Fixture {
    pub(crate) nodes: Vec<Node>,
    pub(crate) controller: Controller,
    pub(crate) key: ClusterKey,
    directory: TempDir,
}

impl Fixture {
    /// Creates a node in each of `regions`.
    pub(crate) fn new(regions: &[usize]) -> Self {
        let directory = TempDir::new().unwrap();
        let controller = Controller::create(&directory.path().join("emulation"), REGION_COUNT).unwrap();
        let mut fixture = Self { nodes: vec![], controller, key: ClusterKey::generate(), directory };
        for &region in regions {
            fixture.add_node(region, |_| {});
        }
        fixture
    }

    pub(crate) fn create_config(&self) -> TransportConfig {
        let mut config = TransportConfig::new(([127, 0, 0, 1], 0).into(), self.key.clone().into(), 1);
        config.emulation_path = Some(self.directory.path().join("emulation"));
        config.handshake_timeout = TIMEOUT;
        config
    }

    pub(crate) fn add_node(&mut self, region: usize, configure: impl FnOnce(&mut TransportConfig)) {
        let mut config = self.create_config();
        configure(&mut config);
        let node = Node::bind(config);
        assert_eq!(self.controller.add_node(node.transport.get_local_address(), region).unwrap(), self.nodes.len());
        self.nodes.push(node);
    }

    /// Sets the RTT between regions 0 and 1.
    pub(crate) fn set_rtt(&self, rtt: Duration) {
        self.controller.set_delay(0, 1, rtt / 2);
        self.controller.set_delay(1, 0, rtt / 2);
    }

    pub(crate) fn get_address(&self, node: usize) -> SocketAddr {
        self.nodes[node].transport.get_local_address()
    }

    pub(crate) fn dial(&mut self, client: usize, server: usize) -> ConnectionId {
        let address = self.get_address(server);
        self.nodes[client].transport.connect(address)
    }

    /// Returns the client's and the server's identifier once the handshakes of both QUIC and Noise are complete.
    pub(crate) fn connect(&mut self, client: usize, server: usize) -> (ConnectionId, ConnectionId) {
        let accepted_count = self.nodes[server].connections.len();
        let connection = self.dial(client, server);
        self.wait_until(|nodes| {
            nodes[client].connections.contains(&connection) && nodes[server].connections.len() > accepted_count
        });
        self.wait_until_idle(&[client, server]);
        (connection, self.nodes[server].connections[accepted_count])
    }

    pub(crate) fn wait_until_idle(&mut self, indexes: &[usize]) {
        let is_idle = |node: &Node| node.transport.get_statistics().timer_count == 0;
        // A node has no timer between a receipt and its next poll, so the state must persist over several polls.
        let mut idle_poll_count = 0;
        self.wait_until(|nodes| {
            idle_poll_count = if indexes.iter().all(|&index| is_idle(&nodes[index])) { idle_poll_count + 1 } else { 0 };
            idle_poll_count > 3
        });
    }

    pub(crate) fn wait_until(&mut self, mut condition: impl FnMut(&mut [Node]) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !condition(&mut self.nodes) {
            assert!(Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
            for (index, node) in self.nodes.iter_mut().enumerate() {
                node.poll(if index == 0 { Duration::from_micros(200) } else { Duration::ZERO });
            }
        }
    }

    /// Sends a Control message from node `sender` and waits until node `receiver` has it.
    pub(crate) fn exchange_message(&mut self, sender: usize, connection: ConnectionId, receiver: usize) {
        let expected = (Channel::Control, create_message(100));
        self.nodes[sender].transport.send_message(connection, expected.0, expected.1.clone());
        self.wait_until(|nodes| nodes[receiver].messages.contains(&expected));
    }
}

pub(crate) fn create_message(length: usize) -> Bytes {
    let mut message = vec![0; length];
    fastrand::fill(&mut message);
    message.into()
}

pub(crate) fn combine_keys(keys: &[&ClusterKey]) -> ClusterKeys {
    ClusterKeys::parse(keys.iter().map(|key| key.encode_secret() + "\n").collect::<String>()).unwrap()
}
