//! Plants one violation of each promise in a correct history. Answers pass through the recorder's filter.

mod answers;
mod disk_losses;
mod scenario;
mod tables;

use zroute_client::State;

use self::scenario::{OBSERVER, OWNER, Scenario};
use super::report::{Promise, Severity};
use crate::faults::{Direction, Disk, FaultKind, Table};
use crate::history::{Event, Indexes, Outcome, Presence, Source};
use crate::plan::{MILLISECOND, SECOND};

const RUNNING: Option<State> = Some(State::Running);

#[test]
fn correct_history_passes() {
    let mut scenario = Scenario::new(true);
    for (time, state) in [(30.0, RUNNING), (31.0, Some(State::Stopped)), (32.0, None), (33.0, RUNNING)] {
        scenario.write_and_deliver(time, state);
    }
    scenario.restart(OWNER, 50.0, 51.0, Disk::Empty);
    scenario.list_own_rows(52.0, scenario.last_stamp);
    scenario.assert_findings(&[], &[]);
}

#[test]
fn acknowledged_write_missing_after_restart_violates_durability() {
    for disk in [Disk::Current, Disk::Old, Disk::Empty] {
        let mut scenario = Scenario::new(false);
        let older = scenario.write(30.0, RUNNING);
        scenario.write(31.0, RUNNING);
        scenario.restart(OWNER, 50.0, 51.0, disk);
        scenario.list_own_rows(52.0, Some(older));
        scenario.assert_findings(&[Promise::Durability], &[]);
    }
}

#[test]
fn write_just_before_a_crash_may_be_lost_only_with_the_disk() {
    for disk in [Disk::Current, Disk::Empty] {
        let mut scenario = Scenario::new(false);
        scenario.write(49.99, RUNNING);
        scenario.restart(OWNER, 50.0, 51.0, disk);
        scenario.list_own_rows(52.0, None);
        match disk {
            Disk::Current => scenario.assert_findings(&[Promise::Durability], &[]),
            _ => scenario.assert_findings(&[], &[Promise::Durability]),
        };
    }
}

#[test]
fn loss_of_all_tables_explains_no_lost_write_if_one_outlasts_the_recovery() {
    for (last_kill_time, is_documented) in [(51.2, true), (55.0, false)] {
        let mut scenario = Scenario::new(false);
        scenario.write(30.0, RUNNING);
        scenario.restart(OWNER, 50.0, 51.0, Disk::Empty);
        (1..3).for_each(|node| scenario.restart(node, 50.0, 51.0, Disk::Current));
        scenario.restart(3, last_kill_time, 56.0, Disk::Current);
        scenario.list_own_rows(52.0, None);
        let (durability, none) = (&[Promise::Durability][..], &[][..]);
        let (violations, limits) = if is_documented { (none, durability) } else { (durability, none) };
        scenario.assert_findings(violations, limits);
    }
}

#[test]
fn write_that_reaches_a_peer_after_the_loss_of_its_disk_must_be_recovered() {
    for (listing_time, is_recovery_due) in [(58.0, false), (70.0, true)] {
        let mut scenario = Scenario::new(true);
        let stamp = scenario.write(49.99, RUNNING);
        scenario.restart(OWNER, 50.0, 51.0, Disk::Empty);
        scenario.observe(OBSERVER, 55.0, stamp, Presence::Routable, Source::Watch);
        scenario.list_own_rows(listing_time, None);
        let (durability, none) = (&[Promise::Durability][..], &[][..]);
        let (violations, limits) = if is_recovery_due { (durability, none) } else { (none, durability) };
        scenario.assert_findings(violations, limits);
    }
}

#[test]
fn delete_that_no_client_sent_violates_durability() {
    let mut scenario = Scenario::new(true);
    let stamp = scenario.write_and_deliver(30.0, RUNNING);
    scenario.observe(OBSERVER, 40.0, stamp, Presence::Deleted, Source::Watch);
    scenario.assert_findings(&[Promise::Durability], &[]);
}

#[test]
fn older_version_violates_monotonicity_on_every_interface() {
    for source in [Source::Watch, Source::SharedMemory, Source::Routes, Source::Listing, Source::Dns] {
        for is_sampled in [false, true] {
            let mut scenario = Scenario::new(is_sampled);
            let older = scenario.write_and_deliver(30.0, RUNNING);
            scenario.write_and_deliver(31.0, RUNNING);
            scenario.observe(OBSERVER, 32.0, older, Presence::Routable, source);
            scenario.assert_findings(&[Promise::Monotonicity], &[]);
        }
    }
}

