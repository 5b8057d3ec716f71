use std::net::UdpSocket;
use std::time::Duration;

use zroute_network::{Channel, MAX_DATAGRAM_BYTES, Network};
use zroute_transport::LiveTransport;

use crate::fixture::{Fixture, create_message};

#[test]
fn every_mode_reaches_every_other_with_every_size() {
    for (first_mode, second_mode) in LiveTransport::ALL.into_iter().zip(LiveTransport::ALL.into_iter().cycle().skip(1))
    {
        let mut fixture = Fixture::new(&[]);
        fixture.add_node(0, |config| config.live_transport = first_mode);
        fixture.add_node(0, |config| config.live_transport = second_mode);
        let (client, server) = fixture.connect(0, 1);
        let lengths = [0, 1, 1039, 1040, 1189, MAX_DATAGRAM_BYTES, 1100, 7, MAX_DATAGRAM_BYTES, 1150];
        let expected = lengths.map(|length| create_message(length).to_vec());
        for datagram in &expected {
            fixture.nodes[0].transport.send_datagram(client, datagram);
            fixture.nodes[1].transport.send_datagram(server, datagram);
        }
        fixture.wait_until(|nodes| nodes.iter().all(|node| node.datagrams.len() == expected.len()));
        assert!(fixture.nodes.iter().all(|node| node.datagrams == expected));
    }
}

#[test]
fn datagram_can_be_sent_as_soon_as_the_connection_is_reported() {
    let mut fixture = Fixture::new(&[0, 1]);
    fixture.set_rtt(Duration::from_millis(20));
    let connection = fixture.dial(0, 1);
    fixture.wait_until(|nodes| !nodes[0].connections.is_empty());
    fixture.nodes[0].transport.send_datagram(connection, b"hello");
    fixture.wait_until(|nodes| nodes[1].datagrams == [b"hello"]);
}

#[test]
fn batched_input_is_delivered_without_another_wake_up() {
    let mut fixture = Fixture::new(&[0]);
    fixture.add_node(0, |config| config.input_batch_interval = Duration::from_millis(20));
    let (connection, _) = fixture.connect(0, 1);
    fixture.nodes[1].poll(Duration::from_millis(20));
    for count in 1..=40 {
        fixture.nodes[0].transport.send_datagram(connection, b"hello");
        fixture.nodes[0].transport.flush();
        fixture.nodes[1].poll(Duration::MAX);
        assert_eq!(fixture.nodes[1].datagrams.len(), count);
    }
}

#[test]
fn datagrams_of_different_connections_leave_in_the_order_of_their_submission() {
    let mut fixture = Fixture::new(&[0, 0]);
    let [first, second] = [(); 2].map(|()| fixture.connect(0, 1).0);
    for (index, connection) in (0..).zip([second, first, second, first]) {
        fixture.nodes[0].transport.send_datagram(connection, &[index]);
    }
    fixture.wait_until(|nodes| nodes[1].datagrams.len() == 4);
    assert_eq!(fixture.nodes[1].datagrams, [[0], [1], [2], [3]]);
}

#[test]
fn oversized_datagram_is_dropped_and_counted() {
    let mut fixture = Fixture::new(&[0, 0]);
    let (connection, _) = fixture.connect(0, 1);
    fixture.nodes[0].transport.send_datagram(connection, &[0; MAX_DATAGRAM_BYTES + 1]);
    fixture.nodes[0].transport.send_datagram(connection, b"next");
    fixture.wait_until(|nodes| nodes[1].datagrams == [b"next"]);
    assert_eq!(fixture.nodes[0].transport.get_statistics().dropped_datagrams, 1);
}

#[test]
fn noise_datagram_needs_no_acknowledgement_or_timer() {
    let mut fixture = Fixture::new(&[0, 0]);
    let (connection, _) = fixture.connect(0, 1);
    let sent_packets = fixture.nodes[1].transport.get_statistics().sent_packets;
    fixture.nodes[0].transport.send_datagram(connection, b"hello");
    fixture.wait_until(|nodes| nodes[1].datagrams.len() == 1);
    fixture.nodes[1].poll(Duration::from_millis(50));
    assert_eq!(fixture.nodes[1].transport.get_statistics().sent_packets, sent_packets);
    assert!(fixture.nodes.iter().all(|node| node.transport.get_statistics().timer_count == 0));
}

