//! Planted violations that concern kept, deleted and full tables.

use zroute_client::State;

use super::RUNNING;
use super::scenario::{OBSERVER, OWNER, Scenario};
use crate::check::report::Promise;
use crate::faults::{Disk, FaultKind, Table};
use crate::history::{Event, Presence, Source};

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