#[test]
fn watch_may_lag_behind_lookups() {
    let mut scenario = Scenario::new(false);
    let (older, newer) = (scenario.write(30.0, RUNNING), scenario.write(30.1, RUNNING));
    scenario.observe(OBSERVER, 30.2, newer, Presence::Routable, Source::SharedMemory);
    scenario.observe(OBSERVER, 30.3, older, Presence::Routable, Source::Watch);
    scenario.assert_findings(&[], &[]);
}

#[test]
fn route_to_a_stopped_or_deleted_row_after_a_host_crash_violates_stops() {
    for state in [Some(State::Stopped), None] {
        let mut scenario = Scenario::new(true);
        let running = scenario.write_and_deliver(30.0, RUNNING);
        scenario.write_and_deliver(31.0, state);
        scenario.restart(OBSERVER, 50.0, 51.0, Disk::Current);
        scenario.clear_filters();
        scenario.observe(OBSERVER, 52.0, running, Presence::Routable, Source::SharedMemory);
        scenario.assert_findings(&[Promise::Stops], &[]);
    }
}

#[test]
fn late_or_missing_change_violates_propagation_on_a_healthy_network() {
    for (arrival, has_loss) in [(Some(32.5), false), (None, false), (Some(32.5), true)] {
        let mut scenario = Scenario::new(true);
        let stamp = scenario.write(30.0, RUNNING);
        for node in 0..4 {
            if let Some(time) = if node == OBSERVER { arrival } else { Some(30.1) } {
                scenario.observe(node, time, stamp, Presence::Routable, Source::Watch);
            }
        }
        if has_loss {
            scenario.add_fault(25.0, 35.0, FaultKind::Loss(20));
        }
        scenario.assert_findings(if has_loss { &[] } else { &[Promise::Propagation] }, &[]);
    }
}

#[test]
fn fault_that_begins_after_two_seconds_does_not_excuse_a_late_change() {
    for (arrival, expected) in [(32.5, &[Promise::Propagation][..]), (31.5, &[])] {
        let mut scenario = Scenario::new(true);
        let stamp = scenario.write(30.0, RUNNING);
        for node in 0..4 {
            let time = if node == OBSERVER { arrival } else { 30.1 };
            scenario.observe(node, time, stamp, Presence::Routable, Source::Watch);
        }
        scenario.add_fault(34.0, 38.0, FaultKind::Loss(20));
        scenario.assert_findings(expected, &[]);
    }
}

#[test]
fn change_that_is_late_on_a_saturated_host_is_inconclusive_up_to_10_seconds() {
    for (arrival, is_in_bound) in [(33.0, true), (40.5, false)] {
        let mut scenario = Scenario::new(true);
        let stamp = scenario.write(30.0, RUNNING);
        scenario.add(OBSERVER, 31.0, Event::HostLoad(100));
        (0..4).for_each(|node| scenario.observe(node, arrival, stamp, Presence::Routable, Source::Watch));
        let report = scenario.assert_findings(if is_in_bound { &[] } else { &[Promise::Propagation] }, &[]);
        assert_eq!(report.list_promises(Severity::Inconclusive).len(), usize::from(is_in_bound));
    }
}

#[test]
fn restarted_replica_may_lose_a_stop_only_if_all_its_holders_went_down_with_the_owners_disk() {
    for (stop_time, restarted_nodes, table, is_documented) in [
        (49.8, 1..4, Table::Deleted, true),
        (49.8, 1..3, Table::Deleted, false),
        (49.8, 1..4, Table::Kept, false),
        (40.0, 1..4, Table::Kept, false),
    ] {
        let mut scenario = Scenario::new(true);
        let running = scenario.write_and_deliver(30.0, RUNNING);
        scenario.write_and_deliver(stop_time, Some(State::Stopped));
        scenario.restart(OWNER, 50.0, 51.0, Disk::Old);
        restarted_nodes.for_each(|node| scenario.restart_with(node, (50.0, 51.0), Disk::Current, table));
        scenario.observe(OBSERVER, 52.0, running, Presence::Routable, Source::SharedMemory);
        let (stops, none) = (&[Promise::Stops][..], &[][..]);
        let (violations, limits) = if is_documented { (none, stops) } else { (stops, none) };
        scenario.assert_findings(violations, limits);
    }
}

#[test]
fn owner_that_stays_unroutable_after_its_restart_violates_propagation() {
    let mut scenario = Scenario::new(false);
    scenario.restart(OWNER, 50.0, 60.0, Disk::Current);
    scenario.set_routable(OBSERVER, 57.0, false);
    scenario.assert_findings(&[Promise::Propagation], &[]);
}

#[test]
fn slow_lookup_violates_lookups_unless_the_thread_had_no_core() {
    for (cpu_time, has_slept, is_violation) in [(0, true, true), (0, false, false)] {
        let mut scenario = Scenario::new(false);
        scenario.add(OBSERVER, 30.0, Event::SlowLookup { duration: 6 * MILLISECOND, cpu_time, has_slept });
        scenario.assert_findings(if is_violation { &[Promise::Lookups] } else { &[] }, &[]);
    }
}

