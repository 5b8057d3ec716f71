//! Validation of large transactions in slices, so that live items and hellos do not wait for it.

use super::{Context, Flooder};
use crate::replicas::UnvalidatedTransaction;
use crate::timers::Timer;

impl Flooder {
    /// Does one slice of a validation, which is all of a small transaction's. A valid one is forwarded and applied.
    pub(super) fn advance_validation(&mut self, cx: &mut Context<'_>, mut pending: UnvalidatedTransaction) {
        match pending.validation.advance() {
            // No version set recognizes a transaction of an earlier epoch, so forwarding it could make it circulate.
            Ok(Some(transaction)) if transaction.header.epoch < cx.replicas[pending.index].replica.epoch.start => {
                cx.env.counters.duplicate_items += 1;
            }
            Ok(Some(transaction)) => {
                if !pending.is_forwarded {
                    let source = Some(pending.source);
                    self.forward_transaction(cx, &transaction, &pending.item, pending.class, pending.index, source);
                }
                cx.replicas.queue_transaction(cx.env, pending.index, transaction, pending.class);
            }
            Ok(None) => {
                self.seen.insert(cx.env.now, &pending.item);
                cx.replicas.push_unvalidated(pending);
            }
            Err(error) => cx.replicas.quarantine_transaction(
                cx.env,
                pending.index,
                &pending.validation.header,
                error,
                &pending.item,
            ),
        }
        if cx.replicas.has_unvalidated() {
            cx.env.timers.schedule(Timer::Validation, cx.env.now);
        }
    }

    /// Continues the validation whose turn it is, or else that of an incomplete transaction.
    pub(crate) fn validate_next_slice(&mut self, cx: &mut Context<'_>) {
        if let Some(pending) = cx.replicas.pop_unvalidated() {
            self.advance_validation(cx, pending);
        } else if self.partial.validate_next_slice() {
            cx.env.timers.schedule(Timer::Validation, cx.env.now);
        }
    }
}
