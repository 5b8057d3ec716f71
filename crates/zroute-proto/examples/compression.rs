//! Prints the compressed size and the time of several kinds of rows, in row order and in columns.
//!
//! `cargo run --release -p zroute-proto --example compression`

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Instant;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use xxhash_rust::xxh3::xxh3_64;
use zroute_proto::wire::{pack_items, unpack_items};
use zroute_proto::{Change, Content, NodeId, SealedTransaction, TransactionHeader, WriterId};

const ROW_COUNT: usize = 100_000;
const WORDS: [&str; 8] = ["api", "billing", "checkout", "frontend", "postgres", "production", "staging", "worker"];

#[derive(Clone, Copy, Debug)]
enum RowKind {
    /// 14 hexadecimal digits, and IPv6 with 64 random bits.
    Machine,
    /// A UUID, and IPv4 with 24 random bits.
    Uuid,
    /// The app, its release's hash and 5 random letters, and IPv4 with 16 random bits.
    Pod,
    /// An id and an address that count upwards.
    Sequential,
}

fn hash_integer(value: u64) -> u64 {
    xxh3_64(&value.to_le_bytes())
}

fn append_row(output: &mut Vec<u8>, kind: RowKind, row_index: u64, app_index: u64) {
    let (bits, app_bits) = (hash_integer(row_index), hash_integer(!app_index));
    let more_bits = hash_integer(bits);
    let [first, second] = [40, 48].map(|shift| WORDS[(app_bits >> shift) as usize % WORDS.len()]);
    let app = format!("{first}-{second}-{:08x}", app_bits as u32);
    let create_ipv4 = |host: u64| IpAddr::from(Ipv4Addr::from_bits(10 << 24 | host as u32));
    let (id, ip) = match kind {
        RowKind::Machine => {
            (format!("{:014x}", bits >> 8), Ipv6Addr::from_bits(0xfdaa << 112 | u128::from(more_bits) << 16 | 2).into())
        }
        RowKind::Uuid => {
            let mut id = format!("{bits:016x}{:016x}", hash_integer(more_bits));
            [20, 16, 12, 8].into_iter().for_each(|index| id.insert(index, '-'));
            (id, create_ipv4(more_bits >> 40))
        }
        RowKind::Pod => {
            let letters = (0..5).map(|digit| char::from(b'a' + (row_index * 7_343_093 / 26u64.pow(digit) % 26) as u8));
            (format!("{app}-{:010x}-{}", app_bits >> 24, String::from_iter(letters)), create_ipv4(more_bits >> 48))
        }
        RowKind::Sequential => (format!("instance-{row_index}"), create_ipv4(row_index)),
    };
    let metadata = BTreeMap::from([("release", format!("v{}", app_bits >> 58)), ("zone", format!("z{}", bits % 3))]);
    let (address, metadata) = ((ip, 8080).into(), postcard::to_stdvec(&metadata).expect("a map has an encoding"));
    let content = Content { app: &app, address, state: 1, weight: 100, metadata: &metadata, health: &[] };
    Change::new(&id, Some(content)).encode(output);
}

/// Returns the bytes, and the nanoseconds to compress and to decompress, for each of `row_count` rows in `inputs`.
fn measure_codec(
    inputs: &[Vec<u8>],
    row_count: usize,
    mut compress: impl FnMut(&[u8]) -> Bytes,
    decompress: impl FnMut(&Bytes) -> Bytes,
) -> String {
    let start = Instant::now();
    let compressed = Vec::from_iter(inputs.iter().map(|input| compress(input)));
    let compression_time = start.elapsed();
    assert!(compressed.iter().map(decompress).eq(inputs), "the codec has changed the rows");
    let [compression_ns, decompression_ns] =
        [compression_time, start.elapsed() - compression_time].map(|time| time.as_nanos() / row_count as u128);
    let row_bytes = compressed.iter().map(Bytes::len).sum::<usize>() as f64 / row_count as f64;
    format!("{row_bytes:5.1} B {compression_ns:4} + {decompression_ns:3} ns")
}