#[test]
fn slow_lookups_that_do_not_sleep_violate_lookups_once_they_outnumber_the_control() {
    for (lookup_count, control_count, is_violation) in [(1, 0, false), (3, 0, true), (3, 1, false), (4, 1, true)] {
        let mut scenario = Scenario::new(false);
        let lookup = Event::SlowLookup { duration: 6 * MILLISECOND, cpu_time: 6 * MILLISECOND, has_slept: false };
        (0..lookup_count).for_each(|_| scenario.add(OBSERVER, 30.0, lookup.clone()));
        (0..control_count).for_each(|_| scenario.add(OBSERVER, 31.0, Event::SlowControl));
        let report = scenario.assert_findings(if is_violation { &[Promise::Lookups] } else { &[] }, &[]);
        assert_eq!(report.list_promises(Severity::Inconclusive).len(), usize::from(!is_violation));
    }
}

#[test]
fn malformed_write_that_is_accepted_visible_unlisted_or_unlogged_violates_quarantine() {
    for variant in 0..4 {
        let mut scenario = Scenario::new(false);
        let refused = Outcome::Refused { status: 400, message: String::new() };
        let outcome = if variant == 0 { Outcome::Acknowledged { version: 1 } } else { refused };
        scenario.add(OWNER, 30.0, Event::WriteSent { stamp: 7, indexes: Indexes::List(vec![scenario.key.index]) });
        scenario.add(OWNER, 30.1, Event::WriteFinished { stamp: 7, outcome });
        if variant == 1 {
            scenario.observe(OBSERVER, 31.0, 7, Presence::Routable, Source::Watch);
        }
        let (listed_count, is_logged) = (u64::from(variant != 2), variant != 3);
        scenario.add(OWNER, 32.0, Event::Quarantine { rejected_count: 1, listed_count, is_logged });
        scenario.assert_findings(&[Promise::Quarantine], &[]);
    }
}

#[test]
fn route_15_seconds_after_a_death_or_cut_violates_dead_servers() {
    for (is_cut, last_route) in [(false, 64.0), (false, 66.0), (true, 64.0), (true, 66.0)] {
        let mut scenario = Scenario::new(false);
        if is_cut {
            scenario.add_fault(50.0, 80.0, FaultKind::Cut(Direction::Both));
            let (previous_poll, others) = (56 * SECOND, vec![1, 2, 3]);
            scenario.add(OWNER, 57.0, Event::Liveness { previous_poll, routable: vec![], unroutable: others.clone() });
            scenario.add(OWNER, 82.0, Event::Liveness { previous_poll, routable: others, unroutable: vec![] });
        } else {
            scenario.restart(OWNER, 50.0, 80.0, Disk::Current);
        }
        for node in u16::from(is_cut)..4 {
            scenario.set_routable(node, if node == OBSERVER { last_route } else { 57.0 }, false);
            scenario.set_routable(node, 82.0, true);
        }
        scenario.assert_findings(if last_route > 65.0 { &[Promise::DeadServers] } else { &[] }, &[]);
    }
}

#[test]
fn unequal_digests_or_listings_violate_convergence() {
    let digest = Event::Digest { digest: "other".to_owned(), row_count: 1 };
    let listing = Event::FinalListing { owner_hashes: vec![1, 0, 0, 0], differences: Vec::new() };
    for (time, event) in [(150.0, digest), (180.0, listing)] {
        let mut scenario = Scenario::new(false);
        scenario.add(OBSERVER, time, event);
        scenario.assert_findings(&[Promise::Convergence], &[]);
    }
}

#[test]
fn lost_route_after_a_short_pause_is_a_flap() {
    for (resume_time, expected) in [(53.9, &[Promise::NoFlaps][..]), (56.0, &[])] {
        let mut scenario = Scenario::new(false);
        scenario.add(OWNER, 50.0, Event::Paused);
        scenario.add(OWNER, resume_time, Event::Resumed);
        scenario.set_stale(OWNER, 55.0, resume_time);
        scenario.set_routable(OBSERVER, 56.5, false);
        scenario.set_routable(OBSERVER, 57.0, true);
        scenario.assert_findings(expected, &[]);
    }
}

#[test]
fn stale_table_during_a_short_pause_is_a_flap() {
    let mut scenario = Scenario::new(false);
    scenario.add(OBSERVER, 50.0, Event::Paused);
    scenario.add(OBSERVER, 53.9, Event::Resumed);
    scenario.set_stale(OBSERVER, 52.0, 54.0);
    scenario.assert_findings(&[Promise::NoFlaps], &[]);
}

