//! Planted violations that concern kept, deleted and full tables.

use zroute_client::State;

use super::RUNNING;
use super::scenario::{OBSERVER, OWNER, Scenario};
use crate::check::report::Promise;
use crate::faults::{Disk, FaultKind, Table};
use crate::history::{Event, Indexes, Observation, Outcome, Presence, Source};
use crate::plan::SECOND;

#[test]
fn owner_that_keeps_its_table_loses_no_write_with_its_disk() {
    let mut scenario = Scenario::new(false);
    scenario.write(49.99, RUNNING);
    scenario.restart_with(OWNER, (50.0, 51.0), Disk::Empty, Table::Kept);
    scenario.list_own_rows(52.0, None);
    scenario.assert_findings(&[Promise::Durability], &[]);
}

#[test]
fn restart_of_the_fleet_may_undo_a_stop_only_if_no_table_is_kept() {
    for table in [Table::Kept, Table::Deleted] {
        let mut scenario = Scenario::new(true);
        let running = scenario.write_and_deliver(30.0, RUNNING);
        scenario.write_and_deliver(35.0, Some(State::Stopped));
        scenario.restart(OWNER, 50.0, 51.0, Disk::Old);
        scenario.restart(OBSERVER, 50.0, 51.0, Disk::Current);
        (2..4).for_each(|node| scenario.restart_with(node, (50.0, 51.0), Disk::Current, table));
        scenario.observe(OBSERVER, 52.0, running, Presence::Routable, Source::SharedMemory);
        match table {
            Table::Kept => scenario.assert_findings(&[Promise::Stops], &[]),
            Table::Deleted => scenario.assert_findings(&[], &[Promise::Stops]),
        };
    }
}

/// Restarts the owner with an old disk, and every node without its table.
fn restart_fleet_without_copies(scenario: &mut Scenario) {
    scenario.restart(OWNER, 50.0, 51.0, Disk::Old);
    (1..4).for_each(|node| scenario.restart(node, 50.0, 51.0, Disk::Current));
}

#[test]
fn lost_write_may_be_shown_before_it_was_sent_only_within_the_clock_error() {
    let stops =
        [(Some(State::Stopped), Presence::Unroutable, Source::Listing), (None, Presence::Deleted, Source::Watch)];
    let cases = stops.into_iter().flat_map(|stop| [(stop, 34.9, true), (stop, 34.7, false)]);
    for ((state, presence, source), shown_time, is_documented) in cases {
        let mut scenario = Scenario::new(false);
        let (running, stopped) = (scenario.write(30.0, RUNNING), scenario.write(35.0, state));
        scenario.observe(OBSERVER, shown_time, if state.is_some() { stopped } else { running }, presence, source);
        restart_fleet_without_copies(&mut scenario);
        scenario.observe(OBSERVER, 52.0, running, Presence::Routable, Source::SharedMemory);
        let (stops, none) = (&[Promise::Stops][..], &[][..]);
        let (violations, limits) = if is_documented { (none, stops) } else { (stops, none) };
        // A delete that is shown too early is also one that no client has sent.
        let early_delete = (state.is_none() && !is_documented).then_some(Promise::Durability);
        scenario.assert_findings(&[early_delete.as_slice(), violations].concat(), limits);
    }
}

#[test]
fn write_after_a_cold_start_counts_against_an_older_answer_only_if_it_was_shown() {
    for is_shown in [false, true] {
        let mut scenario = Scenario::new(false);
        let (restored, lost) = (scenario.write(30.0, RUNNING), scenario.write(35.0, RUNNING));
        restart_fleet_without_copies(&mut scenario);
        // The nodes are ready at 51.5 s, so this is within the clock error of the answer from the deleted table.
        let new = scenario.write(51.6, RUNNING);
        scenario.observe(OBSERVER, 51.45, if is_shown { new } else { lost }, Presence::Routable, Source::SharedMemory);
        scenario.observe(OBSERVER, 51.53, restored, Presence::Routable, Source::Listing);
        let (monotonicity, none) = (&[Promise::Monotonicity][..], &[][..]);
        let (violations, limits) = if is_shown { (monotonicity, none) } else { (none, monotonicity) };
        scenario.assert_findings(violations, limits);
    }
}

