use super::padding::PADDING_INTERVAL;
use super::{LinkEvent, LocalView};
use crate::data::label::NodeId;
use crate::durations::{HELLO_INTERVAL, SILENCE_TIMEOUT, TOLERATED_PAUSE, WITHDRAWAL_TIMEOUT};
use crate::fixture::{Fixture, RecordingNetwork, START};
use crate::network::{ConnectionId, MAX_DATAGRAM_BYTES};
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
        [2, 2].map(|sequence| fixture.links.accept_data(&mut fixture.env, CONNECTION, sequence, 0, 100)),
        [true, false]
    );
    let nack = Datagram::Nack(std::iter::once(0..2).collect()).encode();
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
            fixture.links.links.get_mut(connection).unwrap().peer.as_mut().unwrap().root = (NodeId(0), 1);
        }
        fixture.links.select_parents(&mut fixture.env, &[]);
        assert_eq!(fixture.links.find_parent_link(), Some(ConnectionId(expected)), "lacks_members: {flags:?}");
    }
}

#[test]
fn hello_reports_that_the_table_lacks_members() {
    let (mut fixture, mut network) = (create_fixture(), RecordingNetwork::default());
    let clock = fixture.detector.get_clock();
    let view = LocalView {
        clock,
        is_joined: true,
        is_hub: false,
        lacks_members: true,
        is_catching_up: false,
        hubs: [None; 2],
        uplink_candidates: &[],
    };
    fixture.env.now += millis(500);
    fixture.links.run_timers(&mut fixture.env, view, &mut network);
    let mut datagrams = network.datagrams.iter().map(|(_, bytes)| Datagram::decode(bytes).unwrap());
    assert!(datagrams.any(|datagram| matches!(datagram, Datagram::Hello(hello) if hello.lacks_members)));
}

#[test]
fn link_that_drops_only_the_largest_datagrams_stops_working() {
    let mut fixtures = [Fixture::new(), Fixture::new()];
    fixtures[1].env.id = NodeId::from_name("peer");
    fixtures.iter_mut().for_each(|fixture| fixture.links.open_link(&mut fixture.env, CONNECTION, None));
    let (mut elapsed, step) = (millis(0), millis(10));
    let detection_time = PADDING_INTERVAL + 2 * HELLO_INTERVAL + 2 * SILENCE_TIMEOUT;
    for (max_bytes, is_working) in [(MAX_DATAGRAM_BYTES, true), (MAX_DATAGRAM_BYTES - 1, false)] {
        let (end, mut padded_count, mut last_working_time) = (elapsed + detection_time, 0, elapsed);
        while elapsed < end {
            elapsed += step;
            if fixtures[1].links.is_link_working(CONNECTION) {
                last_working_time = elapsed;
            }
            let accepts_heartbeats = fixtures[1].links.has_received_padding(CONNECTION);
            assert!(
                !accepts_heartbeats || elapsed < last_working_time + SILENCE_TIMEOUT,
                "heartbeats outlast the link"
            );
            for (source, max_bytes) in [(0, max_bytes), (1, MAX_DATAGRAM_BYTES)] {
                let datagrams = fixtures[source].run_link_timers(elapsed).datagrams;
                let Fixture { env, links, detector, .. } = &mut fixtures[1 - source];
                for (_, bytes) in datagrams.iter().filter(|(_, bytes)| bytes.len() <= max_bytes) {
                    let Ok(Datagram::Hello(hello)) = Datagram::decode(bytes) else { panic!("expected a hello") };
                    padded_count += usize::from(hello.padding.is_present);
                    links.handle_hello(env, detector.get_clock(), CONNECTION, &hello);
                }
            }
        }
        assert!(padded_count <= 10 || !is_working, "a healthy link has carried {padded_count} padded hellos");
        assert_eq!(fixtures.each_ref().map(|fixture| fixture.links.is_link_working(CONNECTION)), [is_working; 2]);
    }
}

#[test]
fn own_hello_is_of_no_copy_also_after_its_link_has_closed() {
    let (mut fixture, mut copy, connection) = (Fixture::new(), Fixture::new(), ConnectionId(1));
    let Fixture { env, links, .. } = &mut fixture;
    links.open_link(env, connection, None);
    let encoded = links.encode_hello(env, &links[connection], true, false, Default::default());
    let Ok(crate::wire::Datagram::Hello(hello)) = crate::wire::Datagram::decode(&encoded) else { panic!("no hello") };
    assert!(!links.is_from_copy(env, &hello));
    links.close_link(env, connection);
    assert!(!links.is_from_copy(env, &hello));
    copy.env.incarnation = env.incarnation;
    assert!(copy.links.is_from_copy(&copy.env, &hello));
}
