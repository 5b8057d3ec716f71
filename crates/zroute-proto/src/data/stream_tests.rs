use proptest::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::data::change::{Change, ChangeIter, Content};
use crate::data::label::NodeId;
use crate::data::transaction::{SealedTransaction, TRANSACTION_KIND};
use crate::encoding::{append_checksum, encode_into};
use crate::fixture::WRITER;

fn encode_changes(change_count: usize, max_metadata_bytes: usize) -> Vec<u8> {
    let mut encoded = Vec::new();
    for index in 0..change_count {
        let hash = xxh3_64(&index.to_le_bytes());
        let metadata = encode_into(Vec::new(), &[("k", "v".repeat(hash as usize % max_metadata_bytes))].as_slice());
        let address = ([10, 0, 0, 1], 80).into();
        let content = Content { app: "web", address, state: 1, weight: 1, metadata: &metadata, health: &[] };
        Change::new(&format!("{hash:x}"), (index % 7 > 0).then_some(content)).encode(&mut encoded);
    }
    encoded
}

/// Validates `encoded` while it arrives in pieces of `piece_bytes`, and returns its changes.
fn stream_changes(encoded: &Bytes, piece_bytes: usize) -> Result<Vec<u8>, InputError> {
    let (mut rope, mut prefix, mut output) = (Rope::default(), PrefixValidation::default(), Vec::new());
    for piece in encoded.chunks(piece_bytes) {
        while prefix.advance(&rope) {}
        rope.push(encoded.slice_ref(piece));
    }
    let mut validation = Validation::new(rope, prefix)?;
    let changes = std::iter::repeat_with(|| validation.advance()).find_map(Result::transpose).unwrap()?;
    changes.visit_slices(|slice| {
        output.extend_from_slice(slice);
        assert!(ChangeIter(slice).count() == MAX_ATOMIC_CHANGES || output.len() == changes.count_bytes());
    });
    Ok(output)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(300))]

    #[test]
    fn stream_accepts_what_the_whole_validation_accepts(
        (change_count, max_metadata_bytes, piece_bytes) in (1..5000usize, 1..1000usize, 50..40_000usize),
        (count_error, is_compressed) in (prop::sample::select(&[0, 0, 0, 0, -1, 1][..]), any::<bool>()),
        edit in prop::option::of(any::<(prop::sample::Index, u8, bool)>()),
    ) {
        let mut changes = encode_changes(change_count, max_metadata_bytes);
        if let Some((index, byte, false)) = edit {
            *index.get_mut(&mut changes) = byte;
        }
        let change_count = (change_count as u32).saturating_add_signed(count_error);
        let header = TransactionHeader { owner: NodeId(1), writer: WRITER, first_version: 1, change_count, commit_time_ms: 0, replaces_route: false, actor: None };
        let mut content = match is_compressed {
            true => header.encode(&changes).split_last_chunk::<CHECKSUM_BYTES>().unwrap().0.to_vec(),
            false => [encode_into(Vec::new(), &(TRANSACTION_KIND, header, 0u8)), changes].concat(),
        };
        if let Some((index, byte, true)) = edit {
            *index.get_mut(&mut content) = byte;
        }
        let encoded = Bytes::from(append_checksum(content));
        let expected = SealedTransaction::decode(encoded.clone()).and_then(SealedTransaction::validate);
        prop_assert!(expected.is_ok() || edit.is_some() || count_error != 0);
        prop_assert!(stream_changes(&encoded, piece_bytes).ok() == expected.ok().map(|valid| valid.changes.to_vec()));
    }
}
