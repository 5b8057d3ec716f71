//! Builders of the bytes that a faulty peer sends. The tests of the agent and the fuzz targets share them.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;
use zroute_proto::{Change, Content, DeleteBounds, Epoch, NodeId, Snapshot, TransactionHeader};
use zroute_table::State;

const FRAME_BYTES: usize = 128 << 10;

/// Returns `content` followed by its checksum.
pub(crate) fn seal_bytes(content: &[u8]) -> Bytes {
    [content, &xxh3_64(content).to_le_bytes()].concat().into()
}

/// Returns a compressed block that declares `declared_length`, with `padding_length` zeros after it.
pub(crate) fn create_block(raw: &[u8], declared_length: usize, padding_length: usize) -> Vec<u8> {
    let mut block = postcard::to_stdvec(&declared_length).unwrap();
    for chunk in raw.chunks(FRAME_BYTES) {
        block.extend(postcard::to_stdvec(&zstd::bulk::compress(chunk, 1).unwrap()).unwrap());
    }
    block.resize(block.len() + padding_length, 0);
    block
}

/// Returns a transaction with a good checksum around any block.
pub(crate) fn seal_transaction(header: &TransactionHeader, block: &[u8]) -> Bytes {
    seal_bytes(&[&postcard::to_stdvec(&(0u8, header)).unwrap(), block].concat())
}

/// Returns an upsert of the app `web`. A `weight` of 0 makes it invalid.
pub(crate) fn create_upsert(id: &str, state: State, weight: u16) -> Change<'_> {
    let address = ([10, 0, 0, 1], 8080).into();
    Change::new(id, Some(Content { app: "web", address, state: state as u8, weight, metadata: &[], health: &[] }))
}

pub(crate) fn create_ids(prefix: &str, id_count: usize) -> Vec<String> {
    (0..id_count).map(|index| format!("{prefix}{index}")).collect()
}

pub(crate) fn create_upserts(ids: &[String]) -> Vec<Change<'_>> {
    ids.iter().map(|id| create_upsert(id, State::Running, 100)).collect()
}

pub(crate) fn encode_changes(changes: &[Change<'_>]) -> Vec<u8> {
    let mut encoded = Vec::new();
    changes.iter().for_each(|change| change.encode(&mut encoded));
    encoded
}

/// Returns a snapshot in the epoch `first_version` that has seen, holds and sends exactly `changes`.
pub(crate) fn create_snapshot(owner: NodeId, first_version: u64, changes: &[Change<'_>]) -> Snapshot {
    let versions = first_version..first_version + changes.len() as u64;
    let checksums = versions.clone().zip(changes).map(|(version, change)| change.compute_checksum(owner, version));
    Snapshot {
        owner,
        epoch: Epoch { start: first_version, ..Epoch::default() },
        checksum: checksums.fold(0, u32::wrapping_add),
        delete_bounds: DeleteBounds::from_delete_end(versions.end),
        versions: versions.clone().into(),
        held: versions.clone().into(),
        sent: versions.into(),
        entries: encode_changes(changes).into(),
    }
}
