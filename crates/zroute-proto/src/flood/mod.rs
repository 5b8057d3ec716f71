//! Flooding of transactions and notices.
//!
//! An item goes up from its origin to the region's hubs, across to the other regions' hubs, and down their trees.
//! Each node validates it, forwards it once, and then applies it. A large transaction is forwarded in parts.

mod apply;
pub(crate) mod bulk;
pub(crate) mod deferral;
mod forward;
mod offers;
mod parts;
mod path;
mod prefetch;
mod receive;
mod validation;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use zroute_table::OwnerIndex;

use self::apply::StagedTransaction;
use self::offers::Offers;
use self::parts::PartialTransactions;
use self::validation::UnvalidatedTransaction;
use crate::budgets::MemberBudgets;
use crate::data::transaction::Transaction;
use crate::encoding::{HashSet, get_checksum};
use crate::limits::MAX_TRANSACTION_BYTES;
use crate::rate_limiter::{Rate, RateLimiter};
use crate::timers::{Time, millis};

/// An owner's transactions beyond this many bytes go in the bulk class, where queues are fair between owners.
pub(crate) const OWNER_LIVE_RATE: Rate = Rate { per_second: 512 << 10, burst: 256 << 10 };

/// Bytes that may wait in one stage, for one owner and in total. Incomplete and staged transactions each have this budget.
const MAX_OWNER_PENDING_BYTES: usize = MAX_TRANSACTION_BYTES + (8 << 20);
const MAX_PENDING_BYTES: usize = 2 * MAX_OWNER_PENDING_BYTES;

/// How an item travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    /// In datagrams, over redundant paths.
    Live,
    /// On the bulk channel, over one path, with offers on the others.
    Bulk,
    /// On the control channel, over the paths of the live class: a notice that does not fit in a datagram.
    Control,
}

#[derive(Debug, Default)]
pub(crate) struct Flooding {
    seen: SeenItems,
    /// Recent live items, for a neighbor that subscribes because its parent has stalled.
    recent: VecDeque<(Time, Bytes)>,
    offers: Offers,
    partial: PartialTransactions,
    unvalidated: VecDeque<UnvalidatedTransaction>,
    /// Validated small transactions, applied in the next call of `advance`.
    live: Vec<(OwnerIndex, Transaction)>,
    /// Validated transactions that are applied one slice at a time, in turns.
    staged: VecDeque<StagedTransaction>,
    staged_bytes: usize,
    /// Other owners of which a transaction is partly applied.
    sliced_owners: HashSet<OwnerIndex>,
    /// Moving average of the share of cross-region datagrams that were lost.
    cross_region_loss: f32,
    is_lossy: bool,
    /// Measures the larger live transactions of all owners.
    live_limiter: RateLimiter,
    /// Arrival of the last item on a bulk channel. Unlike for offers, requested ones count: a fetch would repeat them too.
    pub bulk_received_at: Option<Time>,
    pub budgets: MemberBudgets,
}

/// Checksums of recent items, in two generations.
///
/// A transaction or link record that returns after both have expired is recognized by its version.
#[derive(Debug, Default)]
struct SeenItems {
    current: HashSet<u64>,
    previous: HashSet<u64>,
    rotated_at: Time,
}

impl SeenItems {
    const GENERATION_TIME: Duration = millis(2500);
    const GENERATION_SIZE: usize = 200_000;

    fn contains(&self, checksum: u64) -> bool {
        self.current.contains(&checksum) || self.previous.contains(&checksum)
    }

    fn insert(&mut self, now: Time, item: &[u8]) {
        if now >= self.rotated_at + Self::GENERATION_TIME || self.current.len() >= Self::GENERATION_SIZE {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
            self.current.shrink_to(self.previous.len());
            self.rotated_at = now;
        }
        self.current.insert(get_checksum(item));
    }
}
