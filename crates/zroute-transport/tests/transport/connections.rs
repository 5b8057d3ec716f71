use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::thread;
use std::time::Duration;

use zroute_network::{Channel, Network};
use zroute_transport::{BindError, CloseReason, Transport, TransportConfig};

use crate::fixture::{Fixture, Node, create_message};

#[test]
fn idle_connection_has_no_timer_and_sends_nothing() {
    let mut fixture = Fixture::new(&[0, 0]);
    let (connection, _) = fixture.connect(0, 1);
    fixture.exchange_message(0, connection, 1);
    fixture.wait_until_idle(&[0, 1]);
    for node in &mut fixture.nodes {
        let before = node.transport.get_statistics();
        node.poll(Duration::from_millis(200));
        let after = node.transport.get_statistics();
        assert_eq!((after.sent_packets, after.timer_count, after.connection_count), (before.sent_packets, 0, 1));
    }
}

#[test]
fn only_the_peer_hears_of_a_close() {
    let mut fixture = Fixture::new(&[0, 0]);
    let (client, server) = fixture.connect(0, 1);
    fixture.nodes[1].transport.send_datagram(server, b"late");
    fixture.nodes[1].transport.flush();
    fixture.nodes[0].transport.close(client);
    fixture.nodes[0].transport.send_message(client, Channel::Control, create_message(1));
    fixture
        .wait_until(|nodes| !nodes[1].closures.is_empty() && nodes[0].transport.get_remote_address(client).is_none());
    assert_eq!(fixture.nodes[1].closures, [(server, fixture.get_address(0), CloseReason::PeerClosed)]);
    assert!(fixture.nodes[0].closures.is_empty() && fixture.nodes[0].datagrams.is_empty());
    assert!(fixture.nodes[1].messages.is_empty());
    assert_ne!(fixture.connect(0, 1).0, client);
}

#[test]
fn dropping_a_transport_closes_its_connections() {
    let mut fixture = Fixture::new(&[0, 0]);
    fixture.connect(0, 1);
    fixture.nodes.pop();
    fixture.wait_until(|nodes| nodes[0].get_close_reasons() == [CloseReason::PeerClosed]);
}

#[test]
fn unanswered_handshakes_are_bounded_in_number_and_time() {
    let silent_socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut fixture = Fixture::new(&[]);
    fixture.add_node(0, |config| config.handshake_timeout = Duration::from_millis(100));
    for _ in 0..1030 {
        fixture.nodes[0].transport.connect(silent_socket.local_addr().unwrap());
    }
    fixture.wait_until(|nodes| nodes[0].closures.len() == 1030);
    let expected = [vec![CloseReason::Overloaded; 6], vec![CloseReason::Timeout; 1024]].concat();
    assert_eq!(fixture.nodes[0].get_close_reasons(), expected);
    fixture.wait_until_idle(&[0]);
}

#[test]
fn handshake_succeeds_while_many_others_are_incomplete() {
    let mut fixture = Fixture::new(&[0, 1, 0]);
    fixture.controller.set_region_cut(0, 1, true);
    fixture.wait_until(|nodes| {
        let address = nodes[0].transport.get_local_address();
        nodes[1].transport.connect(address);
        nodes[0].transport.get_statistics().handshake_count == 512
    });
    let connection = fixture.dial(2, 0);
    fixture.wait_until(|nodes| nodes[2].connections == [connection] && nodes[0].connections.len() == 1);
    assert_eq!(fixture.nodes[0].transport.get_statistics().handshake_count, 512);
}

#[test]
fn old_backlog_of_attempts_causes_few_key_exchanges_and_blocks_no_later_attempt() {
    let mut fixture = Fixture::new(&[0]);
    let config = TransportConfig { emulation_path: None, ..fixture.create_config() };
    let (mut dialer, address) = (Node::bind(config), fixture.get_address(0));
    for _ in 0..64 {
        dialer.transport.connect(address);
    }
    dialer.poll(Duration::ZERO);
    let server = &mut fixture.nodes[0];
    server.poll(Duration::ZERO);
    assert!(server.transport.has_unread_input());
    thread::sleep(Duration::from_millis(1100));
    while server.transport.has_unread_input() {
        server.poll(Duration::ZERO);
    }
    let handshake_count = server.transport.get_statistics().handshake_count;
    assert!(handshake_count < 32, "expected most of 64 attempts to be ignored, got {handshake_count} handshakes");
    fixture.nodes.push(dialer);
    fixture.wait_until(|nodes| nodes[1].connections.len() == 64);
}

