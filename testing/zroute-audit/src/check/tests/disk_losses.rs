//! Planted violations around the loss of a disk, which excuses only the documented cases.

use super::RUNNING;
use super::scenario::{OBSERVER, OWNER, Scenario};
use crate::check::report::Promise;
use crate::faults::{Direction, Disk, FaultKind, Table};
use crate::history::{Event, Indexes, ListedRow, Observation, Outcome, Presence, Source};
use crate::plan::{MILLISECOND, SECOND};
use crate::probes::{Answer, Probe};

fn drop_route(scenario: &mut Scenario, seconds: f64) {
    scenario.set_routable(OBSERVER, seconds, false);
    scenario.set_routable(OBSERVER, seconds + 0.5, true);
}

#[test]
fn start_must_recover_a_write_from_a_holder_in_reach() {
    for is_cut_off in [false, true] {
        let mut scenario = Scenario::new(true);
        let stamp = scenario.write(49.8, RUNNING);
        scenario.observe(OBSERVER, 49.9, stamp, Presence::Routable, Source::Watch);
        scenario.restart(OWNER, 50.0, 51.0, Disk::Empty);
        scenario.list_own_rows(52.0, None);
        if is_cut_off {
            scenario.add_fault_on_nodes(50.0, 54.0, FaultKind::Cut(Direction::Both), vec![OBSERVER.into()]);
            scenario.assert_findings(&[], &[Promise::Durability]);
        } else {
            scenario.assert_findings(&[Promise::Durability], &[]);
        }
    }
}

#[test]
fn write_stays_recovered_after_its_holder_has_lost_its_table() {
    let mut scenario = Scenario::new(true);
    let stamp = scenario.write(49.8, RUNNING);
    scenario.observe(OBSERVER, 49.9, stamp, Presence::Routable, Source::Watch);
    scenario.restart(OWNER, 50.0, 51.0, Disk::Empty);
    scenario.restart(OBSERVER, 90.0, 91.0, Disk::Current);
    scenario.list_own_rows(100.0, None);
    scenario.assert_findings(&[Promise::Durability], &[]);
}

#[test]
fn acknowledged_version_must_rise_after_the_loss_of_every_copy() {
    let mut scenario = Scenario::new(false);
    let stamp = scenario.write(49.99, RUNNING) + 2;
    scenario.restart(OWNER, 50.0, 51.0, Disk::Empty);
    scenario.add(OWNER, 52.0, Event::WriteSent { stamp, indexes: Indexes::List(vec![scenario.key.index]) });
    scenario.add(OWNER, 52.1, Event::WriteFinished { stamp, outcome: Outcome::Acknowledged { version: 1 } });
    scenario.assert_findings(&[Promise::Monotonicity], &[]);
}

#[test]
fn lost_route_during_a_short_restart_with_an_empty_disk_is_a_flap() {
    let mut scenario = Scenario::new(false);
    scenario.restart(OWNER, 50.0, 51.0, Disk::Empty);
    drop_route(&mut scenario, 52.0);
    scenario.assert_findings(&[Promise::NoFlaps], &[]);
}

#[test]
fn dead_member_suspends_the_earlier_rows_only_after_the_loss_of_a_disk() {
    for (disk, is_documented) in [(Disk::Old, true), (Disk::Current, false)] {
        let mut scenario = Scenario::new(false);
        let row = ListedRow { index: scenario.key.index, stamp: scenario.write(30.0, RUNNING), is_routable: false };
        scenario.restart(3, 49.0, 52.5, Disk::Current);
        scenario.restart(OWNER, 50.0, 51.0, disk);
        scenario.add(OWNER, 52.0, Event::OwnRows { start: 52 * SECOND, rows: vec![row] });
        scenario.add(OWNER, 52.1, Event::LivenessRowWritten);
        drop_route(&mut scenario, 51.8);
        if is_documented {
            scenario.assert_findings(&[], &[Promise::Reboots]);
        } else {
            scenario.assert_findings(&[Promise::NoFlaps, Promise::Reboots], &[]);
        }
    }
}

#[test]
fn slow_start_explains_only_the_staleness_of_its_own_table() {
    let mut scenario = Scenario::new(false);
    scenario.add(OWNER, 50.0, Event::Killed);
    scenario.add(OWNER, 51.0, Event::Started { disk: Disk::Empty, table: Table::Deleted, is_reboot: false });
    scenario.add(OWNER, 62.0, Event::Ready);
    scenario.set_stale(OWNER, 55.0, 62.0);
    drop_route(&mut scenario, 58.0);
    let report = scenario.assert_findings(&[Promise::NoFlaps], &[]);
    assert!(!report.to_string().contains("became stale"), "{report}");
}

