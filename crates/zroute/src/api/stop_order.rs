//! The header `Zroute-Order`, which keeps a write from undoing a later stop although its connection is still open.
//!
//! Each write that stops something takes the next position, and responses carry the current one. A client can only send a
//! position that it had before the write, so each stop that it sends later has a higher one. Versions cannot serve: a repeated
//! stop and the delete of an absent row take none. Whatever the agent has forgotten, as after a restart, counts as stopped.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use xxhash_rust::xxh3::xxh3_64;
use zroute_proto::Write;
use zroute_table::State;

use super::error::{ApiError, ApiResult, quote_value};

pub(super) const ORDER_HEADER: &str = "zroute-order";
/// One more stopped row makes the agent forget all. This also bounds the time for which a write records its stops.
const MAX_RECORDED_STOPS: usize = 8192;
/// No row has the empty id.
const DRAIN_ID: &str = "";

/// Returns the position in the header of a request.
pub(super) fn parse_position(headers: &HeaderMap) -> ApiResult<Option<u64>> {
    let Some(value) = headers.get(ORDER_HEADER) else { return Ok(None) };
    let text = String::from_utf8_lossy(value.as_bytes());
    text.parse().map(Some).map_err(|_| {
        let text = quote_value(&text);
        ApiError::invalid(format!("header Zroute-Order {text} is invalid: expected 0, or its value in a response"))
    })
}

#[derive(PartialEq)]
enum Effect {
    Start,
    /// It ends the route like a stop, but can undo another stop, because the row becomes startable.
    Suspend,
    Stop,
}

/// Returns the hash of each id that `write` names, and the effect on it.
fn iter_effects(write: &Write) -> impl Iterator<Item = (u64, Effect)> {
    let (changes, drain) = match write {
        Write::Changes(changes) | Write::Replace(changes) | Write::Stop(changes) => (Some(changes), None),
        Write::Drain(is_drained) => (None, Some((DRAIN_ID, if *is_drained { Effect::Stop } else { Effect::Start }))),
        Write::Mute { .. } | Write::BackupMute(_) => (None, None),
    };
    let rows = changes.into_iter().flat_map(|changes| changes.iter());
    let rows = rows.map(|change| match change.content.map(|row| row.state) {
        Some(state) if state <= State::Running as u8 => (change.id, Effect::Start),
        Some(state) if state == State::Suspended as u8 => (change.id, Effect::Suspend),
        _ => (change.id, Effect::Stop),
    });
    rows.chain(drain).map(|(id, effect)| (xxh3_64(id.as_bytes()), effect))
}

struct StopLog {
    position: u64,
    /// `stop_positions` has every stop after it.
    min_position: u64,
    /// The position of the last stop, by the hash of its id.
    stop_positions: HashMap<u64, u64>,
}

impl StopLog {
    /// The start is random, so that no position of another process is valid.
    fn new() -> Self {
        let position = rand::random_range(1..u64::MAX / 4);
        Self { position, min_position: position, stop_positions: HashMap::new() }
    }

    fn may_undo_stop(&self, write: &Write, position: u64) -> bool {
        let is_known = (self.min_position..=self.position).contains(&position);
        let is_stopped_later = |id_hash| !is_known || self.stop_positions.get(&id_hash) > Some(&position);
        position != self.position
            && iter_effects(write).any(|(id_hash, effect)| effect != Effect::Stop && is_stopped_later(id_hash))
    }

    fn record_stops(&mut self, write: &Write) {
        // A replacement deletes rows that it does not name.
        if matches!(write, Write::Replace(_)) {
            return self.forget_stops();
        }
        let next_position = self.position + 1;
        for (id_hash, _) in iter_effects(write).filter(|(_, effect)| *effect != Effect::Start) {
            if self.stop_positions.len() == MAX_RECORDED_STOPS {
                return self.forget_stops();
            }
            self.position = next_position;
            self.stop_positions.insert(id_hash, next_position);
        }
    }

    fn forget_stops(&mut self) {
        self.position += 1;
        self.min_position = self.position;
        self.stop_positions.clear();
    }
}

/// It records nothing until a request has the header.
#[derive(Default)]
pub(super) struct StopOrder(Mutex<Option<StopLog>>);

impl StopOrder {
    fn lock_log(&self) -> MutexGuard<'_, Option<StopLog>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn get_position(&self) -> u64 {
        self.lock_log().get_or_insert_with(StopLog::new).position
    }

    pub(super) fn add_position(&self, response: &mut Response) {
        response.headers_mut().insert(ORDER_HEADER, self.get_position().into());
    }

    /// Refuses `write` if it starts or suspends something that may have been stopped after `request_position`, and otherwise records it.
    /// Calls for the same row must have the order of the submissions.
    ///
    /// It advances `request_position`, so that a request that submits again does not conflict with itself.
    pub(super) fn admit_write(&self, write: &Write, request_position: Option<&AtomicU64>) -> ApiResult<()> {
        let mut log = self.lock_log();
        if let Some(position) = request_position.map(|position| position.load(Ordering::Relaxed))
            && log.get_or_insert_with(StopLog::new).may_undo_stop(write, position)
        {
            let message = format!(
                "the write may undo a stop that is later than its Zroute-Order {position}; \
                 if it is still intended, repeat it with the Zroute-Order of this response"
            );
            return Err(ApiError::new(StatusCode::CONFLICT, "outdated_order", message));
        }
        if let Some(log) = &mut *log {
            log.record_stops(write);
            request_position.inspect(|position| position.store(log.position, Ordering::Relaxed));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use zroute_proto::ChangeSetBuilder;

    use super::*;

    /// K57.
    #[test]
    fn stop_is_not_undone_after_the_agent_has_forgotten_it() {
        let order = StopOrder::default();
        let (early_position, mut builder) = (order.get_position(), ChangeSetBuilder::default());
        order.admit_write(&Write::Drain(true), None).unwrap();
        (0..MAX_RECORDED_STOPS).for_each(|index| builder.push_delete(&format!("i{index}")).unwrap());
        order.admit_write(&Write::Changes(builder.finish().unwrap()), None).unwrap();
        assert!(order.lock_log().as_ref().unwrap().stop_positions.is_empty());
        assert!(order.admit_write(&Write::Drain(false), Some(&early_position.into())).is_err());
        assert!(order.admit_write(&Write::Drain(false), Some(&order.get_position().into())).is_ok());
    }
}
