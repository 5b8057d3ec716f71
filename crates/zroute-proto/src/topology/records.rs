//! Link records: issuing this node's own, and accepting those of others.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use zroute_table::OwnerIndex;

use super::link_map::{MAX_SMALL_RECORD_LINKS, Member};
use super::record_pacing::{RecordChange, RecordPacing};
use super::release::is_neighbor_released;
use super::{Context, Topology};
use crate::data::label::{NodeId, is_label};
use crate::durations::WITHDRAWAL_TIMEOUT;
use crate::encoding::{count_encoded_bytes, hash_pair};
use crate::environment::Environment;
use crate::identity::dots::WriterId;
use crate::identity::removal::MAX_REMOVED_WRITERS;
use crate::limits::{MAX_LINKS, SEQUENCE_JUMP, SEQUENCE_LIMIT};
use crate::rate_limiter::Rate;
use crate::rejection::{InputError, RejectionReason};
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::{LinkRecord, MapEntry, Notice, Phase, RecordLink};

/// Least time between two records, plus [`RECORD_INTERVAL_PER_LINK`] for each link, since large records cost more.
const MIN_RECORD_INTERVAL: Duration = millis(60);
const RECORD_INTERVAL_PER_LINK: Duration = millis(2);
/// A link that is still listed as working after this much silence is published like a withdrawal, since a working
/// path postpones a death.
const MAX_UNPUBLISHED_SILENCE: Duration = millis(2000);
/// A record can list adjacencies whose connections have closed, besides the open ones.
const MAX_RECORD_LINKS: usize = 4 * MAX_LINKS;

/// Two copies of one memory must choose different incarnations, which both keep their order among other processes.
const MAX_INCARNATION_STEP: u64 = 1 << 20;
/// A process's sequences stay below the Unix time in microseconds, from which its successor starts.
const MAX_SEQUENCE_STEP: u64 = 1 << 10;
/// Other processes that a record names. Among more live ones, it takes longer until two records name each other.
const MAX_SUPERSEDED_PROCESSES: usize = 16;

/// Bytes of one member's link records and other notices. Every node forwards each of them.
const NOTICE_RATE: Rate = Rate { per_second: 64 << 10, burst: 256 << 10 };
/// Cost of a notice besides its bytes. It allows twice a correct member's rate, and a small part of the fleet's.
const NOTICE_BASE_BYTES: usize = 1024;
/// The same for notices that have overtaken their owner's first record. All of those share one budget.
const UNKNOWN_NOTICE_BASE_BYTES: usize = 128;
/// Links of all the records that have more than [`MAX_SMALL_RECORD_LINKS`].
const MAX_LARGE_RECORD_LINKS: usize = 512 << 10;

/// Moves a link record to the heap, or returns an equal one that is there already.
pub type RecordInterner = Box<dyn Fn(LinkRecord) -> Arc<LinkRecord> + Send + Sync>;

#[derive(Debug, Default)]
pub(crate) struct OwnRecordState {
    /// A field other than the links has changed.
    is_outdated: bool,
    pub pacing: RecordPacing,
}

fn validate_entry(entry: &MapEntry) -> Result<(), InputError> {
    let record = &entry.record;
    let problem = if !is_label(&record.node) || !is_label(&record.region) || record.region == "all" {
        "an invalid node or region name"
    } else if record.links.len() > MAX_RECORD_LINKS || !record.links.is_sorted_by(|left, right| left.id < right.id) {
        "too many links, or links out of order"
    } else if record.superseded_incarnations.len() > MAX_SUPERSEDED_PROCESSES {
        "too many superseded processes"
    } else if record.sequence >= SEQUENCE_LIMIT {
        "a sequence above the limit"
    } else if entry.removal.as_ref().is_some_and(|removal| removal.writers.len() > MAX_REMOVED_WRITERS) {
        "too many removed writers"
    } else {
        return Ok(());
    };
    Err(RejectionReason::Malformed.with_detail(format!("a link record has {problem}")))
}

/// What a valid entry from a peer is to the link map.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EntryKind {
    /// It is no later than the one held, or can be ignored for another reason.
    Outdated,
    /// It has this node's name: it is its own, an earlier process's, or that of a live process with the same name.
    Own,
    /// Only its removal is new.
    Removal(OwnerIndex),
    Update(OwnerIndex),
    /// The member is in another region now.
    Moved(OwnerIndex),
    New,
}

/// Another process issues records under this node's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DuplicateName {
    /// That process is alive and has started first, so this one must end.
    pub must_fence: bool,
}

