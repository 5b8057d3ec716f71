//! Properties of the log format.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Cursor;

use proptest::prelude::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zroute_proto::log::{Damage, LogError, replay, replay_source};
use zroute_proto::{ChangeSetBuilder, Write, WriteId};
use zroute_table::State;

use crate::fixture::{Fixture, NAMES, NODE, get_address};
use crate::inputs::{create_ids, seal_bytes};

const FILE_HEADER_BYTES: usize = 20;
const FRAME_HEADER_BYTES: usize = 16;

/// A log, with its length and the table digest after the checkpoint and after each later frame.
#[derive(Clone, Debug)]
pub(crate) struct WrittenLog {
    pub file: Vec<u8>,
    frames: Vec<(usize, u64)>,
}

impl WrittenLog {
    /// Writes a checkpoint with two rows, and one frame for each of `row_counts`.
    pub(crate) fn write(row_counts: &[usize]) -> Self {
        let mut first_run = Fixture::create(None, |_| {}).unwrap();
        first_run.run_for(0);
        first_run.write_rows(&create_ids("old", 2));
        let mut fixture = Fixture::create(replay(&first_run.log_file).ok(), |_| {}).unwrap();
        fixture.run_for(0);
        let mut frames = vec![(fixture.log_file.len(), fixture.node.get_status().digest)];
        for (index, row_count) in row_counts.iter().enumerate() {
            fixture.write_rows(&create_ids(&format!("t{index}-"), *row_count));
            frames.push((fixture.log_file.len(), fixture.node.get_status().digest));
        }
        Self { file: fixture.log_file, frames }
    }

    /// Returns the start of the frame that contains `offset`, and the digest of all frames before that one.
    fn find_frame(&self, offset: usize) -> (usize, u64) {
        let checkpoint_start = if offset < FILE_HEADER_BYTES { 0 } else { FILE_HEADER_BYTES };
        self.frames.iter().copied().rfind(|(end, _)| *end <= offset).unwrap_or((checkpoint_start, 0))
    }
}

/// Returns the damage that replay reports, and the digest of the restored table.
pub(crate) fn restore_log(file: &[u8]) -> (Damage, u64) {
    let replay = replay(file).unwrap();
    (replay.damage, Fixture::create(Some(replay), |_| {}).unwrap().node.get_status().digest)
}

fn generate_log() -> impl Strategy<Value = WrittenLog> {
    prop::collection::vec(prop_oneof![1..4usize, 60..90usize], 1..5).prop_map(|counts| WrittenLog::write(&counts))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn whole_frames_restore_their_rows(log in generate_log()) {
        for (end, digest) in log.frames {
            prop_assert_eq!(restore_log(&log.file[..end]), (Damage::None, digest));
        }
    }

    #[test]
    fn truncation_is_a_torn_tail_except_in_the_checkpoint(log in generate_log(), end: prop::sample::Index) {
        let end = end.index(log.file.len());
        let (offset, digest) = log.find_frame(end);
        let expected = match digest {
            0 => Damage::Corrupt { offset },
            _ if offset == end => Damage::None,
            _ => Damage::TornTail,
        };
        prop_assert_eq!(restore_log(&log.file[..end]), (expected, digest));
    }

    #[test]
    fn bit_flip_is_corruption_except_in_the_last_frame(log in generate_log(), index: prop::sample::Index, bit in 0..8u8) {
        let (mut file, index) = (log.file.clone(), index.index(log.file.len()));
        file[index] ^= 1 << bit;
        let (offset, digest) = log.find_frame(index);
        let is_last_frame = offset == log.find_frame(file.len() - 1).0;
        let expected = if is_last_frame { Damage::InvalidTail { offset } } else { Damage::Corrupt { offset } };
        prop_assert_eq!(restore_log(&file), (expected, digest));
    }

    #[test]
    fn zeroed_part_of_the_last_frame_is_an_invalid_tail(log in generate_log(), bounds: [prop::sample::Index; 2]) {
        let (mut file, (offset, digest)) = (log.file.clone(), log.find_frame(log.file.len() - 1));
        let [first, last] = bounds.map(|bound| offset + bound.index(file.len() - offset));
        file[first.min(last)..=first.max(last)].fill(0);
        prop_assume!(file != log.file);
        prop_assert_eq!(restore_log(&file), (Damage::InvalidTail { offset }, digest));
    }

    #[test]
    fn arbitrary_tail_loses_no_frame(log in generate_log(), tail in prop::collection::vec(any::<u8>(), 1..200)) {
        let digest = log.find_frame(log.file.len()).1;
        let expected = if tail.len() < FRAME_HEADER_BYTES { Damage::TornTail } else { Damage::InvalidTail { offset: log.file.len() } };
        prop_assert_eq!(restore_log(&[log.file, tail].concat()), (expected, digest));
    }

    #[test]
    fn arbitrary_frame_under_good_checksums_allocates_little(is_first: bool, payload: Vec<u8>, length: Option<u64>) {
        let log = WrittenLog::write(&[]);
        let offset = if is_first { FILE_HEADER_BYTES } else { log.file.len() };
        let header = seal_bytes(&length.unwrap_or(payload.len() as u64).to_le_bytes());
        prop_assert_eq!(header.len(), FRAME_HEADER_BYTES);
        let file = [&log.file[..offset], &header, &seal_bytes(&payload)].concat();
        let allocations = allocation_counter::measure(|| drop(replay(&file)));
        prop_assert!(allocations.bytes_max < 64 << 10, "allocated {}", allocations.bytes_max);
        prop_assert_eq!(restore_log(&file).1, log.find_frame(offset).1);
    }
}