#[test]
fn lost_write_that_a_node_never_showed_excuses_no_lower_version() {
    let mut scenario = Scenario::new(false);
    let stamp = scenario.write(30.0, RUNNING);
    scenario.write(35.1, RUNNING);
    restart_fleet_without_copies(&mut scenario);
    for (seconds, version) in [(35, 1000), (52, 999)] {
        let (key, version, end) = (scenario.key, Some(version), seconds * SECOND);
        let (presence, source) = (Presence::Routable, Source::SharedMemory);
        let observation = Observation { key, stamp, version, presence, source, start: end - 1, end };
        scenario.add(OBSERVER, seconds as f64, Event::Observed(observation));
    }
    scenario.assert_findings(&[Promise::Monotonicity], &[]);
}

#[test]
fn paused_node_may_drop_a_large_owner_only_if_it_can_have_missed_the_large_write() {
    for (write_time, is_documented) in [(52.0, true), (30.0, false)] {
        let mut scenario = Scenario::new(false);
        let indexes = Indexes::List(vec![scenario.key.index; 50_000]);
        scenario.add(OWNER, write_time, Event::WriteSent { stamp: 2, indexes });
        scenario.add(
            OWNER,
            write_time + 1.0,
            Event::WriteFinished { stamp: 2, outcome: Outcome::Acknowledged { version: 2 } },
        );
        scenario.add(OBSERVER, 50.0, Event::Paused);
        scenario.add(OBSERVER, 54.9, Event::Resumed);
        scenario.set_routable(OBSERVER, 54.95, false);
        scenario.set_routable(OBSERVER, 57.0, true);
        scenario.assert_findings(if is_documented { &[] } else { &[Promise::NoFlaps] }, &[]);
    }
}

#[test]
fn node_may_mask_a_restarting_owner_only_at_the_end_of_a_long_pause() {
    for (pause_time, expected) in [(50.0, &[][..]), (52.0, &[Promise::NoFlaps])] {
        let mut scenario = Scenario::new(false);
        scenario.add(OBSERVER, pause_time, Event::Paused);
        scenario.add(OBSERVER, 54.9, Event::Resumed);
        scenario.restart(OWNER, 54.0, 55.0, Disk::Current);
        scenario.set_routable(OBSERVER, 54.95, false);
        scenario.set_routable(OBSERVER, 57.0, true);
        scenario.assert_findings(expected, &[]);
    }
}

#[test]
fn paused_node_may_mask_an_owner_only_briefly_under_loss_and_for_an_overdue_write() {
    for (has_loss, write_time, mask_time, is_documented) in [
        (true, 50.0, 54.5, true),
        (false, 50.0, 54.5, false),
        (true, 30.0, 54.5, false),
        (true, 53.0, 54.5, false),
        (true, 50.0, 57.0, false),
    ] {
        let mut scenario = Scenario::new(false);
        if has_loss {
            scenario.add_fault_on_nodes(45.0, 60.0, FaultKind::Loss(20), vec![OBSERVER.into()]);
        }
        scenario.write(write_time, RUNNING);
        scenario.add(OBSERVER, 50.0, Event::Paused);
        scenario.add(OBSERVER, 53.9, Event::Resumed);
        scenario.set_routable(OBSERVER, mask_time, false);
        scenario.set_routable(OBSERVER, mask_time + 0.3, true);
        scenario.assert_findings(if is_documented { &[] } else { &[Promise::NoFlaps] }, &[]);
    }
}

#[test]
fn stop_may_keep_the_previous_metadata_only_if_its_owner_is_full() {
    for (full_node, expected) in [(OWNER, &[][..]), (OBSERVER, &[Promise::Answers])] {
        let mut scenario = Scenario::new(false);
        scenario.add_fault_on_nodes(40.0, 60.0, FaultKind::FullTable, vec![full_node.into()]);
        let stamp = scenario.write(45.0, Some(State::Stopped));
        scenario.add(OBSERVER, 46.0, Event::ShorterMetadata { key: scenario.key, stamp });
        scenario.assert_findings(expected, &[]);
    }
}

#[test]
fn full_table_may_keep_a_last_known_route_but_no_fresh_one_and_none_past_a_stop() {
    for (state, is_fresh, is_violation) in
        [(RUNNING, false, false), (RUNNING, true, true), (Some(State::Stopped), false, true), (None, false, true)]
    {
        let mut scenario = Scenario::new(false);
        scenario.add_fault_on_nodes(40.0, 60.0, FaultKind::FullTable, vec![OBSERVER.into()]);
        let stamp = scenario.write(30.0, RUNNING);
        scenario.write(45.0, state);
        scenario.add(OBSERVER, 56.0, Event::RoutedWhileFull { key: scenario.key, stamp, is_fresh });
        scenario.assert_findings(if is_violation { &[Promise::FullTables] } else { &[] }, &[]);
    }
}
