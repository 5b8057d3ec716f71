//! Validation of large transactions in slices, so that live items and hellos do not wait for it.

use bytes::Bytes;
use zroute_table::OwnerIndex;

use super::Class;
use crate::data::transaction::Validation;
use crate::network::ConnectionId;
use crate::node::Node;
use crate::timers::Timer;

/// A transaction whose validation has begun. Its bytes count as staged.
#[derive(Debug)]
pub(super) struct UnvalidatedTransaction {
    pub index: OwnerIndex,
    pub source: ConnectionId,
    pub item: Bytes,
    pub class: Class,
    /// Its parts have been forwarded as they arrived.
    pub is_forwarded: bool,
    pub staged_bytes: usize,
    pub validation: Validation,
}

impl Node {
    /// Does one slice of a validation, which is all of a small transaction's. A valid one is forwarded and applied.
    pub(super) fn advance_validation(&mut self, mut pending: UnvalidatedTransaction) {
        match pending.validation.advance() {
            // No version set recognizes a transaction of an earlier epoch, so forwarding it could make it circulate.
            Ok(Some(transaction)) if transaction.header.epoch < self.members[pending.index].replica.epoch.start => {
                self.counters.duplicate_items += 1;
            }
            Ok(Some(transaction)) => {
                if !pending.is_forwarded {
                    let source = Some(pending.source);
                    self.forward_transaction(&transaction.header, &pending.item, pending.class, pending.index, source);
                }
                self.queue_transaction(pending.index, transaction, pending.class);
            }
            Ok(None) => {
                self.members[pending.index].staged_bytes += pending.staged_bytes;
                self.flooding.staged_bytes += pending.staged_bytes;
                self.flooding.seen.insert(self.now, &pending.item);
                self.flooding.unvalidated.push_back(pending);
            }
            Err(error) => self.quarantine_transaction(&pending.validation.header, error, &pending.item),
        }
        if !self.flooding.unvalidated.is_empty() {
            self.timers.schedule(Timer::Validation, self.now);
        }
    }

    /// Continues the validation whose turn it is, or else that of an incomplete transaction.
    pub(crate) fn validate_next_slice(&mut self) {
        if let Some(pending) = self.flooding.unvalidated.pop_front() {
            self.members[pending.index].staged_bytes -= pending.staged_bytes;
            self.flooding.staged_bytes -= pending.staged_bytes;
            self.advance_validation(pending);
        } else if self.flooding.partial.validate_next_slice() {
            self.timers.schedule(Timer::Validation, self.now);
        }
    }
}