pub(super) fn schedule_record(env: &mut Environment, adjacency_count: usize) {
    env.timers
        .schedule_throttled(Timer::OwnRecord, MIN_RECORD_INTERVAL + RECORD_INTERVAL_PER_LINK * adjacency_count as u32);
}

/// Peers never exchange records with equal sequences, so processes that follow the same `sequence` must differ.
fn compute_next_sequence(sequence: u64, incarnation: u64) -> u64 {
    sequence + SEQUENCE_JUMP + incarnation % SEQUENCE_JUMP
}

impl Topology {
    pub(crate) fn set_record_interner(&mut self, interner: RecordInterner) {
        self.record_interner = interner;
    }

    pub(crate) fn schedule_own_record(&self, cx: &mut Context<'_>) {
        schedule_record(cx.env, cx.links.get_adjacencies().len());
    }

    /// Publishes at once that this node has checked its disk.
    pub(crate) fn mark_established(&mut self, cx: &mut Context<'_>) {
        Arc::make_mut(&mut self.members[cx.env.own_index].record).is_established = true;
        cx.env.timers.schedule(Timer::OwnRecord, cx.env.now);
        self.invalidate_own_record(cx);
    }

    /// Publishes whether this node accepts writes, and whether it does so before the end of its start.
    pub(crate) fn update_readiness(&mut self, cx: &mut Context<'_>) {
        let (record, readiness) = (
            &mut self.members[cx.env.own_index].record,
            (cx.state.accepts_writes(), cx.state.accepts_writes() && cx.state.get_phase() != Phase::Ready),
        );
        if (record.is_ready, record.is_provisional) != readiness {
            let record = Arc::make_mut(record);
            (record.is_ready, record.is_provisional) = readiness;
            self.invalidate_own_record(cx);
        }
    }

    /// Publishes the last writer of this node's name.
    pub(crate) fn update_last_writer(&mut self, cx: &mut Context<'_>, last_writer: Option<WriterId>) {
        let record = &mut self.members[cx.env.own_index].record;
        if record.last_writer == last_writer {
            return;
        }
        Arc::make_mut(record).last_writer = last_writer;
        self.invalidate_own_record(cx);
    }

    /// Issues a record soon even if the links are unchanged.
    pub(crate) fn invalidate_own_record(&mut self, cx: &mut Context<'_>) {
        self.own_record.is_outdated = true;
        self.schedule_own_record(cx);
    }

    /// Returns whether a link works that the last record does not list so, to a neighbor that has no
    /// working path without it. If every node publishes such links at once, pacing never hides a working path.
    pub(super) fn has_unpublished_path(&self, cx: &Context<'_>, is_routable: impl Fn(OwnerIndex) -> bool) -> bool {
        let published = &self.members[cx.env.own_index].record.links;
        let is_published = |id: NodeId| published.iter().any(|link| link.id == id && link.is_working);
        // A neighbor that is restarting has routes to lose, and a new one has none.
        let has_routes = |member: &Member| member.record.is_established || is_routable(member.index);
        let lacks_path = |member: &Member| has_routes(member) && !self.graph.has_working_path(member.index);
        let mut neighbors =
            cx.links.get_adjacencies().keys().copied().filter(|id| cx.links.find_working_link(*id).is_some());
        neighbors.any(|id| self.members.get(id).is_some_and(lacks_path) && !is_published(id))
    }

