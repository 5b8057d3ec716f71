//! The choice of the standby link that carries a subscription, and the bounds on a provider.

use super::*;
use crate::wire::Lateness;

const FIRST: ConnectionId = ConnectionId(1);
const SECOND: ConnectionId = ConnectionId(2);
const START: Time = millis(10_000);

/// Returns idle links with round-trip times of 10 and 30 ms.
fn create_links() -> StandbyLinks {
    let mut standby = StandbyLinks::default();
    for (connection, rtt_ms) in [(FIRST, 10), (SECOND, 30)] {
        let (id, rtt) = (NodeId(connection.0), Some(millis(rtt_ms)));
        let provider = Provider { id, hello_due_at: NEVER, asked_at: None, rtt, replay_from: None };
        standby.links.insert(connection, StandbyLink::new(START, Some(provider)));
    }
    standby
}

/// Updates the subscriptions of a node without supply, and records their hellos as sent.
fn subscribe(standby: &mut StandbyLinks, now: Time) -> Vec<ConnectionId> {
    let replays = standby.update_subscriptions(now, Duration::ZERO, Some(SupplyGap { start: START, is_total: false }));
    for replay in &replays {
        standby.links.get_mut(&replay.connection).unwrap().provider.as_mut().unwrap().asked_at = Some(now);
    }
    replays.iter().map(|replay| replay.connection).collect()
}

#[test]
fn second_link_is_used_only_when_the_nearer_one_is_late_and_a_third_when_both_are() {
    let mut standby = create_links();
    assert_eq!(subscribe(&mut standby, START), [FIRST]);
    assert_eq!(subscribe(&mut standby, START + millis(79)), []);
    assert_eq!(subscribe(&mut standby, START + millis(80)), [SECOND]);
    assert!(!standby.needs_link(START + millis(179), Duration::ZERO));
    assert!(standby.needs_link(START + millis(180), Duration::ZERO));
}

#[test]
fn provider_that_reports_lateness_is_the_last_choice_and_only_for_a_total_gap() {
    for (late_links, is_total, expected) in
        [(&[FIRST][..], true, &[SECOND][..]), (&[FIRST, SECOND], false, &[]), (&[FIRST, SECOND], true, &[FIRST])]
    {
        let mut standby = create_links();
        for connection in late_links {
            standby.links.get_mut(connection).unwrap().lateness.observe_hello(START, Lateness(400));
        }
        standby.update_subscriptions(START, Duration::ZERO, Some(SupplyGap { start: START, is_total }));
        assert_eq!(Vec::from_iter(standby.iter_subscriptions()), expected);
    }
}

#[test]
fn replay_starts_a_round_trip_and_two_batches_before_the_gap() {
    let gap = SupplyGap { start: START, is_total: true };
    let replays = create_links().update_subscriptions(START + millis(170), Duration::ZERO, Some(gap));
    assert_eq!(replays[..], [Replay { connection: FIRST, from: START - millis(110) }]);
}

#[test]
fn subscription_outlasts_its_cause_by_the_overlap() {
    let mut standby = create_links();
    subscribe(&mut standby, START);
    standby.update_subscriptions(START + SUBSCRIPTION_OVERLAP - millis(1), Duration::ZERO, None);
    assert!(standby.links[&FIRST].is_subscribed_here());
    standby.update_subscriptions(START + SUBSCRIPTION_OVERLAP, Duration::ZERO, None);
    assert!(!standby.links[&FIRST].is_subscribed_here());
}

#[test]
fn provider_bounds_its_links_and_subscribers_and_replays_once_for_each() {
    let mut standby = StandbyLinks::default();
    let connections: Vec<_> =
        (0..100).map(ConnectionId).filter(|connection| standby.accept(START, *connection)).collect();
    assert_eq!(connections.len(), MAX_INBOUND_LINKS);
    let hello = StandbyHello {
        next_sequence: 0,
        subscription_ms: Some(100),
        lateness: Lateness(0),
        padding: Padding { is_requested: false, is_present: true },
    };
    let mut count_replays =
        || connections.iter().filter_map(|connection| standby.handle_hello(START, *connection, &hello)).count();
    assert_eq!([count_replays(), count_replays()], [MAX_SUBSCRIBERS, 0]);
}

#[test]
fn refused_dials_back_off_until_a_provider_replies() {
    let (mut standby, mut network) = (StandbyLinks::default(), crate::fixture::RecordingNetwork::default());
    let mut dial_provider = |standby: &mut StandbyLinks, now| {
        standby.dial(now, &mut network, NodeId(1), ([127, 0, 0, 1], 1).into());
        *standby.links.last_key_value().unwrap().0
    };
    let mut now = START;
    for expected_delay in [100, 200, 400, 800, 1600, 3200, 6400, 10_000, 10_000].map(millis) {
        let connection = dial_provider(&mut standby, now);
        standby.handle_closed(now, connection);
        now += expected_delay;
        assert_eq!([now - millis(1), now].map(|time| standby.needs_link(time, Duration::ZERO)), [false, true]);
    }
    let [accepted, refused] = [(); 2].map(|()| dial_provider(&mut standby, now));
    standby.handle_hello(
        now,
        accepted,
        &StandbyHello {
            next_sequence: 0,
            subscription_ms: None,
            lateness: Lateness(0),
            padding: Padding { is_requested: false, is_present: true },
        },
    );
    standby.handle_closed(now, refused);
    assert!(standby.needs_link(now + MIN_DIAL_BACKOFF, Duration::ZERO));
}
