use super::{Context, LocalWriter, WriterEvent};
use crate::data::change::{Change, Content};
use crate::data::change_set::ChangeSet;
use crate::data::health::{Check, Health};
use crate::data::label::NodeId;
use crate::data::page::Page;
use crate::data::snapshot::Snapshot;
use crate::event::{DiskError, Event, Write, WriteError, WriteId};
use crate::fixture::{Fixture, UNIX_TIME_US, WRITER, create_changes, create_coverage, create_writer_record};
use crate::identity::dots::DotSet;
use crate::identity::history::HistoryDelta;
use crate::log::replay;
use crate::state::LifecycleState;
use crate::timers::millis;

/// Submits one write in `state`, and ends its log write with `log_result`. Returns its result and whether it is flooded.
fn run_write(state: LifecycleState, log_result: Result<(), DiskError>) -> (Result<u64, WriteError>, bool) {
    let (Fixture { env, replicas, .. }, mut writer) = (&mut Fixture::new(), LocalWriter::default());
    let cx = &mut Context { env, state, run_time: Default::default(), replicas };
    let is_committed = |writer: &mut LocalWriter| {
        std::iter::from_fn(|| writer.poll_event()).any(|event| matches!(event, WriterEvent::Committed { .. }))
    };
    writer.establish(cx);
    writer.submit_write(cx, WriteId(1), Write::Changes(create_changes("a")));
    writer.advance(cx);
    assert!(!is_committed(&mut writer), "the transaction was flooded before its log write");
    assert!(!cx.env.events.iter().any(|event| matches!(event, Event::WriteDone { result: Ok(_), .. })));
    writer.handle_log_result(cx, log_result);
    while cx.replicas.apply_next_live(cx.env) {}
    writer.advance(cx);
    let result = cx
        .env
        .events
        .drain(..)
        .find_map(|event| if let Event::WriteDone { result, .. } = event { Some(result) } else { None });
    (result.unwrap(), is_committed(&mut writer))
}

#[test]
fn write_is_flooded_and_acknowledged_after_its_log_write() {
    assert_eq!(run_write(LifecycleState::Fresh, Ok(())), (Ok(UNIX_TIME_US + 1), true));
}

#[test]
fn failed_log_write_fails_the_write_and_floods_nothing() {
    let error = DiskError { is_full: true, is_incomplete: false, message: "no space".into() };
    assert_eq!(run_write(LifecycleState::Fresh, Err(error.clone())), (Err(WriteError::Disk(error)), false));
}

#[test]
fn write_is_refused_until_the_table_is_published() {
    assert_eq!(run_write(LifecycleState::CatchingUp, Ok(())), (Err(WriteError::NotReady), false));
}

/// Writes a running row with each of `port_lists` in turn, and returns whether the last write counts as a stop.
fn is_port_change_a_stop(port_lists: [&[(&str, u16)]; 2]) -> bool {
    let (Fixture { env, replicas, .. }, mut writer) = (&mut Fixture::new(), LocalWriter::default());
    let cx = &mut Context { env, state: LifecycleState::Fresh, run_time: Default::default(), replicas };
    writer.establish(cx);
    port_lists.map(|ports| {
        let (template, mut changes, mut metadata) = (create_changes("a"), ChangeSet::default(), Vec::new());
        zroute_table::MetadataParts::append_trailer(&mut metadata, [], ports.iter().copied());
        let content = template.iter().next().unwrap().content.map(|content| Content { metadata: &metadata, ..content });
        changes.push(&Change::new("a", content));
        writer.submit_write(cx, WriteId(1), Write::Changes(changes));
        writer.advance(cx);
        writer.handle_log_result(cx, Ok(()));
        while cx.replicas.apply_next_live(cx.env) {}
        writer.advance(cx);
        let events: Vec<_> = std::iter::from_fn(|| writer.poll_event()).collect();
        assert!(events.iter().any(|event| matches!(event, WriterEvent::Committed { .. })));
        events.iter().any(|event| matches!(event, WriterEvent::Unrouted { .. }))
    })[1]
}

#[test]
fn changed_or_removed_port_is_a_stop_and_added_port_is_not() {
    assert!(is_port_change_a_stop([&[("grpc", 1)], &[("grpc", 2)]]));
    assert!(is_port_change_a_stop([&[("grpc", 1), ("web", 2)], &[("web", 2)]]));
    assert!(is_port_change_a_stop([&[("grpc", 1)], &[]]));
    assert!(!is_port_change_a_stop([&[("web", 2)], &[("grpc", 1), ("web", 2)]]));
    assert!(!is_port_change_a_stop([&[], &[("grpc", 1)]]));
}

/// Returns the upserts of rows with a check.
fn create_checked_changes(ids: &[&str]) -> ChangeSet {
    let health = &Health { check: Some(Check { http_path: None, interval_seconds: 1 }), ..Health::default() }.encode();
    let (template, mut changes) = (create_changes("a"), ChangeSet::default());
    let content = template.iter().next().unwrap().content.map(|content| Content { health, ..content });
    ids.iter().for_each(|id| changes.push(&Change::new(id, content)));
    changes
}

