//! The live items that wait for one link, by priority, and the choice of those to shed.

use std::cmp::Reverse;
use std::collections::VecDeque;

use bytes::Bytes;

use crate::data::label::NodeId;
use crate::encoding::HashMap;
use crate::state::Priority;

#[derive(Debug, Default)]
struct TransactionQueue {
    items: VecDeque<(NodeId, Bytes)>,
    byte_count: usize,
}

impl TransactionQueue {
    fn push(&mut self, owner: NodeId, item: Bytes) {
        self.byte_count += item.len();
        self.items.push_back((owner, item));
    }

    fn pop(&mut self) -> Option<Bytes> {
        let (_, item) = self.items.pop_front()?;
        self.byte_count -= item.len();
        Some(item)
    }

    /// Drops all items of the owners with the most bytes until `max_bytes` remain, and returns those owners.
    ///
    /// Quiet owners thus stay in the live class, and the gaps are few and long, which a snapshot fills cheaply.
    fn shed(&mut self, max_bytes: usize) -> Vec<NodeId> {
        if self.byte_count <= max_bytes {
            return Vec::new();
        }
        let mut sizes = HashMap::<NodeId, usize>::default();
        self.items.iter().for_each(|(owner, item)| *sizes.entry(*owner).or_default() += item.len());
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
        match priority {
            Priority::Notice => {
                self.notice_bytes += item.len();
                self.notices.push_back(item);
            }
            Priority::Stop(owner) => self.stops.push(owner, item),
            Priority::Ordinary(owner) => self.ordinary.push(owner, item),
        }
    }

    /// Takes the first notice, or else the first stop if `allows_stop`.
    pub(super) fn pop_urgent(&mut self, allows_stop: bool) -> Option<Bytes> {
        let notice = self.notices.pop_front().inspect(|item| self.notice_bytes -= item.len());
        notice.or_else(|| allows_stop.then(|| self.stops.pop()).flatten())
    }

    pub(super) fn pop_ordinary(&mut self) -> Option<Bytes> {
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
