//! The verification of the rows that a start without a table inherits. It can outlast the start.

use super::{MemberView, Node};
use crate::sync::Synchronizer;
use crate::wire::Phase;
use crate::writer::{DiskVerification, LocalWriter};

impl Node {
    pub(super) fn establish_writer(&mut self) {
        let verification = self.get_disk_verification();
        self.with_writer(|writer, cx| {
            writer.mark_unverified_rows(cx, verification);
            writer.establish(cx);
        });
        // A member that has not answered may hold changes of which no file has a trace.
        if verification == DiskVerification::Pending && self.lifecycle.has_lost_disk() {
            self.replicas.get_recorder_mut().iter_mut().for_each(|recorder| recorder.record_own_gap(self.env.id));
        }
    }

    /// Asks the members that have not answered, and routes the inherited rows once the disk is verified.
    pub(super) fn verify_inherited_rows(&mut self) {
        if self.get_state().get_phase() != Phase::Joining
            && LocalWriter::has_unverified_changes(&self.replicas, &self.env)
        {
            self.with_sync(Synchronizer::ask_all_holders);
            let verification = self.get_disk_verification();
            self.with_writer(|writer, cx| writer.verify_rows(cx, verification));
        }
    }

    /// Returns a member whose answer the inherited rows wait for.
    pub(super) fn find_silent_holder(&self) -> Option<MemberView<'_>> {
        LocalWriter::has_unverified_changes(&self.replicas, &self.env).then_some(())?;
        self.get_member(self.sync.find_silent_holder(&self.replicas, &self.env)?)
    }

    fn get_disk_verification(&mut self) -> DiskVerification {
        let (is_disk_behind, answer_count) =
            (self.writer.is_disk_behind(), self.sync.count_holder_answers(&self.replicas));
        if self.sync.find_silent_holder(&self.replicas, &self.env).is_none()
            && self.with_lifecycle(|lifecycle, cx| lifecycle.knows_all_members(cx))
        {
            DiskVerification::Complete
        } else if self.with_lifecycle(|lifecycle, cx| lifecycle.has_last_run(cx, is_disk_behind, answer_count)) {
            DiskVerification::HasLastRun
        } else {
            DiskVerification::Pending
        }
    }
}