#[test]
fn invalid_address_is_reported() {
    let mut fixture = Fixture::new(&[0]);
    let address = "127.0.0.1:0".parse().unwrap();
    let connection = fixture.nodes[0].transport.connect(address);
    let abandoned = fixture.nodes[0].transport.connect(address);
    fixture.nodes[0].transport.close(abandoned);
    fixture.nodes[0].poll(Duration::MAX);
    assert_eq!(fixture.nodes[0].closures, [(connection, address, CloseReason::InvalidAddress)]);
}

#[test]
fn handshakes_complete_at_20_percent_loss_and_300_ms_rtt() {
    let mut fixture = Fixture::new(&[0, 1]);
    fixture.set_rtt(Duration::from_millis(300));
    fixture.controller.set_cross_region_loss(0.2);
    for _ in 0..20 {
        fixture.dial(0, 1);
    }
    fixture.wait_until(|nodes| nodes.iter().all(|node| node.connections.len() == 20));
    assert!(fixture.nodes.iter().all(|node| node.closures.is_empty()));
}

#[test]
fn restarted_peer_ignores_its_old_connections() {
    let mut fixture = Fixture::new(&[0, 0]);
    let (old_connection, _) = fixture.connect(0, 1);
    let config = TransportConfig { address: fixture.get_address(1), ..fixture.create_config() };
    fixture.controller.set_node_isolated(1, true);
    fixture.nodes.pop();
    fixture.controller.set_node_isolated(1, false);
    fixture.nodes.push(Node::bind(config));

    // The new connection has the same slot and sequence number as the old one had.
    let (new_connection, _) = fixture.connect(1, 0);
    fixture.nodes[0].transport.send_datagram(old_connection, b"old");
    fixture.nodes[0].transport.send_message(old_connection, Channel::Control, create_message(10));
    fixture.wait_until(|nodes| nodes[1].transport.get_statistics().rejected_packets >= 2);
    fixture.exchange_message(1, new_connection, 0);
    let restarted = &fixture.nodes[1];
    assert!(restarted.datagrams.is_empty() && restarted.messages.is_empty() && restarted.closures.is_empty());
}

#[test]
fn random_packets_do_not_affect_a_connection() {
    let mut fixture = Fixture::new(&[0, 0]);
    let (connection, _) = fixture.connect(0, 1);
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut random = fastrand::Rng::with_seed(1);
    for length in 0..2000 {
        let mut packet = vec![0; length];
        random.fill(&mut packet);
        // The prefixes of a Noise packet for the first connection and of a QUIC Initial packet.
        let prefix: &[u8] = [&[][..], &[1, 0, 0, 1, 0], &[0xc0, 0, 0, 0, 1, 8]][length % 3];
        packet.iter_mut().zip(prefix).for_each(|(byte, value)| *byte = *value);
        socket.send_to(&packet, fixture.get_address(1)).unwrap();
        fixture.nodes[1].poll(Duration::ZERO);
    }
    fixture.exchange_message(0, connection, 1);
    let node = &fixture.nodes[1];
    assert!(node.datagrams.is_empty() && node.closures.is_empty() && node.connections.len() == 1);
    assert!(node.transport.get_statistics().rejected_packets > 1000);
}

#[test]
fn waker_interrupts_poll() {
    let mut fixture = Fixture::new(&[0]);
    let waker = fixture.nodes[0].transport.create_waker();
    waker.wake();
    fixture.nodes[0].poll(Duration::MAX);
    let thread = thread::spawn(move || waker.wake());
    fixture.nodes[0].poll(Duration::MAX);
    assert!(thread.join().is_ok());
}

#[test]
fn bind_error_names_the_address_in_use() {
    let fixture = Fixture::new(&[0]);
    let address = fixture.get_address(0);
    let error = Transport::bind(TransportConfig { address, ..fixture.create_config() }).err().unwrap();
    assert!(matches!(error, BindError::Socket { .. }) && error.to_string().contains(&address.to_string()));
}

#[test]
fn wildcard_socket_answers_from_the_dialled_address() {
    let mut fixture = Fixture::new(&[0]);
    fixture.add_node(0, |config| config.address.set_ip(Ipv4Addr::UNSPECIFIED.into()));
    let address = SocketAddr::from(([127, 0, 0, 2], fixture.get_address(1).port()));
    let connection = fixture.nodes[0].transport.connect(address);
    fixture.wait_until(|nodes| nodes[0].connections == [connection]);
    fixture.exchange_message(0, connection, 1);
}
