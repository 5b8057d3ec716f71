//! The dispatch of what the driver asks for.

use std::net::SocketAddr;

use rand::SeedableRng;

use super::Node;
use crate::data::change_set::ChangeSet;
use crate::data::health::CheckFailure;
use crate::data::label::NodeId;
use crate::data::write_mark::UnknownVersion;
use crate::event::{DiskError, Event, WaitId, WriteError, WriteId, WriteRequest};
use crate::lifecycle::Lifecycle;
use crate::propagation::WaitRequest;
use crate::timers::Time;
use crate::topology::{RecordInterner, Topology};
use crate::wire::Phase;
use crate::writer::{CheckUpdate, HealthAges, LocalWriter};

/// Why a member was not removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RemoveError {
    /// No member has the name.
    #[error("no member has that name")]
    Unknown,
    /// No node can delete a live owner's rows.
    #[error("the member is alive; stop its agent first")]
    Alive,
}

impl Node {
    /// Submits a write. [`Event::WriteDone`] reports its outcome. Writes take effect in the order submitted.
    pub fn submit_write(&mut self, now: Time, id: WriteId, request: impl Into<WriteRequest>) {
        self.observe_time(now);
        if self.leave_write.is_some() {
            return self.env.events.push_back(Event::WriteDone { id, result: Err(WriteError::NotReady) });
        }
        self.with_writer(|writer, cx| writer.submit_write(cx, id, request));
    }

    /// Reports the hypervisor's counter of restores, if the host has one. The driver reads it before each [`Self::advance`],
    /// after the writes for that call have arrived. `draw_seed` must not depend on the process's memory.
    ///
    /// Returns whether the counter has changed.
    pub fn observe_vm_generation(&mut self, now: Time, generation: u64, draw_seed: impl FnOnce() -> u64) -> bool {
        if self.replicas.get_table_writers().vm_generation == generation {
            return false;
        }
        self.observe_time(now);
        self.replicas.get_table_writers_mut().vm_generation = generation;
        self.env.rng = SeedableRng::seed_from_u64(draw_seed());
        self.with_writer(LocalWriter::handle_restore);
        if self.get_state().get_phase() != Phase::Joining {
            tracing::warn!(generation, "this virtual machine was restored from a snapshot");
            self.with_topology(Topology::renew_incarnation);
            if self.topology.count_members() > 1 {
                self.handle_long_pause(Lifecycle::handle_long_suspension);
            }
        }
        true
    }

    /// Starts to wait until every member's lookups show this node's changes up to a version, and its drain state.
    ///
    /// [`Event::WaitDone`] reports the outcome.
    pub fn start_wait(&mut self, now: Time, id: WaitId, request: WaitRequest) -> Result<(), UnknownVersion> {
        self.observe_time(now);
        self.with_propagation(|propagation, cx| propagation.start_wait(cx, id, request))
    }

    /// Ends a wait of [`Self::start_wait`] without an event, unless it has ended already.
    pub fn cancel_wait(&mut self, id: WaitId) {
        self.with_propagation(|propagation, cx| propagation.cancel_wait(cx, id));
    }

    /// Renews the leases of the running instances in `changes`, and keeps renewing them until `token` is dropped.
    ///
    /// The driver calls it before it submits or refuses a write, and holds `token` while the client waits for the reply.
    pub fn renew_leases(&mut self, now: Time, changes: ChangeSet, token: std::sync::Weak<()>) {
        self.observe_time(now);
        self.with_writer(|writer, cx| writer.renew_leases(cx, changes, token));
    }

    /// Until `checks` is dropped, a write that would leave one of its rows waiting for the first check stores a pass.
    pub fn add_passed_checks(&mut self, checks: std::sync::Weak<crate::PassedChecks>) {
        self.writer.add_passed_checks(checks);
    }

    /// Announces a write whose rows are still unknown. No lease that is running now ends until `token` is dropped.
    pub fn expect_write(&mut self, now: Time, token: std::sync::Weak<()>) {
        self.observe_time(now);
        self.with_writer(|writer, cx| writer.expect_write(cx, token));
    }

    /// Reports the outcome of the outstanding [`Event::WriteLog`].
    pub fn handle_log_result(&mut self, now: Time, result: Result<(), DiskError>) {
        self.observe_time(now);
        self.with_writer(|writer, cx| writer.handle_log_result(cx, result));
        self.dispatch_events();
    }

    /// Returns whether the table or a peer has had changes of this node that the log of its start lacked.
    pub fn is_log_behind(&self) -> bool {
        self.writer.is_disk_behind()
    }

    /// Replaces the log, of which the driver has found that it no longer holds the committed rows.
    pub fn require_log_rewrite(&mut self) {
        self.with_writer(crate::writer::LocalWriter::require_log_rewrite);
    }

