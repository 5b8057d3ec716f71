use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;
use zroute_table::OwnerIndex;

use super::{DetectorEvent, VERIFICATION_TIME};
use crate::data::label::NodeId;
use crate::durations::{PROBE_TIMEOUT, SILENCE_TIMEOUT, TOLERATED_PAUSE, WITHDRAWAL_TIMEOUT};
use crate::fixture::{Fixture, START};
use crate::network::ConnectionId;
use crate::state::Liveness;
use crate::timers::millis;
use crate::wire::{DelayReport, HeartbeatPacket, HeartbeatSection, NamedAge, RosterId};

fn update_detector(fixture: &mut Fixture, elapsed: Duration, hears_peer: bool) -> Vec<DetectorEvent> {
    fixture.run_link_timers(elapsed);
    fixture.publish_links();
    let last_contact_at = hears_peer.then_some(fixture.env.now);
    let events = fixture.detector.update(&mut fixture.env, &fixture.topology, last_contact_at, |_| false);
    events.into_iter().map(|(_, event)| event).collect()
}

/// Returns a member that the link map shows as a neighbor, and that has sent no heartbeat.
fn create_neighbor() -> (Fixture, OwnerIndex) {
    let mut fixture = Fixture::new();
    let index = fixture.add_peer();
    fixture.connect_neighbor("peer", ConnectionId(1));
    assert_eq!(update_detector(&mut fixture, Duration::ZERO, true), [DetectorEvent::Reached]);
    (fixture, index)
}

fn receive_heartbeat(fixture: &mut Fixture) {
    let roster = RosterId { region: xxh3_64(b"far") as u32, digest: 0 };
    let sections = vec![HeartbeatSection::NamedAges {
        roster,
        ages: vec![NamedAge { id: NodeId::from_name("peer"), age: 0, tag: 0, summary: None }],
    }];
    let delay = DelayReport::default();
    let packet = HeartbeatPacket {
        sent_at_ms: 0,
        echo_ms: Some(START.as_millis() as u64 + 2),
        needs_echo: false,
        is_continued: false,
        delay,
        sections,
    };
    fixture.detector.handle_heartbeats(&mut fixture.env, &fixture.links, ConnectionId(1), &packet);
}

#[test]
fn link_records_alone_bring_no_dead_member_back() {
    let (mut fixture, index) = create_neighbor();
    assert!(fixture.topology.get_graph().has_working_path(index));
    assert_eq!(fixture.detector.get_liveness(index), Liveness::Dead);
    receive_heartbeat(&mut fixture);
    assert_eq!(update_detector(&mut fixture, Duration::ZERO, true), [DetectorEvent::Returned]);
}

#[test]
fn silent_member_dies_with_its_heartbeat_and_is_unverified_until_peers_are_heard() {
    let ((mut fixture, index), dead_at) = (create_neighbor(), millis(6900));
    receive_heartbeat(&mut fixture);
    assert_eq!(update_detector(&mut fixture, Duration::ZERO, true), [DetectorEvent::Returned]);
    assert_eq!(update_detector(&mut fixture, SILENCE_TIMEOUT, false), []);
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
fn stall_is_no_run_time_and_only_a_withdrawal_makes_it_a_long_pause() {
    let (mut detector, now) = (Fixture::new().detector, START + TOLERATED_PAUSE);
    assert!(!detector.observe_gap(now, TOLERATED_PAUSE));
    assert_eq!(detector.get_clock().get_run_time(now), PROBE_TIMEOUT);
    assert!(detector.observe_gap(now + WITHDRAWAL_TIMEOUT, WITHDRAWAL_TIMEOUT));
}
