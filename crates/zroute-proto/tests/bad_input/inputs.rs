//! Builders of the bytes that a faulty peer sends. The tests of the agent and the fuzz targets share them.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;
use zroute_proto::{
    Change, Content, DotSet, HistoryDelta, KeyHash, NodeId, Snapshot, TransactionHeader, WriterDeletes, WriterId,
    WriterRecord,
};
use zroute_table::State;

const FRAME_BYTES: usize = 128 << 10;
/// The writer of every faulty peer, and the version of its first change.
pub(crate) const WRITER: WriterId = WriterId(7);
pub(crate) const FIRST_VERSION: u64 = 1_000_000;

pub(crate) fn create_record() -> WriterRecord {
    WriterRecord {
        id: WRITER,
        start: FIRST_VERSION - 1,
        boot_id: 0,
        table_id: 1,
        min_verified_version: 0,
        parent: None,
        added: DotSet::default(),
    }
}

/// Returns the dots of [`WRITER`] whose versions are `offsets` above [`FIRST_VERSION`].
pub(crate) fn create_dots(offsets: impl IntoIterator<Item = u64>) -> DotSet {
    offsets.into_iter().map(|offset| WRITER.get_dot(FIRST_VERSION + offset)).collect()
}

/// Like [`create_dots`], with the dot of the writer's record.
pub(crate) fn create_coverage(offsets: impl IntoIterator<Item = u64>) -> DotSet {
    create_dots(offsets).union(&create_record().get_dot().into())
}

/// Replaces the dots that the sender of `snapshot` has seen.
pub(crate) fn replace_seen_dots(snapshot: Snapshot, seen: DotSet) -> Snapshot {
    Snapshot { history: HistoryDelta { described: seen.clone(), ..snapshot.history }, seen, ..snapshot }
}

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

/// Returns a snapshot of [`WRITER`] that has seen exactly `changes`, from `offset` on, and holds and sends their rows.
pub(crate) fn create_snapshot(owner: NodeId, offset: u64, changes: &[Change<'_>]) -> Snapshot {
    let offsets = offset..offset + changes.len() as u64;
    let (seen, mut held, mut entries, mut checksum) =
        (create_coverage(offsets.clone()), DotSet::default(), Vec::new(), 0u32);
    let mut deletes = WriterDeletes { writer: WRITER, ..WriterDeletes::default() };
    for (dot, change) in create_dots(offsets).iter().zip(changes) {
        if change.content.is_some() {
            held.insert(dot);
            change.encode(&mut entries);
            checksum = checksum.wrapping_add(change.compute_checksum(owner, dot));
        } else {
            deletes.tombstones.insert(dot.version, KeyHash::from_id(change.id));
        }
    }
    let (described, records, deletes) = (seen.clone(), vec![create_record()], vec![deletes]);
    let history = HistoryDelta { described, records, deletes, ..HistoryDelta::default() };
    Snapshot { owner, seen, sent: held.clone(), held, entries: entries.into(), checksum, history }
}
