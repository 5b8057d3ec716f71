//! The check, before a start's first fresh table, that no peer holds changes of this node which its disk lacks.
//!
//! One neighbor's word is not enough, since it may just have returned from a cut or a pause. So the node asks its
//! neighbors and the hubs of every region, through which all changes pass. If any of them knows of versions that the
//! disk lacks, or it has routable rows and no table, it asks every member. So it does with a restored disk. A node that
//! continues from the table of a process which had all its rows asks nobody.
//!
//! The check stays open until the table is fresh, so it includes the neighbors and hubs that appear during the catch-up.
//! A node that knows of an earlier process also passes it before it is established. Without a table, no timeout ends
//! the check while a live member is known to hold more, or while most of those asked have not answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Context, Synchronizer};
use crate::data::label::NodeId;
use crate::environment::Environment;
use crate::identity::dots::DotSet;
use crate::limits::HUB_COUNT;
use crate::replicas::{OwnerState, ReplicaStore};
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::{Payload, Phase, StoredFleet};

const RETRY_INTERVAL: Duration = millis(600);
/// Every node of a mass start asks the same hubs, so a retry waits this much longer for each node that has joined with this one.
const RETRY_INTERVAL_PER_JOINER: Duration = millis(1);
/// Longest wait for answers since the first query or the last recovered rows. The node can still recover afterwards.
const ANSWER_TIMEOUT: Duration = millis(10_000);
/// A node that suspects lost rows gives dead members this long after its start to return, as after a recent heal.
const DEAD_MEMBER_WAIT: Duration = millis(5000);
/// Time that a node gives most of its stored addresses to answer. Its first neighbor may know only a fragment of the fleet.
const CONTACT_WAIT: Duration = millis(3000);
/// Ranks of each region among which it looks for hubs that have finished their own start.
const MAX_HUB_RANK: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Holders {
    /// The table has been fresh, so the check has ended.
    is_finished: bool,
    /// The process's run time at the first query since it last had no member to ask.
    asked_at: Option<Duration>,
    /// When each member is asked next, which is never once it has answered with nothing that this node lacks.
    query_times: BTreeMap<NodeId, Time>,
    /// Members that have answered that they are catching up, or fetching versions which this node lacks. Either can
    /// last until this node is established, so that step does not wait for these members.
    provisional_members: BTreeSet<NodeId>,
    /// Members whose last answer had versions which this node lacks.
    ahead_members: BTreeSet<NodeId>,
}

impl Holders {
    fn has_answered(&self, id: NodeId) -> bool {
        self.query_times.get(&id) == Some(&NEVER)
    }
}

/// What the check reads of the node's start.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HolderCheck {
    /// An earlier process may have acknowledged writes that are in neither the log nor the table.
    pub may_lack_own_rows: bool,
    /// The start has found no table with this node's rows.
    pub has_lost_table: bool,
    /// The data directory is a copy, or has a log without contacts.
    pub has_restored_disk: bool,
    /// Over half of the members must answer before the disk's rows are routed.
    pub needs_majority: bool,
    /// A peer has held versions that the disk lacks.
    pub is_disk_behind: bool,
    /// A request for those is outstanding.
    pub is_recovering: bool,
    /// The run time at which own rows last arrived from a peer.
    pub recovered_at: Duration,
    pub run_time: Duration,
}

impl Synchronizer {
    /// Returns whether the disk is behind, or no table vouches for it and it is restored or an answer is provisional.
    fn suspects_lost_rows(&self, check: HolderCheck) -> bool {
        check.is_disk_behind
            || (check.has_lost_table && (check.has_restored_disk || !self.holders.provisional_members.is_empty()))
    }

