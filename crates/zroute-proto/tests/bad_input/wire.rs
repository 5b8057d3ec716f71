//! Properties of the wire format.

use bytes::Bytes;
use proptest::prelude::*;
use zroute_proto::wire::{Datagram, FetchReply, Message, Notice};
use zroute_proto::{Channel, InputError, NodeId, RejectionReason, SealedTransaction, Transaction};

use crate::fixture::{FAULTY, create_header, get_id};
use crate::generator::{DATAGRAM_KINDS, Generator, MESSAGE_KINDS, NOTICE_KINDS};
use crate::inputs::{
    create_block, create_dots, create_ids, create_snapshot, create_upserts, encode_changes, seal_bytes,
    seal_transaction,
};

/// Heap bytes that decoding may hold for each input byte, and for an empty input.
const MAX_BYTES_PER_INPUT_BYTE: usize = 1024;
const MAX_BASE_BYTES: usize = 16 << 10;

fn decode_transaction(bytes: &Bytes) -> Result<Transaction, InputError> {
    SealedTransaction::decode(bytes.clone())?.validate()
}

/// Returns the error of every decoder that rejects `bytes`, after checking what they allocate.
fn list_errors(bytes: &Bytes) -> Vec<RejectionReason> {
    let mut errors = Vec::new();
    let allocations = allocation_counter::measure(|| {
        let results = [
            Datagram::decode(bytes).err(),
            Notice::decode(bytes).err(),
            Message::decode(bytes, Channel::Sync).err(),
            decode_transaction(bytes).err(),
        ];
        errors.extend(results.into_iter().flatten().map(|error| error.reason));
    });
    let limit = MAX_BASE_BYTES + MAX_BYTES_PER_INPUT_BYTE * bytes.len();
    assert!(allocations.bytes_max as usize <= limit, "{} bytes allocated {}", bytes.len(), allocations.bytes_max);
    errors
}

fn generate_seed() -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(any::<u8>(), 1000)
}