#[test]
fn checkpoint_has_the_rows_that_verdicts_replace_while_it_waits_for_the_disk() {
    let (Fixture { env, replicas, .. }, mut writer) = (&mut Fixture::new(), LocalWriter::default());
    env.config.page_limits.max_page_bytes = 1;
    let cx = &mut Context { env, state: LifecycleState::Fresh, run_time: Default::default(), replicas };
    let complete_log_writes = |writer: &mut LocalWriter, cx: &mut Context<'_>| {
        let mut file = Vec::new();
        while let Some(event) = cx.env.events.pop_front() {
            if let Event::WriteLog { content, .. } = event {
                file.extend(content.encode());
                writer.handle_log_result(cx, Ok(()));
            }
        }
        while cx.replicas.apply_next_live(cx.env) {}
        file
    };
    writer.establish(cx);
    writer.submit_write(cx, WriteId(1), Write::Changes(create_checked_changes(&["a", "b", "c"])));
    writer.advance(cx);
    complete_log_writes(&mut writer, cx);
    let digest = cx.replicas[cx.env.own_index].replica.digest;

    writer.log.needs_checkpoint = true;
    writer.advance(cx);
    for (id, task) in writer.take_check_updates() {
        writer.handle_check_result(cx, &id, task.unwrap().generation, None);
    }
    writer.advance(cx);
    cx.env.now += millis(1000);
    writer.advance(cx);
    while cx.replicas.apply_next_live(cx.env) {}
    assert_eq!(cx.replicas.get_table().iter_rows(cx.env.own_index).filter(|row| row.is_serving()).count(), 3);
    let file = complete_log_writes(&mut writer, cx);

    let Fixture { env, replicas, .. } = &mut Fixture::new();
    let cx = &mut Context { env, state: LifecycleState::Fresh, run_time: Default::default(), replicas };
    cx.replicas.replay_log(cx.env, replay(&file).unwrap(), None).unwrap();
    assert_eq!(cx.replicas[cx.env.own_index].replica.digest, digest);
}

#[test]
fn write_that_keeps_verdicts_waiting_completes_on_a_disk_that_is_always_slow() {
    let (Fixture { env, replicas, .. }, mut writer) = (&mut Fixture::new(), LocalWriter::default());
    let cx = &mut Context { env, state: LifecycleState::Fresh, run_time: Default::default(), replicas };
    writer.establish(cx);
    let mut log_write_counts = Vec::new();
    for write in [Write::Changes(create_checked_changes(&["a"])), Write::Changes(create_changes("a"))] {
        writer.submit_write(cx, WriteId(1), write);
        writer.advance(cx);
        for (id, task) in writer.take_check_updates() {
            writer.handle_check_result(cx, &id, task.unwrap().generation, None);
        }
        let log_write_count = (1..10).find(|_| {
            for _ in 0..6 {
                writer.advance(cx);
                cx.env.now += millis(500);
            }
            writer.handle_log_result(cx, Ok(()));
            while cx.replicas.apply_next_live(cx.env) {}
            writer.advance(cx);
            cx.env.events.drain(..).any(|event| matches!(event, Event::WriteDone { result: Ok(_), .. }))
        });
        log_write_counts.push(log_write_count);
    }
    assert_eq!(log_write_counts, [Some(1), Some(2)], "only the write of a row with a check is abandoned, and once");
}

fn create_snapshot_without_rows(owner: NodeId) -> Snapshot {
    let (held, sent, entries, checksum) = Default::default();
    let (seen, records) = (create_coverage(100), vec![create_writer_record()]);
    let history = HistoryDelta { described: seen.clone(), records, ..HistoryDelta::default() };
    Snapshot { owner, seen, held, sent, entries, checksum, history }
}

#[test]
fn recovery_neither_repeats_nor_ends_a_request_that_is_as_slow_as_the_previous_one() {
    let (Fixture { env, replicas, .. }, mut writer) = (&mut Fixture::new(), LocalWriter::default());
    let cx = &mut Context { env, state: LifecycleState::Recovering, run_time: Default::default(), replicas };
    let (peer, snapshot) = (NodeId(2), create_snapshot_without_rows(cx.env.id));
    // Returns the number of queries during `seconds` in each of which the peer states what it holds.
    let count_queries = |writer: &mut LocalWriter, cx: &mut Context<'_>, seconds: u64| {
        for _ in 0..seconds {
            writer.handle_ahead_peer(cx, peer, &snapshot.seen.clone());
            cx.env.now += millis(1000);
            cx.run_time += millis(1000);
        }
        let events = std::iter::from_fn(|| writer.poll_event());
        events.filter(|event| matches!(event, WriterEvent::RecoveryNeeded { .. })).count()
    };
    assert_eq!(count_queries(&mut writer, cx, 8), 3);
    for version in 1..4 {
        let covered = DotSet::from(WRITER.get_dot(version));
        writer.handle_recovery_page(
            cx,
            peer,
            Page { snapshot: snapshot.clone(), covered, owner_usage: Default::default(), retry_offset_ms: 0 },
        );
        assert_eq!(count_queries(&mut writer, cx, 12), 1);
        assert!(writer.is_recovering(cx.run_time));
    }
    assert_eq!(count_queries(&mut writer, cx, 18), 1);
    assert!(!writer.is_recovering(cx.run_time), "a holder that sends no page must not block the start");
}

#[test]
fn recovery_after_the_start_lasts_until_its_rows_are_merged() {
    let (Fixture { env, replicas, .. }, mut writer) = (&mut Fixture::new(), LocalWriter::default());
    let cx = &mut Context { env, state: LifecycleState::CatchingUp, run_time: Default::default(), replicas };
    writer.establish(cx);
    let snapshot = create_snapshot_without_rows(cx.env.id);
    let coverage = snapshot.seen.clone();
    writer.handle_ahead_peer(cx, NodeId(2), &coverage);
    writer.handle_recovery_snapshot(cx, NodeId(2), snapshot.into());
    for expected in [false, true] {
        assert_eq!(writer.get_committed_coverage(cx).is_superset(&coverage), expected);
        assert_eq!(writer.is_recovering(cx.run_time), !expected);
        writer.advance(cx);
    }
}
