//! Repair of a corrupted replica from its owner's rows, one page at a time.

use std::time::Duration;

use zroute_table::OwnerIndex;

use super::{Context, Synchronizer};
use crate::data::label::NodeId;
use crate::data::page::{PageReply, Transfer};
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

impl Synchronizer {
    /// Asks the owner for all its rows, after a neighbor with the same versions has shown another digest.
    pub(super) fn repair_corruption(&mut self, cx: &mut Context<'_>, index: OwnerIndex) {
        if self.repair.as_ref().is_some_and(|repair| cx.env.now < repair.requested_at + REPAIR_INTERVAL) {
            return;
        }
        let owner = cx.replicas[index].id;
        cx.env.counters.digest_mismatches += 1;
        let error = RejectionReason::DigestMismatch.with_detail("a neighbor has the same versions and different rows");
        cx.env.reject(Some(owner), error, &[]);
        let stalled = self.repair.take().filter(|repair| repair.owner == owner);
        self.request_repair_page(cx, owner, stalled.map(|repair| repair.transfer).unwrap_or_default());
    }

    fn request_repair_page(&mut self, cx: &mut Context<'_>, owner: NodeId, mut transfer: Transfer) {
        self.send_routed(cx, &[owner], Payload::SnapshotQuery(owner, transfer.request_page(cx.env.now)));
        self.repair = Some(Repair { owner, requested_at: cx.env.now, transfer });
    }

    /// Handles a validated reply with another owner's rows.
    pub(crate) fn handle_repair_reply(&mut self, cx: &mut Context<'_>, source: NodeId, reply: &PageReply) {
        let snapshot = reply.get_snapshot();
        let is_requested =
            source == snapshot.owner && self.repair.as_ref().is_some_and(|repair| repair.owner == source);
        let Some(member) = cx.get_owner(source).filter(|member| is_requested && member.can_serve()) else { return };
        let (index, replica) = (member.index, &member.replica);
        let is_current = replica.epoch == snapshot.epoch && snapshot.versions.is_superset(&replica.versions);
        if !is_current || member.staged_bytes > 0 || member.quarantined.is_some() {
            return;
        }
        let Some(mut transfer) = self.repair.as_mut().map(|repair| std::mem::take(&mut repair.transfer)) else {
            return;
        };
        match reply {
            PageReply::Page(page) => {
                // Entries that the replica has not seen come again with the last reply, which records their versions.
                let compared = page.covered.difference(&page.covered.difference(&replica.versions));
                if cx.replicas.repair_page(cx.env, index, snapshot, &compared)
                    && transfer.record_page(cx.env.now, &compared)
                {
                    self.request_repair_page(cx, source, transfer);
                }
            }
            PageReply::Last(snapshot) => cx.replicas.finish_repair(cx.env, index, snapshot),
        }
    }
}