/// Returns the encoding of a valid datagram, item or message. A quarter are compressed.
fn generate_encoding() -> impl Strategy<Value = Bytes> {
    (generate_seed(), 0..4, any::<u8>()).prop_map(|(seed, class, kind)| {
        let mut generator = Generator::new(&seed, false);
        match class {
            0 => generator.draw_datagram(kind % DATAGRAM_KINDS, &seed[..40]).encode().into(),
            1 => generator.draw_item(),
            2 => generator.draw_message(kind % MESSAGE_KINDS).encode(),
            _ => create_header(FAULTY, 0, 80).encode(&encode_changes(&create_upserts(&create_ids("i", 80)))),
        }
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn values_round_trip(seed in generate_seed(), kind: u8) {
        let mut generator = Generator::new(&seed, false);
        let datagram = generator.draw_datagram(kind % DATAGRAM_KINDS, &seed[..usize::from(kind)]);
        let encoded = datagram.encode();
        prop_assert_eq!(Datagram::decode(&encoded)?, datagram);
        let notice = generator.draw_notice(kind % NOTICE_KINDS);
        prop_assert_eq!(Notice::decode(&notice.encode())?, notice);
        let (header, changes) = generator.draw_transaction();
        prop_assert_eq!(decode_transaction(&header.encode(&changes))?, Transaction { header, changes: changes.into() });
        let message = generator.draw_message(kind % MESSAGE_KINDS);
        prop_assert_eq!(Message::decode(&message.encode(), Channel::Control)?, message);
    }

    #[test]
    fn blocks_round_trip_at_any_compression_ratio(pattern: Vec<u8>, repeat_count in 0..2000usize) {
        let message = Message::Notice(pattern.repeat(repeat_count).into());
        prop_assert_eq!(Message::decode(&message.encode(), Channel::Control)?, message);
    }

    #[test]
    fn truncation_is_a_bad_checksum(encoded in generate_encoding(), end: prop::sample::Index) {
        prop_assert_eq!(list_errors(&encoded.slice(..end.index(encoded.len()))), [RejectionReason::BadChecksum; 4]);
    }

    #[test]
    fn bit_flip_is_a_bad_checksum(encoded in generate_encoding(), index: prop::sample::Index, bit in 0..8u8) {
        let mut damaged = encoded.to_vec();
        *index.get_mut(&mut damaged) ^= 1 << bit;
        prop_assert_eq!(list_errors(&damaged.into()), [RejectionReason::BadChecksum; 4]);
    }

    #[test]
    fn message_truncated_under_a_good_checksum_is_malformed(seed in generate_seed(), kind: u8, end: prop::sample::Index) {
        let raw = postcard::to_stdvec(&(0u8, Generator::new(&seed, false).draw_message(kind % MESSAGE_KINDS)))?;
        let error = Message::decode(&seal_bytes(&raw[..end.index(raw.len())]), Channel::Control).unwrap_err();
        prop_assert_eq!(error.reason, RejectionReason::Malformed);
    }

    #[test]
    fn damage_under_a_good_checksum_causes_no_panic(
        encoded in generate_encoding(),
        edits in prop::collection::vec(any::<(prop::sample::Index, [u8; 5])>(), 1..4),
    ) {
        let mut content = encoded[..encoded.len() - 8].to_vec();
        for (index, bytes) in edits {
            let start = index.index(content.len());
            content.splice(start..=start, bytes[..=usize::from(bytes[4] % 5)].iter().copied());
        }
        prop_assert!(!list_errors(&seal_bytes(&content)).contains(&RejectionReason::DecoderPanic));
    }

    #[test]
    fn arbitrary_bytes_cause_no_panic(prefix in prop::collection::vec(0..12u8, 0..3), rest: Vec<u8>) {
        let content = [prefix, rest].concat();
        prop_assert!(!list_errors(&seal_bytes(&content)).contains(&RejectionReason::DecoderPanic));
        prop_assert_eq!(list_errors(&content.into()), [RejectionReason::BadChecksum; 4]);
    }
}

#[test]
fn block_is_rejected_unless_it_has_its_declared_length_and_least_padding() {
    let (header, changes) = (create_header(FAULTY, 0, 80), encode_changes(&create_upserts(&create_ids("i", 80))));
    let get_error = |declared_length, padding_length| {
        let bytes = seal_transaction(&header, &create_block(&changes, declared_length, padding_length));
        list_errors(&bytes);
        decode_transaction(&bytes).err().map(|error| error.reason)
    };
    assert_eq!(get_error(changes.len(), 0), None);
    assert_eq!(get_error(60 << 20, 0), Some(RejectionReason::TooLarge));
    assert_eq!(get_error(usize::MAX, 0), Some(RejectionReason::TooLarge));
    assert_eq!(get_error(changes.len() - 1, 0), Some(RejectionReason::Malformed));
    assert_eq!(get_error(changes.len() + 1, 0), Some(RejectionReason::Malformed));
    // Relays forward a valid transaction's bytes, padding included.
    assert_eq!(get_error(changes.len(), 1), Some(RejectionReason::Malformed));
    assert_eq!(get_error(changes.len(), 1 << 20), Some(RejectionReason::Malformed));
}

#[test]
fn frame_is_rejected_unless_it_is_exactly_one_standard_zstd_frame() {
    /// RFC 8878, section 3.1.2: the magic number, a length of 4, and bytes that a decoder ignores.
    const SKIPPABLE_FRAME: &[u8] = b"\x50\x2a\x4d\x18\x04\0\0\0data";
    let (header, changes) = (create_header(FAULTY, 0, 80), encode_changes(&create_upserts(&create_ids("i", 80))));
    let compress = |raw: &[u8]| zstd::bulk::compress(raw, 1).unwrap();
    let get_error = |frames: &[&[u8]]| {
        let block = postcard::to_stdvec(&(changes.len(), frames.concat())).unwrap();
        decode_transaction(&seal_transaction(&header, &block)).err().map(|error| error.reason)
    };
    let (whole, (first, second)) = (compress(&changes), changes.split_at(1000));
    assert_eq!(get_error(&[&whole]), None);
    assert_eq!(get_error(&[&whole, SKIPPABLE_FRAME]), Some(RejectionReason::Malformed));
    assert_eq!(get_error(&[SKIPPABLE_FRAME, &whole]), Some(RejectionReason::Malformed));
    assert_eq!(get_error(&[&compress(first), &compress(second)]), Some(RejectionReason::Malformed));
}

#[test]
fn long_list_of_small_values_is_rejected_before_it_is_decoded_whole() {
    const MAX_LIST_BYTES: u64 = 96 << 20;
    const BOXED_REPLY_COUNT: usize = 10_000;
    // A message can be only a little longer than the decoder's limit of 16 MiB, so the peak memory does not show where
    // decoding stopped. The list therefore ends with replies that each take an allocation.
    let mut replies = vec![(NodeId(0), FetchReply::Unavailable); (17 << 20) / 9];
    let boxed_reply = FetchReply::Snapshot(Box::new(create_snapshot(get_id(FAULTY), 0, &[])));
    replies.extend(std::iter::repeat_n((NodeId(0), boxed_reply), BOXED_REPLY_COUNT));
    let message = Message::FetchReplies(replies);
    let (raw_bytes, encoded) = (postcard::to_stdvec(&message).unwrap().len() as u64, message.encode());
    assert!(raw_bytes <= Channel::Sync.get_max_message_bytes() as u64, "{raw_bytes} bytes do not reach the decoder");
    let allocations = allocation_counter::measure(|| {
        let error = Message::decode(&encoded, Channel::Sync).map(drop).unwrap_err();
        assert_eq!(error.reason, RejectionReason::TooLarge);
    });
    assert!(allocations.count_total < BOXED_REPLY_COUNT as u64 / 100, "{} allocations", allocations.count_total);
    assert!(allocations.bytes_max < raw_bytes + MAX_LIST_BYTES, "allocated {}", allocations.bytes_max);
}

#[test]
fn entries_of_many_owners_are_compressed_together_in_columns() {
    let create_reply = |index: u64| {
        let ids = Vec::from_iter(
            (0..50).map(|row| format!("{:014x}", (index * 50 + row).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 8)),
        );
        let snapshot = create_snapshot(NodeId(index), 0, &create_upserts(&ids));
        (snapshot.owner, FetchReply::Snapshot(Box::new(snapshot)))
    };
    // The entries of the second list start in a later frame than the first.
    for refusal_count in [0, 20_000] {
        let refusals = vec![(NodeId(0), FetchReply::Unavailable); refusal_count];
        let message = Message::FetchReplies(refusals.into_iter().chain((0..100).map(create_reply)).collect());
        let encoded = message.encode();
        assert!(Message::decode(&encoded, Channel::Sync).unwrap() == message);
        assert!(
            refusal_count > 0 || encoded.len() < 5000 * 9,
            "5,000 rows with 7 random bytes take {} bytes",
            encoded.len()
        );
    }
}

#[test]
fn replies_whose_entry_lengths_do_not_match_are_rejected() {
    let snapshot = create_snapshot(get_id(FAULTY), 0, &[]);
    let replies = vec![(snapshot.owner, FetchReply::Snapshot(Box::new(snapshot)))];
    let kind = postcard::to_stdvec(&Message::FetchReplies(Vec::new())).unwrap()[0];
    for (lengths, is_valid) in [(&[2u32][..], true), (&[], false), (&[1], false), (&[3], false), (&[2, 0], false)] {
        let encoded = postcard::to_stdvec(&(kind, &replies, lengths, &[7u8, 7][..])).unwrap();
        assert_eq!(postcard::from_bytes::<Message>(&encoded).is_ok(), is_valid, "{lengths:?}");
    }
}

#[test]
fn largest_snapshot_is_within_the_decoder_limits() {
    let mut snapshot = create_snapshot(get_id(FAULTY), 0, &[]);
    snapshot.held = create_dots((1..=800_000).map(|index| index << 24));
    (snapshot.sent, snapshot.entries) = (snapshot.held.clone(), vec![0; zroute_proto::limits::MAX_PAGE_BYTES].into());
    let message = Message::FetchReplies(vec![(snapshot.owner, FetchReply::Snapshot(Box::new(snapshot)))]);
    assert!(Message::decode(&message.encode(), Channel::Sync).unwrap() == message);
}
