//! Transactions of rows like the lab's: a quarter in one app, and most other apps of one or two.

use std::collections::BTreeMap;
use std::net::{Ipv6Addr, SocketAddr};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zroute_proto::{Change, Content, KEPT_TOMBSTONE_COUNT, NodeId, TransactionHeader, WriterId};
use zroute_table::{State, compute_id_rank};

pub(crate) const WRITER: WriterId = WriterId(1 << 47);
pub(crate) const OWNER_COUNT: usize = 3000;
pub(crate) const ROW_COUNT: usize = 400_000;
/// The rows of the large app, which come first, and of each bulk change.
pub(crate) const BULK_ROW_COUNT: usize = 100_000;

/// The rows that are draining, or that have a new id, at any time.
const PENDING_ROW_COUNT: usize = 4096;

pub(crate) fn hash_index(index: usize, seed: u64) -> u64 {
    xxh3_64_with_seed(&index.to_le_bytes(), seed)
}

pub(crate) fn format_region(owner: usize) -> String {
    format!("r{}", owner % 35)
}

pub(crate) fn format_node(owner: usize) -> String {
    format!("{}-{owner}", format_region(owner))
}

/// The rows that have been written. Those from `spread_row_count` on belong to owner 0 and to one further app.
pub(crate) struct Workload {
    /// For each row, the number of its writes.
    generations: Vec<u32>,
    next_versions: Vec<u64>,
    spread_row_count: usize,
    /// The calls of [`Self::change_single_row`] for each [`SingleChange`].
    single_counts: [usize; 3],
    /// The number of rows that a receiver of all transactions holds.
    pub(crate) expected_row_count: usize,
}

/// What a transaction of one change does.
#[derive(Clone, Copy)]
pub(crate) enum SingleChange {
    /// It gives a random row a new address, metadata and state, or deletes it.
    Rewrite,
    /// It drains a row, or restores one.
    State,
    /// It creates a row with a new id, or deletes such a row.
    NewId,
}

fn format_id(row: usize) -> String {
    format!("{:014x}", hash_index(row, 3) >> 8)
}

fn get_app(row: usize, spread_row_count: usize) -> usize {
    match row {
        ..BULK_ROW_COUNT => 0,
        _ if row >= spread_row_count => spread_row_count,
        _ => (BULK_ROW_COUNT..=row).rfind(|&first| hash_index(first, 1).is_multiple_of(2)).unwrap_or(0),
    }
}

/// Returns `None` for an absent row.
fn get_state(row: usize, generation: u32, spread_row_count: usize) -> Option<State> {
    match (generation, hash_index(row, generation.into()) % 100) {
        (0, _) => None,
        _ if row < spread_row_count && hash_index(row, 1 << 32).is_multiple_of(4) => Some(State::Running),
        (_, 0..16) if generation.is_multiple_of(2) => None,
        (1, 0..90) | (_, 0..68) => Some(State::Running),
        _ => Some(State::Stopped),
    }
}

impl Workload {
    pub(crate) fn new(owner_count: usize, spread_row_count: usize) -> Self {
        Self {
            generations: vec![0; spread_row_count + BULK_ROW_COUNT],
            next_versions: vec![2; owner_count],
            spread_row_count,
            single_counts: [0; 3],
            expected_row_count: 0,
        }
    }

    /// Changes `rows`, and returns one transaction for each of their owners, in random order.
    pub(crate) fn change_rows(&mut self, rows: impl Iterator<Item = usize>) -> Vec<Bytes> {
        let mut transactions = BTreeMap::<(u64, usize), (Vec<u8>, u32)>::new();
        let mut rows = Vec::from_iter(rows);
        // As `ChangeSet::sort_long_runs` does at an owner.
        if rows[0] >= self.spread_row_count {
            rows.sort_by_cached_key(|&row| compute_id_rank(&format_id(row)));
        }
        for row in rows {
            let owner = if row < self.spread_row_count { self.get_owner(row) } else { 0 };
            let (changes, change_count) = transactions.entry((hash_index(owner, 2), owner)).or_default();
            self.encode_next_change(row, changes);
            *change_count += 1;
        }
        let transactions = transactions.into_iter();
        transactions.map(|((_, owner), (changes, count))| self.encode_transaction(owner, &changes, count)).collect()
    }