#[test]
fn two_tolerated_faults_explain_neither_a_flap_nor_an_empty_answer() {
    let mut scenario = Scenario::new(false);
    scenario.add_fault(45.0, 60.0, FaultKind::Loss(20));
    scenario.add(OWNER, 50.0, Event::Paused);
    scenario.add(OWNER, 53.9, Event::Resumed);
    drop_route(&mut scenario, 56.0);
    scenario.set_answer(OBSERVER, 56.0, Probe::Plain, Answer::FreshEmpty);
    scenario.set_answer(OBSERVER, 56.5, Probe::Plain, Answer::FreshRoute);
    scenario.assert_findings(&[Promise::NoFlaps, Promise::EmptyAnswers], &[]);
}

#[test]
fn row_may_conflict_only_if_it_was_written_before_a_late_holder_returned() {
    for (is_cut_off, write_time, is_documented) in [(true, 52.0, true), (false, 52.0, false), (true, 80.0, false)] {
        let mut scenario = Scenario::new(false);
        scenario.restart(OWNER, 50.0, 51.0, Disk::Empty);
        if is_cut_off {
            scenario.add_fault_on_nodes(50.0, 54.0, FaultKind::Cut(Direction::Both), vec![OBSERVER.into()]);
        }
        let row =
            ListedRow { index: scenario.key.index, stamp: scenario.write(write_time, RUNNING), is_routable: false };
        scenario.add(OWNER, 100.0, Event::OwnRows { start: 100 * SECOND, rows: vec![row] });
        let (reboots, none) = (&[Promise::Reboots][..], &[][..]);
        let (violations, limits) = if is_documented { (none, reboots) } else { (reboots, none) };
        scenario.assert_findings(violations, limits);
    }
}

#[test]
fn write_must_be_recovered_from_a_checkpoint_after_the_loss_of_all_tables() {
    for (write_time, disk, has_disk_fault, is_documented) in [
        (25.0, Disk::Current, false, false),
        (25.0, Disk::Empty, false, true),
        (25.0, Disk::Current, true, true),
        (49.5, Disk::Current, false, true),
    ] {
        let mut scenario = Scenario::new(true);
        scenario.write_and_deliver(write_time, RUNNING);
        if has_disk_fault {
            scenario.add_fault_on_nodes(20.0, 50.0, FaultKind::SlowDisk, vec![1, 2, 3]);
        }
        scenario.restart(OWNER, 50.0, 51.0, Disk::Empty);
        (1..4).for_each(|node| scenario.restart(node, 50.0, 51.0, disk));
        scenario.list_own_rows(100.0, None);
        let (durability, none) = (&[Promise::Durability][..], &[][..]);
        let (violations, limits) = if is_documented { (none, durability) } else { (durability, none) };
        scenario.assert_findings(violations, limits);
    }
}

#[test]
fn version_may_fall_only_if_the_repeat_of_an_interrupted_write_is_lost() {
    for (is_interrupted, disk, is_documented) in
        [(true, Disk::Old, true), (false, Disk::Old, false), (true, Disk::Current, false)]
    {
        let mut scenario = Scenario::new(false);
        let (key, stamp) = (scenario.key, scenario.write(30.0, RUNNING) + 2);
        scenario.add(OWNER, 47.0, Event::WriteSent { stamp, indexes: Indexes::List(vec![key.index]) });
        if is_interrupted {
            scenario.restart_with(OWNER, (47.1, 48.0), Disk::Current, Table::Kept);
        }
        scenario.add(OWNER, 49.5, Event::WriteFinished { stamp, outcome: Outcome::Acknowledged { version: 1000 } });
        scenario.restart(OWNER, 50.0, 51.0, disk);
        (1..4).for_each(|node| scenario.restart(node, 50.0, 51.0, Disk::Current));
        for (end, version) in [(49_800 * MILLISECOND, Some(1000)), (55 * SECOND, Some(999))] {
            let (presence, source) = (Presence::Unroutable, Source::SharedMemory);
            let observation = Observation { key, stamp, version, presence, source, start: end - 1, end };
            scenario.add(OBSERVER, end as f64 / SECOND as f64, Event::Observed(observation));
        }
        let (monotonicity, none) = (&[Promise::Monotonicity][..], &[][..]);
        let (violations, limits) = if is_documented { (none, monotonicity) } else { (monotonicity, none) };
        scenario.assert_findings(violations, limits);
    }
}
