//! The live transactions that wait for a flush. Links that get the same ones share one batch, which is encoded once.
//!
//! See `journal/design/shared-batches.md`.

use std::cell::OnceCell;
use std::time::Duration;

use smallvec::SmallVec;

use super::connection::Direction;
use super::payload::{Encoding, MIN_PACKED_BYTES, PayloadBuilder, Payloads, count_payload_bytes};
use crate::data::compact::Omissions;
use crate::encoding::{encode_into, to_bytes};
use crate::limits::MAX_WHOLE_ITEM_BYTES;
use crate::network::ConnectionId;
use crate::timers::{Time, millis};
use crate::wire::split_items;

/// A batch of this size is flushed at once, which keeps bursts within a socket buffer.
pub(super) const MAX_BATCH_BYTES: usize = 24 * MAX_WHOLE_ITEM_BYTES;
/// The allocator serves this size from its thread cache.
const INITIAL_BATCH_BYTES: usize = 1024;
/// Links to other regions share their batches if their delays round down to the same multiple of this.
const DELAY_STEP: Duration = millis(10);
/// Interval at which a large batch is encoded in both forms, to choose that of the next ones.
const TRIAL_INTERVAL: Duration = millis(500);
/// Packs are chosen if they are smaller than the compact form by this share of their input, on which their CPU time depends.
const MIN_SAVED_PERCENT: usize = 20;
const MAX_DELAY_STEPS: usize = 3;
/// One for each direction within the region, and one for each delay across.
const GROUP_COUNT: usize = 2 + MAX_DELAY_STEPS + 1;

/// Returns the index of the group of links that are flushed together.
fn get_group(direction: Direction, flush_delay: Duration) -> usize {
    match direction {
        Direction::Up => 0,
        Direction::Down => 1,
        Direction::Across => {
            2 + (flush_delay.subsec_micros() / DELAY_STEP.subsec_micros()).min(MAX_DELAY_STEPS as u32) as usize
        }
    }
}

fn get_direction(group: usize) -> Direction {
    [Direction::Up, Direction::Down].get(group).copied().unwrap_or(Direction::Across)
}

/// Indexes of open batches. They are valid until the next flush.
pub(super) type BatchIndexes = SmallVec<[usize; GROUP_COUNT]>;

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
    omissions: SmallVec<[Omissions; 16]>,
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

    fn seal(mut self, encoding: Encoding) -> SealedBatch {
        self.targets.retain(|target| Some(*target) != self.sole_source);
        let Self { targets, stops, ordinary, .. } = self;
        SealedBatch { targets, stops, ordinary, encoding, payloads: Default::default() }
    }
}

#[derive(Debug)]
pub(super) struct SealedBatch {
    targets: Vec<ConnectionId>,
    stops: Transactions,
    ordinary: Transactions,
    encoding: Encoding,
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

    pub(super) fn get_encoding(&self) -> Encoding {
        self.encoding
    }

    /// Returns the datagrams' contents. The first call encodes them.
    pub(super) fn get_payloads(&self, has_whole_rows: bool) -> &Payloads {
        self.payloads[usize::from(has_whole_rows)].get_or_init(|| self.encode(self.encoding, has_whole_rows))
    }

    fn count_bytes(&self) -> usize {
        self.stops.items.len() + self.ordinary.items.len()
    }

    fn select_encoding(&self) -> Encoding {
        let [compact_bytes, packed_bytes] =
            [Encoding::Compact, Encoding::Packed].map(|encoding| count_payload_bytes(&self.encode(encoding, false)));
        let saved_bytes = compact_bytes.saturating_sub(packed_bytes);
        if 100 * saved_bytes >= MIN_SAVED_PERCENT * self.count_bytes() { Encoding::Packed } else { Encoding::Compact }
    }

    fn encode(&self, encoding: Encoding, has_whole_rows: bool) -> Payloads {
        let mut builder = PayloadBuilder::new(self.count_bytes(), encoding);
        for BatchedTransaction { item, is_stop, omissions } in self.iter_transactions() {
            builder.push_item(item, is_stop, Some(if has_whole_rows { Omissions::default() } else { omissions }));
        }
        builder.finish()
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
    /// By group, the links of the next selection.
    targets: [Vec<ConnectionId>; GROUP_COUNT],
    encoding: Encoding,
    next_trial_at: Time,
}

impl Batches {
    /// Adds a link to those of the next [`Self::select_batches`]. The calls must be in ascending order of `connection`.
    pub(super) fn add_target(&mut self, connection: ConnectionId, direction: Direction, flush_delay: Duration) {
        self.targets[get_group(direction, flush_delay)].push(connection);
    }

    /// Returns the indexes of the batches of the added links, for transactions from `source`. It opens those that are missing.
    pub(super) fn select_batches(&mut self, now: Time, source: Option<ConnectionId>) -> BatchIndexes {
        let mut indexes = BatchIndexes::new();
        for (group, targets) in self.targets.iter_mut().enumerate() {
            if targets.iter().any(|target| Some(*target) != source) {
                let index = self.open.iter().position(|batch| batch.targets == *targets).unwrap_or_else(|| {
                    let (direction, targets, (stops, ordinary)) =
                        (get_direction(group), targets.clone(), Default::default());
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
                self.open[index].sole_source.take_if(|sole_source| Some(*sole_source) != source);
                indexes.push(index);
            }
            targets.clear();
        }
        indexes
    }

    /// Appends a transaction to a batch. Returns the batch's direction, and whether it is full.
    pub(super) fn push_transaction(&mut self, index: usize, transaction: BatchedTransaction<'_>) -> (Direction, bool) {
        let batch = &mut self.open[index];
        let transactions = if transaction.is_stop { &mut batch.stops } else { &mut batch.ordinary };
        if transactions.items.is_empty() {
            transactions.items.reserve(INITIAL_BATCH_BYTES);
        }
        transactions.items = encode_into(std::mem::take(&mut transactions.items), &to_bytes(transaction.item));
        transactions.omissions.push(transaction.omissions);
        (batch.direction, batch.count_bytes() >= MAX_BATCH_BYTES)
    }

    /// Removes the batches in `direction` that `is_due` selects.
    pub(super) fn seal_batches(
        &mut self,
        now: Time,
        direction: Direction,
        mut is_due: impl FnMut(&OpenBatch) -> bool,
    ) -> Vec<SealedBatch> {
        let due_batches = self.open.extract_if(.., |batch| batch.direction == direction && is_due(batch));
        Vec::from_iter(due_batches.map(|batch| {
            let mut batch = batch.seal(self.encoding);
            if now >= self.next_trial_at && batch.count_bytes() >= MIN_PACKED_BYTES {
                (self.encoding, self.next_trial_at) = (batch.select_encoding(), now + TRIAL_INTERVAL);
                batch.encoding = self.encoding;
            }
            batch
        }))
    }
}
