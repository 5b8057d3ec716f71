//! The live transactions that wait for a flush. Links that get the same ones share one batch, which is encoded once.
//!
//! See `journal/design/shared-batches.md`.

use std::cell::OnceCell;
use std::time::Duration;

use bytes::Bytes;

use super::connection::Direction;
use super::payload::{MIN_PACKED_BYTES, PayloadBuilder, Payloads};
use crate::data::transaction::decode_owner;
use crate::encoding::{encode_into, to_bytes};
use crate::limits::MAX_WHOLE_ITEM_BYTES;
use crate::network::ConnectionId;
use crate::state::Priority;
use crate::timers::{Time, millis};
use crate::wire::split_items;

/// A batch of this size is flushed at once, which keeps bursts within a socket buffer.
pub(super) const MAX_BATCH_BYTES: usize = 24 * MAX_WHOLE_ITEM_BYTES;
/// Links to other regions share their batches if their delays round up to the same multiple of this.
const DELAY_STEP: Duration = millis(5);
const MAX_DELAY_STEPS: usize = 5;
/// One for each direction within the region, and one for each delay across.
const GROUP_COUNT: usize = 2 + MAX_DELAY_STEPS + 1;

/// Returns the index of the group of links that are flushed together.
fn get_group(direction: Direction, flush_delay: Duration) -> usize {
    match direction {
        Direction::Up => 0,
        Direction::Down => 1,
        Direction::Across => {
            2 + flush_delay.subsec_micros().div_ceil(DELAY_STEP.subsec_micros()).min(MAX_DELAY_STEPS as u32) as usize
        }
    }
}

fn get_direction(group: usize) -> Direction {
    [Direction::Up, Direction::Down].get(group).copied().unwrap_or(Direction::Across)
}

/// Valid transactions with length prefixes, and the links that send them.
#[derive(Debug)]
pub(super) struct OpenBatch {
    direction: Direction,
    opened_at: Time,
    /// In ascending order.
    targets: Vec<ConnectionId>,
    /// The link that has delivered all of the transactions, and so needs none.
    sole_source: Option<ConnectionId>,
    stops: Vec<u8>,
    ordinary: Vec<u8>,
}

impl OpenBatch {
    pub(super) fn get_targets(&self) -> &[ConnectionId] {
        &self.targets
    }

    pub(super) fn get_open_time(&self) -> Time {
        self.opened_at
    }

    fn count_bytes(&self) -> usize {
        self.stops.len() + self.ordinary.len()
    }

    /// Returns whether the batch gains from waiting for more transactions.
    pub(super) fn is_small(&self) -> bool {
        self.count_bytes() < MIN_PACKED_BYTES
    }

    fn seal(mut self) -> SealedBatch {
        self.targets.retain(|target| Some(*target) != self.sole_source);
        let (stops, ordinary) = (self.stops.into(), self.ordinary.into());
        SealedBatch { direction: self.direction, targets: self.targets, stops, ordinary, payloads: OnceCell::new() }
    }
}

#[derive(Debug)]
pub(super) struct SealedBatch {
    direction: Direction,
    targets: Vec<ConnectionId>,
    stops: Bytes,
    ordinary: Bytes,
    payloads: OnceCell<Payloads>,
}

impl SealedBatch {
    pub(super) fn has_target(&self, connection: ConnectionId) -> bool {
        self.targets.binary_search(&connection).is_ok()
    }

    pub(super) fn has_ordinary_transaction(&self) -> bool {
        !self.ordinary.is_empty()
    }

    /// Returns the datagrams' contents, with the stops first. The first call encodes them.
    pub(super) fn get_payloads(&self) -> &Payloads {
        self.payloads.get_or_init(|| {
            // Bytes between regions are the scarce ones, and many links share the cost of the compression.
            let min_packed_bytes =
                if self.direction == Direction::Across { MAX_WHOLE_ITEM_BYTES } else { MIN_PACKED_BYTES };
            let mut builder = PayloadBuilder::new(self.stops.len() + self.ordinary.len(), min_packed_bytes);
            for (items, is_urgent) in [(&self.stops, true), (&self.ordinary, false)] {
                split_items(items).flatten().for_each(|item| _ = builder.push_item(item, is_urgent));
            }
            builder.finish()
        })
    }

    /// Yields the transactions, for a link that must queue them.
    pub(super) fn iter_items(&self) -> impl Iterator<Item = (Bytes, Priority)> {
        [(&self.stops, true), (&self.ordinary, false)].into_iter().flat_map(|(items, is_stop)| {
            split_items(items).flatten().filter_map(move |item| {
                let owner = decode_owner(item)?;
                // A copy, since the queue counts only its own items' bytes, and sheds the others.
                Some((
                    Bytes::copy_from_slice(item),
                    if is_stop { Priority::Stop(owner) } else { Priority::Ordinary(owner) },
                ))
            })
        })
    }
}

#[derive(Debug, Default)]
pub(super) struct Batches {
    open: Vec<OpenBatch>,
    /// By group, the targets of the next transaction.
    targets: [Vec<ConnectionId>; GROUP_COUNT],
}

impl Batches {
    /// Adds a link to those that get the next transaction. The calls must be in ascending order of `connection`.
    pub(super) fn add_target(&mut self, connection: ConnectionId, direction: Direction, flush_delay: Duration) {
        self.targets[get_group(direction, flush_delay)].push(connection);
    }

    /// Appends a transaction to the batches of its targets. `on_queued` gets the direction of each, and whether it is full.
    pub(super) fn push_transaction(
        &mut self,
        now: Time,
        item: &[u8],
        is_stop: bool,
        source: Option<ConnectionId>,
        mut on_queued: impl FnMut(Direction, bool),
    ) {
        for (group, targets) in self.targets.iter_mut().enumerate() {
            if targets.iter().any(|target| Some(*target) != source) {
                let direction = get_direction(group);
                let index = self.open.iter().position(|batch| batch.targets == *targets).unwrap_or_else(|| {
                    let (targets, stops, ordinary) = (targets.clone(), Vec::new(), Vec::new());
                    self.open.push(OpenBatch {
                        direction,
                        opened_at: now,
                        targets,
                        sole_source: source,
                        stops,
                        ordinary,
                    });
                    self.open.len() - 1
                });
                let batch = &mut self.open[index];
                batch.sole_source.take_if(|sole_source| Some(*sole_source) != source);
                let items = if is_stop { &mut batch.stops } else { &mut batch.ordinary };
                *items = encode_into(std::mem::take(items), &to_bytes(item));
                on_queued(direction, batch.count_bytes() >= MAX_BATCH_BYTES);
            }
            targets.clear();
        }
    }

    /// Removes the batches in `direction` that `is_due` selects.
    pub(super) fn seal_batches(
        &mut self,
        direction: Direction,
        mut is_due: impl FnMut(&OpenBatch) -> bool,
    ) -> Vec<SealedBatch> {
        self.open.extract_if(.., |batch| batch.direction == direction && is_due(batch)).map(OpenBatch::seal).collect()
    }
}
