//! What a node knows about each member of the fleet, itself included.

use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use zroute_table::{OwnerIndex, RegionIndex};

use super::suspicion::Suspicion;
use super::visibility::Visibility;
use crate::data::label::NodeId;
use crate::data::replica::Replica;
use crate::data::snapshot::Snapshot;
use crate::data::version_set::Coverage;
use crate::encoding::HashMap;
use crate::flood::deferral::Deferral;
use crate::rate_limiter::RateLimiter;
use crate::sync::confirmation::Confirmation;
use crate::timers::Time;
use crate::wire::{DrainState, LinkRecord, MapEntry};

/// Quarantined ranges of one owner beyond which they are replaced by one range that spans them.
const MAX_QUARANTINED_RANGES: usize = 32;
/// Records with more links than this share a budget.
pub(crate) const MAX_SMALL_RECORD_LINKS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Liveness {
    Reachable,
    /// No chain of link records has led to the member since `since`. It still counts as alive.
    Unreachable {
        since: Time,
    },
    /// The member had been dead for `dead_for` at `as_of`.
    Dead {
        as_of: Time,
        dead_for: Duration,
    },
}

/// Every node has one for each member. State that only a few members have at a time is boxed.
#[derive(Debug)]
pub(crate) struct Member {
    pub id: NodeId,
    pub index: OwnerIndex,
    pub region: RegionIndex,
    pub replica: Replica,
    pub confirmation: Confirmation,
    pub live_limiter: RateLimiter,
    pub change_count: u64,
    /// Size of the transactions that are being applied in slices.
    pub staged_bytes: usize,
    /// Versions that the owner sealed with invalid content. A later epoch voids them.
    pub quarantined: Option<Box<Coverage>>,
    /// Committed changes that do not fit here.
    pub deferral: Option<Box<Deferral>>,
    /// The replica includes all that this node has ever shown of the owner, so reading it shows no version going back.
    pub is_monotonic: bool,
    /// This node has dropped rows of the owner that it had shown.
    pub has_dropped_rows: bool,
    /// The member counts as dead, but this node has not heard its peers for long enough to know.
    pub is_death_unverified: bool,
    /// A later epoch of the owner that lacks versions which the replica holds.
    pub ahead_of_epoch: Option<u64>,
    /// That epoch and the replica's state, while they are kept outside the table because the owner is dead.
    pub lost_state: Option<Box<(u64, Snapshot)>>,
    pub is_muted: bool,
    /// The rows were forgotten. The record remains for a while, so that the member can return and sync cannot.
    pub is_purged: bool,
    pub is_removed: bool,
    /// The node's start waits for this owner.
    pub is_awaited: bool,
    pub liveness: Liveness,
    pub visibility: Visibility,
    /// The latest of the drain states in the record and in the owner's answers.
    pub drain: DrainState,
    pub record: Arc<LinkRecord>,
    /// Set while a live member has no working chain, or has only just regained one.
    pub(super) suspicion: Option<Box<Suspicion>>,
}

impl Member {
    pub(crate) fn new(
        id: NodeId,
        index: OwnerIndex,
        region: RegionIndex,
        record: Arc<LinkRecord>,
        dead: Option<Liveness>,
    ) -> Self {
        Self {
            id,
            index,
            region,
            replica: Replica::new(id, index),
            confirmation: Confirmation::Needed,
            live_limiter: RateLimiter::default(),
            change_count: 0,
            staged_bytes: 0,
            quarantined: None,
            deferral: None,
            is_monotonic: false,
            has_dropped_rows: false,
            is_death_unverified: false,
            ahead_of_epoch: None,
            lost_state: None,
            is_muted: false,
            is_purged: false,
            is_removed: false,
            is_awaited: false,
            liveness: dead.unwrap_or(Liveness::Reachable),
            visibility: Visibility::HIDDEN,
            drain: record.drain,
            record,
            suspicion: None,
        }
    }

    pub(crate) fn is_alive(&self) -> bool {
        !matches!(self.liveness, Liveness::Dead { .. })
    }

    pub(crate) fn get_dead_time(&self, now: Time) -> Option<Duration> {
        match self.liveness {
            Liveness::Dead { as_of, dead_for } => Some(dead_for + (now - as_of)),
            _ => None,
        }
    }

    /// Takes a later time of death from a new entry, since the member has lived on out of this node's sight.
    ///
    /// That also undoes a purge, so that all nodes keep its rows for the same period.
    pub(super) fn revise_death(&mut self, now: Time, reported_dead_for: Option<Duration>, retention: Duration) {
        if let Some(known_dead_for) = self.get_dead_time(now) {
            let dead_for = known_dead_for.min(reported_dead_for.unwrap_or(known_dead_for));
            self.liveness = Liveness::Dead { as_of: now, dead_for };
            self.is_purged &= self.is_removed || dead_for >= retention;
        }
    }

    pub(crate) fn is_ahead(&self) -> bool {
        self.ahead_of_epoch.is_some()
    }

