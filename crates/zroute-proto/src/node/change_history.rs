//! The driver's access to the history of changes.

use super::Node;
use crate::data::change_history::ChangeRecorder;
use crate::data::label::NodeId;
use crate::data::store::Store;
use crate::log::LogSource;
use crate::log::change_history::{DerivedRecords, derive_records};
use crate::replicas::create_private_table;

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

    /// Returns the records of this node's own changes since the last call. While a change has overtaken one that is still
    /// to be applied, they are withheld, so that no later records have a lower version.
    pub fn take_own_records(&mut self) -> Option<Vec<u8>> {
        self.get_recorder_mut()?.has_own_records().then_some(())?;
        (!self.has_overtaken_changes()).then(|| self.get_recorder_mut()?.take_own_records())?
    }

    fn has_overtaken_changes(&self) -> bool {
        self.writer.has_overtaken_changes(self.replicas[self.env.own_index].replica.get_seen())
    }

    /// Returns whether this node has applied all its changes up to the highest committed or published one.
    pub fn has_applied_own_changes(&self) -> bool {
        let replica = &self.replicas[self.env.own_index].replica;
        !self.has_overtaken_changes() && replica.covers(&self.writer.add_unapplied_dots(replica.get_seen()))
    }

    /// Returns the highest version of this node that it has applied, and the digest of its rows.
    pub fn get_own_version_and_digest(&self) -> (u64, u64) {
        self.replicas[self.env.own_index].replica.get_version_and_digest()
    }

    /// Returns whether this node has the change with `version`. The loss of a disk can leave gaps below the highest.
    pub fn has_own_version(&self, version: u64) -> bool {
        self.replicas.has_own_version(&self.env, version)
    }

    /// Returns up to `max_bytes` of records of this node's last changes above `min_version`, as far as `log` has them.
    pub fn derive_own_records(
        &self,
        mut log: impl LogSource,
        min_version: u64,
        max_bytes: usize,
    ) -> Option<DerivedRecords> {
        let (env, replica) = (&self.env, &self.replicas[self.env.own_index].replica);
        if min_version >= replica.get_version_and_digest().0 {
            return None;
        }
        let recorder = ChangeRecorder::new(env.own_index, [max_bytes, 0], env.get_unix_time_ms(), false);
        derive_records(&mut log, replica, min_version, (Store::new(create_private_table(env).ok()?), recorder))
    }

    /// Iterates over the id, name and region of each member of the link map, also if it is removed or purged.
    pub fn iter_member_names(&self) -> impl Iterator<Item = (NodeId, &str, &str)> {
        self.replicas.iter().map(|member| {
            let record = &self.topology[member.index].record;
            (member.id, &*record.node, &*record.region)
        })
    }
}
