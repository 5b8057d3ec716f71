//! Layout of the state file: a header, then records for regions, region pairs and nodes, then an address index.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use xxhash_rust::xxh3::xxh3_64;
use zroute_sys::SharedWords;

/// Largest number of nodes in one state file.
pub const MAX_NODES: usize = 16_384;
/// Largest number of regions in one state file.
pub const MAX_REGIONS: usize = 255;
/// Largest number of simultaneous cuts between node groups.
pub const MAX_CUTS: usize = u64::BITS as usize;

/// The last byte is the format version.
const MAGIC: u64 = u64::from_be_bytes(*b"zremul\0\x01");
/// A region, pair or header record fills one cache line, so that unrelated senders do not contend.
const RECORD_WORDS: usize = 8;
/// Settings, which all senders read, and counters, which one sender writes, are on separate cache lines.
const NODE_WORDS: usize = 2 * RECORD_WORDS;
const INDEX_WORDS: usize = 2 * MAX_NODES;
/// An index entry is the address hash with these bits replaced by the node index plus 1.
const INDEX_NODE_MASK: u64 = 0xffff;

pub(super) enum HeaderField {
    Magic,
    RegionCount,
    NodeCount,
    AllocatedCuts,
}

pub(super) enum RegionField {
    BitsPerSecond,
    /// `CLOCK_MONOTONIC` time at which the egress queue becomes empty.
    QueueEndNanos,
}

pub(super) enum PairField {
    DelayNanos,
    /// The bits of an `f64` probability, as in [`NodeField::Loss`].
    Loss,
    IsCut,
    ByteCount,
    PacketCount,
}

#[derive(Clone, Copy)]
pub(super) enum NodeField {
    Region,
    Loss,
    IsIsolated,
    /// One bit for each cut. A packet is dropped if its sender's mask intersects its receiver's `DestinationCuts`.
    SourceCuts,
    DestinationCuts,
    DelayReductionNanos,
    LossDrops = RECORD_WORDS as isize,
    CutDrops,
    QueueDrops,
    OverflowDrops,
    DelayedPackets,
    LatePackets,
}

pub(super) struct State {
    words: SharedWords,
    pub(super) region_count: usize,
}

impl State {
    pub(super) fn create(path: &Path, region_count: usize) -> io::Result<Self> {
        let state = Self { words: SharedWords::create(path, count_words(region_count))?, region_count };
        state.get_header(HeaderField::RegionCount).store(region_count as u64, Relaxed);
        state.get_header(HeaderField::Magic).store(MAGIC, Release);
        Ok(state)
    }

    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let words = SharedWords::open(path)?;
        let read_header = |field: HeaderField| words.get(field as usize).map_or(0, |word| word.load(Acquire));
        let has_magic = read_header(HeaderField::Magic) == MAGIC;
        let region_count = read_header(HeaderField::RegionCount) as usize;
        if !has_magic || region_count > MAX_REGIONS || words.len() < count_words(region_count) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "not an emulation file of format version 1"));
        }
        Ok(Self { words, region_count })
    }

    pub(super) fn get_header(&self, field: HeaderField) -> &AtomicU64 {
        &self.words[field as usize]
    }

    pub(super) fn get_region(&self, region: usize, field: RegionField) -> &AtomicU64 {
        self.check_region(region);
        &self.words[(1 + region) * RECORD_WORDS + field as usize]
    }

    pub(super) fn get_pair(&self, source: usize, destination: usize, field: PairField) -> &AtomicU64 {
        self.check_region(source.max(destination));
        &self.words[(1 + (1 + source) * self.region_count + destination) * RECORD_WORDS + field as usize]
    }

    pub(super) fn get_node(&self, node: usize, field: NodeField) -> &AtomicU64 {
        assert!(node < MAX_NODES, "node index {node} is not below {MAX_NODES}");
        &self.words[get_nodes_offset(self.region_count) + node * NODE_WORDS + field as usize]
    }

    pub(super) fn check_region(&self, region: usize) {
        assert!(region < self.region_count, "region index {region} is not below {}", self.region_count);
    }

    pub(super) fn find_node(&self, address: SocketAddr) -> Option<usize> {
        let hash = hash_address(address);
        self.iter_index_entries(hash)
            .map(|entry| entry.load(Acquire))
            .take_while(|&entry| entry != 0)
            .find(|&entry| entry & !INDEX_NODE_MASK == hash & !INDEX_NODE_MASK)
            .map(|entry| (entry & INDEX_NODE_MASK) as usize - 1)
    }

    /// Makes `node` visible to senders. The index has room for twice [`MAX_NODES`] entries.
    pub(super) fn index_node(&self, address: SocketAddr, node: usize) {
        let hash = hash_address(address);
        let value = hash & !INDEX_NODE_MASK | (node as u64 + 1);
        self.iter_index_entries(hash).find(|entry| entry.compare_exchange(0, value, Release, Relaxed).is_ok());
    }

    fn iter_index_entries(&self, hash: u64) -> impl Iterator<Item = &AtomicU64> {
        let offset = count_words(self.region_count) - INDEX_WORDS;
        (0..INDEX_WORDS).map(move |probe| &self.words[offset + (hash as usize).wrapping_add(probe) % INDEX_WORDS])
    }
}

fn get_nodes_offset(region_count: usize) -> usize {
    (1 + region_count + region_count * region_count) * RECORD_WORDS
}

fn count_words(region_count: usize) -> usize {
    get_nodes_offset(region_count) + MAX_NODES * NODE_WORDS + INDEX_WORDS
}

fn hash_address(address: SocketAddr) -> u64 {
    let ip = match address.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    let mut bytes = [0; 18];
    bytes[..16].copy_from_slice(&ip.octets());
    bytes[16..].copy_from_slice(&address.port().to_be_bytes());
    xxh3_64(&bytes)
}
