use std::time::Duration;

use zroute_table::OwnerIndex;

use super::{DEATH_DELAY, DetectorEvent, VERIFICATION_TIME};
use crate::durations::{PROBE_TIMEOUT, SILENCE_TIMEOUT, TOLERATED_PAUSE, WITHDRAWAL_TIMEOUT};
use crate::fixture::{Fixture, START};
use crate::network::ConnectionId;
use crate::state::Liveness;
use crate::timers::millis;

fn update_detector(fixture: &mut Fixture, elapsed: Duration, hears_peer: bool) -> Vec<DetectorEvent> {
    fixture.run_link_timers(elapsed);
    fixture.publish_links();
    let events = fixture.detector.update(&mut fixture.env, &fixture.topology, hears_peer, |_| true);
    fixture.detector.observe_routes(|_| true);
    events.into_iter().map(|(_, event)| event).collect()
}

/// Returns a member whose only link has been silent for [`SILENCE_TIMEOUT`].
fn create_suspect() -> (Fixture, OwnerIndex) {
    let mut fixture = Fixture::new();
    let index = fixture.add_peer();
    fixture.connect_neighbor("peer", ConnectionId(1));
    assert_eq!(update_detector(&mut fixture, Duration::ZERO, true), [DetectorEvent::Returned]);
    assert_eq!(update_detector(&mut fixture, SILENCE_TIMEOUT, false), []);
    (fixture, index)
}

#[test]
fn withdrawn_member_dies_after_the_delay_and_is_unverified_until_peers_are_heard() {
    let ((mut fixture, index), dead_at) = (create_suspect(), WITHDRAWAL_TIMEOUT + DEATH_DELAY);
    assert_eq!(update_detector(&mut fixture, WITHDRAWAL_TIMEOUT, false), []);
    assert_eq!(update_detector(&mut fixture, dead_at - millis(1), false), []);
    assert_eq!(update_detector(&mut fixture, dead_at, false), [DetectorEvent::Died]);
    assert!(fixture.detector.is_isolated());
    for (elapsed, expected) in [(dead_at * 2, Liveness::Unverified), (dead_at * 2 + VERIFICATION_TIME, Liveness::Dead)]
    {
        update_detector(&mut fixture, elapsed, true);
        assert_eq!(fixture.detector.get_liveness(index), expected);
    }
}

#[test]
fn old_suspicion_backdates_renewals_until_the_member_answers() {
    let ((mut fixture, index), now) = (create_suspect(), START + SILENCE_TIMEOUT + millis(6000));
    assert!(fixture.detector.get_renewal_backdating(now) > Duration::ZERO);
    fixture.detector.record_alive_time(index, now);
    fixture.detector.observe_routes(|_| true);
    assert_eq!(fixture.detector.get_renewal_backdating(now), Duration::ZERO);
}

#[test]
fn stall_is_no_run_time_and_only_a_withdrawal_makes_it_a_long_pause() {
    let (mut detector, now) = (Fixture::new().detector, START + TOLERATED_PAUSE);
    assert!(!detector.observe_gap(now, TOLERATED_PAUSE));
    assert_eq!(detector.get_clock().get_run_time(now), PROBE_TIMEOUT);
    assert!(detector.observe_gap(now + WITHDRAWAL_TIMEOUT, WITHDRAWAL_TIMEOUT));
}
