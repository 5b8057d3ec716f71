use std::net::{IpAddr, Ipv6Addr};

use proptest::prelude::*;
use proptest::sample::Index;

use super::super::change::{Change, Content};
use super::super::change_columns::{compress_changes, decompress_changes};
use super::super::item_columns::{compress_items, decompress_items};
use super::super::label::NodeId;
use super::super::transaction::{SealedTransaction, TransactionHeader};
use super::super::zstd_frame::compress_bytes;
use super::*;
use crate::encoding::{CHECKSUM_BYTES, append_checksum, hash_pair};
use crate::identity::dots::WriterId;
use crate::rejection::RejectionReason;

/// An index, a byte, and whether to insert it instead of replacing one.
type Edit = (Index, u8, bool);

fn generate_edits() -> impl Strategy<Value = Vec<Edit>> {
    let byte = prop_oneof![any::<u8>(), 0..3u8, 0x80..0x83u8];
    prop_oneof![Just(Vec::new()), prop::collection::vec((any::<Index>(), byte, any::<bool>()), 1..4)]
}

fn apply_edits(mut bytes: Vec<u8>, edits: &[Edit]) -> Vec<u8> {
    for &(index, byte, is_insertion) in edits {
        let index = index.index(bytes.len() + 1);
        if is_insertion || index == bytes.len() { bytes.insert(index, byte) } else { bytes[index] = byte }
    }
    bytes
}

fn generate_changes() -> impl Strategy<Value = Vec<Vec<u8>>> {
    let fields = ("[a-z0-9]{1,20}", "[ab]{1,2}", any::<(IpAddr, bool)>(), 126..130u16, "x{0,130}", "h?");
    let change = fields.prop_map(|(id, app, (ip, is_upsert), weight, metadata, health)| {
        let (metadata, health, mut encoded) = (metadata.as_bytes(), health.as_bytes(), Vec::new());
        let content = Content { app: &app, address: (ip, 80).into(), state: 1, weight, metadata, health };
        Change::new(&id, is_upsert.then_some(content)).encode(&mut encoded);
        encoded
    });
    prop::collection::vec(change, 0..30)
}

/// Transactions with good checksums, of which half have a damaged header or change.
fn generate_items() -> impl Strategy<Value = Vec<u8>> {
    let item = (0..3u64, 1..3u64, 0..300u64, generate_changes(), generate_edits());
    let item = item.prop_map(|(owner, writer, first_version, changes, edits)| {
        let header = TransactionHeader {
            owner: NodeId(owner),
            writer: WriterId(writer),
            first_version,
            change_count: changes.len() as u32,
            commit_time_ms: 0,
            replaces_route: false,
            actor: [None, Some("a"), Some("deploy/v812")][first_version as usize % 3].map(|name| name.parse().unwrap()),
        };
        let (encoded, mut item) = (header.encode(&changes.concat()), Vec::new());
        let content = apply_edits(encoded[..encoded.len() - CHECKSUM_BYTES].into(), &edits);
        append_bytes(&mut item, &append_checksum(content));
        item
    });
    prop::collection::vec(item, 0..6).prop_map(|items| items.concat())
}

/// Returns a valid zstd frame whose columns differ from those of `frame`.
fn edit_columns(frame: &[u8], edits: &[Edit]) -> Vec<u8> {
    compress_bytes(&apply_edits(decompress_frame(frame, usize::MAX).unwrap(), edits))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn any_chunk_of_changes_is_restored(changes in generate_changes(), edits in generate_edits(), head: Option<Index>) {
        let (chunk, mut frame, mut output) = (apply_edits(changes.concat(), &edits), Vec::new(), Vec::new());
        compress_changes(&mut frame, &chunk, head.map_or(0, |head| head.index(chunk.len() + 1)));
        decompress_changes(&mut output, &frame, chunk.len()).unwrap();
        prop_assert_eq!(output, chunk);
    }

    #[test]
    fn any_items_are_restored(items in generate_items(), suffix: Vec<u8>) {
        let (items, mut output) = ([items, suffix].concat(), Vec::new());
        decompress_items(&mut output, &compress_items(Vec::new(), &items), items.len()).unwrap();
        prop_assert_eq!(output, items);
    }

    #[test]
    fn damaged_columns_are_rejected_or_have_the_declared_length(items in generate_items(), edits in generate_edits()) {
        let (frame, mut output) = (compress_items(Vec::new(), &items), Vec::new());
        let (frame, checksum_sum) = frame.split_at(frame.len() - CHECKSUM_BYTES);
        let result = decompress_items(&mut output, &[&edit_columns(frame, &edits), checksum_sum].concat(), items.len());
        prop_assert!(result.is_err() || output.len() == items.len());
    }
}