    /// Iterates over the last record's neighbors, each with the time from which the record is overdue because it lists a link
    /// as working that is silent, released or withdrawn.
    fn iter_overdue_times<'a>(&'a self, cx: &'a Context<'_>) -> impl Iterator<Item = (NodeId, Time)> + Clone {
        let get_overdue_time = |link: &RecordLink| match cx.links.get_adjacencies().get(&link.id) {
            None => Time::ZERO,
            Some(_) if is_neighbor_released(cx, link.id) => Time::ZERO,
            Some(_) if !link.is_working || cx.links.find_working_link(link.id).is_some() => NEVER,
            Some(adjacency) => adjacency.confirmed_at + MAX_UNPUBLISHED_SILENCE,
        };
        self.members[cx.env.own_index].record.links.iter().map(move |link| (link.id, get_overdue_time(link)))
    }

    /// Returns the notice to flood, if the record has changed and pacing admits it.
    pub(crate) fn issue_own_record(
        &mut self,
        cx: &mut Context<'_>,
        is_routable: impl Fn(OwnerIndex) -> bool,
        get_lag: impl Fn(OwnerIndex) -> Option<Duration>,
    ) -> Option<Notice> {
        if !cx.state.is_joined() {
            return None;
        }
        let links: Vec<RecordLink> = (cx
            .links
            .get_adjacencies()
            .iter()
            .filter(|(id, _)| !is_neighbor_released(cx, **id))
            .take(MAX_RECORD_LINKS))
        .map(|(&id, adjacency)| RecordLink {
            id,
            rtt_ms: adjacency.rtt_ms,
            is_working: cx.links.find_working_link(id).is_some(),
            is_selected: adjacency.is_selected,
        })
        .collect();
        let (member_count, bypasses_rate_limit) = (self.members.len(), self.has_unpublished_path(cx, is_routable));
        let overdue_at = self.iter_overdue_times(cx).map(|(_, time)| time).min().unwrap_or(NEVER);
        let may_be_dead = |id| self.get_index(id).and_then(&get_lag).is_some_and(|lag| lag >= WITHDRAWAL_TIMEOUT);
        let reports_death = self.iter_overdue_times(cx).any(|(id, time)| time <= cx.env.now && may_be_dead(id));
        let region_distance = self.measure_region_distance(cx);
        let member = &mut self.members[cx.env.own_index];
        let OwnRecordState { is_outdated, pacing, .. } = &mut self.own_record;
        if !*is_outdated && links == member.record.links && region_distance == member.record.region_distance {
            pacing.clear_change(None);
            return None;
        }
        let is_ready = cx.state.get_phase() == Phase::Ready;
        let is_withdrawal = cx.env.now >= overdue_at;
        let change = RecordChange { is_ready, is_hub: self.peering.is_hub, is_withdrawal, reports_death, member_count };
        if !(*is_outdated || bypasses_rate_limit)
            && let Err(due_at) = pacing.admit_change(cx.env.now, change)
        {
            cx.env.timers.schedule(Timer::OwnRecord, if is_withdrawal { due_at } else { due_at.min(overdue_at) });
            return None;
        }
        pacing.clear_change(Some(cx.env.now));
        self.own_record.is_outdated = false;
        // Two copies of one memory issue equally many records, and peers exchange none with equal sequences.
        let link_hash = links.iter().fold(0, |hash, link| hash_pair(hash ^ u64::from(link.is_working), link.id.0));
        let sequence = member.record.sequence + 1 + link_hash % MAX_SEQUENCE_STEP;
        let uptime_s = (cx.env.now - cx.env.started_at).as_secs().try_into().unwrap_or(u8::MAX);
        let record = LinkRecord { links, region_distance, sequence, uptime_s, ..LinkRecord::clone(&member.record) };
        self.members.replace_record(cx.env.own_index, record.into());
        cx.env.counters.issued_records += 1;
        self.schedule_update(cx.env);
        Some(Notice::Record { origin: cx.env.id, entry: self.members[cx.env.own_index].to_map_entry(None) })
    }

    /// Validates an entry from a peer, and charges its member's budget if it is new.
    pub(crate) fn admit_entry(&mut self, env: &Environment, entry: &MapEntry) -> Result<EntryKind, InputError> {
        validate_entry(entry)?;
        let id = NodeId::from_name(&entry.record.node);
        if id == env.id {
            // No process reaches these sequences, and jumping above one could make this node's own records invalid.
            return Ok(if entry.record.sequence >= SEQUENCE_LIMIT / 2 { EntryKind::Outdated } else { EntryKind::Own });
        }
        let held = self.members.get(id);
        if held
            .is_some_and(|held| entry.record.sequence <= held.sequence && !held.lacks_removal(entry.removal.as_ref()))
        {
            return Ok(EntryKind::Outdated);
        }
        self.admit_record(env.now, id, &entry.record)?;
        Ok(match self.members.get(id) {
            Some(member) if entry.record.sequence <= member.sequence => EntryKind::Removal(member.index),
            Some(member) if member.record.region == entry.record.region => EntryKind::Update(member.index),
            Some(member) => EntryKind::Moved(member.index),
            None => EntryKind::New,
        })
    }

    /// Stores an [`EntryKind::Update`]. Returns whether the member has only now become able to answer head queries.
    pub(crate) fn replace_entry(&mut self, env: &mut Environment, index: OwnerIndex, entry: MapEntry) -> bool {
        let (previous, record) = (&self.members[index].record, entry.record);
        let is_newly_established =
            record.is_established && (previous.incarnation != record.incarnation || !previous.is_established);
        // Most records of a healthy fleet report an RTT, which matters only to hubs and to the member's own region.
        let is_remote_report = !self.is_hub()
            && self.members[index].region != self.members[env.own_index].region
            && entry.death.is_none()
            && record.region_distance == previous.region_distance
            && (record.incarnation, record.is_established) == (previous.incarnation, previous.is_established);
        if !(is_remote_report && self.graph.update_edges(&self.members, index, &record.links)) {
            self.graph.invalidate_record(index);
            self.schedule_update(env);
        }
        self.members.replace_record(index, (self.record_interner)(record));
        is_newly_established
    }

    pub(crate) fn observe_flooded_record(&mut self, now: Time) {
        self.own_record.pacing.observe_flooded_record(now, self.members.len());
    }

    /// Charges a new notice of `byte_count` bytes to the member that it describes. Sync delivers a deferred one later.
    pub(crate) fn admit_notice(&mut self, now: Time, subject: NodeId, byte_count: usize) -> Result<(), InputError> {
        let member = self.members.get(subject);
        let cost = byte_count + if member.is_some() { NOTICE_BASE_BYTES } else { UNKNOWN_NOTICE_BASE_BYTES };
        if self.notice_limiters.admit(now, NOTICE_RATE, member.map(|member| member.id), cost) {
            return Ok(());
        }
        let name = member.map_or("unknown members", |member| &member.record.node);
        Err(RejectionReason::OverBudget.with_detail(format!("deferred: over the budget for notices of {name}")))
    }

    /// Checks a record that is newer than the one held for `id`, if any.
    fn admit_record(&mut self, now: Time, id: NodeId, record: &LinkRecord) -> Result<(), InputError> {
        let held_count = self.members.get(id).map(|member| member.record.links.len());
        if record.links.len() > held_count.unwrap_or(0).max(MAX_SMALL_RECORD_LINKS)
            && self.members.get_large_link_count() + record.links.len() > MAX_LARGE_RECORD_LINKS
        {
            return Err(RejectionReason::OverBudget.with_detail("deferred: over the budget for the link map"));
        }
        // New members are bounded by the table's capacity, and thousands join at once in a cold start.
        if held_count.is_some() { self.admit_notice(now, id, count_encoded_bytes(record)) } else { Ok(()) }
    }

    /// Makes this process another one than that of which its memory is a copy.
    pub(crate) fn renew_incarnation(&mut self, cx: &mut Context<'_>) {
        cx.env.incarnation += cx.env.rng.random_range(1..=MAX_INCARNATION_STEP);
        let own = &self.members[cx.env.own_index].record;
        let sequence = compute_next_sequence(own.sequence, cx.env.incarnation);
        let record = LinkRecord { incarnation: cx.env.incarnation, sequence, ..LinkRecord::clone(own) };
        self.members.replace_record(cx.env.own_index, record.into());
        self.invalidate_own_record(cx);
    }

    /// Makes this node's next record supersede an [`EntryKind::Own`].
    pub(crate) fn supersede_entry(&mut self, cx: &mut Context<'_>, entry: &MapEntry) -> Option<DuplicateName> {
        let (other, own) = (&entry.record, &self.members[cx.env.own_index]);
        let is_last_record = (other.incarnation, other.sequence, &other.links)
            == (cx.env.incarnation, own.record.sequence, &own.record.links);
        if other.sequence < own.record.sequence || is_last_record {
            return None;
        }
        if other.incarnation == cx.env.incarnation {
            // This process has never issued that record, so its memory was reverted or copied. It is another process now.
            cx.env.incarnation += 1 + hash_pair(other.sequence, own.record.sequence) % MAX_INCARNATION_STEP;
        }
        // A higher sequence alone is no proof: records of an ended process can arrive one after another.
        let is_alive = own.record.superseded_incarnations.contains(&other.incarnation)
            && other.superseded_incarnations.contains(&cx.env.incarnation);
        let earlier = own.record.superseded_incarnations.iter().copied().filter(|id| *id != other.incarnation);
        let superseded = cx.state.is_joined().then_some(other.incarnation).into_iter().chain(earlier);
        let record = LinkRecord {
            incarnation: cx.env.incarnation,
            sequence: compute_next_sequence(other.sequence, cx.env.incarnation),
            superseded_incarnations: superseded.take(MAX_SUPERSEDED_PROCESSES).collect(),
            ..LinkRecord::clone(&own.record)
        };
        self.members.replace_record(cx.env.own_index, record.into());
        self.invalidate_own_record(cx);
        cx.state.is_joined().then_some(DuplicateName { must_fence: is_alive && other.incarnation < cx.env.incarnation })
    }
}
