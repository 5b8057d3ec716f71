//! Derives the records of the history from the log, for the transactions whose records a kill has lost.

use super::LogSource;
use super::reader::{Origin, read_log};
use crate::data::change::{Change, ChangeIter};
use crate::data::change_history::{append_change, append_source};
use crate::data::label::NodeId;
use crate::data::replica::hash_row;
use crate::encoding::HashMap;
use crate::identity::dots::Dot;

/// Bounds the rows of the owner, and the derived changes, and so the time and memory that a start spends on them.
pub(crate) const MAX_DERIVED_COUNT: usize = 100_000;

/// Returns the records that lead from `start` to `end`, each a version and a digest, if the log has exactly those
/// changes. A transaction without a commit time gets `default_time_ms`.
pub(crate) fn derive_records(
    source: &mut dyn LogSource,
    owner: NodeId,
    [start, end]: [(u64, u64); 2],
    default_time_ms: u64,
) -> Option<Vec<u8>> {
    // The latest change of each row that changes after `start`.
    let (mut rows, mut change_count) = (HashMap::<String, Option<(Dot, Vec<u8>)>>::default(), 0);
    let summary = read_log(source, &mut |_, dot, change| {
        change_count += usize::from(dot.version > start.0);
        if dot.version > start.0 && change_count <= MAX_DERIVED_COUNT {
            rows.insert(change.id.to_owned(), None);
        }
    })
    .ok()?;
    // A checkpoint has only the results of its changes.
    if summary.checkpoint_version? > start.0 || change_count > MAX_DERIVED_COUNT {
        return None;
    }
    let (mut records, (mut version, mut digest)) = (Vec::new(), start);
    read_log(source, &mut |origin, dot, change| {
        let Some(latest) = rows.get_mut(change.id) else { return };
        if let Origin::Transaction(header) = origin
            && dot.version > start.0
        {
            let convert = |dot, change| Change::to_row(change, owner, dot, zroute_table::Standing::Current);
            let before = latest.as_ref().and_then(|(dot, encoded)| convert(*dot, ChangeIter(encoded).next()?));
            let after = convert(dot, change);
            let [old_hash, new_hash] = [before, after].map(|row| row.as_ref().map_or(0, hash_row));
            (version, digest) = (dot.version, digest.wrapping_sub(old_hash).wrapping_add(new_hash));
            if before.is_some() || after.is_some() {
                let time_ms = if header.commit_time_ms == 0 { default_time_ms } else { header.commit_time_ms };
                append_source(&mut records, time_ms, owner, header.actor.as_ref());
                append_change(&mut records, change.id, (before.as_ref(), after.as_ref()), dot.version);
            }
        }
        let mut encoded = Vec::new();
        change.encode(&mut encoded);
        *latest = Some((dot, encoded));
    })
    .ok()?;
    ((version, digest) == end).then_some(records)
}
