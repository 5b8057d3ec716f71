use super::LinkEvent;
use crate::durations::{SILENCE_TIMEOUT, TOLERATED_PAUSE, WITHDRAWAL_TIMEOUT};
use crate::fixture::{Fixture, START};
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
