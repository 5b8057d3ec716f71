//! Tests of links that share a bottleneck.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::RngExt;

use crate::data::label::NodeId;
use crate::fixture::{Fixture, RecordingNetwork};
use crate::network::ConnectionId;
use crate::state::Priority;
use crate::timers::millis;
use crate::wire::{Congestion, Datagram};

const CONNECTIONS: [ConnectionId; 3] = [ConnectionId(1), ConnectionId(2), ConnectionId(3)];

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    for connection in CONNECTIONS {
        fixture.connect_neighbor(&format!("peer-{}", connection.0), connection);
    }
    fixture
}

/// Replays `item_count` incompressible stops of 1,000 bytes on each of `connections`, and returns the sent datagrams.
fn replay_stops(
    fixture: &mut Fixture,
    connections: &[ConnectionId],
    item_count: usize,
) -> Vec<(ConnectionId, Vec<u8>)> {
    let mut network = RecordingNetwork::default();
    let items: Vec<Bytes> = (0..item_count).map(|_| (0..1000).map(|_| fixture.env.rng.random()).collect()).collect();
    for &connection in connections {
        let stops = items.iter().map(|item| (item.clone(), Priority::Stop(NodeId(1))));
        fixture.links.replay_items(&mut fixture.env, connection, stops);
    }
    fixture.links.flush_live_items(&mut fixture.env, &mut network);
    network.datagrams
}

#[test]
fn every_link_is_sometimes_at_the_end_of_a_burst() {
    let mut fixture = create_fixture();
    let find_last_connection = |_| {
        fixture.env.now += millis(24);
        replay_stops(&mut fixture, &CONNECTIONS, 1).last().unwrap().0
    };
    assert_eq!(BTreeSet::from_iter((0..30).map(find_last_connection)), BTreeSet::from(CONNECTIONS));
}

#[test]
fn new_subscription_starts_slowly_only_while_several_links_are_severely_congested() {
    for (congested_count, report_age_ms, is_limited) in [(1, 0, false), (2, 0, true), (2, 10_000, false)] {
        let mut fixture = create_fixture();
        for &connection in &CONNECTIONS[..congested_count] {
            let report = Congestion { bytes_per_second: 100_000, is_severe: true };
            fixture.links.handle_congestion(&mut fixture.env, connection, report);
        }
        fixture.env.now += millis(report_age_ms);
        let datagram_count = replay_stops(&mut fixture, &CONNECTIONS[2..], 50).len();
        assert_eq!(datagram_count < 10, is_limited, "{datagram_count} datagrams with {congested_count} reports");
    }
}

#[test]
fn nack_and_retransmission_precede_new_data() {
    let (mut fixture, connection) = (create_fixture(), CONNECTIONS[0]);
    replay_stops(&mut fixture, &[connection], 1);
    fixture.env.now += millis(24);
    fixture.links.handle_nack(&mut fixture.env, connection, &std::iter::once(0..1).collect());
    fixture.links.handle_tail(&mut fixture.env, connection, 1);
    let sent = replay_stops(&mut fixture, &[connection], 1);
    let datagrams = Vec::from_iter(sent.iter().map(|(_, bytes)| Datagram::decode(bytes).unwrap()));
    assert!(matches!(
        datagrams[..],
        [Datagram::Nack(_), Datagram::Data { sequence: 0, .. }, Datagram::Data { sequence: 1, .. }]
    ));
}