    /// Returns the members whose answers the start waits for.
    fn list_possible_holders(&self, cx: &Context<'_>, check: HolderCheck) -> BTreeSet<NodeId> {
        if !check.may_lack_own_rows && !check.is_disk_behind {
            return BTreeSet::new();
        }
        let is_established = |id: &NodeId| cx.get_owner(*id).is_some_and(|member| member.is_established);
        let regions = cx.topology.get_graph().ranked_members.iter();
        if self.suspects_lost_rows(check) && !check.is_recovering {
            // The link map of a neighbor that is catching up can lack the path to a live member for a moment.
            let live_members = cx.replicas.iter().filter(|member| check.has_lost_table && member.is_alive());
            return regions.flatten().copied().chain(live_members.map(|member| member.id)).collect();
        }
        let hubs =
            regions.flat_map(|ids| ids.iter().copied().take(MAX_HUB_RANK).filter(is_established).take(HUB_COUNT));
        let is_responsive = |id: &NodeId| {
            cx.topology.get_index(*id).is_some_and(|index| cx.topology.get_graph().has_working_path(index))
        };
        // The link map shows a path to a new neighbor only after this node's next record.
        let is_neighbor_responsive = |id: &NodeId| is_responsive(id) || cx.links.find_working_link(*id).is_some();
        let members = cx.replicas.iter().filter(|member| check.needs_majority && member.is_alive());
        hubs.chain(members.map(|member| member.id))
            .filter(is_responsive)
            .chain(cx.links.get_adjacencies().keys().copied().filter(is_neighbor_responsive))
            .collect()
    }

    /// Sends the queries that are due. Returns whether no answer is awaited.
    pub(crate) fn check_holders(&mut self, cx: &mut Context<'_>, check: HolderCheck) -> bool {
        let run_time = check.run_time;
        let (mut is_waiting, mut has_live_holder, mut silent_count) = (false, false, 0);
        let mut possible_holders = self.list_possible_holders(cx, check);
        possible_holders.remove(&cx.env.id);
        if possible_holders.is_empty() {
            self.holders.asked_at = None;
        }
        let asked_count = possible_holders.len();
        self.send_holder_queries(cx, possible_holders.iter().copied());
        for id in possible_holders {
            let is_provisional = self.holders.provisional_members.contains(&id);
            if !self.holders.has_answered(id) {
                is_waiting |= !is_provisional || cx.state.get_map_phase() != Phase::Joining;
                silent_count += usize::from(!is_provisional);
                has_live_holder |=
                    self.holders.ahead_members.contains(&id) && cx.get_owner(id).is_some_and(OwnerState::is_alive);
            }
        }
        let asked_at = is_waiting.then(|| *self.holders.asked_at.get_or_insert(run_time));
        if check.has_lost_table && (has_live_holder || 2 * silent_count > asked_count) {
            return false;
        }
        let may_return = |member: &OwnerState| !member.is_alive() && member.is_listed();
        if self.suspects_lost_rows(check) && run_time < DEAD_MEMBER_WAIT && cx.replicas.iter().any(may_return) {
            return false;
        }
        if run_time < CONTACT_WAIT
            && !cx.topology.has_met_most_contacts(&cx.env.config, |index| cx.replicas[index].is_alive())
        {
            return false;
        }
        asked_at.is_none_or(|asked_at| run_time >= asked_at.max(check.recovered_at) + ANSWER_TIMEOUT)
    }

    /// Asks those of `members` whose query is due.
    fn send_holder_queries(&mut self, cx: &mut Context<'_>, members: impl Iterator<Item = NodeId>) {
        let (now, mut destinations) = (cx.env.now, Vec::new());
        let interval = RETRY_INTERVAL + RETRY_INTERVAL_PER_JOINER * cx.topology.get_peak_joiner_count() as u32;
        for id in members {
            let query_time = self.holders.query_times.entry(id).or_insert(now);
            if *query_time <= now {
                *query_time = now + interval;
                destinations.push(id);
            }
        }
        if !destinations.is_empty() {
            cx.env.counters.holder_queries += destinations.len() as u64;
            self.send_routed(cx, &destinations, Payload::HolderQuery(cx.env.incarnation));
        }
    }

    /// Asks each live member until it has answered, also after the end of the check.
    pub(crate) fn ask_all_holders(&mut self, cx: &mut Context<'_>) {
        let peers = cx.replicas.iter().filter(|member| member.is_alive() && member.id != cx.env.id);
        let ids = Vec::from_iter(peers.map(|member| member.id));
        self.send_holder_queries(cx, ids.into_iter());
        cx.env.timers.schedule(Timer::Startup, cx.env.now + RETRY_INTERVAL);
    }

