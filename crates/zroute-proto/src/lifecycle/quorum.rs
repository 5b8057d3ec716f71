//! The members that a start without a table must reach before it gives a fresh answer.
//!
//! A part of the fleet that has restarted alone does not know who is alive, so no timeout replaces a quorum. The start
//! accepts writes and serves stale answers while it waits.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Context, FLEET_TIMEOUT, Lifecycle, LifecycleEvent, Origin};
use crate::data::label::NodeId;
use crate::replicas::{OwnerState, ReplicaStore};
use crate::state::LifecycleState;
use crate::timers::millis;
use crate::topology::Topology;
use crate::wire::{Phase, StoredFleet};

/// Time after its name check in which a node finds the paths to the members that run, and asks their hubs.
const MAJORITY_WAIT: Duration = millis(3000);

#[derive(Debug, Default)]
pub(super) struct Quorum {
    /// The start has had a quorum, or needs none because it may start alone.
    is_passed: bool,
    /// Members that were not purged at the last run, or 0 for an empty disk.
    stored_member_count: usize,
    /// That count of each starting peer that has answered, apart from those with an earlier disk.
    reported_member_counts: BTreeMap<NodeId, usize>,
    /// A ready member, or a starting peer with a later disk, knows the membership better than this node's disk.
    has_later_membership_source: bool,
}

impl Quorum {
    pub(super) fn new(stored_member_count: usize) -> Self {
        Self { stored_member_count, ..Self::default() }
    }

    pub(super) fn has_stored_peers(&self) -> bool {
        self.stored_member_count > 1
    }

    /// Records how the wait for the fleet has ended.
    pub(super) fn record_outcome(&mut self, is_passed: bool, has_running_fleet: bool) {
        self.is_passed = is_passed;
        self.has_later_membership_source |= has_running_fleet;
    }
}

impl Lifecycle {
    /// Returns whether the start still waits for [`Self::has_quorum`].
    pub(crate) fn needs_quorum(&self, replicas: &ReplicaStore) -> bool {
        self.has_lost_table()
            && !self.quorum.is_passed
            && self.is_restart(replicas)
            && self.state.get_phase() != Phase::Ready
    }

    /// Returns whether the start has its original disk, and no row that it could route without a new write.
    pub(super) fn is_reboot(&self, cx: &Context<'_>) -> bool {
        let (process, own) = (cx.replicas.get_process_stamp(), &cx.replicas[cx.env.own_index]);
        self.origin == Origin::OriginalDisk && !own.replica.history.has_live_changes_of_other_table(process.table_id)
    }

    /// Takes the step from [`LifecycleState::Recovering`] to [`LifecycleState::AwaitingQuorum`] if it is due. No live member
    /// may be known to be ahead of the disk.
    pub(crate) fn postpone_quorum(&mut self, cx: &mut Context<'_>) -> Vec<LifecycleEvent> {
        // With a quorum, only the holders' answers are missing. Going on without those would unroute the inherited rows.
        if cx.get_run_time() < FLEET_TIMEOUT.max(self.joined_at + MAJORITY_WAIT)
            || !(self.is_reboot(cx) || (self.needs_quorum(cx.replicas) && !(self.has_fleet(cx) && self.has_quorum(cx))))
        {
            return Vec::new();
        }
        self.state = LifecycleState::AwaitingQuorum;
        // The table of a process that has waited likewise has no fresh route to keep.
        cx.replicas.unfreeze_visibility(cx.env);
        vec![LifecycleEvent::Established, LifecycleEvent::Published]
    }

    /// Returns whether the start has routable rows only from its original disk. A snapshot of that disk looks the same, so
    /// over half of the members must answer that they hold no later change.
    pub(crate) fn needs_majority(&self, cx: &Context<'_>) -> bool {
        self.origin == Origin::OriginalDisk && !self.is_reboot(cx)
    }

    /// Returns whether the start may take it that it has all changes of the previous process. `answer_count` peers have
    /// answered that they hold no others.
    pub(crate) fn has_last_run(&self, cx: &Context<'_>, is_disk_behind: bool, answer_count: usize) -> bool {
        match self.origin {
            Origin::Table => true,
            Origin::OriginalDisk => {
                !is_disk_behind
                    && !self.needs_quorum(cx.replicas)
                    && (self.is_reboot(cx) || 2 * (1 + answer_count) > self.count_expected_members(cx.replicas))
            }
            Origin::RestoredDisk | Origin::EmptyDisk => false,
        }
    }

    /// Returns whether an earlier process of this name has run on a disk that is lost.
    pub(crate) fn has_lost_disk(&self) -> bool {
        self.origin == Origin::RestoredDisk || (self.origin == Origin::EmptyDisk && self.has_predecessor)
    }

    /// Returns whether the link map has all members, the dead ones included.
    pub(crate) fn knows_all_members(&self, cx: &Context<'_>) -> bool {
        let listed_count = cx.replicas.iter().filter(|member| member.is_listed()).count();
        if self.awaits_stored_members(cx, listed_count) {
            return false;
        }
        if self.state.get_phase() == Phase::Ready {
            return self.state.is_fresh();
        }
        (!self.needs_quorum(cx.replicas) || self.has_quorum(cx))
            && listed_count >= self.count_expected_members(cx.replicas)
    }