    /// Returns whether the owner has yet to recover versions that this node holds, in the table or outside it.
    pub(super) fn is_recovery_pending(&self) -> bool {
        self.is_ahead() || self.lost_state.is_some()
    }

    pub(crate) fn accepts_rows(&self) -> bool {
        !self.is_muted && !self.is_purged
    }

    /// Returns whether the replica is in a state that peers may merge.
    pub(crate) fn can_serve(&self) -> bool {
        self.accepts_rows()
            && !self.is_ahead()
            && self.replica.epoch.start != 0
            && !self.replica.is_loading
            && self.record_is_shareable()
    }

    /// This node's own rows are shared only once it has opened an epoch, since recovery may still change them.
    fn record_is_shareable(&self) -> bool {
        self.confirmation != Confirmation::OwnRecovery
    }

    pub(crate) fn quarantine(&mut self, rejected: &Coverage) {
        let quarantined = self.quarantined.get_or_insert_default();
        quarantined.extend(rejected);
        quarantined.versions.fill_gaps_above(MAX_QUARANTINED_RANGES);
    }

    pub(crate) fn to_map_entry(&self, now: Time) -> MapEntry {
        let dead_for_ms = self.get_dead_time(now).map(|dead_for| dead_for.as_millis() as u64);
        MapEntry { record: LinkRecord::clone(&self.record), is_removed: self.is_removed, dead_for_ms }
    }
}

/// Members in one allocation. A pass over all members then reads memory in sequence, and growth moves nothing.
const CHUNK_MEMBERS: usize = 32;

/// The members, stored at their index in the route table.
#[derive(Debug, Default)]
pub(crate) struct Members {
    chunks: Vec<Box<[Option<Member>; CHUNK_MEMBERS]>>,
    index_end: usize,
    indexes: HashMap<NodeId, OwnerIndex>,
    large_link_count: usize,
}

fn count_large_links(record: &LinkRecord) -> usize {
    if record.links.len() > MAX_SMALL_RECORD_LINKS { record.links.len() } else { 0 }
}

impl Members {
    pub(crate) fn insert(&mut self, member: Member) {
        let index = member.index;
        self.index_end = self.index_end.max(usize::from(index.0) + 1);
        self.chunks.resize_with(self.index_end.div_ceil(CHUNK_MEMBERS), || Box::new([const { None }; _]));
        self.indexes.insert(member.id, index);
        self.large_link_count += count_large_links(&member.record);
        *self.get_slot_mut(index) = Some(member);
    }

    pub(crate) fn remove(&mut self, index: OwnerIndex) {
        if let Some(member) = self.get_slot_mut(index).take() {
            self.indexes.remove(&member.id);
            self.large_link_count -= count_large_links(&member.record);
        }
    }

    /// The only way to change a member's links.
    pub(super) fn replace_record(&mut self, index: OwnerIndex, record: Arc<LinkRecord>) {
        self.large_link_count += count_large_links(&record);
        self.large_link_count -= count_large_links(&self[index].record);
        self[index].record = record;
    }

    /// Returns the links of all records that have more than [`MAX_SMALL_RECORD_LINKS`].
    pub(crate) fn get_large_link_count(&self) -> usize {
        self.large_link_count
    }

    fn get_slot_mut(&mut self, index: OwnerIndex) -> &mut Option<Member> {
        &mut self.chunks[usize::from(index.0) / CHUNK_MEMBERS][usize::from(index.0) % CHUNK_MEMBERS]
    }

    pub(crate) fn len(&self) -> usize {
        self.indexes.len()
    }

    /// Returns the highest index plus one.
    pub(crate) fn get_index_end(&self) -> usize {
        self.index_end
    }

    pub(crate) fn get_index(&self, id: NodeId) -> Option<OwnerIndex> {
        self.indexes.get(&id).copied()
    }

    pub(crate) fn get(&self, id: NodeId) -> Option<&Member> {
        Some(&self[self.get_index(id)?])
    }

    pub(crate) fn get_mut(&mut self, id: NodeId) -> Option<&mut Member> {
        let index = self.get_index(id)?;
        Some(&mut self[index])
    }

    pub(crate) fn get_by_index(&self, index: OwnerIndex) -> Option<&Member> {
        self.chunks.get(usize::from(index.0) / CHUNK_MEMBERS)?[usize::from(index.0) % CHUNK_MEMBERS].as_ref()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Member> {
        self.chunks.iter().flat_map(|chunk| chunk.iter().flatten())
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Member> {
        self.chunks.iter_mut().flat_map(|chunk| chunk.iter_mut().flatten())
    }

    pub(crate) fn list_indexes(&self) -> Vec<OwnerIndex> {
        self.iter().map(|member| member.index).collect()
    }
}

impl Index<OwnerIndex> for Members {
    type Output = Member;

    fn index(&self, index: OwnerIndex) -> &Member {
        self.get_by_index(index).expect("forgetting a member removes every use of its index")
    }
}

impl IndexMut<OwnerIndex> for Members {
    fn index_mut(&mut self, index: OwnerIndex) -> &mut Member {
        self.get_slot_mut(index).as_mut().expect("forgetting a member removes every use of its index")
    }
}
