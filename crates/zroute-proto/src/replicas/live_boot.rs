//! The boot of an owner's running process, whose rows alone are routed.
//!
//! The link record names it. But records are ordered by their sequences, so that of an ended process can replace the live
//! one's until the owner supersedes it. A record also names the last writer that its process knew, which dates it.
//!
//! A process that has run while heartbeats still named the live boot follows no reboot. It is a **copy** if it has also started
//! later, and then exits once the two meet, so its record does not end the live boot's routes. Once the live boot's
//! record names it, neither do its changes.

use std::time::Duration;

use zroute_table::OwnerIndex;

use super::ReplicaStore;
use super::owner_state::{Confirmation, OwnerState};
use crate::durations::WITHDRAWAL_TIMEOUT;
use crate::environment::Environment;
use crate::identity::dots::DotSet;
use crate::identity::lineage::{Lineage, WriterRecord};
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::LinkRecord;

/// Time that a confirmed owner gets to supersede a record of another boot.
const SUPERSESSION_TIMEOUT: Duration = millis(1000);

/// The live boot stays for this long after its last heartbeat before a copy's record.
const COPY_TIMEOUT: Duration = WITHDRAWAL_TIMEOUT;

/// What the node knows of an owner's processes when a link record arrives.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct BootEvidence {
    /// The peer that has passed the record on counts its process as dead.
    pub is_reported_dead: bool,
    /// The record's process has superseded a later one since its previous record.
    pub has_met_copy: bool,
    /// The time of the last heartbeat that has named the live boot.
    pub live_boot_time: Option<Time>,
}

/// A link record's boot that the replica does not follow yet.
#[derive(Clone, Copy, Debug)]
pub(super) struct PendingBoot {
    boot_id: u64,
    incarnation: u64,
    due_at: Time,
    /// See [`BootEvidence::is_reported_dead`].
    is_reported_dead: bool,
}

/// Returns whether `dots` has a change by `last` or by one of its predecessors in that boot. A record alone shows no
/// reboot, since a copy of a live server announces one too.
fn has_change(lineage: &Lineage, last: &WriterRecord, dots: &DotSet) -> bool {
    std::iter::successors(Some(last), |writer| lineage.find_record(writer.parent?))
        .take_while(|writer| writer.boot_id == last.boot_id)
        .any(|writer| dots.get_writer_end(writer.id) > writer.start + 1)
}

impl OwnerState {
    /// Returns whether another boot than `boot_id` has created a writer that the link record's process did not know.
    pub(super) fn is_record_outdated(&self, boot_id: u64) -> bool {
        let lineage = self.replica.history.get_lineage();
        lineage.find_record(lineage.get_last_writer()).is_some_and(|last| {
            last.boot_id != boot_id && self.announced_writer.is_none_or(|id| id != last.id && lineage.contains(id))
        })
    }

    /// Returns whether the rows of the live boot may be those of an ended one, and only the owner's answer can tell.
    pub(super) fn has_unverified_boot(&self) -> bool {
        let (lineage, boot_id) = (self.replica.history.get_lineage(), self.replica.history.get_live_boot_id());
        // A reboot with an empty disk and a clock that is behind creates a writer that is not the last one.
        let is_of_other_boot = |id| lineage.find_record(id).is_some_and(|record| record.boot_id != boot_id);
        matches!(self.confirmation, Confirmation::Needed | Confirmation::Asking)
            && (self.pending_boot.is_some()
                || self.is_record_outdated(boot_id)
                || (lineage.is_forked() && lineage.iter_leaves().any(is_of_other_boot)))
    }

    /// Returns whether the process of `pending` evidently follows the one that has confirmed the replica.
    fn is_successor(&self, pending: &PendingBoot, now: Time) -> bool {
        let lineage = self.replica.history.get_lineage();
        // After the loss of a disk, the new boot's writer is concurrent with the last one.
        let mut leaves = lineage.iter_leaves().filter_map(|id| lineage.find_record(id));
        let has_written =
            leaves.any(|leaf| leaf.boot_id == pending.boot_id && has_change(lineage, leaf, self.replica.get_seen()));
        !pending.is_reported_dead
            && ((has_written && now >= self.contested_until)
                || (!self.is_established && !self.is_record_outdated(pending.boot_id)))
    }
}

impl ReplicaStore {
    /// Records the boot and the last writer of an owner's new link record.
    pub(super) fn observe_boot(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        record: &LinkRecord,
        BootEvidence { is_reported_dead, has_met_copy, live_boot_time }: BootEvidence,
    ) {
        let (member, &LinkRecord { boot_id, incarnation, .. }) = (&mut self.members[index], record);
        member.announced_writer = record.last_writer;
        if boot_id == member.replica.history.get_live_boot_id() {
            (member.pending_boot, member.live_incarnation) = (None, incarnation);
            if let Some(time) = live_boot_time.filter(|_| has_met_copy) {
                member.contested_until = time + COPY_TIMEOUT;
            }
            return;
        }
        let mut due_at = member.pending_boot.as_ref().map_or(env.now + SUPERSESSION_TIMEOUT, |pending| pending.due_at);
        let uptime = Duration::from_secs(record.uptime_s.into());
        if let Some(time) = live_boot_time.filter(|time| *time + uptime > env.now)
            && incarnation > member.live_incarnation
        {
            // If this node's clock has stopped, the heartbeat is older than it seems. So a change still shows a reboot.
            due_at = due_at.max(time + COPY_TIMEOUT);
        }
        member.pending_boot = Some(Box::new(PendingBoot { boot_id, incarnation, due_at, is_reported_dead }));
        let due_at = self.follow_pending_boot(env, index);
        env.timers.schedule(Timer::Liveness, due_at);
    }

