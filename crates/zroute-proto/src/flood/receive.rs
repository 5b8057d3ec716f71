//! Reception of flooded items: duplicates, validation, budgets and quarantine.

use bytes::Bytes;
use zroute_table::OwnerIndex;

use super::validation::is_quarantined;
use super::{Context, Flooder, ReceivedNotice};
use crate::data::compact::Omissions;
use crate::data::stream::{PrefixValidation, Validation};
use crate::data::transaction::{SealedTransaction, TRANSACTION_KIND, TransactionHeader};
use crate::encoding::get_checksum;
use crate::limits::{MAX_ATOMIC_CHANGES, MAX_LIVE_ITEM_BYTES};
use crate::network::{Channel, ConnectionId};
use crate::rejection::InputError;
use crate::replicas::UnvalidatedTransaction;
use crate::state::Class;
use crate::wire::{Notice, PART_KIND};

/// A live transaction up to this size needs no staging budget.
const MAX_UNSTAGED_BYTES: usize = 64 << 10;

/// Returns the owner of a transaction or part with a good checksum, unless the node has no use for it.
pub(super) fn find_interested_replica(cx: &Context<'_>, header: &TransactionHeader) -> Option<OwnerIndex> {
    // A transaction of an unknown owner has overtaken the link record. The first confirmation fetches it.
    cx.topology.get_index(header.owner).filter(|index| *index != cx.env.own_index)
}

impl Flooder {
    /// Handles one item, which arrived on `channel` or in a datagram.
    pub(crate) fn handle_item(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        item: &Bytes,
        channel: Option<Channel>,
    ) -> Option<ReceivedNotice> {
        if channel == Some(Channel::Bulk) {
            self.bulk_received_at = Some(cx.env.now);
            self.offers.observe_item(cx.env.now, get_checksum(item));
        }
        if self.seen.contains(get_checksum(item)) {
            cx.env.counters.duplicate_items += 1;
            return None;
        }
        let is_live = channel.is_none() && item.len() <= MAX_LIVE_ITEM_BYTES;
        let result = match item.first() {
            Some(&TRANSACTION_KIND) => SealedTransaction::decode(item.clone()).and_then(|sealed| {
                let class = if is_live { Class::Live } else { Class::Bulk };
                self.handle_transaction(cx, connection, sealed, item, class, Omissions::default()).map(|()| None)
            }),
            Some(&PART_KIND) if channel == Some(Channel::Bulk) => self.handle_part(cx, connection, item).map(|()| None),
            _ => Notice::decode(item).map(|notice| {
                Some(ReceivedNotice { notice, class: if is_live { Class::Live } else { Class::Control } })
            }),
        };
        result.map_err(|error| cx.links.reject_from_link(cx.env, connection, error, item)).ok()?
    }

    /// Returns whether the replica has the versions of a transaction or part already, and if so counts `item` as seen.
    ///
    /// Queues can hold a transaction for longer than `seen` remembers it, and it would then circulate. One that sync
    /// delivered first has been announced to the same neighbors.
    pub(super) fn detect_duplicate(
        &mut self,
        cx: &mut Context<'_>,
        index: OwnerIndex,
        header: &TransactionHeader,
        item: &[u8],
    ) -> bool {
        let replica = &cx.replicas[index].replica;
        let is_duplicate = replica.get_seen().contains_range(header.get_dots());
        if is_duplicate {
            cx.env.counters.duplicate_items += 1;
            self.seen.insert(cx.env.now, item);
        }
        is_duplicate
    }

    pub(super) fn handle_transaction(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        sealed: SealedTransaction,
        item: &Bytes,
        class: Class,
        omissions: Omissions,
    ) -> Result<(), InputError> {
        let (header, staged_bytes) = (sealed.header, sealed.get_staged_bytes());
        let Some(index) = find_interested_replica(cx, &header) else { return Ok(()) };
        let is_staged = class != Class::Live
            || header.change_count as usize > MAX_ATOMIC_CHANGES
            || staged_bytes > MAX_UNSTAGED_BYTES;
        if self.detect_duplicate(cx, index, &header, item) {
            match (!is_staged || !sealed.needs_streaming()).then(|| sealed.validate()) {
                Some(Ok(transaction)) if !is_staged && !is_quarantined(cx, index, &header) => {
                    // A stop counts toward its owner's summary, although sync has delivered it first.
                    self.classify_live_transaction(&transaction, index);
                }
                Some(Err(error)) => cx.env.reject(Some(header.owner), error, item),
                Some(Ok(_)) => {}
                None => self.handle_duplicate_transaction(cx, connection, &header, item)?,
            }
            return Ok(());
        }
        if is_staged && !cx.replicas.has_staging_capacity(index, staged_bytes) {
            cx.replicas.drop_transaction(cx.env, index, &header, "staged bytes");
            return Ok(());
        }
        // The size of a live item bounds its decompressed length.
        if class != Class::Live && sealed.needs_streaming() {
            self.seen.insert(cx.env.now, item);
            let validation = Validation::new(item.clone().into(), PrefixValidation::default())?;
            let pending =
                UnvalidatedTransaction { index, source: connection, withheld_parts: None, staged_bytes, validation };
            self.start_validation(cx, pending);
            return Ok(());
        }
        match sealed.validate() {
            Ok(_) if is_quarantined(cx, index, &header) => {}
            Ok(transaction)
                if class == Class::Live
                    && !cx.replicas.admit_live_transaction(cx.env.now, index, &transaction, item.len()) =>
            {
                cx.replicas.defer_transaction(cx.env, index, &header, "rate");
            }
            Ok(transaction) => {
                match class {
                    Class::Bulk => self.forward_bulk_transaction(cx, &header, item.clone(), index, Some(connection)),
                    _ => self.forward_live_transaction(cx, &transaction, item, omissions, index, Some(connection)),
                }
                cx.replicas.queue_transaction(cx.env, index, transaction, class);
            }
            Err(error) => {
                self.seen.insert(cx.env.now, item);
                cx.replicas.quarantine_transaction(cx.env, index, &header, error, item);
            }
        }
        Ok(())
    }
}
