use super::{LinkEvent, LocalView};
use crate::data::label::NodeId;
use crate::durations::{SILENCE_TIMEOUT, TOLERATED_PAUSE, WITHDRAWAL_TIMEOUT};
use crate::fixture::{Fixture, RecordingNetwork, START};
use crate::network::ConnectionId;
use crate::timers::millis;
use crate::wire::Datagram;

const CONNECTION: ConnectionId = ConnectionId(1);

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.connect_neighbor("peer", CONNECTION);
    fixture
}

#[test]
fn silent_link_stops_working_and_is_withdrawn_later() {
    let mut fixture = create_fixture();
    for (elapsed, is_working, adjacency_count) in
        [(SILENCE_TIMEOUT - millis(1), true, 1), (SILENCE_TIMEOUT, false, 1), (WITHDRAWAL_TIMEOUT, false, 0)]
    {
        fixture.run_link_timers(elapsed);
        assert_eq!(
            (fixture.links.is_link_working(CONNECTION), fixture.links.get_adjacencies().len()),
            (is_working, adjacency_count),
            "after {elapsed:?}"
        );
    }
    let events = std::iter::from_fn(|| fixture.links.poll_event())
        .filter(|event| !matches!(event, LinkEvent::Changed { .. } | LinkEvent::Subscribed { .. }));
    let expected = [LinkEvent::Opened, LinkEvent::StartedWorking, LinkEvent::StoppedWorking, LinkEvent::Closed]
        .map(|create_event| create_event(CONNECTION));
    assert_eq!(events.collect::<Vec<_>>(), expected);
}

#[test]
fn own_stall_does_not_count_as_silence_of_the_neighbor() {
    let mut fixture = create_fixture();
    fixture.detector.observe_gap(START + TOLERATED_PAUSE, TOLERATED_PAUSE);
    fixture.run_link_timers(TOLERATED_PAUSE);
    assert!(fixture.links.is_link_working(CONNECTION));
}

#[test]
fn adjacency_outlives_its_connection() {
    let mut fixture = create_fixture();
    fixture.links.remove_link(&mut fixture.env, CONNECTION);
    assert_eq!((fixture.links.count_links(), fixture.links.get_adjacencies().len()), (0, 1));
}

#[test]
fn gap_in_the_sequence_is_requested_and_a_duplicate_is_dropped() {
    let mut fixture = create_fixture();
    assert_eq!(
        [2, 2].map(|sequence| fixture.links.accept_data(&mut fixture.env, CONNECTION, sequence, 0, 100, false)),
        [true, false]
    );
    let nack = Datagram::Nack((0..2).into()).encode();
    assert!(fixture.run_link_timers(millis(1)).datagrams.contains(&(CONNECTION, nack)));
}

#[test]
fn uplink_that_lacks_members_is_the_parent_only_if_all_do() {
    let mut fixture = Fixture::new();
    let names = (0..).map(|number| format!("uplink-{number}")).filter(|name| NodeId::from_name(name) < fixture.env.id);
    let uplinks: Vec<_> = [CONNECTION, ConnectionId(2)].into_iter().zip(names).collect();
    for (connection, name) in &uplinks {
        fixture.connect_neighbor_in_region(name, "home", *connection);
    }
    for (flags, expected) in [([false, false], 1), ([true, false], 2), ([true, true], 1)] {
        for ((connection, name), lacks_members) in uplinks.iter().zip(flags) {
            fixture.receive_hello(name, "home", *connection, lacks_members);
            // Both uplinks belong to one tree.
            fixture.links.links.get_mut(connection).unwrap().peer.as_mut().unwrap().root = NodeId(0);
        }
        fixture.links.select_parents(&mut fixture.env, &[]);
        assert_eq!(fixture.links.find_parent_link(), Some(ConnectionId(expected)), "lacks_members: {flags:?}");
    }
}

#[test]
fn hello_reports_that_the_table_lacks_members() {
    let (mut fixture, mut network) = (create_fixture(), RecordingNetwork::default());
    let clock = fixture.detector.get_clock();
    let view = LocalView { clock, is_joined: true, is_hub: false, lacks_members: true, uplink_candidates: &[] };
    fixture.env.now += millis(500);
    fixture.links.run_timers(&mut fixture.env, view, &mut network);
    let mut datagrams = network.datagrams.iter().map(|(_, bytes)| Datagram::decode(bytes).unwrap());
    assert!(datagrams.any(|datagram| matches!(datagram, Datagram::Hello(hello) if hello.lacks_members)));
}