    /// Hides a confirmed owner if the changes with `dots` show a reboot whose link record has not arrived.
    pub(super) fn detect_reboot(&mut self, env: &mut Environment, index: OwnerIndex, dots: &DotSet) {
        self.follow_pending_boot(env, index);
        let member = &self.members[index];
        let (history, lineage) = (&member.replica.history, member.replica.history.get_lineage());
        if index != env.own_index
            && member.confirmation == Confirmation::Confirmed
            && lineage.is_after_all_others(lineage.get_last_writer())
            && lineage.find_record(lineage.get_last_writer()).is_some_and(|last| has_change(lineage, last, dots))
            && env.now >= member.contested_until
            && member.is_record_outdated(history.get_live_boot_id())
        {
            self.require_confirmation(env, index, env.now);
        }
    }

    /// Makes the link record's boot the live one, unless the owner may still supersede that record. Returns when to try
    /// again. The rows are then hidden until a process of that boot has confirmed the replica.
    pub(crate) fn follow_pending_boot(&mut self, env: &mut Environment, index: OwnerIndex) -> Time {
        let member = &mut self.members[index];
        let Some(&pending) = member.pending_boot.as_deref() else { return NEVER };
        if member.confirmation == Confirmation::Confirmed
            && env.now < pending.due_at
            && !member.is_successor(&pending, env.now)
        {
            return pending.due_at;
        }
        (member.pending_boot, member.live_incarnation, member.contested_until) =
            (None, pending.incarnation, Time::ZERO);
        member.replica.history.set_live_boot_id(pending.boot_id);
        if member.is_alive() {
            self.mark_unconfirmed(index, env.now);
        }
        self.update_visibility(env, index);
        self.publish_history(env, index);
        NEVER
    }
}

#[cfg(test)]
mod tests {
    use zroute_table::OwnerVisibility;

    use crate::fixture::{BOOT_ID, Fixture, START, WRITER, create_coverage, create_head, create_writer_record};
    use crate::identity::dots::WriterId;
    use crate::identity::lineage::WriterRecord;

    #[test]
    fn change_of_a_later_boot_hides_a_confirmed_owner_before_its_link_record_arrives() {
        for (boot_id, expected) in [(BOOT_ID, OwnerVisibility::Routable), (BOOT_ID + 1, OwnerVisibility::Hidden)] {
            let mut fixture = Fixture::new();
            let index = fixture.add_peer();
            let Fixture { env, replicas, .. } = &mut fixture;
            replicas.mark_alive(env, index, START);
            replicas.accept_head(env, index, create_head(0), START);
            let (id, parent, added) = (WriterId(8), Some(WRITER), create_coverage(0));
            let record = WriterRecord { id, start: 2000, boot_id, parent, added, ..create_writer_record() };
            replicas.add_writers(env, index, &[record]);
            replicas.detect_reboot(env, index, &id.get_dots(2000..2001).into());
            assert_eq!(replicas[index].visibility.routes, OwnerVisibility::Routable);
            replicas.detect_reboot(env, index, &id.get_dots(2001..2002).into());
            let visibility = replicas[index].visibility;
            assert_eq!((visibility.routes, visibility.may_lack_rows), (expected, boot_id != BOOT_ID));
        }
    }

    #[test]
    fn change_of_a_later_boot_hides_a_confirmed_owner_although_a_writer_without_changes_follows() {
        let mut fixture = Fixture::new();
        let index = fixture.add_peer();
        let Fixture { env, replicas, .. } = &mut fixture;
        replicas.mark_alive(env, index, START);
        replicas.accept_head(env, index, create_head(0), START);
        let (id, parent, added, boot_id) = (WriterId(8), Some(WRITER), create_coverage(0), BOOT_ID + 1);
        let first = WriterRecord { id, start: 2000, boot_id, parent, added, ..create_writer_record() };
        let added = id.get_dots(2000..2002).into();
        let last = WriterRecord { id: WriterId(9), start: 3000, parent: Some(id), added, ..first.clone() };
        replicas.add_writers(env, index, &[first, last]);
        assert_eq!(replicas[index].visibility.routes, OwnerVisibility::Routable);
        replicas.detect_reboot(env, index, &id.get_dots(2000..2002).into());
        assert_eq!(replicas[index].visibility.routes, OwnerVisibility::Hidden);
    }
}
