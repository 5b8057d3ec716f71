//! Derives the records of the history from the log, for the transactions whose records a kill has lost.
//!
//! It applies the log's entries of the changed keys to a private replica, so the records are those of the merge rule.

use super::LogSource;
use super::reader::{Origin, read_log};
use crate::data::change_history::ChangeRecorder;
use crate::data::replica::Replica;
use crate::data::store::Store;
use crate::encoding::HashSet;
use crate::identity::dots::WriterId;

/// The last changes of a node's own rows.
#[derive(Debug)]
pub struct DerivedRecords {
    /// The highest version and the digest before them.
    pub start: (u64, u64),
    /// See [`crate::HistoryEntries`].
    pub records: Vec<u8>,
}

/// Returns the changes above `min_version` that the log has beside its checkpoint, if there are any and they lead to
/// `current`. `store` must have no rows, and `recorder` no records.
pub(crate) fn derive_records(
    source: &mut dyn LogSource,
    current: &Replica,
    min_version: u64,
    (mut store, recorder): (Store, ChangeRecorder),
) -> Option<DerivedRecords> {
    // The transactions of 0.3.0 have no time, so the history starts after them.
    let min_version = min_version.max(current.get_seen().get_writer_end(WriterId::LEGACY).saturating_sub(1));
    let mut changed_ids = HashSet::<Box<str>>::default();
    let summary = read_log(source, &mut |origin, dot, change| {
        if matches!(origin, Origin::Transaction(_)) && dot.version > min_version {
            changed_ids.insert(change.id.into());
        }
    })
    .ok()?;
    let (start_version, snapshot) = (min_version.max(summary.checkpoint_version?), summary.checkpoint?.snapshot);
    let (index, mut replica) = (current.index, Replica::new(current.owner, current.index));
    replica.history.set_live_boot_id(current.history.get_live_boot_id());
    current.history.get_removal().inspect(|removal| replica.history.join_removal(removal));
    // The table can have changes that the log lacks.
    if changed_ids.is_empty() || snapshot.seen != *current.get_seen() || !replica.prepare_entries(&snapshot) {
        return None;
    }
    let default_time_ms = recorder.get_time_ms();
    let (mut recorder, mut digest_change, mut is_complete) = (Some(Box::new(recorder)), 0u64, true);
    read_log(source, &mut |origin, dot, change| {
        if !changed_ids.contains(change.id) {
            return;
        }
        if let Origin::Transaction(header) = origin
            && dot.version > start_version
        {
            std::mem::swap(&mut recorder, &mut store.recorder);
            let recorder = store.recorder.as_mut().expect("each change returns the recorder");
            if dot.version == header.get_dots().start.max(start_version + 1) {
                recorder.set_time_ms(if header.commit_time_ms == 0 { default_time_ms } else { header.commit_time_ms });
                recorder.begin_transaction(index, header.owner, header.actor.as_ref(), 0);
            }
            recorder.set_version(dot.version);
        }
        let previous_digest = replica.digest;
        is_complete = is_complete && store.reserve_change(&change).is_ok();
        if is_complete {
            replica.apply_change(&mut store, dot, change);
        }
        if store.recorder.is_some() {
            recorder = store.recorder.take();
            digest_change = digest_change.wrapping_add(replica.digest.wrapping_sub(previous_digest));
        }
    })
    .ok()?;
    let records = recorder?.take_own_records().filter(|_| is_complete)?;
    Some(DerivedRecords { start: (start_version, current.digest.wrapping_sub(digest_change)), records })
}
