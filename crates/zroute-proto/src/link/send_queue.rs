//! The live items that wait for one link, by priority, and the choice of those to shed.

use std::cmp::Reverse;
use std::collections::VecDeque;

use bytes::Bytes;

use crate::data::compact::Omissions;
use crate::data::label::NodeId;
use crate::data::transaction::decode_owner;
use crate::encoding::HashMap;
use crate::state::Priority;

#[derive(Debug)]
pub(super) struct QueuedItem {
    pub item: Bytes,
    /// `None` if the item must be sent as it is.
    pub omissions: Option<Omissions>,
}

#[derive(Debug, Default)]
struct TransactionQueue {
    items: VecDeque<(NodeId, QueuedItem)>,
    byte_count: usize,
}

impl TransactionQueue {
    fn push(&mut self, owner: NodeId, queued: QueuedItem) {
        self.byte_count += queued.item.len();
        self.items.push_back((owner, queued));
    }

    fn pop(&mut self) -> Option<QueuedItem> {
        let (_, queued) = self.items.pop_front()?;
        self.byte_count -= queued.item.len();
        Some(queued)
    }

    /// Drops all items of the owners with the most bytes until `max_bytes` remain, and returns those owners.
    ///
    /// Quiet owners thus stay in the live class, and the gaps are few and long, which a snapshot fills cheaply.
    fn shed(&mut self, max_bytes: usize) -> Vec<NodeId> {
        if self.byte_count <= max_bytes {
            return Vec::new();
        }
        let mut sizes = HashMap::<NodeId, usize>::default();
        self.items.iter().for_each(|(owner, queued)| *sizes.entry(*owner).or_default() += queued.item.len());
        let mut owners: Vec<_> = sizes.keys().copied().collect();
        owners.sort_unstable_by_key(|owner| (Reverse(sizes[owner]), *owner));
        owners.retain(|owner| {
            let is_shed = self.byte_count > max_bytes;
            self.byte_count -= is_shed.then(|| sizes.remove(owner)).flatten().unwrap_or(0);
            is_shed
        });
        self.items.retain(|(owner, _)| sizes.contains_key(owner));
        owners
    }
}

#[derive(Debug, Default)]
pub(super) struct SendQueue {
    notices: VecDeque<Bytes>,
    notice_bytes: usize,
    stops: TransactionQueue,
    ordinary: TransactionQueue,
}

impl SendQueue {
    /// Entries for which an empty queue keeps memory.
    const IDLE_CAPACITY: usize = 512;

    pub(super) fn push(&mut self, item: Bytes, priority: Priority) {
        self.push_item(item, priority, Some(Omissions::default()));
    }

    /// Adds a copy of a transaction, since a slice would keep the bytes of those that are shed.
    pub(super) fn push_copy(&mut self, item: &[u8], is_stop: bool, omissions: Option<Omissions>) {
        if let Some(owner) = decode_owner(item) {
            let priority = if is_stop { Priority::Stop(owner) } else { Priority::Ordinary(owner) };
            self.push_item(Bytes::copy_from_slice(item), priority, omissions);
        }
    }

    fn push_item(&mut self, item: Bytes, priority: Priority, omissions: Option<Omissions>) {
        match priority {
            Priority::Notice => {
                self.notice_bytes += item.len();
                self.notices.push_back(item);
            }
            Priority::Stop(owner) => self.stops.push(owner, QueuedItem { item, omissions }),
            Priority::Ordinary(owner) => self.ordinary.push(owner, QueuedItem { item, omissions }),
        }
    }

    /// Takes the first notice, or else the first stop if `allows_stop`.
    pub(super) fn pop_urgent(&mut self, allows_stop: bool) -> Option<QueuedItem> {
        let notice = self.notices.pop_front().inspect(|item| self.notice_bytes -= item.len());
        notice
            .map(|item| QueuedItem { item, omissions: None })
            .or_else(|| allows_stop.then(|| self.stops.pop()).flatten())
    }

    pub(super) fn pop_ordinary(&mut self) -> Option<QueuedItem> {
        self.ordinary.pop()
    }

    pub(super) fn has_transaction(&self) -> bool {
        self.has_stop() || !self.ordinary.items.is_empty()
    }

    pub(super) fn has_stop(&self) -> bool {
        !self.stops.items.is_empty()
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.notice_bytes + self.stops.byte_count + self.ordinary.byte_count
    }

    /// Bounds the bytes of stops and of ordinary transactions. Returns the owners that have lost items.
    pub(super) fn shed(&mut self, max_stop_bytes: usize, max_ordinary_bytes: usize) -> Vec<NodeId> {
        [self.stops.shed(max_stop_bytes), self.ordinary.shed(max_ordinary_bytes)].concat()
    }

    pub(super) fn release_memory(&mut self) {
        self.notices.shrink_to(Self::IDLE_CAPACITY);
        self.stops.items.shrink_to(Self::IDLE_CAPACITY);
        self.ordinary.items.shrink_to(Self::IDLE_CAPACITY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain_items(queue: &mut SendQueue, has_credit: bool) -> Vec<Bytes> {
        std::iter::from_fn(|| {
            queue.pop_urgent(has_credit).or_else(|| has_credit.then(|| queue.pop_ordinary()).flatten())
        })
        .map(|queued| queued.item)
        .collect()
    }

    #[test]
    fn notices_need_no_credit_and_stops_precede_other_transactions() {
        let mut queue = SendQueue::default();
        queue.push("start".into(), Priority::Ordinary(NodeId(1)));
        queue.push("stop".into(), Priority::Stop(NodeId(1)));
        queue.push("record".into(), Priority::Notice);
        assert_eq!(drain_items(&mut queue, false), ["record"]);
        assert_eq!(drain_items(&mut queue, true), ["stop", "start"]);
        assert_eq!(queue.count_bytes(), 0);
    }

    #[test]
    fn the_busiest_owner_is_shed_first_and_keeps_its_stops() {
        let mut queue = SendQueue::default();
        (0..100).for_each(|_| queue.push("busy".into(), Priority::Ordinary(NodeId(1))));
        queue.push("quiet".into(), Priority::Ordinary(NodeId(2)));
        queue.push("stop".into(), Priority::Stop(NodeId(1)));
        assert_eq!(queue.shed(100, 100), [NodeId(1)]);
        assert_eq!(queue.count_bytes(), 9);
        assert_eq!(drain_items(&mut queue, true), ["stop", "quiet"]);
    }
}
