//! Large transactions in parts, so that a relay forwards the beginning while it receives the end.
//!
//! A node that gets a part from the owner itself forwards it only after it has validated the whole transaction, so an
//! invalid one still stops at the first node. Later relays verify each part's checksum and forward it at once.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use bytes::Bytes;
use zroute_table::OwnerIndex;

use super::receive::find_interested_replica;
use super::validation::is_quarantined;
use super::{Context, Flooder};
use crate::data::rope::Rope;
use crate::data::stream::{PrefixValidation, Validation};
use crate::data::transaction::TransactionHeader;
use crate::durations::{TOLERATED_PAUSE, assert_ascending};
use crate::encoding::{HashMap, get_checksum};
use crate::identity::dots::{DotSet, WriterId};
use crate::limits::{MAX_COMPRESSED_PENDING_BYTES, MAX_OWNER_PENDING_BYTES, PART_BYTES};
use crate::network::ConnectionId;
use crate::rejection::{InputError, RejectionReason};
use crate::replicas::UnvalidatedTransaction;
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::Part;

/// A transaction that has got no part for this long is left to sync. It outlasts a relay's pause of 4 s.
pub(super) const PART_TIMEOUT: Duration = millis(5000);

const _: () = assert_ascending(&[TOLERATED_PAUSE, PART_TIMEOUT]);

/// What the parts of one transaction have in common: the owner, the writer, the first version, the number of changes, the
/// checksum and the number of parts.
pub(super) type TransactionKey = (OwnerIndex, WriterId, u64, u32, u64, u32);

pub(super) fn create_key(owner: OwnerIndex, part: &Part) -> TransactionKey {
    let TransactionHeader { writer, first_version, change_count, .. } = part.header;
    (owner, writer, first_version, change_count, part.transaction_checksum, part.part_count)
}

#[derive(Debug, Default)]
pub(super) struct PartialTransaction {
    /// The content of the parts before the first missing one, and their number.
    pub(super) prefix: Rope,
    prefix_part_count: u32,
    /// The content of the other parts, by position.
    later_parts: BTreeMap<u32, Bytes>,
    /// The encoded parts that have not been forwarded.
    withheld_parts: Vec<Bytes>,
    /// The size of all parts. It is reserved with the first, so that transactions cannot block each other halfway.
    reserved_bytes: usize,
    updated_at: Time,
}

#[derive(Debug, Default)]
pub(super) struct PartialTransactions {
    transactions: BTreeMap<TransactionKey, PartialTransaction>,
    /// One transaction at a time is validated as it arrives, which bounds the memory for that.
    validation: Option<(TransactionKey, PrefixValidation)>,
    owner_reserved_bytes: HashMap<OwnerIndex, usize>,
    reserved_bytes: usize,
}

impl PartialTransactions {
    /// Returns whether the transaction of `key` has its memory, or can get `byte_count` beside `count_staged_bytes`.
    pub(super) fn reserve_memory(
        &mut self,
        key: TransactionKey,
        byte_count: usize,
        count_staged_bytes: impl FnOnce() -> usize,
    ) -> bool {
        let Entry::Vacant(entry) = self.transactions.entry(key) else { return true };
        let owner_bytes = self.owner_reserved_bytes.entry(key.0).or_default();
        if *owner_bytes + byte_count > MAX_OWNER_PENDING_BYTES
            || self.reserved_bytes + byte_count + count_staged_bytes() > MAX_COMPRESSED_PENDING_BYTES
        {
            return false;
        }
        *owner_bytes += byte_count;
        self.reserved_bytes += byte_count;
        entry.insert(PartialTransaction { reserved_bytes: byte_count, ..PartialTransaction::default() });
        true
    }

    /// Stores a new part of a reserved transaction. Returns the transaction if it is complete.
    pub(super) fn insert(
        &mut self,
        now: Time,
        key: TransactionKey,
        part: Part,
        withheld_item: Option<Bytes>,
    ) -> Option<(PartialTransaction, PrefixValidation)> {
        let partial = self.transactions.get_mut(&key)?;
        if part.position >= partial.prefix_part_count {
            partial.later_parts.insert(part.position, part.content);
        }
        while let Some(content) = partial.later_parts.remove(&partial.prefix_part_count) {
            partial.prefix.push(content);
            partial.prefix_part_count += 1;
        }
        partial.withheld_parts.extend(withheld_item);
        partial.updated_at = now;
        self.validation.get_or_insert_with(|| (key, PrefixValidation::default()));
        (partial.prefix_part_count == part.part_count).then(|| self.remove(key))?
    }

    pub(super) fn contains(&self, key: TransactionKey, position: u32) -> bool {
        self.transactions
            .get(&key)
            .is_some_and(|partial| position < partial.prefix_part_count || partial.later_parts.contains_key(&position))
    }

    pub(super) fn contains_transaction(&self, key: TransactionKey) -> bool {
        self.transactions.contains_key(&key)
    }

    pub(super) fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    /// Replaces the parts of the reserved transaction of `key` with those that `source` has, if it has any.
    pub(super) fn move_parts_from(&mut self, source: &mut Self, key: TransactionKey) {
        if let Some(target) = self.transactions.get_mut(&key)
            && let Some((partial, _)) = source.remove(key)
        {
            *target = PartialTransaction { withheld_parts: Vec::new(), ..partial };
        }
    }

