//! Validation of large transactions in slices, so that live items and hellos do not wait for it.

use bytes::Bytes;
use zroute_table::OwnerIndex;

use super::{Context, Flooder};
use crate::data::transaction::TransactionHeader;
use crate::limits::PART_BYTES;
use crate::replicas::UnvalidatedTransaction;
use crate::timers::Timer;

/// The frames of one slice. They take about as long as applying the changes of one frame, so validation stays ahead of that.
const SLICE_FRAME_COUNT: usize = 4;

/// Returns whether a transaction or part has a version of one that this node has rejected. It is then
/// dropped: no version set would recognize it, so forwarding it could make it circulate.
pub(super) fn is_quarantined(cx: &Context<'_>, index: OwnerIndex, header: &TransactionHeader) -> bool {
    cx.replicas[index].quarantined.as_ref().is_some_and(|quarantined| quarantined.intersects(&header.get_dots().into()))
}

impl Flooder {
    /// Validates one large transaction at a time.
    pub(super) fn start_validation(&mut self, cx: &mut Context<'_>, pending: UnvalidatedTransaction) {
        if cx.replicas.has_unvalidated() {
            cx.replicas.push_unvalidated(pending, false);
        } else {
            self.advance_validation(cx, pending);
        }
    }

    /// Validates one frame of a large transaction. A valid one is forwarded and applied.
    fn advance_validation(&mut self, cx: &mut Context<'_>, mut pending: UnvalidatedTransaction) {
        let (index, header, source) = (pending.index, pending.validation.header, Some(pending.source));
        match pending.validation.advance() {
            Ok(Some(_)) if is_quarantined(cx, index, &header) => {}
            Ok(Some(changes)) => {
                let encoded = pending.validation.get_encoded();
                match pending.withheld_parts {
                    Some(parts) => self.forward_parts(cx, parts, index, source, encoded.len()),
                    None => {
                        let item = Bytes::from(encoded.read_range(0..encoded.len()).into_owned());
                        self.forward_bulk_transaction(cx, &header, item, index, source);
                    }
                }
                cx.replicas.stage_transaction(cx.env, index, header, changes);
            }
            Ok(None) => cx.replicas.push_unvalidated(pending, true),
            Err(error) => {
                pending.withheld_parts.iter().flatten().for_each(|part| self.seen.insert(cx.env.now, part));
                let sample = pending.validation.get_encoded().read_range(0..PART_BYTES);
                cx.replicas.quarantine_transaction(cx.env, index, &header, error, &sample);
            }
        }
        if cx.replicas.has_unvalidated() {
            cx.env.timers.schedule(Timer::Validation, cx.env.now);
        }
    }

    pub(crate) fn validate_next_slice(&mut self, cx: &mut Context<'_>) {
        (0..SLICE_FRAME_COUNT).for_each(|_| self.validate_next_frame(cx));
    }

    /// Continues the first queued validation, or else that of an incomplete transaction or of a duplicate.
    fn validate_next_frame(&mut self, cx: &mut Context<'_>) {
        if let Some(pending) = cx.replicas.pop_unvalidated() {
            self.advance_validation(cx, pending);
        } else if self.partial.validate_next_slice() {
            cx.env.timers.schedule(Timer::Validation, cx.env.now);
        } else {
            self.duplicates.validate_next_slice(cx);
        }
        if self.duplicates.has_queued_validation() {
            cx.env.timers.schedule(Timer::Validation, cx.env.now);
        }
    }
}
