//! Link records: issuing this node's own, and accepting those of others.

use std::sync::Arc;
use std::time::Duration;

use zroute_table::{CapacityError, OwnerIndex, RegionIndex};

use super::member::{Liveness, Member};
use super::record_pacing::{RecordChange, RecordPacing};
use crate::data::label::{NodeId, is_label};
use crate::limits::MAX_LINKS;
use crate::node::Node;
use crate::rejection::{InputError, RejectionReason};
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::{LinkRecord, MapEntry, Notice, Phase, RecordLink};

/// Least time between two records, plus [`RECORD_INTERVAL_PER_LINK`] for each link, since large records cost more.
const MIN_RECORD_INTERVAL: Duration = millis(60);
const RECORD_INTERVAL_PER_LINK: Duration = millis(2);
/// A link that is still listed as working after this much silence is published like a withdrawal, since a death takes
/// 4 s from that record.
const MAX_UNPUBLISHED_SILENCE: Duration = millis(2000);
/// How far a node jumps above another process's record under its name. No late record of a process that has ended
/// reaches that far, so a record above the jump proves that the other process is alive.
const SEQUENCE_JUMP: u64 = 1 << 20;
/// Sequences stay below this value, so that no record can prevent a later one.
pub(crate) const SEQUENCE_LIMIT: u64 = 1 << 62;
/// A record can list adjacencies whose connections have closed, besides the open ones.
const MAX_RECORD_LINKS: usize = 4 * MAX_LINKS;

/// Moves a link record to the heap, or returns an equal one that is there already.
pub type RecordInterner = Box<dyn Fn(LinkRecord) -> Arc<LinkRecord> + Send + Sync>;

#[derive(Debug, Default)]
pub(crate) struct OwnRecordState {
    /// A field other than the links has changed.
    is_outdated: bool,
    pub pacing: RecordPacing,
    /// The incarnation of the last other process whose record this node jumped above, and when it did.
    pub duplicate: Option<(u64, Time)>,
}

fn validate_entry(entry: &MapEntry) -> Result<(), InputError> {
    let record = &entry.record;
    let problem = if !is_label(&record.node) || !is_label(&record.region) || record.region == "all" {
        "an invalid node or region name"
    } else if record.links.len() > MAX_RECORD_LINKS || !record.links.is_sorted_by(|left, right| left.id < right.id) {
        "too many links, or links out of order"
    } else if record.sequence >= SEQUENCE_LIMIT || record.drain.sequence >= SEQUENCE_LIMIT {
        "a sequence above the limit"
    } else {
        return Ok(());
    };
    Err(RejectionReason::Malformed.with_detail(format!("a link record has {problem}")))
}

impl Node {
    /// Lets the nodes of one process, as in a large simulation, share the memory of their link maps.
    pub fn set_record_interner(&mut self, interner: RecordInterner) {
        self.record_interner = interner;
    }

    pub(crate) fn schedule_own_record(&mut self) {
        let interval = MIN_RECORD_INTERVAL + RECORD_INTERVAL_PER_LINK * self.adjacencies.len() as u32;
        self.timers.schedule_throttled(Timer::OwnRecord, interval);
    }

    /// Issues a record soon even if the links are unchanged.
    pub(crate) fn invalidate_own_record(&mut self) {
        self.own_record.is_outdated = true;
        self.schedule_own_record();
    }

    /// Returns whether a link works that the last record does not list so, to a neighbor that has no
    /// working chain without it. If every node publishes such links at once, pacing never hides a working chain.
    pub(super) fn has_unpublished_chain(&self) -> bool {
        let published = &self.get_own_member().record.links;
        let is_published = |id: NodeId| published.iter().any(|link| link.id == id && link.is_working);
        // A neighbor that is restarting has routes to lose, and a new one has none.
        let has_routes = |member: &Member| member.record.is_established || member.visibility.is_routable();
        let lacks_chain = |member: &Member| has_routes(member) && !self.graph.has_working_chain(member.index);
        let mut neighbors = self.adjacencies.keys().copied().filter(|id| self.find_working_link(*id).is_some());
        neighbors.any(|id| self.members.get(id).is_some_and(lacks_chain) && !is_published(id))
    }

    /// Returns when the last record becomes overdue, because it lists a link as working that is silent or withdrawn.
    fn find_overdue_time(&self) -> Time {
        let get_overdue_time = |link: &RecordLink| match self.adjacencies.get(&link.id) {
            None => Time::ZERO,
            Some(_) if !link.is_working || self.find_working_link(link.id).is_some() => NEVER,
            Some(adjacency) => adjacency.confirmed_at + MAX_UNPUBLISHED_SILENCE,
        };
        self.get_own_member().record.links.iter().map(get_overdue_time).min().unwrap_or(NEVER)
    }

    pub(crate) fn issue_own_record(&mut self) {
        if !self.lifecycle.is_joined {
            return;
        }
        let links: Vec<RecordLink> = (self.adjacencies.iter().take(MAX_RECORD_LINKS))
            .map(|(&id, adjacency)| RecordLink {
                id,
                rtt_ms: adjacency.rtt_ms,
                is_working: self.find_working_link(id).is_some(),
                is_selected: adjacency.is_selected,
            })
            .collect();
        let (member_count, is_rescue) = (self.members.len(), self.has_unpublished_chain());
        let overdue_at = self.find_overdue_time();
        let member = &mut self.members[self.own_index];
        let OwnRecordState { is_outdated, pacing, .. } = &mut self.own_record;
        if !*is_outdated && links == member.record.links {
            return pacing.clear_change(None);
        }
        let is_ready = self.lifecycle.phase == Phase::Ready;
        let is_withdrawal = self.now >= overdue_at;
        let change = RecordChange { is_ready, is_hub: self.peering.is_hub, is_withdrawal, member_count };
        if !(*is_outdated || is_rescue)
            && let Err(due_at) = pacing.admit_change(self.now, change)
        {
            return self.timers.schedule(Timer::OwnRecord, if is_withdrawal { due_at } else { due_at.min(overdue_at) });
        }
        pacing.clear_change(Some(self.now));
        self.own_record.is_outdated = false;
        let (drain, sequence) = (member.drain, member.record.sequence + 1);
        let record = LinkRecord { links, drain, sequence, ..LinkRecord::clone(&member.record) };
        self.members.replace_record(self.own_index, record.into());
        self.counters.issued_records += 1;
        let notice = Notice::Record { origin: self.id, entry: self.get_own_member().to_map_entry(self.now) };
        self.flood_notice(&notice, self.id, None);
        self.schedule_topology();
    }

