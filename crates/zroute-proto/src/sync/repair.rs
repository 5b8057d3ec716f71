//! Repair of a corrupted replica from its owner's rows, one page at a time.

use std::time::Duration;

use zroute_table::OwnerIndex;

use crate::data::label::NodeId;
use crate::data::page::{PageReply, Transfer};
use crate::node::Node;
use crate::rejection::RejectionReason;
use crate::timers::{Time, millis};
use crate::wire::Payload;

/// Least time between two repairs, since each transfers all of an owner's rows. A stalled one resumes after it.
const REPAIR_INTERVAL: Duration = millis(2000);

#[derive(Debug)]
pub(super) struct Repair {
    owner: NodeId,
    requested_at: Time,
    /// The versions whose rows have been compared. It stages nothing.
    transfer: Transfer,
}

impl Node {
    /// Asks the owner for all its rows, after a neighbor with the same versions has shown another digest.
    pub(super) fn repair_corruption(&mut self, index: OwnerIndex) {
        if self.sync.repair.as_ref().is_some_and(|repair| self.now < repair.requested_at + REPAIR_INTERVAL) {
            return;
        }
        let owner = self.members[index].id;
        self.counters.digest_mismatches += 1;
        let error = RejectionReason::DigestMismatch.with_detail("a neighbor has the same versions and different rows");
        self.reject(Some(owner), error, &[]);
        let stalled = self.sync.repair.take().filter(|repair| repair.owner == owner);
        self.request_repair_page(owner, stalled.map(|repair| repair.transfer).unwrap_or_default());
    }

    fn request_repair_page(&mut self, owner: NodeId, mut transfer: Transfer) {
        self.send_routed(&[owner], Payload::SnapshotQuery(owner, transfer.request_page(self.now)));
        self.sync.repair = Some(Repair { owner, requested_at: self.now, transfer });
    }

    /// Handles a validated reply with another owner's rows.
    pub(super) fn handle_repair_reply(&mut self, source: NodeId, reply: &PageReply) {
        let snapshot = reply.get_snapshot();
        let is_requested =
            source == snapshot.owner && self.sync.repair.as_ref().is_some_and(|repair| repair.owner == source);
        let Some(member) = self.members.get(source).filter(|member| is_requested && member.can_serve()) else { return };
        let (index, replica) = (member.index, &member.replica);
        let is_current = replica.epoch == snapshot.epoch && snapshot.versions.is_superset(&replica.versions);
        if !is_current || member.staged_bytes > 0 || member.quarantined.is_some() {
            return;
        }
        let Some(mut transfer) = self.sync.repair.as_mut().map(|repair| std::mem::take(&mut repair.transfer)) else {
            return;
        };
        match reply {
            PageReply::Page(page) => {
                // Entries that the replica has not seen come again with the last reply, which records their versions.
                let compared = page.covered.difference(&page.covered.difference(&replica.versions));
                if self.store.table.reserve(snapshot.sent.count_versions() as usize, snapshot.entries.len()).is_ok() {
                    self.members[index].replica.overwrite_entries(&mut self.store, snapshot, &compared);
                    self.store.table.commit();
                    self.report_applied(index, []);
                    if transfer.record_page(self.now, &compared) {
                        self.request_repair_page(source, transfer);
                    }
                }
            }
            PageReply::Last(snapshot) => {
                let new_versions = snapshot.versions.difference(&replica.versions);
                if replica.has_seen_omitted_entries(snapshot, &Default::default())
                    && self.admit_snapshot(index, snapshot, &Transfer::default())
                {
                    self.members[index].replica.overwrite(&mut self.store, snapshot);
                    self.store.table.commit();
                    self.report_applied(index, new_versions.get_ranges().iter().cloned());
                    self.finish_merge(index);
                }
            }
        }
    }
}