    /// Returns a member, live or dead, that has not answered that it holds nothing which this node lacks.
    pub(crate) fn find_silent_holder(&self, replicas: &ReplicaStore, env: &Environment) -> Option<NodeId> {
        let ids = replicas.iter().filter(|member| member.is_listed()).map(|member| member.id);
        ids.filter(|id| *id != env.id).find(|id| !self.holders.has_answered(*id))
    }

    /// Counts the members whose last answer had nothing that this node lacks.
    pub(crate) fn count_holder_answers(&self, replicas: &ReplicaStore) -> usize {
        let Holders { provisional_members, ahead_members, .. } = &self.holders;
        let has_answered =
            |id| self.holders.has_answered(id) || (provisional_members.contains(&id) && !ahead_members.contains(&id));
        replicas.iter().filter(|member| member.is_listed() && has_answered(member.id)).count()
    }

    pub(crate) fn handle_holder_query(
        &mut self,
        cx: &mut Context<'_>,
        owner: NodeId,
        incarnation: u64,
        stored_fleet: Option<StoredFleet>,
    ) {
        let member = cx.get_owner(owner).filter(|member| member.accepts_rows());
        let held =
            member.map_or_else(|| cx.replicas.get_detached_dots(owner), |member| cx.replicas.get_held_dots(member));
        let missing = member.map(|member| self.get_missing_coverage(member)).unwrap_or_default();
        // After a long pause this node cannot answer for its region until it has caught up, which needs the owner's answer.
        let is_provisional = cx.replicas.is_frozen() && self.holders.is_finished;
        let answer = Payload::HolderAnswer {
            incarnation,
            held,
            missing: Box::new(missing),
            is_provisional,
            stored_fleet,
            removal: cx.topology.find_removal_for_process(owner, incarnation).map(Box::new),
        };
        self.send_routed(cx, &[owner], answer);
    }

    /// Returns the latest state of an owner that this node has heard of and may lack.
    fn get_missing_coverage(&self, member: &OwnerState) -> DotSet {
        let mut missing = DotSet::default();
        if let Some(fetch) = self.fetches.get(&member.index) {
            fetch.get_targets().into_iter().for_each(|target| missing.insert_all(target));
        }
        member.replica.history.remove_skipped_dots(missing)
    }

    /// Records that `source` holds versions which this node lacks.
    pub(crate) fn record_ahead_holder(&mut self, source: NodeId) {
        if self.holders.query_times.contains_key(&source) {
            self.holders.ahead_members.insert(source);
        }
    }

    /// Iterates over the members whose last answer had versions which this node lacks.
    pub(crate) fn iter_ahead_holders(&self) -> impl Iterator<Item = NodeId> {
        self.holders.ahead_members.iter().copied()
    }

    /// Records that `source` holds nothing that this node lacks. It is asked again if its answer `is_provisional`.
    pub(crate) fn settle_holder(&mut self, cx: &mut Context<'_>, source: NodeId, is_provisional: bool) {
        if let Some(query_time) = self.holders.query_times.get_mut(&source) {
            self.holders.ahead_members.remove(&source);
            if is_provisional {
                self.holders.provisional_members.insert(source);
            } else {
                *query_time = NEVER;
            }
            cx.env.timers.schedule_throttled(Timer::Startup, millis(5));
        }
    }

    /// Repeats the open queries at once, since recovery may have covered their answers.
    pub(crate) fn repeat_holder_queries(&mut self, now: Time) {
        self.holders.query_times.values_mut().filter(|time| **time != NEVER).for_each(|time| *time = now);
    }

    pub(crate) fn is_holder_check_open(&self) -> bool {
        !self.holders.is_finished
    }

    /// Discards the answers and the timeout, which a long pause has outdated.
    pub(crate) fn restart_holder_check(&mut self) {
        self.holders = Holders { is_finished: self.holders.is_finished, ..Holders::default() };
    }

    /// Ends the check. Returns whether every query was answered.
    pub(crate) fn finish_holder_check(&mut self) -> bool {
        let holders = std::mem::replace(&mut self.holders, Holders { is_finished: true, ..Holders::default() });
        holders.query_times.values().all(|time| *time == NEVER)
    }
}
