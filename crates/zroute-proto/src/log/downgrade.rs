//! Converts a log to the format of an earlier release, for a rollback.

use std::collections::BTreeMap;

use zroute_table::{HealthVerdict, State};

use super::reader::{LogSummary, read_log};
use super::{Checkpoint, Damage, LogError, LogSource, append_frame, encode_file_header};
use crate::data::change::{Change, ChangeIter, Content};
use crate::data::compression::append_block;
use crate::data::health::Health;
use crate::data::snapshot::Snapshot;
use crate::data::version_set::VersionSet;
use crate::encoding::encode_into;

/// A log format without write times. The discriminant is its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EarlierFormat {
    /// The format of release 0.1.0, which also has no leases or checks.
    Version1 = 1,
    /// The format of release 0.2.0.
    Version2 = 2,
}

/// The result of [`downgrade_log`].
#[derive(Debug)]
pub struct DowngradedLog {
    /// The new file, which is one checkpoint.
    pub content: Vec<u8>,
    /// The number of its rows.
    pub row_count: usize,
    /// The running rows that it has as stopped, because the format cannot express why they are unroutable.
    pub stopped_ids: Vec<String>,
    /// The position of the invalid tail that it lacks.
    pub invalid_tail_offset: Option<usize>,
}

/// Returns the health bytes that `format` can store, and whether they keep the row's verdict.
fn convert_health(health: &[u8], format: EarlierFormat) -> (Vec<u8>, bool) {
    let converted = match (format, Health::decode(health)) {
        (EarlierFormat::Version1, _) => Vec::new(),
        (EarlierFormat::Version2, health) if health.is_in_doubt() => Health { failure: None, ..health }.encode(),
        (EarlierFormat::Version2, _) => return (health.to_vec(), true),
    };
    (converted, HealthVerdict::decode(health) == HealthVerdict::Healthy)
}