#[test]
fn datagram_does_not_wait_for_a_full_window() {
    for mode in LiveTransport::ALL {
        let mut fixture = Fixture::new(&[]);
        fixture.add_node(0, |config| config.live_transport = mode);
        fixture.add_node(1, |_| {});
        let (connection, _) = fixture.connect(0, 1);
        fixture.controller.set_region_cut(1, 0, true);
        fixture.nodes[0].transport.send_message(connection, Channel::Bulk, create_message(16 << 20));
        fixture.nodes[0].poll(Duration::from_millis(100));
        // The receiver empties its socket buffer, which the transfer may have filled.
        fixture.nodes[1].poll(Duration::from_millis(100));
        fixture.nodes[0].transport.send_datagram(connection, b"hello");
        fixture.wait_until(|nodes| nodes[1].datagrams == [b"hello"]);
        assert!(fixture.nodes[0].transport.get_queued_bytes(connection, Channel::Bulk) > 8 << 20);
    }
}

/// A relay between the two nodes sends each packet corrupted, intact, and intact again.
#[test]
fn corrupt_and_repeated_packets_are_rejected_and_all_fit_the_mtu() {
    let mut fixture = Fixture::new(&[0, 0]);
    let addresses = [fixture.get_address(0), fixture.get_address(1)];
    let relay = UdpSocket::bind("127.0.0.1:0").unwrap();
    relay.set_nonblocking(true).unwrap();
    let forward_packets = || {
        let mut buffer = [0; 2000];
        while let Ok((length, source)) = relay.recv_from(&mut buffer) {
            assert!(length + 48 <= 1280);
            let mut corrupt = buffer[..length].to_vec();
            corrupt[length - 1] ^= 1;
            for packet in [&corrupt, &buffer[..length], &buffer[..length]] {
                relay.send_to(packet, addresses[usize::from(source == addresses[0])]).unwrap();
            }
        }
    };
    let connection = fixture.nodes[0].transport.connect(relay.local_addr().unwrap());
    fixture.wait_until(|nodes| {
        forward_packets();
        nodes[1].connections.len() == 1 && nodes[0].transport.get_statistics().timer_count == 0
    });
    let expected: Vec<_> = (0..20).map(|_| create_message(MAX_DATAGRAM_BYTES).to_vec()).collect();
    for datagram in &expected {
        fixture.nodes[0].transport.send_datagram(connection, datagram);
    }
    fixture.nodes[0].transport.send_message(connection, Channel::Bulk, create_message(20_000));
    fixture.wait_until(|nodes| {
        forward_packets();
        nodes[1].messages.len() == 1
    });
    assert_eq!(fixture.nodes[1].datagrams, expected);
}

#[test]
fn datagram_from_another_address_is_rejected_like_a_quic_packet() {
    let mut fixture = Fixture::new(&[0, 0]);
    let addresses = [fixture.get_address(0), fixture.get_address(1)];
    let [relay, rebound_relay] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    relay.set_nonblocking(true).unwrap();
    let forward_packets = |output: &UdpSocket| {
        let mut buffer = [0; 2000];
        while let Ok((length, source)) = relay.recv_from(&mut buffer) {
            output.send_to(&buffer[..length], addresses[usize::from(source == addresses[0])]).unwrap();
        }
    };
    let connection = fixture.nodes[0].transport.connect(relay.local_addr().unwrap());
    fixture.wait_until(|nodes| {
        forward_packets(&relay);
        nodes[1].connections.len() == 1 && nodes.iter().all(|node| node.transport.get_statistics().timer_count == 0)
    });
    let rejected_packets = fixture.nodes[1].transport.get_statistics().rejected_packets;
    fixture.nodes[0].transport.send_datagram(connection, b"rebound");
    fixture.wait_until(|nodes| {
        forward_packets(&rebound_relay);
        assert!(nodes[1].datagrams.is_empty());
        nodes[1].transport.get_statistics().rejected_packets > rejected_packets
    });
    fixture.nodes[0].transport.send_datagram(connection, b"original");
    fixture.wait_until(|nodes| {
        forward_packets(&relay);
        nodes[1].datagrams == [b"original"]
    });
}
