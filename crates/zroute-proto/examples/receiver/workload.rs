//! Transactions of rows like the lab's: a quarter in one app, and most other apps of one or two.

use std::collections::BTreeMap;
use std::net::{Ipv6Addr, SocketAddr};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zroute_proto::{Change, Content, NodeId, TransactionHeader, WriterId};
use zroute_table::{State, compute_id_rank};

pub(crate) const WRITER: WriterId = WriterId(1 << 47);
pub(crate) const OWNER_COUNT: usize = 3000;
pub(crate) const ROW_COUNT: usize = 400_000;
/// The rows of the large app, which come first, and of each bulk change.
pub(crate) const BULK_ROW_COUNT: usize = 100_000;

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
    /// The number of rows that a receiver of all transactions holds.
    pub(crate) expected_row_count: usize,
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
            let owner =
                if row < self.spread_row_count { hash_index(row, 0) as usize % self.next_versions.len() } else { 0 };
            let (changes, change_count) = transactions.entry((hash_index(owner, 2), owner)).or_default();
            self.encode_next_change(row, changes);
            *change_count += 1;
        }
        let transactions = transactions.into_iter().map(|((_, owner), (changes, change_count))| {
            let first_version = self.next_versions[owner];
            self.next_versions[owner] += u64::from(change_count);
            let owner = NodeId::from_name(&format_node(owner));
            TransactionHeader {
                owner,
                writer: WRITER,
                first_version,
                change_count,
                commit_time_ms: 0,
                replaces_route: false,
                actor: None,
            }
            .encode(&changes)
        });
        transactions.collect()
    }

    fn encode_next_change(&mut self, row: usize, output: &mut Vec<u8>) {
        self.generations[row] += 1;
        let generation = self.generations[row];
        let state = get_state(row, generation, self.spread_row_count);
        self.expected_row_count += usize::from(state.is_some());
        self.expected_row_count -= usize::from(get_state(row, generation - 1, self.spread_row_count).is_some());

        let id = format_id(row);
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
        Change::new(&id, content).encode(output);
    }
}