    fn remove(&mut self, key: TransactionKey) -> Option<(PartialTransaction, PrefixValidation)> {
        let partial = self.transactions.remove(&key)?;
        self.reserved_bytes -= partial.reserved_bytes;
        *self.owner_reserved_bytes.get_mut(&key.0)? -= partial.reserved_bytes;
        let validation = self.validation.take_if(|(validated_key, _)| *validated_key == key);
        Some((partial, validation.map(|(_, validation)| validation).unwrap_or_default()))
    }

    /// Validates one slice of what has arrived. Returns whether there was one.
    pub(super) fn validate_next_slice(&mut self) -> bool {
        let Some((key, validation)) = &mut self.validation else { return false };
        self.transactions.get(key).is_some_and(|partial| validation.advance(&partial.prefix))
    }

    /// Drops the transactions of `owner` that sync has delivered. `seen` has the dots of its replica.
    fn remove_delivered(&mut self, owner: OwnerIndex, seen: &DotSet) {
        let keys = self.transactions.range((owner, WriterId(0), 0, 0, 0, 0)..).map(|(key, _)| *key);
        let is_delivered = |&(_, writer, first_version, change_count, ..): &TransactionKey| {
            seen.contains_range(writer.get_dots(first_version..first_version + u64::from(change_count)))
        };
        for key in Vec::from_iter(keys.take_while(|key| key.0 == owner).filter(is_delivered)) {
            self.remove(key);
        }
    }

    /// Drops the expired transactions, and returns when the next one expires.
    pub(super) fn remove_expired(&mut self, now: Time) -> Time {
        let expired = self.transactions.iter().filter(|(_, partial)| partial.updated_at + PART_TIMEOUT <= now);
        for key in expired.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.remove(key);
        }
        self.owner_reserved_bytes.retain(|_, byte_count| *byte_count > 0);
        self.transactions.values().map(|partial| partial.updated_at + PART_TIMEOUT).min().unwrap_or(NEVER)
    }
}

impl Flooder {
    /// Forwards a valid transaction, in parts if it is large.
    pub(super) fn forward_bulk_transaction(
        &mut self,
        cx: &mut Context<'_>,
        header: &TransactionHeader,
        item: Bytes,
        origin: OwnerIndex,
        source: Option<ConnectionId>,
    ) {
        if item.len() <= PART_BYTES {
            return self.forward_bulk_item(cx, &item, Some(origin), source, 0);
        }
        let transaction_bytes = item.len();
        self.forward_parts(cx, Part::encode_all(header, item), origin, source, transaction_bytes);
    }

    /// Forwards encoded parts of a valid transaction of `transaction_bytes`.
    pub(super) fn forward_parts(
        &mut self,
        cx: &mut Context<'_>,
        parts: impl IntoIterator<Item = Bytes>,
        origin: OwnerIndex,
        source: Option<ConnectionId>,
        transaction_bytes: usize,
    ) {
        for part in parts {
            if !self.seen.contains(get_checksum(&part)) {
                self.forward_bulk_item(cx, &part, Some(origin), source, transaction_bytes);
                self.adopt_withheld_part(cx, &part, source);
            }
        }
    }

    pub(super) fn handle_part(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        item: &Bytes,
    ) -> Result<(), InputError> {
        let part = Part::decode(item)?;
        let header = part.header;
        let Some(index) = find_interested_replica(cx, &header) else { return Ok(()) };
        if self.detect_duplicate(cx, index, &header, item) {
            return self.handle_duplicate_part(cx, connection, index, part);
        }
        let (key, transaction_bytes) = (create_key(index, &part), part.part_count as usize * PART_BYTES);
        let is_first_part = !self.partial.contains_transaction(key);
        if self.partial.contains(key, part.position)
            || (is_first_part && cx.replicas.has_pending_transaction(index, &header))
        {
            cx.env.counters.duplicate_items += 1;
            return Ok(());
        }
        if is_first_part {
            self.partial.remove_delivered(index, cx.replicas[index].replica.get_seen());
        }
        if !self.partial.reserve_memory(key, transaction_bytes, || cx.replicas.count_compressed_bytes()) {
            cx.replicas.drop_transaction(cx.env, index, &header, "incomplete transactions");
            return Ok(());
        }
        let is_relayed = cx.links.get_neighbor_id(connection).is_some_and(|sender| sender != header.owner);
        let is_forwarded = is_relayed && !is_quarantined(cx, index, &header);
        if is_forwarded {
            self.forward_bulk_item(cx, item, Some(index), Some(connection), transaction_bytes);
        }
        cx.env.timers.schedule(Timer::BulkExpiry, cx.env.now + PART_TIMEOUT);
        cx.env.timers.schedule(Timer::Validation, cx.env.now);
        let Some((partial, prefix)) = self.partial.insert(cx.env.now, key, part, (!is_forwarded).then(|| item.clone()))
        else {
            return Ok(());
        };
        cx.env.counters.assembled_transactions += 1;
        let validation = Validation::new(partial.prefix, prefix)?;
        if validation.header != header {
            let detail = format!("the parts of {:?} have the header {header:?}", validation.header);
            return Err(RejectionReason::Malformed.with_detail(detail));
        }
        let (staged_bytes, withheld_parts) = (validation.get_staged_bytes(), Some(partial.withheld_parts));
        if cx.replicas.has_capacity_for_parts(index, staged_bytes) {
            let pending =
                UnvalidatedTransaction { index, source: connection, withheld_parts, staged_bytes, validation };
            self.start_validation(cx, pending);
        } else {
            cx.replicas.drop_transaction(cx.env, index, &header, "staged bytes");
        }
        Ok(())
    }
}
