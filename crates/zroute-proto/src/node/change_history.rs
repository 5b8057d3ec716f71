//! The driver's access to the history of changes.

use super::Node;
use crate::data::change_history::ChangeRecorder;
use crate::data::label::NodeId;
use crate::log::LogSource;
use crate::log::change_history::{MAX_DERIVED_COUNT, derive_records};

impl Node {
    /// Starts to record changes: up to `own_bytes` of this node's until they are taken, and `other_bytes` of the others'.
    pub fn enable_history(&mut self, own_bytes: usize, other_bytes: usize) {
        let (own_index, time_ms) = (self.env.own_index, self.env.get_unix_time_ms());
        let has_earlier_changes =
            self.replicas.iter().any(|member| member.index != own_index && !member.replica.get_seen().is_empty());
        let recorder = ChangeRecorder::new(own_index, [own_bytes, other_bytes], time_ms, has_earlier_changes);
        *self.replicas.get_recorder_mut() = Some(recorder.into());
    }

    /// Returns `None` before [`Self::enable_history`].
    pub fn get_recorder_mut(&mut self) -> Option<&mut ChangeRecorder> {
        self.replicas.get_recorder_mut().as_deref_mut()
    }

    /// Returns the highest version of this node that it has applied, and the digest of its rows.
    pub fn get_own_version_and_digest(&self) -> (u64, u64) {
        self.replicas[self.env.own_index].replica.get_version_and_digest()
    }

    /// Returns the records of this node's changes since `start`, an earlier [`Self::get_own_version_and_digest`], if `log`
    /// has all of them.
    pub fn derive_own_records(&self, mut log: impl LogSource, start: (u64, u64)) -> Option<Vec<u8>> {
        let (env, end) = (&self.env, self.get_own_version_and_digest());
        // The log does not say which rows a removal has hidden.
        let is_derivable = start.0 < end.0
            && self.replicas[env.own_index].replica.history.get_removal().is_none()
            && self.replicas.get_own_table(env).get_row_count(env.own_index) <= MAX_DERIVED_COUNT;
        is_derivable.then(|| derive_records(&mut log, env.id, [start, end], env.get_unix_time_ms()))?
    }

    /// Iterates over the id, name and region of each member of the link map, also if it is removed or purged.
    pub fn iter_member_names(&self) -> impl Iterator<Item = (NodeId, &str, &str)> {
        self.replicas.iter().map(|member| {
            let record = &self.topology[member.index].record;
            (member.id, &*record.node, &*record.region)
        })
    }
}
