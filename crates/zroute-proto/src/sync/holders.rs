//! The check, before a start's first epoch, that no peer holds changes of this node which its disk lacks.
//!
//! One neighbor's word is not enough, since it may just have returned from a cut or a pause. So the node asks its
//! neighbors and the hubs of every region, through which all changes pass. If any of them knows of versions that the
//! disk lacks, it asks every member. A node that continues from the table of a process which had all its rows asks
//! nobody. Nor does one with no stored state and an unknown name, unless a neighbor mentions versions of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Context, Synchronizer};
use crate::data::label::NodeId;
use crate::data::version_set::Coverage;
use crate::limits::HUB_COUNT;
use crate::replicas::OwnerState;
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::{Payload, Phase};

const RETRY_INTERVAL: Duration = millis(600);
/// Longest wait for answers since the first query or the last recovered rows. The node can still recover afterwards.
const ANSWER_TIMEOUT: Duration = millis(10_000);
/// A node whose disk is behind gives dead members this long after its start to return, as after a recent heal.
const DEAD_MEMBER_WAIT: Duration = millis(5000);
/// Time that a node gives most of its stored addresses to answer. Its first neighbor may know only a fragment of the fleet.
const CONTACT_WAIT: Duration = millis(3000);
/// Ranks of each region among which it looks for hubs that have finished their own start.
const MAX_HUB_RANK: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Holders {
    /// The process's run time at the first query.
    asked_at: Option<Duration>,
    /// When each member is asked next, which is never once it has answered with nothing that this node lacks.
    query_times: BTreeMap<NodeId, Time>,
}

/// What the check reads of the node's start.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HolderCheck {
    /// An earlier process is known to have had this node's name.
    pub is_restart: bool,
    /// An earlier process may have acknowledged writes that are in neither the log nor the table.
    pub may_lack_own_rows: bool,
    /// A peer has held versions that the disk lacks.
    pub is_disk_behind: bool,
    /// A request for those is outstanding.
    pub is_recovering: bool,
    /// The run time at which own rows last arrived from a peer.
    pub recovered_at: Duration,
    pub run_time: Duration,
}

impl Synchronizer {
    /// Returns the members whose answers the start waits for.
    fn list_possible_holders(&self, cx: &Context<'_>, check: HolderCheck) -> BTreeSet<NodeId> {
        if !check.may_lack_own_rows && !check.is_disk_behind {
            return BTreeSet::new();
        }
        let is_established = |id: &NodeId| cx.get_owner(*id).is_some_and(|member| member.is_established);
        let regions = cx.topology.get_graph().ranked_members.iter();
        if check.is_disk_behind && !check.is_recovering {
            return regions.flatten().copied().filter(is_established).collect();
        }
        let hubs =
            regions.flat_map(|ids| ids.iter().copied().take(MAX_HUB_RANK).filter(is_established).take(HUB_COUNT));
        let is_responsive = |id: &NodeId| {
            cx.topology.get_index(*id).is_some_and(|index| cx.topology.get_graph().has_working_path(index))
        };
        hubs.chain(cx.links.get_adjacencies().keys().copied().filter(is_established)).filter(is_responsive).collect()
    }

    /// Sends the queries that are due. Returns whether the node may open its first epoch.
    pub(crate) fn check_holders(&mut self, cx: &mut Context<'_>, check: HolderCheck) -> bool {
        if !check.is_restart && !check.is_disk_behind {
            return true;
        }
        let run_time = check.run_time;
        let (now, mut destinations, mut is_waiting) = (cx.env.now, Vec::new(), false);
        for id in self.list_possible_holders(cx, check) {
            let query_time = self.holders.query_times.entry(id).or_insert(now);
            is_waiting |= *query_time != NEVER;
            if *query_time <= now {
                *query_time = now + RETRY_INTERVAL;
                destinations.push(id);
            }
        }
        if !destinations.is_empty() {
            self.holders.asked_at.get_or_insert(run_time);
            cx.env.counters.holder_queries += destinations.len() as u64;
            self.send_routed(cx, &destinations, Payload::HolderQuery(cx.env.incarnation));
        }
        let holders = &self.holders;
        let may_return = |member: &OwnerState| !member.is_alive() && !member.is_purged;
        if check.is_disk_behind && run_time < DEAD_MEMBER_WAIT && cx.replicas.iter().any(may_return) {
            return false;
        }
        if run_time < CONTACT_WAIT
            && !cx.topology.has_met_most_contacts(&cx.env.config, |index| cx.replicas[index].is_alive())
        {
            return false;
        }
        let has_timed_out = |asked_at: Duration| run_time >= asked_at.max(check.recovered_at) + ANSWER_TIMEOUT;
        !is_waiting || holders.asked_at.is_some_and(has_timed_out)
    }

    pub(crate) fn handle_holder_query(&mut self, cx: &mut Context<'_>, owner: NodeId, incarnation: u64) {
        // After a long pause this node cannot speak for its region until it has caught up. The owner asks again.
        // State that it has saved outside the table is restored as soon as it sees the owner alive.
        let has_resumed = cx.replicas.is_frozen() && cx.state.get_phase() == Phase::Ready;
        if has_resumed || cx.get_owner(owner).is_some_and(|member| member.lost_state.is_some()) {
            return;
        }
        let member = cx.get_owner(owner).filter(|member| member.accepts_rows());
        let held = member.map(OwnerState::get_recoverable_coverage).unwrap_or_default();
        let missing = member.map(|member| self.get_missing_coverage(member)).unwrap_or_default();
        self.send_routed(cx, &[owner], Payload::HolderAnswer { incarnation, held, missing: Box::new(missing) });
    }

    /// Returns the latest state of an owner that this node has heard of and may lack.
    fn get_missing_coverage(&self, member: &OwnerState) -> Coverage {
        let mut missing = Coverage { epoch: member.ahead_of_epoch.unwrap_or(0), ..Coverage::default() };
        if let Some(fetch) = self.fetches.get(&member.index) {
            fetch.get_targets().into_iter().for_each(|target| missing.extend(target));
        }
        missing
    }

    /// Records that `source` holds nothing that this node lacks.
    pub(crate) fn settle_holder(&mut self, cx: &mut Context<'_>, source: NodeId) {
        if let Some(query_time) = self.holders.query_times.get_mut(&source) {
            *query_time = NEVER;
            cx.env.timers.schedule_throttled(Timer::Startup, millis(5));
        }
    }

    /// Repeats the open queries at once, since recovery may have covered their answers.
    pub(crate) fn repeat_holder_queries(&mut self, now: Time) {
        self.holders.query_times.values_mut().filter(|time| **time != NEVER).for_each(|time| *time = now);
    }

    pub(crate) fn has_all_holder_answers(&self) -> bool {
        self.holders.query_times.values().all(|time| *time == NEVER)
    }

    pub(crate) fn discard_holder_queries(&mut self) {
        self.holders.query_times.clear();
    }
}