/// Returns upserts that have 15 random bytes each.
fn encode_upserts(indexes: std::ops::Range<u64>, metadata: &[u8]) -> Vec<u8> {
    let mut encoded = Vec::new();
    for index in indexes {
        let ip = Ipv6Addr::from_bits(0xfdaa << 112 | u128::from(hash_pair(index, 0)) << 16);
        let content = Content { app: "web", address: (ip, 80).into(), state: 1, weight: 1, metadata, health: &[] };
        Change::new(&format!("{:014x}", hash_pair(index, 1) >> 8), Some(content)).encode(&mut encoded);
    }
    encoded
}

fn encode_single_upserts(item_count: u64) -> Vec<u8> {
    let mut items = Vec::new();
    for offset in 0..item_count {
        let header = TransactionHeader {
            owner: NodeId(offset % 4),
            writer: WriterId(1 << 47),
            first_version: offset,
            change_count: 1,
            commit_time_ms: 0,
            replaces_route: false,
            actor: None,
        };
        append_bytes(&mut items, &header.encode(&encode_upserts(offset..offset + 1, &[])));
    }
    items
}

#[test]
fn transaction_of_many_frames_is_within_a_byte_per_row_of_its_entropy() {
    let header = TransactionHeader {
        owner: NodeId(1),
        writer: WriterId(1),
        first_version: 1,
        change_count: 20_000,
        commit_time_ms: 0,
        replaces_route: false,
        actor: None,
    };
    let changes = encode_upserts(0..20_000, &[]);
    let encoded = header.encode(&changes);
    assert!(encoded.len() < 16 * 20_000, "{} bytes", encoded.len());
    assert_eq!(SealedTransaction::decode(encoded).unwrap().validate().unwrap().changes, changes);
}

#[test]
fn packed_transaction_is_within_three_bytes_of_its_entropy() {
    let frame = compress_items(Vec::new(), &encode_single_upserts(250));
    assert!(frame.len() < 18 * 250, "{} bytes", frame.len());
}

#[test]
fn transaction_that_was_damaged_before_packing_gets_no_new_checksum() {
    let mut items = encode_single_upserts(3);
    let app_offset = items.windows(3).position(|window| window == b"web").unwrap();
    items[app_offset] = b'x';
    let error = decompress_items(&mut Vec::new(), &compress_items(Vec::new(), &items), items.len()).unwrap_err();
    assert_eq!(error.reason, RejectionReason::BadChecksum);
}

#[test]
fn repeated_value_does_not_expand_far_beyond_the_declared_length() {
    let (mut frame, mut output) = (Vec::new(), Vec::new());
    compress_changes(&mut frame, &encode_upserts(0..100, &[7; 1000]), 0);
    assert!(decompress_changes(&mut output, &frame, 5000).is_err());
    assert!((5000..6100).contains(&output.len()), "{} bytes", output.len());
}

#[test]
fn actor_takes_no_byte_if_absent_and_about_one_in_a_pack() {
    let plain_items = encode_single_upserts(250);
    let (mut decoder, mut named_items) = (Decoder(&plain_items), Vec::new());
    while let Some(item) = decoder.take_bytes() {
        let plain = SealedTransaction::decode(item.to_vec().into()).unwrap().validate().unwrap();
        let header = TransactionHeader { actor: Some("deploy/v812".parse().unwrap()), ..plain.header };
        let named = header.encode(&plain.changes);
        assert_eq!(named.len(), item.len() + 1 + "deploy/v812".len());
        assert_eq!(SealedTransaction::decode(named.clone()).unwrap().header, header);
        append_bytes(&mut named_items, &named);
    }
    let [plain_length, named_length] = [plain_items, named_items].map(|items| compress_items(Vec::new(), &items).len());
    assert!(named_length < plain_length + 250, "{named_length} bytes with an actor, {plain_length} without");
}