#[test]
fn lost_route_during_an_outage_within_a_region_is_a_flap() {
    let mut scenario = Scenario::new(false);
    scenario.add_fault_on_nodes(50.0, 58.0, FaultKind::InternalOutage, vec![OWNER.into(), OBSERVER.into()]);
    scenario.set_routable(OBSERVER, 56.5, false);
    scenario.set_routable(OBSERVER, 57.0, true);
    scenario.assert_findings(&[Promise::NoFlaps], &[]);
}

#[test]
fn lost_route_is_no_flap_after_4_seconds_of_an_outage_within_a_cut_region() {
    for (cut_start, expected) in [(50.0, &[][..]), (55.0, &[Promise::NoFlaps])] {
        let (mut scenario, region) = (Scenario::new(false), vec![OWNER.into(), OBSERVER.into()]);
        scenario.add_fault_on_nodes(50.0, 58.0, FaultKind::InternalOutage, region.clone());
        scenario.add_fault_on_nodes(cut_start, 60.0, FaultKind::Cut(Direction::Both), region);
        scenario.set_routable(OBSERVER, 56.5, false);
        scenario.set_routable(OBSERVER, 57.0, true);
        scenario.assert_findings(expected, &[]);
    }
}

#[test]
fn fresh_table_6_seconds_into_a_pause_violates_staleness() {
    for (stale_time, expected) in [(55.1, &[][..]), (56.0, &[Promise::Staleness]), (60.0, &[Promise::Staleness])] {
        let mut scenario = Scenario::new(false);
        scenario.add(OBSERVER, 50.0, Event::Paused);
        scenario.add(OBSERVER, 60.0, Event::Resumed);
        scenario.set_stale(OBSERVER, stale_time, 60.0);
        scenario.assert_findings(expected, &[]);
    }
}

#[test]
fn older_answer_on_the_owner_after_an_acknowledgement_violates_own_writes() {
    for (time, expected) in [(31.0005, &[][..]), (31.1, &[Promise::OwnWrites])] {
        let mut scenario = Scenario::new(true);
        let older = scenario.write_and_deliver(30.0, RUNNING);
        let newer = scenario.write(31.0, RUNNING);
        scenario.observe(OWNER, time, older, Presence::Routable, Source::SharedMemory);
        (0..4).for_each(|node| scenario.observe(node, 31.2, newer, Presence::Routable, Source::Watch));
        scenario.assert_findings(expected, &[]);
    }
}

#[test]
fn lower_acknowledged_version_violates_monotonicity() {
    let mut scenario = Scenario::new(false);
    let stamp = scenario.write(30.0, RUNNING) + 2;
    scenario.add(OWNER, 31.0, Event::WriteSent { stamp, indexes: Indexes::List(vec![scenario.key.index]) });
    scenario.add(OWNER, 31.1, Event::WriteFinished { stamp, outcome: Outcome::Acknowledged { version: 1 } });
    scenario.assert_findings(&[Promise::Monotonicity], &[]);
}

#[test]
fn routable_row_from_before_a_reboot_violates_reboots() {
    let mut scenario = Scenario::new(false);
    let stamp = scenario.write(30.0, RUNNING);
    scenario.add(OWNER, 50.0, Event::Started { disk: Disk::Current, table: Table::Deleted, is_reboot: true });
    scenario.list_own_rows(52.0, Some(stamp));
    scenario.assert_findings(&[Promise::Reboots], &[]);
}

#[test]
fn torn_group_wrong_answer_and_exit_are_violations() {
    for (event, promise) in [
        (Event::GroupRead { owner: OWNER, stamps: vec![2, 4, 4] }, Promise::Atomicity),
        (Event::WrongAnswer(String::new()), Promise::Answers),
        (Event::Exited(String::new()), Promise::Availability),
    ] {
        let mut scenario = Scenario::new(false);
        scenario.add(OBSERVER, 30.0, event);
        scenario.restart(OBSERVER, 30.5, 31.0, Disk::Current);
        scenario.assert_findings(&[promise], &[]);
    }
}

#[test]
fn disk_error_without_a_disk_fault_violates_availability() {
    for is_disk_full in [false, true] {
        let mut scenario = Scenario::new(false);
        let outcome = Outcome::Refused { status: 507, message: "disk_full: no space".to_owned() };
        scenario.add(OWNER, 30.0, Event::WriteSent { stamp: 2, indexes: Indexes::List(vec![scenario.key.index]) });
        scenario.add(OWNER, 30.1, Event::WriteFinished { stamp: 2, outcome });
        if is_disk_full {
            scenario.add_fault(25.0, 35.0, FaultKind::FullDisk);
        }
        scenario.assert_findings(if is_disk_full { &[] } else { &[Promise::Availability] }, &[]);
    }
}
