//! The protocol thread's side of the history of changes.

use std::collections::HashMap;
use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use zroute_proto::{ChangeRecorder, HistoryEntries, HistoryEntry, Node, NodeId};

use super::data_directory::LOG_FILE;
use super::own_history::{FrameSnapshot, OwnHistory, RowState};
use super::{DataDirectory, Driver};
use crate::config::Settings;

/// The history of all owners at one instant.
pub(crate) struct HistorySnapshot {
    /// The clock of the entries.
    pub(crate) time_ms: u64,
    pub(crate) own_frames: FrameSnapshot,
    pub(crate) other_records: Vec<Arc<Vec<u8>>>,
    /// The name and region of each member.
    pub(crate) members: HashMap<NodeId, (String, String)>,
}

/// This node's own history at one instant.
pub(crate) struct OwnSnapshot {
    pub(crate) frames: FrameSnapshot,
    /// See [`Node::get_own_version_and_digest`].
    pub(crate) state: (u64, u64),
    /// This node has neither the requested version nor the next, so it does not know the rows between those.
    pub(crate) lacks_version: bool,
}

/// Bounds the work of [`find_main_remover`] to the default size of the history.
const MAX_SEARCHED_BLOCKS: usize = 64;

fn get_recorder(node: &mut Node) -> &mut ChangeRecorder {
    node.get_recorder_mut().expect("the start has enabled the history")
}

fn get_row_state(node: &Node) -> RowState {
    let (version, digest) = node.get_own_version_and_digest();
    RowState { version, digest }
}

pub(super) fn start_history(
    settings: &Settings,
    directory: &DataDirectory,
    boot_id: u64,
    node: &mut Node,
) -> OwnHistory {
    let [disk_bytes, memory_bytes] =
        [settings.history_disk_mib, settings.history_memory_mib].map(|size| usize::from(size) << 20);
    node.enable_history(disk_bytes / 2, memory_bytes);
    let history =
        OwnHistory::open(directory, disk_bytes, boot_id, get_row_state(node), get_recorder(node).get_time_ms());
    // A transaction reaches the log before the history, so a kill can separate them.
    history.restore_last_records(|stored_version| {
        let derive_records = || {
            let log = File::open(directory.get_file_path(LOG_FILE)).ok()?;
            node.derive_own_records(log, stored_version, disk_bytes / 2)
        };
        // The start replaces the log, so one failed read would leave a gap for good.
        let derived = derive_records().or_else(derive_records)?;
        Some((RowState { version: derived.start.0, digest: derived.start.1 }, derived.records))
    });
    history
}

/// Returns the actor that has ended the most routes of other owners within `max_age`, net of those it has added.
pub(super) fn find_main_remover(node: &mut Node, max_age: Duration) -> Option<(String, i64)> {
    let recorder = get_recorder(node);
    let (blocks, min_time_ms) =
        (recorder.share_other_records(), recorder.get_time_ms().saturating_sub(max_age.as_millis() as u64));
    let mut ended_counts = HashMap::<&str, i64>::new();
    for entry in blocks.iter().rev().take(MAX_SEARCHED_BLOCKS).flat_map(|block| HistoryEntries::new(block)) {
        if let HistoryEntry::Change(change) = entry
            && let Some(actor) = change.actor.filter(|_| change.time_ms >= min_time_ms)
        {
            let [before, after] =
                [change.before, change.after].map(|row| i64::from(row.is_some_and(|row| row.is_serving())));
            *ended_counts.entry(actor).or_default() += before - after;
        }
    }
    let (actor, count) = ended_counts.into_iter().filter(|(_, count)| *count > 0).max_by_key(|(_, count)| *count)?;
    Some((actor.to_owned(), count))
}

impl Driver {
    /// Hands this node's latest changes to the history thread.
    pub(super) fn save_own_history(&mut self) {
        if let Some(records) = self.node.take_own_records() {
            let time_ms = get_recorder(&mut self.node).get_time_ms();
            self.agent.own_history.push_records(records, get_row_state(&self.node), time_ms);
        }
    }

    /// The rows that a start loads are not changes, so the first call follows it.
    pub(super) fn renew_history_budget(&mut self) {
        get_recorder(&mut self.node).renew_budget();
    }

    fn snapshot_own_frames(&mut self) -> FrameSnapshot {
        self.save_own_history();
        let withheld = Some(get_recorder(&mut self.node).copy_own_records()).filter(|records| !records.is_empty());
        self.agent.own_history.take_snapshot(withheld.map(|records| (records, get_row_state(&self.node))))
    }

    /// Returns `None` while a committed or overtaken change of this node has not been applied.
    pub(crate) fn snapshot_own_history(&mut self, version: Option<u64>) -> Option<OwnSnapshot> {
        let has_version = |version| self.node.has_own_version(version);
        let lacks_version =
            version.is_some_and(|version| !has_version(version) && !has_version(version.saturating_add(1)));
        self.node.has_applied_own_changes().then(|| OwnSnapshot {
            lacks_version,
            frames: self.snapshot_own_frames(),
            state: self.node.get_own_version_and_digest(),
        })
    }

    pub(crate) fn snapshot_history(&mut self) -> HistorySnapshot {
        let members =
            self.node.iter_member_names().map(|(id, node, region)| (id, (node.into(), region.into()))).collect();
        let (own_frames, recorder) = (self.snapshot_own_frames(), get_recorder(&mut self.node));
        HistorySnapshot {
            time_ms: recorder.get_time_ms(),
            own_frames,
            other_records: recorder.share_other_records(),
            members,
        }
    }
}
