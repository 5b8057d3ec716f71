//! Large transactions in parts, so that a relay forwards the beginning while it receives the end.
//!
//! A node that gets a part from the owner itself forwards it only after it has validated the whole transaction, so an
//! invalid one still stops at the first node. Later relays verify each part's checksum and forward it at once.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use zroute_table::OwnerIndex;

use super::receive::find_interested_replica;
use super::{Context, Flooder};
use crate::data::transaction::{PrefixValidation, Transaction};
use crate::durations::{TOLERATED_PAUSE, assert_ascending};
use crate::encoding::{HashMap, get_checksum};
use crate::limits::{MAX_OWNER_PENDING_BYTES, MAX_PENDING_BYTES, PART_BYTES};
use crate::network::ConnectionId;
use crate::rejection::InputError;
use crate::state::{Class, Priority};
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::Part;

/// A transaction that has got no part for this long is left to sync. It outlasts a relay's pause of 4 s.
const PART_TIMEOUT: Duration = millis(5000);

const _: () = assert_ascending(&[TOLERATED_PAUSE, PART_TIMEOUT]);

/// The owner, the checksum and the number of parts.
type TransactionKey = (OwnerIndex, u64, u32);

#[derive(Debug, Default)]
struct PartialTransaction {
    /// The content of the parts before the first missing one, and their number.
    prefix: Vec<u8>,
    prefix_part_count: u32,
    /// The content of the other parts, by position.
    later_parts: BTreeMap<u32, Bytes>,
    /// Some part has not been forwarded.
    is_withheld: bool,
    updated_at: Time,
}

impl PartialTransaction {
    fn count_parts(&self) -> usize {
        self.prefix_part_count as usize + self.later_parts.len()
    }
}

/// What has been done for a transaction while its parts arrived. The default is for one that arrived whole.
#[derive(Debug, Default)]
pub(super) struct Progress {
    pub is_forwarded: bool,
    pub validation: PrefixValidation,
}

#[derive(Debug, Default)]
pub(super) struct PartialTransactions {
    transactions: BTreeMap<TransactionKey, PartialTransaction>,
    /// One transaction at a time is validated as it arrives, which bounds the memory for that.
    validation: Option<(TransactionKey, PrefixValidation)>,
    owner_part_counts: HashMap<OwnerIndex, usize>,
    part_count: usize,
}

impl PartialTransactions {
    fn has_capacity(&self, owner: OwnerIndex) -> bool {
        self.owner_part_counts.get(&owner).is_none_or(|count| count * PART_BYTES < MAX_OWNER_PENDING_BYTES)
            && self.part_count * PART_BYTES < MAX_PENDING_BYTES
    }

    /// Stores a new part. Returns the transaction that it completes.
    fn insert(&mut self, now: Time, owner: OwnerIndex, part: Part, is_forwarded: bool) -> Option<(Bytes, Progress)> {
        let key = (owner, part.transaction_checksum, part.part_count);
        let partial = self.transactions.entry(key).or_default();
        partial.later_parts.insert(part.position, part.content);
        while let Some(content) = partial.later_parts.remove(&partial.prefix_part_count) {
            partial.prefix.extend_from_slice(&content);
            partial.prefix_part_count += 1;
        }
        (partial.is_withheld, partial.updated_at) = (partial.is_withheld || !is_forwarded, now);
        self.part_count += 1;
        *self.owner_part_counts.entry(owner).or_default() += 1;
        self.validation.get_or_insert_with(|| (key, PrefixValidation::default()));
        (partial.prefix_part_count == part.part_count).then(|| self.remove(key))?
    }

    fn contains(&self, owner: OwnerIndex, part: &Part) -> bool {
        self.transactions.get(&(owner, part.transaction_checksum, part.part_count)).is_some_and(|partial| {
            part.position < partial.prefix_part_count || partial.later_parts.contains_key(&part.position)
        })
    }

    fn remove(&mut self, key: TransactionKey) -> Option<(Bytes, Progress)> {
        let partial = self.transactions.remove(&key)?;
        self.part_count -= partial.count_parts();
        *self.owner_part_counts.get_mut(&key.0)? -= partial.count_parts();
        let validation = self.validation.take_if(|(validated_key, _)| *validated_key == key);
        let validation = validation.map(|(_, validation)| validation).unwrap_or_default();
        Some((partial.prefix.into(), Progress { is_forwarded: !partial.is_withheld, validation }))
    }

    /// Validates one slice of what has arrived. Returns whether there was one.
    pub(super) fn validate_next_slice(&mut self) -> bool {
        let Some((key, validation)) = &mut self.validation else { return false };
        self.transactions.get(key).is_some_and(|partial| validation.advance(&partial.prefix))
    }

    /// Drops the expired transactions, and returns when the next one expires.
    pub(super) fn remove_expired(&mut self, now: Time) -> Time {
        let expired = self.transactions.iter().filter(|(_, partial)| partial.updated_at + PART_TIMEOUT <= now);
        for key in expired.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.remove(key);
        }
        self.owner_part_counts.retain(|_, count| *count > 0);
        self.transactions.values().map(|partial| partial.updated_at + PART_TIMEOUT).min().unwrap_or(NEVER)
    }
}

impl Flooder {
    /// Forwards a valid transaction, in parts if it is large.
    pub(crate) fn forward_transaction(
        &mut self,
        cx: &mut Context<'_>,
        transaction: &Transaction,
        item: &Bytes,
        class: Class,
        origin: OwnerIndex,
        source: Option<ConnectionId>,
    ) {
        if item.len() <= PART_BYTES {
            return self.forward_item(cx, item, class, Priority::from_transaction(transaction), Some(origin), source);
        }
        for part in Part::split(&transaction.header, item).map(|part| part.encode()) {
            if !self.seen.contains(get_checksum(&part)) {
                self.forward_bulk_item(cx, &part, Some(origin), source, item.len());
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
            return Ok(());
        }
        if header.epoch < cx.replicas[index].replica.epoch.start || self.partial.contains(index, &part) {
            cx.env.counters.duplicate_items += 1;
            return Ok(());
        }
        if !self.partial.has_capacity(index) {
            cx.replicas.defer_transaction(cx.env, index, &header, "incomplete transactions", &[]);
            return Ok(());
        }
        let sender = cx.links.get(connection).and_then(|link| link.peer);
        let is_relayed = sender.is_some_and(|peer| peer.id != header.owner);
        if is_relayed {
            self.forward_bulk_item(cx, item, Some(index), Some(connection), part.part_count as usize * PART_BYTES);
        }
        cx.env.timers.schedule(Timer::BulkExpiry, cx.env.now + PART_TIMEOUT);
        cx.env.timers.schedule(Timer::Validation, cx.env.now);
        match self.partial.insert(cx.env.now, index, part, is_relayed) {
            Some((transaction, progress)) => {
                cx.env.counters.assembled_transactions += 1;
                self.handle_transaction(cx, connection, &transaction, Class::Bulk, progress)
            }
            None => Ok(()),
        }
    }
}
