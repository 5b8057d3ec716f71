//! Planted violations of the checks on empty answers, health, heartbeats and faulty peers.

use super::scenario::{OBSERVER, OWNER, Scenario};
use crate::check::report::Promise;
use crate::faults::{Direction, Disk, FaultKind};
use crate::history::{Event, Source};
use crate::probes::{Answer, Probe};

fn add_answer_period(scenario: &mut Scenario, (start, end): (f64, f64), answer: Answer) {
    scenario.set_answer(OBSERVER, start, Probe::Plain, answer);
    scenario.set_answer(OBSERVER, end, Probe::Plain, Answer::FreshRoute);
}

#[test]
fn restarted_node_may_answer_stale_but_not_empty_for_a_healthy_instance() {
    for (answer, expected) in [(Answer::Stale, &[][..]), (Answer::FreshEmpty, &[Promise::EmptyAnswers])] {
        let mut scenario = Scenario::new(false);
        scenario.restart(OBSERVER, 50.0, 51.0, Disk::Empty);
        add_answer_period(&mut scenario, (51.5, 51.6), answer);
        scenario.assert_findings(expected, &[]);
    }
}

#[test]
fn empty_answer_over_http_or_dns_is_a_violation() {
    for source in [Source::Routes, Source::Dns] {
        let mut scenario = Scenario::new(false);
        scenario.add(OBSERVER, 50.0, Event::EmptyAnswer { owner: OWNER, source });
        scenario.assert_findings(&[Promise::EmptyAnswers], &[]);
    }
}

#[test]
fn stale_nxdomain_is_a_limit_where_a_fresh_one_is_a_violation() {
    for (seconds, expected_limits) in [(62.0, &[][..]), (72.0, &[Promise::EmptyAnswers])] {
        let mut scenario = Scenario::new(false);
        scenario.restart(OWNER, 50.0, 60.0, Disk::Current);
        scenario.add(OBSERVER, seconds, Event::StaleNxdomain { owner: OWNER });
        scenario.assert_findings(&[], expected_limits);
    }
}

#[test]
fn empty_answer_for_a_dead_owner_must_end_after_its_return() {
    for (end, expected) in [(62.0, &[][..]), (72.0, &[Promise::EmptyAnswers])] {
        let mut scenario = Scenario::new(false);
        scenario.restart(OWNER, 50.0, 60.0, Disk::Current);
        add_answer_period(&mut scenario, (57.0, end), Answer::FreshEmpty);
        scenario.assert_findings(expected, &[]);
    }
}

#[test]
fn cut_permits_an_empty_answer_only_on_a_node_that_hears_a_peer() {
    for (nodes, expected) in [(vec![1, 2], &[][..]), (vec![1], &[Promise::EmptyAnswers])] {
        let mut scenario = Scenario::new(false);
        scenario.add_fault_on_nodes(50.0, 60.0, FaultKind::Cut(Direction::Both), nodes);
        add_answer_period(&mut scenario, (57.0, 61.0), Answer::FreshEmpty);
        scenario.assert_findings(expected, &[]);
    }
}

#[test]
fn late_or_returning_route_to_a_failed_instance_violates_health() {
    for (probe, last_route, does_return, is_violation) in [
        (Probe::Checked, 52.0, false, false),
        (Probe::Checked, 55.0, false, true),
        (Probe::Checked, 52.0, true, true),
        (Probe::Leased, 55.0, false, false),
        (Probe::Leased, 58.0, false, true),
    ] {
        let mut scenario = Scenario::new(false);
        scenario.add_fault(50.0, 70.0, FaultKind::InstanceFailure);
        scenario.set_answer(OBSERVER, 2.0, probe, Answer::FreshRoute);
        scenario.set_answer(OBSERVER, last_route, probe, Answer::FreshEmpty);
        scenario.set_answer(OBSERVER, if does_return { 65.0 } else { 72.0 }, probe, Answer::FreshRoute);
        scenario.assert_findings(if is_violation { &[Promise::Health] } else { &[] }, &[]);
    }
}

#[test]
fn silent_watch_violates_heartbeats_unless_its_agent_is_paused() {
    for is_paused in [false, true] {
        let mut scenario = Scenario::new(false);
        if is_paused {
            scenario.add(OBSERVER, 49.0, Event::Paused);
            scenario.add(OBSERVER, 51.0, Event::Resumed);
        }
        scenario.add(OBSERVER, 50.0, Event::WatchSilent);
        scenario.assert_findings(if is_paused { &[] } else { &[Promise::Heartbeats] }, &[]);
    }
}

#[test]
fn invalid_transaction_must_be_listed_and_logged_by_its_receiver_alone() {
    for (count, is_logged, other_count, is_violation) in
        [(1, true, 0, false), (0, true, 0, true), (1, false, 0, true), (1, true, 1, true)]
    {
        let mut scenario = Scenario::new(false);
        scenario.add(OWNER, 30.0, Event::InvalidTransactionSent { target: OBSERVER });
        scenario.add(OBSERVER, 32.0, Event::PeerRejections { count, is_logged });
        scenario.add(OWNER, 32.0, Event::PeerRejections { count: other_count, is_logged });
        scenario.assert_findings(if is_violation { &[Promise::FaultyPeers] } else { &[] }, &[]);
    }
}