    fn get_owner(&self, row: usize) -> usize {
        hash_index(row, 0) as usize % self.next_versions.len()
    }

    fn encode_transaction(&mut self, owner: usize, changes: &[u8], change_count: u32) -> Bytes {
        let first_version = self.next_versions[owner];
        self.next_versions[owner] += u64::from(change_count);
        TransactionHeader {
            owner: NodeId::from_name(&format_node(owner)),
            writer: WRITER,
            first_version,
            change_count,
            commit_time_ms: 0,
            replaces_route: false,
            actor: None,
        }
        .encode(changes)
    }

    /// Returns a transaction for each owner that gives it as many tombstones as it keeps.
    pub(crate) fn fill_tombstones(&mut self) -> Vec<Bytes> {
        let mut changes = Vec::new();
        (0..KEPT_TOMBSTONE_COUNT).for_each(|index| Change::new(&format!("old-{index}"), None).encode(&mut changes));
        let owners = 0..self.next_versions.len();
        owners.map(|owner| self.encode_transaction(owner, &changes, KEPT_TOMBSTONE_COUNT as u32)).collect()
    }

    /// Returns the next transaction of `kind`.
    pub(crate) fn change_single_row(&mut self, kind: SingleChange) -> Bytes {
        let count = self.single_counts[kind as usize];
        self.single_counts[kind as usize] += 1;
        let (step, is_revert) = match count.checked_sub(PENDING_ROW_COUNT) {
            None => (count, false),
            Some(count) if count % 2 == 0 => (count / 2, true),
            Some(count) => (count / 2 + PENDING_ROW_COUNT, false),
        };
        let (mut row, mut change) = (hash_index(step, 5 + kind as u64) as usize % self.spread_row_count, Vec::new());
        match kind {
            SingleChange::Rewrite => {
                row = hash_index(count, 5) as usize % self.spread_row_count;
                self.encode_next_change(row, &mut change);
            }
            SingleChange::State => {
                let is_absent = |row: usize| get_state(row, self.generations[row], self.spread_row_count).is_none();
                row = (row..self.spread_row_count).chain(0..row).find(|row| !is_absent(*row)).expect("a row exists");
                let state = if is_revert { State::Running } else { State::Draining };
                self.encode_row(&format_id(row), row, Some(state), &mut change);
            }
            SingleChange::NewId => {
                self.expected_row_count = self.expected_row_count + 1 - 2 * usize::from(is_revert);
                self.encode_row(&format_id(!step), row, (!is_revert).then_some(State::Running), &mut change);
            }
        }
        self.encode_transaction(self.get_owner(row), &change, 1)
    }

    fn encode_next_change(&mut self, row: usize, output: &mut Vec<u8>) {
        self.generations[row] += 1;
        let generation = self.generations[row];
        let state = get_state(row, generation, self.spread_row_count);
        self.expected_row_count += usize::from(state.is_some());
        self.expected_row_count -= usize::from(get_state(row, generation - 1, self.spread_row_count).is_some());
        self.encode_row(&format_id(row), row, state, output);
    }

    /// Encodes the current fields of `row` under `id`, or a delete if `state` is `None`.
    fn encode_row(&self, id: &str, row: usize, state: Option<State>, output: &mut Vec<u8>) {
        let generation = self.generations[row];
        let app = format!("app-{:08x}", (get_app(row, self.spread_row_count) as u32).wrapping_mul(0x9e37_79b1));
        let network = u128::from(hash_index(row, 4) >> 32);
        let ip = Ipv6Addr::from(0xfdaa << 112 | network << 64 | (row as u128) << 32 | u128::from(generation));
        let metadata = postcard::to_stdvec(&[("release", format!("v{generation}"))][..]).expect("strings encode");
        let content = state.map(|state| Content {
            app: &app,
            address: SocketAddr::new(ip.into(), 8080),
            state: state as u8,
            weight: 50 * (1 + (hash_index(row, generation.into()) >> 62) as u16),
            metadata: &metadata,
            health: &[],
        });
        Change::new(id, content).encode(output);
    }
}