    /// Returns whether `owner` is this node, and its rows cannot be read because the table has had no space for their changes.
    pub fn is_overflow_blocked(&self, owner: NodeId) -> bool {
        owner == self.env.id && self.replicas.is_overflow_blocked()
    }

    /// Returns the checks to start and to stop, in order.
    pub fn take_check_updates(&mut self) -> Vec<CheckUpdate> {
        self.writer.take_check_updates()
    }

    /// Hands over the last [`Self::export_health_ages`] of an earlier process. It must precede the first [`Self::advance`].
    pub fn restore_health_ages(&mut self, ages: HealthAges) {
        self.writer.restore_health_ages(ages);
    }

    /// Returns whether a renewal that the log has not stored has lowered an age of the last [`Self::export_health_ages`].
    pub fn are_health_ages_outdated(&self) -> bool {
        self.writer.are_health_ages_outdated()
    }

    /// Returns the ages to save, or `None` until the node has read its rows.
    pub fn export_health_ages(&mut self) -> Option<HealthAges> {
        self.writer.export_health_ages()
    }

    /// Reports that the first check of a passing [`CheckTask`](crate::CheckTask) begins.
    pub fn handle_check_start(&mut self, now: Time, id: &str, generation: u64) {
        self.observe_time(now);
        self.with_writer(|writer, cx| writer.handle_check_start(cx, id, generation));
    }

    /// Reports that a check for which [`Self::handle_check_start`] was called has given up its connection.
    pub fn handle_check_preemption(&mut self, now: Time, id: &str, generation: u64) {
        self.observe_time(now);
        self.with_writer(|writer, cx| writer.handle_check_preemption(cx, id, generation));
    }

    /// Reports the first result of a passing [`CheckTask`](crate::CheckTask), or a change. `None` means that it passes.
    pub fn handle_check_result(&mut self, now: Time, id: &str, generation: u64, failure: Option<CheckFailure>) {
        self.observe_time(now);
        self.with_writer(|writer, cx| writer.handle_check_result(cx, id, generation, failure));
    }

    /// Treats those of `nodes` as muted that have no mute entry, until this node's own name has one. The driver writes
    /// that last, when it has imported what an earlier release had stored. It must precede the first [`Self::advance`].
    pub fn set_imported_mutes(&mut self, nodes: Vec<String>) {
        self.replicas.set_imported_mutes(&mut self.env, nodes);
        self.dispatch_events();
    }

    /// Replaces the seed addresses, for example after their names were resolved again.
    pub fn set_seeds(&mut self, seeds: Vec<SocketAddr>, has_unresolved_seeds: bool) {
        (self.env.config.seeds, self.env.config.has_unresolved_seeds) = (seeds, has_unresolved_seeds);
    }

    /// Returns the seed addresses apart from this node's own.
    pub fn iter_seeds(&self) -> impl Iterator<Item = SocketAddr> {
        self.env.config.iter_other_seeds()
    }

    /// Lets the nodes of one process, as in a large simulation, share the memory of their link maps.
    pub fn set_record_interner(&mut self, interner: RecordInterner) {
        self.topology.set_record_interner(interner);
    }

    /// Sets the text that this node returns in [`SurveyReport::description`](crate::wire::SurveyReport::description).
    pub fn set_description(&mut self, description: String) {
        self.sync.set_description(description);
    }

    /// Reports that the agent at `address` has no protocol version in common with this one.
    pub fn record_incompatible_peer(&mut self, now: Time, address: SocketAddr) {
        self.sync.record_incompatible_peer(now, address);
    }

    /// Asks every live member, this node included, to compare its table with this node's. Returns the survey's id.
    ///
    /// Answers arrive as [`Event::SurveyAnswer`] after about two seconds. A closed connection can lose a query or an
    /// answer; see [`Self::repeat_survey`].
    pub fn start_survey(&mut self, now: Time) -> u64 {
        let survey = self.sync.allocate_survey_id();
        let nodes = self.replicas.iter().filter(|member| member.is_alive()).map(|member| member.id).collect();
        self.repeat_survey(now, survey, nodes);
        survey
    }

    /// Sends the query of `survey` to `nodes`, with this node's current versions. A node answers each query that it gets.
    pub fn repeat_survey(&mut self, now: Time, survey: u64, nodes: Vec<NodeId>) {
        self.observe_time(now);
        self.with_sync(|sync, cx| sync.send_survey(cx, survey, nodes));
    }

    /// Ends a dead member's retention period on every node. The member rejoins as usual if its agent runs again.
    pub fn remove_member(&mut self, now: Time, node: &str) -> Result<(), RemoveError> {
        self.observe_time(now);
        let index = self.topology.get_index(NodeId::from_name(node)).ok_or(RemoveError::Unknown)?;
        self.detector.get_death(index).ok_or(RemoveError::Alive)?;
        self.issue_removal(index);
        self.update_topology();
        self.dispatch_events();
        Ok(())
    }
}
