//! The content of rows, as a function of the seed, the row and the write's stamp.
//!
//! The address encodes the row and the stamp, so any answer identifies the write that produced it.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::ops::Range;

use rand::Rng;
use rand_distr::{Distribution, Zipf};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zroute_client::{Change, Row, State};

use crate::plan::Settings;

/// The app and ID of one row on each owner that never changes. Its presence in a lookup shows the owner's liveness.
pub(crate) const LIVENESS_APP: &str = "liveness";
/// The app of the rows whose every observation is recorded.
pub(crate) const SAMPLED_APP: &str = "sampled";
/// Rows from this index on are written only by bulk writes.
pub(crate) const FIRST_BULK_INDEX: u32 = 1 << 20;
const MAX_OWNER_ROWS: u32 = 250_000;

/// Orders the writes of one owner. It derives from the run's clock, so it also grows across recorder restarts.
/// Odd stamps belong to malformed transactions.
pub(crate) type Stamp = u32;

pub(crate) fn is_malformed(stamp: Stamp) -> bool {
    stamp % 2 == 1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct RowKey {
    pub owner: u16,
    pub index: u32,
}

impl RowKey {
    pub(crate) fn format_id(self) -> String {
        format!("r{}", self.index)
    }

    pub(crate) fn parse_id(owner: u16, id: &str) -> Option<Self> {
        Some(Self { owner, index: id.strip_prefix('r')?.parse().ok()? })
    }
}

/// Generates and verifies rows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RowModel {
    seed: u64,
    app_count: u64,
    sample_period: u64,
    rows_per_owner: u32,
    /// The owner of the largest write. Its bulk writes delete no row.
    largest_owner: u16,
}

impl RowModel {
    pub(crate) fn new(settings: &Settings) -> Self {
        let rows_per_owner = settings.rows / u32::from(settings.nodes);
        let largest_owner = (settings.seed % u64::from(settings.nodes)) as u16;
        Self {
            largest_owner,
            seed: settings.seed,
            sample_period: settings.sample_period,
            app_count: u64::from(settings.rows / 2 + 1),
            rows_per_owner: rows_per_owner.max(8),
        }
    }

    fn compute_hash(&self, key: RowKey, stamp: Stamp, purpose: u8) -> u64 {
        let packed =
            u128::from(key.owner) << 72 | u128::from(key.index) << 40 | u128::from(stamp) << 8 | u128::from(purpose);
        xxh3_64_with_seed(&packed.to_le_bytes(), self.seed)
    }

    /// Returns the rows of `owner` that form one app and are always written together. The larger size does not fit in
    /// a datagram.
    pub(crate) fn get_group_indexes(&self, owner: u16) -> Range<u32> {
        if owner.is_multiple_of(4) { 0..60 } else { 0..3 }
    }

    pub(crate) fn is_in_group(&self, key: RowKey) -> bool {
        self.get_group_indexes(key.owner).contains(&key.index)
    }

    pub(crate) fn get_initial_indexes(&self, owner: u16) -> Range<u32> {
        0..self.get_group_indexes(owner).end + self.rows_per_owner
    }

    /// Returns an owner and the size of the bulk write that takes it to the limit on its rows, with its four probes.
    pub(crate) fn get_largest_write(&self) -> (u16, u32) {
        (self.largest_owner, MAX_OWNER_ROWS.saturating_sub(self.get_initial_indexes(self.largest_owner).end + 4))
    }

    /// Draws a row outside the group, from a Zipf distribution.
    pub(crate) fn draw_index(&self, owner: u16, rng: &mut impl Rng) -> u32 {
        let rank = Zipf::new(f64::from(self.rows_per_owner), 0.9).expect("rows_per_owner is positive").sample(rng);
        self.get_group_indexes(owner).end + rank as u32 - 1
    }

    pub(crate) fn is_sampled(&self, key: RowKey) -> bool {
        let period = if key.index >= FIRST_BULK_INDEX { 2048 } else { self.sample_period };
        !self.is_in_group(key) && self.compute_hash(key, 0, 0).is_multiple_of(period)
    }

    /// Returns the state that the write `stamp` gives the row, or `None` if it deletes the row.
    pub(crate) fn get_state(&self, key: RowKey, stamp: Stamp) -> Option<State> {
        if self.is_in_group(key) || is_malformed(stamp) {
            return Some(State::Running);
        }
        match self.compute_hash(key, stamp, 1) % 20 {
            0..11 => Some(State::Running),
            11..15 => Some(State::Stopped),
            15 => Some(State::Starting),
            16 => Some(State::Draining),
            _ if key.owner == self.largest_owner && key.index >= FIRST_BULK_INDEX => Some(State::Stopped),
            _ => None,
        }
    }

    /// Returns the row's app. Most apps have about two rows, and one write in 16 moves a row to another app.
    pub(crate) fn format_app(&self, key: RowKey, stamp: Stamp) -> String {
        if self.is_in_group(key) {
            format!("group-{}", key.owner)
        } else if self.is_sampled(key) {
            SAMPLED_APP.to_owned()
        } else if key.index >= FIRST_BULK_INDEX || self.compute_hash(key, 0, 2).is_multiple_of(8) {
            "large".to_owned()
        } else {
            let is_moved = stamp != 0 && self.compute_hash(key, stamp, 3).is_multiple_of(16);
            format!("app-{}", self.compute_hash(key, is_moved.into(), 4) % self.app_count)
        }
    }

    fn encode_address(&self, key: RowKey, stamp: Stamp) -> Ipv6Addr {
        let fields = 0xfd << 80 | u128::from(key.owner) << 64 | u128::from(key.index) << 32 | u128::from(stamp);
        Ipv6Addr::from_bits(fields << 40 | u128::from(self.compute_hash(key, stamp, 5) >> 24))
    }

    /// Returns the row and the stamp in `address`, or `None` if its checksum is wrong.
    pub(crate) fn decode_address(&self, address: IpAddr) -> Option<(RowKey, Stamp)> {
        let IpAddr::V6(address) = address else { return None };
        let fields = address.to_bits() >> 40;
        let (key, stamp) = (RowKey { owner: (fields >> 64) as u16, index: (fields >> 32) as u32 }, fields as Stamp);
        (self.encode_address(key, stamp) == address).then_some((key, stamp))
    }

    /// Returns the row that the write `stamp` stores, or `None` if it deletes the row.
    pub(crate) fn build_row(&self, key: RowKey, stamp: Stamp) -> Option<Row> {
        let hash = self.compute_hash(key, stamp, 6);
        let metadata = hash.is_multiple_of(4).then(|| ("release".to_owned(), format!("{hash:x}")));
        Some(Row {
            state: self.get_state(key, stamp)?,
            id: key.format_id(),
            app: self.format_app(key, stamp),
            address: SocketAddr::new(self.encode_address(key, stamp).into(), 1024 + (hash >> 50) as u16),
            weight: 1 + (hash >> 8) as u16 % 1000,
            metadata: BTreeMap::from_iter(metadata),
            hosts: Vec::new(),
            ports: Default::default(),
            ttl_seconds: None,
            check: None,
        })
    }

    pub(crate) fn build_change(&self, key: RowKey, stamp: Stamp) -> Change {
        self.build_row(key, stamp).map_or_else(|| Change::Delete { id: key.format_id() }, Change::Upsert)
    }
}