/// Returns a log of `format` with the rows, versions, epoch and drain of `source`.
///
/// Damage is an error, unless a power loss explains it: an invalid tail in a log from before the boot `boot_id`. Within
/// one boot, such a tail has acknowledged writes, which the agent can recover from its table.
pub fn downgrade_log(
    mut source: impl LogSource,
    format: EarlierFormat,
    boot_id: u64,
) -> Result<DowngradedLog, LogError> {
    let mut latest_changes = BTreeMap::<String, (u64, Vec<u8>)>::new();
    let LogSummary { checkpoint, damage } = read_log(&mut source, &mut |version, change| {
        let latest = latest_changes.entry(change.id.to_owned()).or_default();
        if latest.0 <= version {
            *latest = (version, encode_into(Vec::new(), &change));
        }
    })?;
    let (checkpoint, invalid_tail_offset) = match (checkpoint, damage) {
        (Some(checkpoint), Damage::None | Damage::TornTail) => (checkpoint, None),
        (Some(checkpoint), Damage::InvalidTail { offset }) if checkpoint.snapshot.epoch.boot_id != boot_id => {
            (checkpoint, Some(offset))
        }
        _ => return Err(LogError::Read(format!("it is damaged ({damage:?}); let the agent recover its rows first"))),
    };
    let Checkpoint { node, snapshot, delete_bounds, drain } = checkpoint;
    let mut changes = Vec::from_iter(latest_changes.into_values());
    changes.sort_unstable_by_key(|(version, _)| *version);

    // The floor stands for all deletes, so that no tombstone and no marker of a replacement is needed.
    let mut tombstone_floor = delete_bounds.delete_end.version.max(delete_bounds.replacement_end.version);
    let (mut held, mut entries, mut checksum, mut stopped_ids) = (VersionSet::default(), Vec::new(), 0u32, Vec::new());
    for (version, encoded) in changes {
        let Some(Change { id, content: Some(content), .. }) = ChangeIter(&encoded).next() else {
            tombstone_floor = tombstone_floor.max(version + 1);
            continue;
        };
        let (health, keeps_verdict) = convert_health(content.health, format);
        let mut content = Content { health: &health, ..content };
        if content.state == State::Running as u8 && !keeps_verdict {
            content.state = State::Stopped as u8;
            stopped_ids.push(id.to_owned());
        }
        let change = Change::new(id, Some(content));
        change.encode(&mut entries);
        checksum = checksum.wrapping_add(change.compute_checksum(snapshot.owner, version));
        held.insert(version..version + 1);
    }
    let row_count = held.count_versions() as usize;
    let snapshot = Snapshot { sent: held.clone(), held, entries: entries.into(), checksum, ..snapshot };
    let checkpoint = encode_into(Vec::new(), &Checkpoint { node, snapshot, delete_bounds: tombstone_floor, drain });
    let mut pieces = vec![encode_file_header(format as u32)];
    append_frame(&mut pieces, vec![append_block(Vec::new(), &checkpoint).into()]);
    Ok(DowngradedLog { content: pieces.concat(), row_count, stopped_ids, invalid_tail_offset })
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use super::*;
    use crate::data::delete_bounds::{DeleteBounds, format_marker_id};
    use crate::data::health::CheckFailure;
    use crate::data::label::NodeId;
    use crate::data::snapshot::Epoch;
    use crate::log::{CheckpointPart, LogContent};
    use crate::wire::DrainState;

    const EPOCH: Epoch = Epoch { start: 1, min_routable_version: 2, boot_id: 7 };
    const DRAIN: DrainState = DrainState { sequence: 3, is_drained: true };

    /// Returns a log with a leased row, an expired one, one in doubt, and the marker of a replacement.
    fn create_log() -> Vec<u8> {
        let leased = Health { ttl_seconds: Some(5), ..Health::default() };
        let in_doubt = Health { failure: Some(CheckFailure::InDoubt), ..Health::default() };
        let healths = [leased, Health { is_expired: true, ..leased }, in_doubt].map(|health| health.encode());
        let (owner, address, marker_id) = (NodeId::from_name("n1"), ([0, 0, 0, 0], 80).into(), format_marker_id(1));
        let contents = healths.iter().map(|health| {
            Some(Content { app: "web", address, state: State::Running as u8, weight: 1, metadata: &[], health })
        });
        let changes = ["leased", "expired", "doubt", &marker_id].into_iter().zip(contents.chain([None]));
        let (mut entries, mut checksum, versions) = (Vec::new(), 0u32, VersionSet::from(1..5));
        for (version, (id, content)) in versions.iter().zip(changes) {
            let change = Change { id, content, write_time_ms: 1000 };
            change.encode(&mut entries);
            checksum = checksum.wrapping_add(change.compute_checksum(owner, version));
        }
        let (held, sent, delete_bounds) = (versions.clone(), versions.clone(), DeleteBounds::default());
        let snapshot =
            Snapshot { owner, epoch: EPOCH, versions, held, sent, entries: entries.into(), checksum, delete_bounds };
        let checkpoint = Box::new(Checkpoint { node: "n1".into(), snapshot, delete_bounds, drain: DRAIN });
        LogContent { checkpoint: Some(CheckpointPart::First(checkpoint)), is_complete: true, transactions: Vec::new() }
            .encode()
    }

    #[test]
    fn downgrade_keeps_the_epoch_and_the_drain_and_routes_no_further_row() {
        let formats = [(EarlierFormat::Version1, &["expired", "doubt"][..]), (EarlierFormat::Version2, &["doubt"])];
        for (format, stopped_ids) in formats {
            let downgraded = downgrade_log(Cursor::new(create_log()), format, EPOCH.boot_id).unwrap();
            assert_eq!(downgraded.stopped_ids, stopped_ids);
            let mut rows = Vec::new();
            let summary = read_log(&mut Cursor::new(downgraded.content), &mut |version, change| {
                let health = Health::decode(change.content.unwrap().health);
                assert!(!health.is_in_doubt() && change.write_time_ms == 0);
                rows.push((version, change.is_routable(), health.ttl_seconds.is_some()));
            });
            let has_leases = format == EarlierFormat::Version2;
            assert_eq!(rows, [(1, true, has_leases), (2, false, has_leases), (3, false, false)]);
            let Checkpoint { snapshot, delete_bounds, drain, .. } = summary.unwrap().checkpoint.unwrap();
            assert_eq!((snapshot.epoch, drain, delete_bounds.delete_end.version), (EPOCH, DRAIN, 5));
        }
    }

    #[test]
    fn gaps_in_a_log_of_an_earlier_format_have_no_kind() {
        let Checkpoint { node, snapshot, delete_bounds, drain } =
            read_log(&mut Cursor::new(create_log()), &mut |_, _| {}).unwrap().checkpoint.unwrap();
        let (held, sent, entries, checksum) = Default::default();
        let versions = VersionSet::from_iter([6400, 7041, 7682, 8323]);
        let epoch = Epoch { start: 8962, ..EPOCH };
        let snapshot = Snapshot { epoch, versions, held, sent, entries, checksum, ..snapshot };
        let checkpoint = Some(CheckpointPart::First(Box::new(Checkpoint { node, snapshot, delete_bounds, drain })));
        let log = LogContent { checkpoint, is_complete: true, transactions: Vec::new() }.encode();
        let read_ranges = |log| {
            let checkpoint = read_log(&mut Cursor::new(log), &mut |_, _| {}).unwrap().checkpoint.unwrap();
            checkpoint.snapshot.versions.get_ranges().to_vec()
        };
        assert_eq!(read_ranges(log.clone()), [6400..6401, 7041..7042, 7682..7683, 8323..8324]);
        for format in [EarlierFormat::Version1, EarlierFormat::Version2] {
            let downgraded = downgrade_log(Cursor::new(log.clone()), format, EPOCH.boot_id).unwrap();
            assert_eq!(read_ranges(downgraded.content), [6400..6401, 7040..7042, 7680..7683, 8323..8324, 8960..8962]);
        }
    }

    #[test]
    fn damaged_log_is_not_downgraded() {
        let log = [create_log(), vec![1; 100]].concat();
        assert!(downgrade_log(Cursor::new(log), EarlierFormat::Version2, EPOCH.boot_id).is_err());
    }

    #[test]
    fn invalid_tail_is_the_only_damage_that_is_dropped_after_a_reboot() {
        let downgrade = |log| downgrade_log(Cursor::new(log), EarlierFormat::Version2, EPOCH.boot_id + 1);
        let downgraded = downgrade([create_log(), vec![0; 120]].concat()).unwrap();
        assert_eq!(downgraded.content, downgrade(create_log()).unwrap().content);
        assert_eq!(downgraded.invalid_tail_offset, Some(create_log().len()));
        assert!(downgrade([create_log(), vec![0; 120], create_log()].concat()).is_err());
    }
}