    /// Stores an entry from a peer. Returns whether it was new.
    pub(crate) fn accept_entry(&mut self, entry: MapEntry) -> Result<bool, InputError> {
        validate_entry(&entry)?;
        let id = NodeId::from_name(&entry.record.node);
        if id == self.id {
            self.handle_own_entry(&entry);
            return Ok(false);
        }
        let held = self.members.get(id).map(|member| (member.record.sequence, member.is_removed));
        if held.is_some_and(|held| (entry.record.sequence, entry.is_removed) <= held) {
            return Ok(false);
        }
        self.admit_record(id, &entry.record)?;
        if let Some(member) = self.members.get_mut(id) {
            if member.record.region == entry.record.region {
                let (index, was_established) = (member.index, member.record.is_established);
                let is_new_process = member.record.incarnation != entry.record.incarnation;
                let is_kept = |id| entry.record.links.binary_search_by_key(&id, |link| link.id).is_ok();
                if member.record.links.iter().any(|link| !link.is_working && !is_kept(link.id)) {
                    self.withdrawal_received_at = Some(self.now);
                }
                member.drain = member.drain.max(entry.record.drain);
                self.members.replace_record(index, (self.record_interner)(entry.record));
                let member = &mut self.members[index];
                member.is_removed = entry.is_removed;
                member.revise_death(self.now, entry.dead_for_ms.map(millis), self.config.retention);
                if member.record.is_established && (is_new_process || !was_established) {
                    self.retry_confirmation(index);
                }
                self.update_visibility(index);
                self.schedule_topology();
                return Ok(true);
            }
            // The table stores rows by region, so a member that has moved is fetched as a new one.
            let index = member.index;
            self.forget_member(index);
        }
        self.add_member(id, entry)
    }

    fn add_owner(&mut self, record: &LinkRecord) -> Result<(RegionIndex, OwnerIndex), CapacityError> {
        let region = self.regions.add(&mut self.store.table, &record.region)?;
        Ok((region, self.store.table.add_owner(&record.node, region)?))
    }

    fn add_member(&mut self, id: NodeId, entry: MapEntry) -> Result<bool, InputError> {
        let dead_for = millis(entry.dead_for_ms.unwrap_or(0));
        if entry.dead_for_ms.is_some() && dead_for >= self.config.retention {
            return Ok(false);
        }
        let record = (self.record_interner)(entry.record);
        let result = self.add_owner(&record).or_else(|_| {
            // Purged members give way to one that may have rows.
            let purged = self.members.iter().filter(|member| member.is_purged).map(|member| member.index);
            purged.collect::<Vec<_>>().into_iter().for_each(|index| self.forget_member(index));
            self.add_owner(&record)
        });
        self.set_member_refused(
            id,
            entry.dead_for_ms.is_none() && matches!(result, Err(CapacityError::Storage { .. })),
        );
        let (region, index) = result
            .map_err(|error| RejectionReason::OverBudget.with_detail(format!("member {:?}: {error}", record.node)))?;
        let mut member = Member::new(id, index, region, record, Some(Liveness::Dead { as_of: self.now, dead_for }));
        (member.is_removed, member.is_muted) = (entry.is_removed, self.muted.contains(&id));
        self.members.insert(member);
        self.report_member_change(index);
        self.schedule_topology();
        Ok(true)
    }

    /// Handles a record under this node's name: its own, an earlier process's, or that of a live process with the same name.
    fn handle_own_entry(&mut self, entry: &MapEntry) {
        let (other, own) = (&entry.record, &mut self.members[self.own_index]);
        // No process reaches these sequences, and jumping above one could make this node's own records invalid.
        if other.sequence >= SEQUENCE_LIMIT / 2 {
            return;
        }
        let is_other_process = other.incarnation != own.record.incarnation;
        self.sync.holders.has_predecessor |= is_other_process;
        if !self.lifecycle.is_joined && other.address != own.record.address {
            let has_ended =
                entry.dead_for_ms.is_some() || self.saved_state.previous_incarnation == Some(other.incarnation);
            self.lifecycle.observe_own_name(self.now, (!has_ended).then_some(other.address));
        }
        self.recover_drain(other.drain);
        let own = &mut self.members[self.own_index];
        if other.sequence < own.record.sequence || !(is_other_process || entry.is_removed) {
            return;
        }
        Arc::make_mut(&mut own.record).sequence = other.sequence + SEQUENCE_JUMP;
        if is_other_process && self.lifecycle.is_joined {
            let previous = self.own_record.duplicate.replace((other.incarnation, self.now));
            let is_alive = previous.is_some_and(|(incarnation, _)| incarnation == other.incarnation);
            if is_alive && other.incarnation < own.record.incarnation {
                return self.fence(other.address);
            }
        }
        self.invalidate_own_record();
    }
}
