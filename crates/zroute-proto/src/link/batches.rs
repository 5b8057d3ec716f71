//! The live transactions that wait for a flush. Links that get the same ones share one batch, which is encoded once.
//!
//! See `journal/design/shared-batches.md`.

use std::cell::OnceCell;
use std::time::Duration;

use super::connection::Direction;
use super::payload::{MIN_PACKED_BYTES, PayloadBuilder, Payloads};
use crate::data::compact::Omissions;
use crate::encoding::{encode_into, to_bytes};
use crate::limits::MAX_WHOLE_ITEM_BYTES;
use crate::network::ConnectionId;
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

/// A valid live transaction as its owner has encoded it.
#[derive(Clone, Copy)]
pub(crate) struct BatchedTransaction<'a> {
    pub item: &'a [u8],
    pub is_stop: bool,
    pub omissions: Omissions,
}

/// Transactions with length prefixes, and the omissions of each.
#[derive(Debug, Default)]
struct Transactions {
    items: Vec<u8>,
    omissions: Vec<Omissions>,
}

/// Transactions, and the links that send them.
#[derive(Debug)]
pub(super) struct OpenBatch {
    direction: Direction,
    opened_at: Time,
    /// In ascending order.
    targets: Vec<ConnectionId>,
    /// The link that has delivered all of the transactions, and so needs none.
    sole_source: Option<ConnectionId>,
    stops: Transactions,
    ordinary: Transactions,
}

impl OpenBatch {
    pub(super) fn get_targets(&self) -> &[ConnectionId] {
        &self.targets
    }

    pub(super) fn get_open_time(&self) -> Time {
        self.opened_at
    }

    fn count_bytes(&self) -> usize {
        self.stops.items.len() + self.ordinary.items.len()
    }

    /// Returns whether the batch gains from waiting for more transactions.
    pub(super) fn is_small(&self) -> bool {
        self.count_bytes() < MIN_PACKED_BYTES
    }

    fn seal(mut self) -> SealedBatch {
        self.targets.retain(|target| Some(*target) != self.sole_source);
        SealedBatch { targets: self.targets, stops: self.stops, ordinary: self.ordinary, payloads: Default::default() }
    }
}

#[derive(Debug)]
pub(super) struct SealedBatch {
    targets: Vec<ConnectionId>,
    stops: Transactions,
    ordinary: Transactions,
    /// With the omissions, and with whole rows.
    payloads: [OnceCell<Payloads>; 2],
}

impl SealedBatch {
    pub(super) fn has_target(&self, connection: ConnectionId) -> bool {
        self.targets.binary_search(&connection).is_ok()
    }

    pub(super) fn has_ordinary_transaction(&self) -> bool {
        !self.ordinary.items.is_empty()
    }

    /// Returns the datagrams' contents. The first call encodes them.
    pub(super) fn get_payloads(&self, has_whole_rows: bool) -> &Payloads {
        self.payloads[usize::from(has_whole_rows)].get_or_init(|| {
            let mut builder = PayloadBuilder::new(self.stops.items.len() + self.ordinary.items.len());
            for BatchedTransaction { item, is_stop, omissions } in self.iter_transactions() {
                builder.push_item(item, is_stop, Some(if has_whole_rows { Omissions::default() } else { omissions }));
            }
            builder.finish()
        })
    }

    /// Yields the stops, and then the other transactions.
    pub(super) fn iter_transactions(&self) -> impl Iterator<Item = BatchedTransaction<'_>> {
        [(&self.stops, true), (&self.ordinary, false)].into_iter().flat_map(|(transactions, is_stop)| {
            let items = split_items(&transactions.items).flatten().zip(&transactions.omissions);
            items.map(move |(item, &omissions)| BatchedTransaction { item, is_stop, omissions })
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
        BatchedTransaction { item, is_stop, omissions }: BatchedTransaction<'_>,
        source: Option<ConnectionId>,
        mut on_queued: impl FnMut(Direction, bool),
    ) {
        for (group, targets) in self.targets.iter_mut().enumerate() {
            if targets.iter().any(|target| Some(*target) != source) {
                let direction = get_direction(group);
                let index = self.open.iter().position(|batch| batch.targets == *targets).unwrap_or_else(|| {
                    let (targets, (stops, ordinary)) = (targets.clone(), Default::default());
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
                let transactions = if is_stop { &mut batch.stops } else { &mut batch.ordinary };
                transactions.items = encode_into(std::mem::take(&mut transactions.items), &to_bytes(item));
                transactions.omissions.push(omissions);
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
