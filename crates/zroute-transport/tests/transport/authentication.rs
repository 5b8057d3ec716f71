use zroute_network::Network;
use zroute_transport::{CloseReason, ClusterKey, TransportConfig};

use crate::fixture::{Fixture, Node, combine_keys};

fn wait_until_both_closed(fixture: &mut Fixture, expected: CloseReason) {
    fixture.wait_until(|nodes| nodes.iter().all(|node| !node.closures.is_empty()));
    for (index, node) in fixture.nodes.iter().enumerate() {
        assert_eq!((node.closures[0].1, node.closures[0].2), (fixture.get_address(1 - index), expected));
    }
}

#[test]
fn both_sides_report_a_wrong_key() {
    let mut fixture = Fixture::new(&[0]);
    fixture.add_node(0, |config| config.keys = ClusterKey::generate().into());
    fixture.dial(0, 1);
    wait_until_both_closed(&mut fixture, CloseReason::WrongKey);
    for node in &fixture.nodes {
        assert!(node.connections.is_empty());
        assert_eq!(node.transport.get_statistics().wrong_key_handshakes, 1);
    }
}

#[test]
fn server_rejects_a_client_that_accepts_its_key_but_signs_with_another() {
    let mut fixture = Fixture::new(&[0]);
    let keys = combine_keys(&[&ClusterKey::generate(), &fixture.key]);
    fixture.add_node(0, |config| config.keys = keys);
    let connection = fixture.dial(1, 0);
    fixture.wait_until(|nodes| {
        nodes[1].transport.send_datagram(connection, b"unauthenticated");
        !nodes[1].closures.is_empty()
    });
    wait_until_both_closed(&mut fixture, CloseReason::WrongKey);
    assert!(fixture.nodes[0].connections.is_empty() && fixture.nodes[0].datagrams.is_empty());
}

#[test]
fn rotation_closes_no_connection() {
    let mut fixture = Fixture::new(&[0, 0]);
    let (old_key, new_key) = (fixture.key.clone(), ClusterKey::generate());
    let mut connections = vec![fixture.connect(0, 1).0];
    for keys in [[&old_key, &new_key].as_slice(), &[&new_key, &old_key], &[&new_key]] {
        for index in 0..2 {
            fixture.nodes[index].transport.set_keys(combine_keys(keys));
            connections.push(fixture.connect(0, 1).0);
        }
    }
    connections.into_iter().for_each(|connection| fixture.exchange_message(0, connection, 1));
    assert!(fixture.nodes.iter().all(|node| node.closures.is_empty()));
}

#[test]
fn removed_key_closes_the_connections_of_a_peer_without_the_new_key() {
    for (client, server) in [(0, 1), (1, 0)] {
        let mut fixture = Fixture::new(&[0, 0]);
        let (old_key, new_key) = (fixture.key.clone(), ClusterKey::generate());
        fixture.connect(client, server);
        fixture.nodes[0].transport.set_keys(combine_keys(&[&old_key, &new_key]));
        fixture.nodes[1].transport.set_keys(combine_keys(&[&old_key, &ClusterKey::generate()]));
        fixture.wait_until_idle(&[0, 1]);
        fixture.nodes[0].transport.set_keys(new_key.into());
        wait_until_both_closed(&mut fixture, CloseReason::KeyRemoved);
    }
}

#[test]
fn key_that_is_removed_during_a_handshake_is_not_trusted() {
    let mut fixture = Fixture::new(&[0, 0]);
    fixture.dial(0, 1);
    fixture.nodes[0].transport.set_keys(ClusterKey::generate().into());
    fixture.wait_until(|nodes| !nodes[0].closures.is_empty());
    assert_eq!(fixture.nodes[0].get_close_reasons(), [CloseReason::KeyRemoved]);
    assert!(fixture.nodes[0].connections.is_empty());
}

#[test]
fn connection_uses_the_highest_common_version() {
    let mut fixture = Fixture::new(&[]);
    fixture.add_node(0, |config| config.protocol_versions = 1..=3);
    fixture.add_node(0, |config| config.protocol_versions = 2..=4);
    let (client, server) = fixture.connect(0, 1);
    assert_eq!(fixture.nodes[0].transport.get_protocol_version(client), Some(3));
    assert_eq!(fixture.nodes[1].transport.get_protocol_version(server), Some(3));
}

#[test]
fn both_sides_report_disjoint_versions() {
    let mut fixture = Fixture::new(&[0]);
    fixture.add_node(0, |config| config.protocol_versions = 7..=8);
    fixture.dial(0, 1);
    wait_until_both_closed(&mut fixture, CloseReason::VersionMismatch);
}

#[test]
fn both_sides_report_another_cluster_and_exchange_no_data() {
    let mut fixture = Fixture::new(&[0]);
    fixture.add_node(0, |config| config.cluster = "other".into());
    let connection = fixture.dial(1, 0);
    fixture.wait_until(|nodes| {
        nodes[1].transport.send_datagram(connection, b"foreign");
        !nodes[1].closures.is_empty()
    });
    wait_until_both_closed(&mut fixture, CloseReason::WrongCluster);
    assert!(fixture.nodes[0].connections.is_empty() && fixture.nodes[0].datagrams.is_empty());
}

#[test]
fn dialing_the_own_address_is_reported_each_time() {
    let mut fixture = Fixture::new(&[]);
    fixture.nodes.push(Node::bind(TransportConfig { emulation_path: None, ..fixture.create_config() }));
    for attempt_count in 1..=3 {
        fixture.dial(0, 0);
        fixture.wait_until(|nodes| nodes[0].closures.len() == attempt_count);
    }
    assert_eq!(fixture.nodes[0].get_close_reasons(), [CloseReason::SelfConnection; 3]);
}
