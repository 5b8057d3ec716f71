//! The repair of replicas that have the same dots and differ.
//!
//! If one has dropped an entry or a tombstone that the other holds, a merge ends that. If the owner has
//! [reused dots](crate::data::forks), only the owner can, so it is told as well.

use std::time::Duration;

use zroute_table::OwnerIndex;

use super::{Context, Synchronizer};
use crate::data::label::NodeId;
use crate::data::page::PageRequest;
use crate::data::snapshot::Snapshot;
use crate::rejection::RejectionReason;
use crate::timers::{Time, millis};
use crate::wire::Payload;

/// Least time between two repairs, since each scans an owner's rows.
const REPAIR_INTERVAL: Duration = millis(500);

#[derive(Debug)]
pub(super) struct Repair {
    owner: NodeId,
    neighbor: NodeId,
    requested_at: Time,
}

impl Synchronizer {
    /// Asks `neighbor` for its state of an owner. `has_other_rows` tells whether their digests differ.
    pub(super) fn start_repair(
        &mut self,
        cx: &mut Context<'_>,
        index: OwnerIndex,
        neighbor: NodeId,
        has_other_rows: bool,
    ) {
        if self.repair.as_ref().is_some_and(|repair| cx.env.now < repair.requested_at + REPAIR_INTERVAL) {
            return;
        }
        let owner = cx.replicas[index].id;
        self.repair = Some(Repair { owner, neighbor, requested_at: cx.env.now });
        if has_other_rows {
            cx.env.counters.digest_mismatches += 1;
            let error =
                RejectionReason::DigestMismatch.with_detail("a neighbor has the same versions and different rows");
            cx.env.reject(Some(owner), error, &[]);
            cx.replicas.verify_entries(cx.env, index);
            self.drain_replica_events(cx);
        }
        // The register hash of a forked history covers tombstones, which only the owner's query for all rows returns.
        if has_other_rows || cx.replicas[index].replica.history.get_lineage().is_forked() {
            self.send_routed(cx, &[owner], Payload::Diverged);
        }
        // A merge would drop the entries from which the owner learns what each run has written.
        if has_other_rows && neighbor == owner {
            return;
        }
        let seen = cx.replicas[index].replica.get_seen().clone();
        self.send_routed(cx, &[neighbor], Payload::SnapshotQuery(owner, seen, PageRequest::default()));
    }

    /// Handles a validated last reply with another owner's rows.
    pub(crate) fn handle_repair_reply(&mut self, cx: &mut Context<'_>, source: NodeId, snapshot: &Snapshot) {
        let is_requested =
            self.repair.as_ref().is_some_and(|repair| (repair.owner, repair.neighbor) == (snapshot.owner, source));
        if let Some(member) = cx.get_owner(snapshot.owner).filter(|member| is_requested && member.can_serve())
            && cx.replicas.get_transfer(member.index).is_none()
        {
            cx.replicas.merge_valid_snapshot(cx.env, member.index, snapshot);
            self.drain_replica_events(cx);
        }
    }
}