/// A group commit is one frame, which holds up to 192 MiB (K103).
#[test]
#[should_panic(expected = "the replay allocated")]
fn replay_holds_less_than_half_of_a_large_group_commit() {
    let mut fixture = Fixture::start();
    for id in 0..40 {
        let mut builder = ChangeSetBuilder::default();
        for index in 0..100u64 {
            let hashes = (0..60u64).map(|offset| xxh3_64_with_seed(&(index * 60 + offset).to_le_bytes(), id));
            let metadata = BTreeMap::from([("key".to_owned(), hashes.map(|hash| format!("{hash:016x}")).collect())]);
            let address = get_address(NAMES[NODE]);
            builder.push_upsert(&format!("{id}-{index}"), "web", address, State::Running, 1, &metadata).unwrap();
        }
        fixture.node.submit_write(fixture.now, WriteId(id), Write::Changes(builder.finish().unwrap()));
    }
    // The first write to the log stays outstanding until all the others are queued.
    for _ in 0..100 {
        fixture.node.advance(fixture.now, &mut fixture.network);
    }
    fixture.run_for(10);
    let file_bytes = fixture.log_file.len() as u64;
    let source = Cursor::new(fixture.log_file);
    let allocated_bytes = allocation_counter::measure(|| drop(replay_source(source).unwrap())).bytes_max;
    assert!(file_bytes > 1 << 20, "the log has only {file_bytes} bytes");
    assert!(2 * allocated_bytes < file_bytes, "the replay allocated {allocated_bytes} bytes for a log of {file_bytes}");
}

#[test]
fn newer_format_is_an_error_and_a_foreign_file_is_corrupt() {
    assert_eq!(replay(&seal_bytes(b"ZROUTLOG\x05\0\0\0")).unwrap_err(), LogError::UnsupportedVersion(5));
    assert_eq!(restore_log(&seal_bytes(b"OTHERLOG\x01\0\0\0")), (Damage::Corrupt { offset: 0 }, 0));
}

#[test]
fn checkpoint_in_pages_restores_all_of_its_rows_or_none() {
    let log = WrittenLog::write(&[20]);
    let mut fixture =
        Fixture::create(replay(&log.file).ok(), |config| config.page_limits.max_page_bytes = 200).unwrap();
    fixture.run_for(0);
    let file = &fixture.log_file;
    assert_eq!(restore_log(file), restore_log(&log.file));
    let mut frame_offsets = BTreeSet::new();
    for end in FILE_HEADER_BYTES..file.len() {
        let (Damage::Corrupt { offset }, 0) = restore_log(&file[..end]) else { panic!("{end} bytes restore rows") };
        frame_offsets.insert(offset);
    }
    assert!(frame_offsets.len() > 2, "the frames start at {frame_offsets:?}");
}
