//! The driver's calls for the checkpoint of other owners' replicas.

use std::time::Duration;

use super::Node;
use crate::checkpoint::{CheckpointWrite, Frame};
use crate::timers::{Time, Timer};

/// While live input is about to be discarded, the checkpoint advances only at this interval.
const YIELDING_INTERVAL: Duration = Duration::from_secs(1);

impl Node {
    /// Returns whether the table lacks replicas that the checkpoint may have. Otherwise the driver need not read that.
    /// If it still does after [`Self::start_checkpoint`], the table could not grow, and the driver must keep those files.
    pub fn needs_checkpoint(&self) -> bool {
        self.replicas.needs_checkpoint()
    }

    /// Restores the replicas in `frames`, and emits [`crate::Event::WriteCheckpoint`] from now on. A driver that keeps a
    /// checkpoint calls it directly after [`Self::new`].
    ///
    /// `is_original_disk` tells that the data directory is not known to be a copy.
    pub fn start_checkpoint(&mut self, frames: impl Iterator<Item = Frame>, is_original_disk: bool) {
        self.replicas.start_checkpoint(&mut self.env, frames, is_original_disk);
        self.replicas.delete_detached_replicas(|owner, _| self.topology.is_name_purged(owner));
        self.replicas.get_table().iter_regions().for_each(|(region, name)| self.topology.add_region(region, name));
    }

    /// Handles the end of the outstanding [`crate::Event::WriteCheckpoint`].
    pub fn handle_checkpoint_result(&mut self, now: Time, is_written: bool) {
        self.observe_time(now);
        self.replicas.handle_checkpoint_result(&mut self.env, is_written);
    }

    /// Writes the checkpoint again, of which another program has deleted the newest file.
    pub fn handle_checkpoint_loss(&mut self) {
        self.replicas.handle_checkpoint_loss(&mut self.env);
    }

    /// Returns the last write of a clean shutdown, which follows the outstanding one. The node must not run afterwards.
    pub fn finish_checkpoint(&mut self) -> Option<CheckpointWrite> {
        self.replicas.finish_checkpoint(&self.env)
    }

    pub(super) fn advance_checkpoint(&mut self) {
        self.env.timers.schedule(Timer::Checkpoint, self.replicas.get_checkpoint_slice_time());
        let is_yielding = self.links.is_input_late()
            && self.env.now < self.env.timers.get_last_run_time(Timer::Checkpoint) + YIELDING_INTERVAL;
        if is_yielding || !self.env.timers.take_due(Timer::Checkpoint, self.env.now) {
            return;
        }
        let is_fresh = self.get_state().is_fresh();
        let expiry_time = self.replicas.expire_detached_replicas(&mut self.env, is_fresh);
        let deadline = self.replicas.advance_checkpoint(&mut self.env);
        self.env.timers.schedule(Timer::Checkpoint, deadline.min(expiry_time));
    }
}