/// Measures zstd on rows, in frames of `frame_bytes`.
fn measure_row_order(inputs: &[Vec<u8>], row_count: usize, frame_bytes: usize) -> anyhow::Result<String> {
    let (mut compressor, mut decompressor) = (zstd::bulk::Compressor::new(1)?, zstd::bulk::Decompressor::new()?);
    let chunks = Vec::from_iter(inputs.iter().flat_map(|input| input.chunks(frame_bytes)).map(Vec::from));
    let result = measure_codec(
        &chunks,
        row_count,
        |chunk| compressor.compress(chunk).expect("any bytes compress").into(),
        |frame| decompressor.decompress(frame, frame_bytes).expect("the frame is valid").into(),
    );
    Ok(format!("raw {:3} B | rows {result}", inputs.iter().map(Vec::len).sum::<usize>() / row_count))
}

/// Returns batches of `item_count` transactions of 3,000 owners. Single changes have many apps and skewed owners.
fn create_batches(kind: RowKind, item_count: usize, change_count: usize) -> anyhow::Result<Vec<Vec<u8>>> {
    let (mut rng, mut row_indexes) = (Xoshiro256PlusPlus::seed_from_u64(1), 0..);
    let mut offsets = Vec::from_iter((0..3000).map(|_| rng.random_range(0..1_000_000)));
    let mut batches = vec![Vec::new(); ROW_COUNT / item_count / change_count];
    for batch in &mut batches {
        for _ in 0..item_count {
            let (owner_index, app_index) = match change_count {
                1 => (3000f64.powf(rng.random()) as usize - 1, rng.random_range(0..150_000)),
                _ => (rng.random_range(0..3000), 0),
            };
            let (owner, mut changes) = (NodeId(hash_integer(owner_index as u64)), Vec::new());
            row_indexes.by_ref().take(change_count).for_each(|index| append_row(&mut changes, kind, index, app_index));
            let (writer, first_version) = (WriterId(hash_integer(owner.0) >> 16), offsets[owner_index]);
            offsets[owner_index] += change_count as u64;
            let header = TransactionHeader {
                owner,
                writer,
                first_version,
                change_count: change_count as u32,
                commit_time_ms: 0,
                replaces_route: false,
                actor: None,
            };
            batch.extend(postcard::to_stdvec(&header.encode(&changes))?);
        }
    }
    Ok(batches)
}

fn main() -> anyhow::Result<()> {
    for kind in [RowKind::Machine, RowKind::Uuid, RowKind::Pod, RowKind::Sequential] {
        let mut changes = [Vec::new()];
        (0..ROW_COUNT as u64).for_each(|index| append_row(&mut changes[0], kind, index, 0));
        let header = TransactionHeader {
            owner: NodeId(1),
            writer: WriterId(1),
            first_version: 1,
            change_count: ROW_COUNT as u32,
            commit_time_ms: 0,
            replaces_route: false,
            actor: None,
        };
        let validate = |encoded: &Bytes| SealedTransaction::decode(encoded.clone())?.validate();
        let decompress = |encoded: &Bytes| validate(encoded).expect("the rows are valid").changes;
        let columns = measure_codec(&changes, ROW_COUNT, |changes| header.encode(changes), decompress);
        let rows = measure_row_order(&changes, ROW_COUNT, 128 << 10)?;
        println!("{kind:?}\n    1 x {ROW_COUNT}: {rows} | columns {columns}, with validation");
        for (item_count, change_count) in [(8, 33), (200, 1), (48, 1), (16, 1)] {
            let batches = create_batches(kind, item_count, change_count)?;
            let row_count = batches.len() * item_count * change_count;
            let columns =
                measure_codec(&batches, row_count, pack_items, |pack| unpack_items(pack).expect("the pack is valid"));
            let rows = measure_row_order(&batches, row_count, 32 << 10)?;
            println!("{item_count:5} x {change_count:6}: {rows} | columns {columns}");
        }
    }
    Ok(())
}
