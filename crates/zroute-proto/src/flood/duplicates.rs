//! Validation of large transactions that this node will not apply, so that an invalid one is still reported.
//!
//! Only those that come from their owner need it, since every other sender has them from a node that has validated them.
//! They have a memory budget of their own and the lowest priority, so they delay no transaction that the node needs.

use std::collections::VecDeque;

use bytes::Bytes;
use zroute_table::OwnerIndex;

use super::parts::{PART_TIMEOUT, PartialTransactions, create_key};
use super::{Context, Flooder};
use crate::data::rope::Rope;
use crate::data::stream::{PrefixValidation, Validation};
use crate::data::transaction::TransactionHeader;
use crate::limits::{MAX_OWNER_PENDING_BYTES, PART_BYTES};
use crate::network::ConnectionId;
use crate::rejection::InputError;
use crate::timers::Timer;
use crate::wire::Part;

/// Transactions whose versions the replica has.
#[derive(Debug, Default)]
pub(super) struct DuplicateTransactions {
    pub(super) partial: PartialTransactions,
    /// Only the first is in progress. Each counts as at least one part in `queued_bytes`.
    queue: VecDeque<Validation>,
    queued_bytes: usize,
}

fn count_queued_bytes(encoded: &Rope) -> usize {
    encoded.len().max(PART_BYTES)
}

fn is_sent_by_owner(cx: &Context<'_>, connection: ConnectionId, header: &TransactionHeader) -> bool {
    cx.links.get_neighbor_id(connection).is_none_or(|sender| sender == header.owner)
}

impl DuplicateTransactions {
    fn has_capacity(&self, byte_count: usize) -> bool {
        self.partial.get_reserved_bytes() + self.queued_bytes + byte_count <= MAX_OWNER_PENDING_BYTES
    }

    fn queue_validation(&mut self, cx: &mut Context<'_>, encoded: Rope) -> Result<(), InputError> {
        let byte_count = count_queued_bytes(&encoded);
        if self.has_capacity(byte_count) {
            self.queue.push_back(Validation::new(encoded, PrefixValidation::default())?);
            self.queued_bytes += byte_count;
            cx.env.timers.schedule(Timer::Validation, cx.env.now);
        }
        Ok(())
    }

    pub(super) fn has_queued_validation(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Validates one frame, and reports an error. No version is quarantined, since the replica's rows are valid.
    pub(super) fn validate_next_slice(&mut self, cx: &mut Context<'_>) {
        let Some(validation) = self.queue.front_mut() else { return };
        match validation.advance() {
            Ok(None) => return,
            Ok(Some(_)) => {}
            Err(error) => {
                let sample = validation.get_encoded().read_range(0..PART_BYTES);
                cx.env.reject(Some(validation.header.owner), error, &sample);
            }
        }
        self.queued_bytes -= count_queued_bytes(validation.get_encoded());
        self.queue.pop_front();
    }
}

impl Flooder {
    /// Handles a whole transaction that cannot be validated in one step.
    pub(super) fn handle_duplicate_transaction(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        header: &TransactionHeader,
        item: &Bytes,
    ) -> Result<(), InputError> {
        if !is_sent_by_owner(cx, connection, header) {
            return Ok(());
        }
        self.duplicates.queue_validation(cx, item.clone().into())
    }

    pub(super) fn handle_duplicate_part(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        index: OwnerIndex,
        part: Part,
    ) -> Result<(), InputError> {
        let (key, transaction_bytes) = (create_key(index, &part), part.part_count as usize * PART_BYTES);
        let duplicates = &mut self.duplicates;
        let has_memory = duplicates.partial.contains_transaction(key) || duplicates.has_capacity(transaction_bytes);
        if !is_sent_by_owner(cx, connection, &part.header)
            || !has_memory
            || duplicates.partial.contains(key, part.position)
            || !duplicates.partial.reserve_memory(key, transaction_bytes, || 0)
        {
            return Ok(());
        }
        // The versions may have arrived between two parts.
        duplicates.partial.move_parts_from(&mut self.partial, key);
        cx.env.timers.schedule(Timer::BulkExpiry, cx.env.now + PART_TIMEOUT);
        match duplicates.partial.insert(cx.env.now, key, part, None) {
            Some((partial, _)) => duplicates.queue_validation(cx, partial.prefix),
            None => Ok(()),
        }
    }
}
