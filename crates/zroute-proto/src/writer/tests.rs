use super::{Context, LocalWriter, WriterEvent};
use crate::event::{DiskError, Event, Write, WriteError, WriteId};
use crate::fixture::{Fixture, create_changes};
use crate::state::LifecycleState;

/// Submits one write in `state`, and ends its log write with `log_result`. Returns its result and whether it is flooded.
fn run_write(state: LifecycleState, log_result: Result<(), DiskError>) -> (Result<u64, WriteError>, bool) {
    let (Fixture { env, replicas, .. }, mut writer) = (&mut Fixture::new(), LocalWriter::new(1, 5000));
    let cx = &mut Context { env, state, replicas };
    let is_committed = |writer: &mut LocalWriter| {
        std::iter::from_fn(|| writer.poll_event()).any(|event| matches!(event, WriterEvent::Committed { .. }))
    };
    writer.open_epoch(cx);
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
    assert_eq!(run_write(LifecycleState::Fresh, Ok(())), (Ok(5000), true));
}

#[test]
fn failed_log_write_fails_the_write_and_floods_nothing() {
    let error = DiskError { is_full: true, message: "no space".into() };
    assert_eq!(run_write(LifecycleState::Fresh, Err(error.clone())), (Err(WriteError::Disk(error)), false));
}

#[test]
fn write_is_refused_until_the_table_is_published() {
    assert_eq!(run_write(LifecycleState::CatchingUp, Ok(())), (Err(WriteError::NotReady), false));
}
