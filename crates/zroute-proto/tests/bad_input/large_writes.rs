//! The node's own writes that are planned in several slices.

use std::collections::BTreeMap;
use std::ops::Range;

use zroute_proto::log::Damage;
use zroute_proto::{ChangeSet, ChangeSetBuilder, Channel, DiskError, Event, Write, WriteId};
use zroute_table::State;

use crate::fixture::{Fixture, NAMES, NODE, get_address, get_id};
use crate::log::restore_log;

fn create_upserts(indexes: Range<u32>, weight: u16) -> ChangeSet {
    let (mut builder, address) = (ChangeSetBuilder::default(), get_address(NAMES[NODE]));
    for index in indexes {
        builder.push_upsert(&index.to_string(), "web", address, State::Running, weight, &BTreeMap::new()).unwrap();
    }
    builder.finish().unwrap()
}

/// Returns each own row's index and weight, in ascending order.
fn list_own_rows(fixture: &Fixture) -> Vec<(u32, u16)> {
    let rows = fixture.node.table().iter_rows(fixture.node.get_member(get_id(NODE)).unwrap().index);
    BTreeMap::from_iter(rows.map(|row| (row.id.parse().unwrap(), row.weight))).into_iter().collect()
}

/// Runs one step, and returns whether it started a write to the log. That write stays outstanding.
fn run_step(fixture: &mut Fixture) -> bool {
    fixture.node.advance(fixture.now, &mut fixture.network);
    std::iter::from_fn(|| fixture.node.poll_event()).filter(|event| matches!(event, Event::WriteLog { .. })).count() > 0
}

#[test]
fn one_step_plans_at_most_a_thousand_changes() {
    let mut fixture = Fixture::start();
    fixture.node.submit_write(fixture.now, WriteId(1), Write::Changes(create_upserts(0..20_000, 1)));
    let step_count = (1..100).find(|_| run_step(&mut fixture)).unwrap();
    assert!(step_count >= 20, "planning took only {step_count} steps");
}

#[test]
fn queued_writes_take_effect_in_order() {
    let mut fixture = Fixture::start();
    let writes = [
        Write::Changes(create_upserts(0..6000, 1)),
        Write::Replace(create_upserts(3500..8000, 2)),
        Write::Changes(create_upserts(7999..8000, 3)),
        // It equals the replacement's rows, except for the row of the previous write.
        Write::Changes(create_upserts(5000..8000, 2)),
        Write::Changes(create_upserts(3500..3501, 4)),
    ];
    (1..).zip(writes).for_each(|(id, write)| fixture.node.submit_write(fixture.now, WriteId(id), write));
    fixture.run_for(100);
    let expected: Vec<_> = (3500..8000).map(|index| (index, if index == 3500 { 4 } else { 2 })).collect();
    assert_eq!(list_own_rows(&fixture), expected);
}

#[test]
fn row_that_repeats_a_failed_write_is_planned_again() {
    let mut fixture = Fixture::start();
    fixture.node.submit_write(fixture.now, WriteId(1), Write::Changes(create_upserts(0..1, 1)));
    assert!(run_step(&mut fixture));
    fixture.node.submit_write(fixture.now, WriteId(2), Write::Changes(create_upserts(0..5000, 1)));
    assert!(!run_step(&mut fixture));
    fixture
        .node
        .handle_log_result(fixture.now, Err(DiskError { is_full: true, is_incomplete: false, message: String::new() }));
    fixture.run_for(3000);
    assert_eq!(list_own_rows(&fixture), Vec::from_iter((0..5000).map(|index| (index, 1))));
}

#[test]
fn writes_are_acknowledged_during_a_compaction_and_each_log_has_them() {
    let mut fixture = Fixture::create(None, |config| config.page_limits.max_page_bytes = 2000).unwrap();
    fixture.run_for(0);
    fixture.node.submit_write(fixture.now, WriteId(0), Write::Changes(create_upserts(0..300, 1)));
    fixture.run_for(0);
    let (mut acknowledged_count, mut concurrent_count, mut compaction_count) = (0, 0, 0);
    for step in 1..1500 {
        let (index, mut builder) = (step * 7 % 320, ChangeSetBuilder::default());
        builder.push_delete(&index.to_string()).unwrap();
        let changes =
            if step % 5 == 0 { builder.finish().unwrap() } else { create_upserts(index..index + 2, step as u16) };
        fixture.node.submit_write(fixture.now, WriteId(step.into()), Write::Changes(changes));
        let is_compacting = !fixture.staged_log.is_empty();
        fixture.node.advance(fixture.now, &mut fixture.network);
        if is_compacting || step % 100 == 0 {
            assert_eq!(restore_log(&fixture.log_file), (Damage::None, fixture.node.get_status().digest));
        }
        while let Some(event) = fixture.node.poll_event() {
            match event {
                Event::WriteLog { replace, content } => {
                    compaction_count += usize::from(replace && content.is_complete());
                    fixture.write_log(replace, content);
                }
                Event::WriteDone { result, .. } => {
                    acknowledged_count += usize::from(result.is_ok());
                    concurrent_count += usize::from(is_compacting);
                }
                _ => {}
            }
        }
    }
    assert!(acknowledged_count > 1450 && compaction_count >= 2, "{acknowledged_count}; {compaction_count}");
    assert!(concurrent_count >= 10 * compaction_count, "{concurrent_count} writes in {compaction_count} compactions");
    fixture.run_for(0);
    assert_eq!(restore_log(&fixture.log_file), (Damage::None, fixture.node.get_status().digest));
}

#[test]
fn transaction_with_a_stop_is_bulk_only_if_it_routes_over_sixteen_rows() {
    for (routable_count, is_bulk) in [(16, false), (17, true)] {
        let (mut fixture, mut builder) = (Fixture::start(), ChangeSetBuilder::default());
        for index in 0..33 {
            let state = if index < routable_count { State::Running } else { State::Stopped };
            builder
                .push_upsert(&index.to_string(), "web", get_address(NAMES[NODE]), state, 1, &BTreeMap::new())
                .unwrap();
        }
        fixture.node.submit_write(fixture.now, WriteId(1), Write::Changes(builder.finish().unwrap()));
        fixture.run_for(100);
        assert_eq!(fixture.count_rows(NODE), 33);
        assert_eq!(fixture.network.messages.iter().any(|(_, channel, _)| *channel == Channel::Bulk), is_bulk);
    }
}
