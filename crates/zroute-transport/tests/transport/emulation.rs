use std::fs;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use zroute_emulator::{Controller, MAX_CUTS, MAX_NODES, PairCounters};
use zroute_network::{ConnectionId, Network};
use zroute_transport::{BindError, Transport, TransportConfig};

use crate::fixture::Fixture;

/// A 1,000-byte datagram with its Noise, UDP and IPv4 overhead.
const IP_PACKET_BYTES: u64 = 1000 + 35 + 28;

fn send_datagrams(fixture: &mut Fixture, node: usize, connection: ConnectionId, count: usize) {
    for _ in 0..count {
        fixture.nodes[node].transport.send_datagram(connection, &[0; 1000]);
    }
    fixture.nodes[node].transport.flush();
}

/// Returns whether a datagram passes the cuts, and waits for it if so.
fn is_reachable(fixture: &mut Fixture, sender: usize, connection: ConnectionId, receiver: usize) -> bool {
    let cut_drops = fixture.controller.get_counters().cut_drops;
    fixture.nodes[receiver].datagrams.clear();
    send_datagrams(fixture, sender, connection, 1);
    let has_passed = fixture.controller.get_counters().cut_drops == cut_drops;
    fixture.nodes[receiver].poll(Duration::ZERO);
    fixture.wait_until(|nodes| nodes[receiver].datagrams.len() == usize::from(has_passed));
    has_passed
}

#[test]
fn cuts_are_directed_and_not_transitive() {
    let mut fixture = Fixture::new(&[0, 0, 1]);
    let mut links = Vec::new();
    for (first, second) in [(0, 1), (0, 2), (1, 2)] {
        let (client, server) = fixture.connect(first, second);
        links.extend([(first, client, second), (second, server, first)]);
    }
    let find_cut_links = |fixture: &mut Fixture| -> Vec<_> {
        let cut_links = links.iter().filter(|link| !is_reachable(fixture, link.0, link.1, link.2));
        cut_links.map(|link| (link.0, link.2)).collect()
    };

    fixture.controller.set_region_cut(0, 1, true);
    assert_eq!(find_cut_links(&mut fixture), [(0, 2), (1, 2)]);
    fixture.controller.set_region_cut(0, 1, false);

    let first_cut = fixture.controller.add_cut(&[0], &[1]).unwrap();
    let second_cut = fixture.controller.add_cut(&[1], &[2]).unwrap();
    assert_eq!(find_cut_links(&mut fixture), [(0, 1), (1, 2)]);
    fixture.controller.remove_cut(first_cut);
    assert_eq!(find_cut_links(&mut fixture), [(1, 2)]);
    fixture.controller.remove_cut(second_cut);

    fixture.controller.set_node_isolated(1, true);
    assert_eq!(find_cut_links(&mut fixture), [(0, 1), (1, 0), (1, 2), (2, 1)]);
    fixture.controller.set_node_isolated(1, false);
    assert_eq!(find_cut_links(&mut fixture), []);
    assert_eq!(fixture.controller.get_counters().delayed_packets, 0);
}

#[test]
fn delay_is_applied_and_cross_region_bytes_are_counted() {
    let mut fixture = Fixture::new(&[0, 1]);
    let (connection, _) = fixture.connect(0, 1);
    let before = fixture.controller.get_pair_counters(0, 1);
    fixture.controller.set_delay(0, 1, Duration::from_secs(3600) + Duration::from_millis(50));
    fixture.controller.set_delay_reduction(1, Duration::from_secs(3600));
    let start = Instant::now();
    send_datagrams(&mut fixture, 0, connection, 10);
    fixture.wait_until(|nodes| !nodes[1].datagrams.is_empty());
    assert!(start.elapsed() >= Duration::from_millis(50));
    fixture.wait_until(|nodes| nodes[1].datagrams.len() == 10);
    let expected =
        PairCounters { byte_count: before.byte_count + 10 * IP_PACKET_BYTES, packet_count: before.packet_count + 10 };
    assert_eq!(fixture.controller.get_pair_counters(0, 1), expected);
    assert_eq!(fixture.controller.get_counters().delayed_packets, 10);
}

#[test]
fn region_loss_and_node_loss_combine() {
    let mut fixture = Fixture::new(&[0, 0]);
    let (connection, _) = fixture.connect(0, 1);
    fixture.controller.set_loss(0, 0, 0.5);
    fixture.controller.set_node_loss(1, 0.5);
    for _ in 0..100 {
        send_datagrams(&mut fixture, 0, connection, 40);
        fixture.nodes[1].poll(Duration::ZERO);
    }
    let loss_drops = fixture.controller.get_counters().loss_drops as usize;
    // The mean is 3,000 and the standard deviation 27.
    assert!((2800..3200).contains(&loss_drops), "loss_drops is {loss_drops}");
    fixture.wait_until(|nodes| nodes[1].datagrams.len() == 4000 - loss_drops);
}

#[test]
fn nodes_of_a_region_share_its_egress_cap() {
    let mut fixture = Fixture::new(&[0, 0, 1]);
    let connections = [fixture.connect(0, 2).0, fixture.connect(1, 2).0];
    let (local_connection, _) = fixture.connect(0, 1);
    // One packet occupies the link for longer than the test runs.
    fixture.controller.set_egress_cap(0, Some(8));
    send_datagrams(&mut fixture, 0, connections[0], 1);
    send_datagrams(&mut fixture, 1, connections[1], 5);
    send_datagrams(&mut fixture, 0, local_connection, 5);
    fixture.wait_until(|nodes| nodes[1].datagrams.len() == 5);
    assert_eq!(fixture.controller.get_counters().queue_drops, 5);
    assert!(fixture.nodes[2].datagrams.is_empty());
}

#[test]
fn file_holds_its_stated_numbers_of_nodes_and_cuts() {
    let fixture = Fixture::new(&[]);
    let controller = Controller::open(&fixture.create_config().emulation_path.unwrap()).unwrap();
    let get_address = |index: usize| SocketAddr::from(([127, 1, (index >> 8) as u8, index as u8], 7000));
    for index in 0..MAX_NODES {
        assert_eq!(controller.add_node(get_address(index), index % 3).unwrap(), index);
    }
    assert!(controller.add_node(get_address(MAX_NODES), 0).is_err());
    assert!(fixture.controller.add_node(get_address(9999), 0).unwrap_err().to_string().contains("node 9999"));
    assert_eq!((0..=MAX_CUTS).filter(|_| controller.add_cut(&[0], &[1]).is_ok()).count(), MAX_CUTS);
}

#[test]
fn foreign_file_is_refused() {
    let fixture = Fixture::new(&[]);
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(file.path(), [7; 4096]).unwrap();
    let config = TransportConfig { emulation_path: Some(file.path().into()), ..fixture.create_config() };
    assert!(matches!(Transport::bind(config), Err(BindError::Emulation { .. })));
}