    /// Returns whether a peer's disk has more than `listed_count` members, which that peer floods at the end of its start.
    fn awaits_stored_members(&self, cx: &Context<'_>, listed_count: usize) -> bool {
        let is_starting = |index| {
            let record = &cx.topology[index].record;
            cx.replicas[index].is_listed() && (!record.is_ready || record.is_provisional)
        };
        let mut counts = self.quorum.reported_member_counts.iter();
        counts.any(|(peer, count)| *count > listed_count && cx.topology.get_index(*peer).is_some_and(is_starting))
    }

    /// Records whether any holder has had versions of an earlier process.
    pub(crate) fn observe_holders(&mut self, is_disk_behind: bool) {
        self.has_predecessor |= is_disk_behind;
    }

    /// Returns what this node's disk says of the fleet and of `peer`, or `None` once the node is ready.
    pub(crate) fn get_stored_fleet(&self, topology: &Topology, own_id: NodeId, peer: NodeId) -> Option<StoredFleet> {
        (self.state.get_phase() != Phase::Ready).then(|| StoredFleet {
            member_count: self.quorum.stored_member_count,
            own_sequence: topology.get_stored_sequence(own_id),
            peer_sequence: topology.get_stored_sequence(peer),
        })
    }

    /// Records the [`Self::get_stored_fleet`] that `peer` has `reported`.
    pub(crate) fn observe_stored_fleet(&mut self, cx: &Context<'_>, peer: NodeId, reported: StoredFleet) {
        let Some(own) = self.get_stored_fleet(cx.topology, cx.env.id, peer) else {
            // The verification of inherited rows can outlast the start.
            self.quorum.reported_member_counts.insert(peer, reported.member_count);
            return;
        };
        // Where all peers in reach have rebooted, only their disks show that an empty one has had an earlier run.
        self.has_predecessor |= self.state == LifecycleState::Recovering && reported.peer_sequence > 0;
        // A disk is earlier than another if it lacks a link record that the other's node had issued.
        let is_earlier = match reported.peer_sequence {
            // It predates this node's join, unless `peer` has run on after this node's last save and has forgotten it.
            0 => (1..=own.peer_sequence).contains(&reported.own_sequence),
            sequence => sequence < own.own_sequence,
        };
        if !is_earlier {
            let count = self.quorum.reported_member_counts.entry(peer).or_default();
            *count = reported.member_count.max(*count);
            self.quorum.has_later_membership_source |= (1..reported.own_sequence).contains(&own.peer_sequence);
        }
    }

    /// Returns whether every peer that may be alive has answered during its own start. One that is ready since then, as by
    /// `bootstrap`, knows no more of the membership than those disks.
    pub(super) fn has_seen_all_peers_start(&self, cx: &Context<'_>) -> bool {
        let mut peers = cx.replicas.iter().filter(|member| member.id != cx.env.id && member.may_be_alive());
        let counts = &self.quorum.reported_member_counts;
        !self.awaits_entries && !counts.is_empty() && peers.all(|peer| counts.contains_key(&peer.id))
    }

    /// Returns whether the start has found no later source for the membership than this node's disk: neither a member
    /// that was ready before it nor a starting peer with a later disk.
    pub(crate) fn has_latest_membership(&self) -> bool {
        !self.quorum.has_later_membership_source
    }

    /// Returns the number of members of which a start without a table must reach over half.
    pub(crate) fn count_expected_members(&self, replicas: &ReplicaStore) -> usize {
        let stored_count = if self.has_established_map() {
            0
        } else {
            self.quorum.reported_member_counts.values().copied().fold(self.quorum.stored_member_count, usize::max)
        };
        replicas.iter().filter(|member| member.is_listed()).count().max(stored_count)
    }

    /// Returns whether the link map is that of an established neighbor, and so reflects all removals.
    fn has_established_map(&self) -> bool {
        self.best_neighbor_phase > Some(Phase::Joining) && !self.awaits_entries
    }

    /// Returns whether this node reaches over half of the members, itself included.
    fn has_fleet_majority(&self, cx: &Context<'_>) -> bool {
        let is_connected =
            |member: &&OwnerState| member.is_alive() && cx.topology.get_graph().has_working_path(member.index);
        let is_index_connected = |index| is_connected(&&cx.replicas[index]);
        // In a cold start, new servers do not stand in for the stored members.
        2 * cx.replicas.iter().filter(is_connected).count() > self.count_expected_members(cx.replicas)
            && (self.has_established_map() || cx.topology.has_stored_majority(is_index_connected))
    }

    /// Returns whether the members that this node reaches know who is alive.
    pub(super) fn has_quorum(&self, cx: &Context<'_>) -> bool {
        // A ready neighbor knows which members are alive, however many have left. It verifies no inherited row.
        let min_run_time = if self.needs_majority(cx) { FLEET_TIMEOUT } else { Duration::ZERO };
        let has_ready_neighbor = self.best_neighbor_phase == Some(Phase::Ready)
            && cx.get_run_time() >= min_run_time.max(self.joined_at + MAJORITY_WAIT);
        has_ready_neighbor || self.has_fleet_majority(cx)
    }
}
