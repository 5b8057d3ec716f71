//! Large transactions in parts, so that a relay forwards the beginning while it receives the end.
//!
//! A node that gets a part from the owner itself forwards it only after it has validated the whole transaction, so an
//! invalid one still stops at the first node. Later relays verify each part's checksum and forward it at once.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use zroute_table::OwnerIndex;

use super::Class;
use crate::data::transaction::TransactionHeader;
use crate::encoding::{HashMap, get_checksum};
use crate::limits::{MAX_TRANSACTION_BYTES, PART_BYTES};
use crate::network::ConnectionId;
use crate::node::Node;
use crate::rejection::InputError;
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::Part;

/// Bytes of incomplete transactions, for one owner and in total. Further parts are deferred.
const MAX_OWNER_PARTIAL_BYTES: usize = MAX_TRANSACTION_BYTES + (8 << 20);
const MAX_PARTIAL_BYTES: usize = 2 * MAX_OWNER_PARTIAL_BYTES;
/// A transaction that has got no part for this long is left to sync. It outlasts a relay's pause of 4 s.
const PART_TIMEOUT: Duration = millis(5000);

#[derive(Debug)]
struct PartialTransaction {
    /// The content of each part, by position.
    contents: BTreeMap<u32, Bytes>,
    /// Every part so far has been forwarded.
    is_forwarded: bool,
    updated_at: Time,
}

/// The incomplete transactions, by owner, checksum and number of parts.
#[derive(Debug, Default)]
pub(super) struct PartialTransactions {
    transactions: BTreeMap<(OwnerIndex, u64, u32), PartialTransaction>,
    owner_part_counts: HashMap<OwnerIndex, usize>,
    part_count: usize,
}

impl PartialTransactions {
    fn has_room(&self, owner: OwnerIndex) -> bool {
        self.owner_part_counts.get(&owner).is_none_or(|count| count * PART_BYTES < MAX_OWNER_PARTIAL_BYTES)
            && self.part_count * PART_BYTES < MAX_PARTIAL_BYTES
    }

    /// Stores a new part. Returns the transaction that it completes.
    fn insert(&mut self, now: Time, owner: OwnerIndex, part: Part, is_forwarded: bool) -> Option<PartialTransaction> {
        let key = (owner, part.transaction_checksum, part.part_count);
        let empty = PartialTransaction { contents: BTreeMap::new(), is_forwarded, updated_at: now };
        let partial = self.transactions.entry(key).or_insert(empty);
        partial.contents.insert(part.position, part.content);
        (partial.is_forwarded, partial.updated_at) = (partial.is_forwarded && is_forwarded, now);
        self.part_count += 1;
        *self.owner_part_counts.entry(owner).or_default() += 1;
        (partial.contents.len() == part.part_count as usize).then(|| self.remove(key))?
    }

    fn contains(&self, owner: OwnerIndex, part: &Part) -> bool {
        let partial = self.transactions.get(&(owner, part.transaction_checksum, part.part_count));
        partial.is_some_and(|partial| partial.contents.contains_key(&part.position))
    }

    fn remove(&mut self, key: (OwnerIndex, u64, u32)) -> Option<PartialTransaction> {
        let partial = self.transactions.remove(&key)?;
        self.part_count -= partial.contents.len();
        *self.owner_part_counts.get_mut(&key.0)? -= partial.contents.len();
        Some(partial)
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

impl Node {
    /// Forwards a valid transaction, in parts if it is large.
    pub(crate) fn forward_transaction(
        &mut self,
        header: &TransactionHeader,
        item: &Bytes,
        class: Class,
        origin: OwnerIndex,
        source: Option<ConnectionId>,
    ) {
        if item.len() <= PART_BYTES {
            return self.forward_item(item, class, Some(origin), source);
        }
        for part in Part::split(header, item).map(|part| part.encode()) {
            if !self.flooding.seen.contains(get_checksum(&part)) {
                self.forward_bulk_item(&part, Some(origin), source, item.len());
            }
        }
    }

    pub(super) fn handle_part(&mut self, connection: ConnectionId, item: &Bytes) -> Result<(), InputError> {
        let part = Part::decode(item)?;
        let header = part.header;
        let Some(index) = self.find_interested_replica(&header, item) else { return Ok(()) };
        if header.epoch < self.members[index].replica.epoch.start || self.flooding.partial.contains(index, &part) {
            self.counters.duplicate_items += 1;
            return Ok(());
        }
        if !self.flooding.partial.has_room(index) {
            self.defer_transaction(index, &header, "incomplete transactions");
            return Ok(());
        }
        let sender = self.links.get(&connection).and_then(|link| link.peer);
        let is_relayed = sender.is_some_and(|peer| peer.id != header.owner);
        if is_relayed {
            self.forward_bulk_item(item, Some(index), Some(connection), part.part_count as usize * PART_BYTES);
        }
        self.timers.schedule(Timer::BulkExpiry, self.now + PART_TIMEOUT);
        let Some(complete) = self.flooding.partial.insert(self.now, index, part, is_relayed) else { return Ok(()) };
        let transaction = complete.contents.into_values().collect::<Vec<_>>().concat().into();
        self.handle_transaction(connection, &transaction, Class::Bulk, complete.is_forwarded)
    }
}
