//! The latest heartbeat of each member, and its encoding by position in a region's roster.
//!
//! Nodes do not share owner indexes. They do agree on a region's members except while one joins or is purged, so the
//! order of ids serves as a dictionary that needs no state on a link.

use std::borrow::Cow;

use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{OwnerIndex, RegionIndex};

use super::MAX_AGE;
use super::clock::{HeartbeatTime, Millis, PacketClock};
use super::summaries::{SummaryTable, TAG_LIFETIME};
use crate::data::label::NodeId;
use crate::wire::{HeartbeatSection, NamedAge, RosterId, Summary};

/// An age is one byte: this many fine units, which span 6.1 s, and then coarse ones up to 38 s.
const FINE_UNIT_COUNT: Millis = 192;
const FINE_UNIT: Millis = 32;
const COARSE_UNIT: Millis = 512;
pub(super) const NO_AGE: u8 = u8::MAX;
/// Stands for a member without a heartbeat. Subtracting it from a time does not overflow.
pub(super) const NO_HEARTBEAT: Millis = -(1 << 60);
/// Bits of a request, which make it fit a datagram. In a larger region, positions share them.
const MAX_REQUEST_BITS: usize = 8000;
/// A roster remembers this many removed members, for the heartbeats of neighbors that still list them.
const MAX_REMOVED_IDS: usize = 16;
/// Stands for a removed member.
const NO_INDEX: u16 = u16::MAX;

#[derive(Debug, Default)]
pub(super) struct Roster {
    pub id: RosterId,
    /// In ascending order.
    ids: Vec<NodeId>,
    indexes: Vec<u16>,
    /// The last one first.
    removed_ids: Vec<NodeId>,
    /// [`HeartbeatTable::revision`] as of the last newer heartbeat of a member, and as of the last new tag or summary.
    pub revision: u64,
    pub summary_revision: u64,
}

#[derive(Debug, Default)]
pub(super) struct HeartbeatTable {
    /// Indexed by owner index: a lower bound on the last time at which the member ran.
    alive_times: Vec<Millis>,
    pub summaries: SummaryTable,
    /// Indexed by region index.
    pub rosters: Vec<Roster>,
    /// Counts the sections that have had a newer heartbeat or summary.
    pub revision: u64,
}

/// Rounds up.
fn encode_age(age: Millis) -> u8 {
    let code = match age - FINE_UNIT_COUNT * FINE_UNIT {
        ..=0 => (age + FINE_UNIT - 1) / FINE_UNIT,
        excess => FINE_UNIT_COUNT + (excess + COARSE_UNIT - 1) / COARSE_UNIT,
    };
    u8::try_from(code).unwrap_or(NO_AGE)
}

fn decode_age(code: u8) -> Millis {
    let fine_count = FINE_UNIT_COUNT.min(code.into());
    fine_count * FINE_UNIT + (Millis::from(code) - fine_count) * COARSE_UNIT
}

fn is_bit_set(bits: &[u8], position: usize) -> bool {
    bits.get(position % MAX_REQUEST_BITS / 8).is_some_and(|byte| byte & 1 << (position % 8) != 0)
}

impl Roster {
    pub(super) fn get_id(&self, position: usize) -> NodeId {
        self.ids[position]
    }

    pub(super) fn get_index(&self, position: usize) -> usize {
        self.indexes[position].into()
    }

    /// Returns the owner index at each position of the roster `id`, if that is this one, this one before its last
    /// removals, or this one without a member that `is_dead`. Nodes purge a member at different times.
    fn resolve_indexes(&self, id: RosterId, is_dead: impl Fn(usize) -> bool) -> Option<Cow<'_, [u16]>> {
        if id == self.id {
            return Some(Cow::Borrowed(&self.indexes));
        }
        let mut digest = self.id.digest;
        let restores_digest = |removed: &NodeId| {
            digest = digest.wrapping_add(removed.0 as u32);
            digest == id.digest
        };
        let members = self.ids.iter().copied().zip(self.indexes.iter().copied());
        let members = if let Some(last) = self.removed_ids.iter().position(restores_digest) {
            let mut members = Vec::from_iter(members.chain(self.removed_ids[..=last].iter().map(|id| (*id, NO_INDEX))));
            members.sort_unstable();
            members
        } else {
            let difference = self.id.digest.wrapping_sub(id.digest);
            let purged = members.clone().find(|(id, index)| id.0 as u32 == difference && is_dead((*index).into()))?;
            members.filter(|member| *member != purged).collect()
        };
        Some(members.into_iter().map(|(_, index)| index).collect())
    }

    /// Returns the bitmap of the positions whose owner index satisfies `predicate`.
    pub(super) fn select_positions(&self, mut predicate: impl FnMut(usize) -> bool) -> Vec<u8> {
        let mut bits = Vec::new();
        for (position, _) in self.indexes.iter().enumerate().filter(|(_, index)| predicate(usize::from(**index))) {
            let offset = position % MAX_REQUEST_BITS / 8;
            bits.resize(bits.len().max(offset + 1), 0);
            bits[offset] |= 1 << (position % 8);
        }
        bits
    }
}

impl HeartbeatTable {
    pub(super) fn get_alive_time(&self, index: usize) -> Millis {
        self.alive_times.get(index).copied().unwrap_or(NO_HEARTBEAT)
    }

    pub(super) fn insert_member(&mut self, index: OwnerIndex, id: NodeId, region: RegionIndex, region_name: &str) {
        self.alive_times.resize(self.alive_times.len().max(usize::from(index.0) + 1), NO_HEARTBEAT);
        self.summaries.insert_member(index.0.into());
        self.rosters.resize_with(self.rosters.len().max(usize::from(region.0) + 1), Roster::default);
        let roster = &mut self.rosters[usize::from(region.0)];
        if let Err(position) = roster.ids.binary_search(&id) {
            roster.removed_ids.retain(|removed| *removed != id);
            roster.ids.insert(position, id);
            roster.indexes.insert(position, index.0);
            let digest = roster.id.digest.wrapping_add(id.0 as u32);
            roster.id = RosterId { region: xxh3_64(region_name.as_bytes()) as u32, digest };
        }
    }

    pub(super) fn remove_member(&mut self, id: NodeId, region: RegionIndex) {
        if let Some(index) = self.remove_from_roster(id, region) {
            self.alive_times[index] = NO_HEARTBEAT;
            self.summaries.remove_member(index);
        }
    }

    /// Removes a member from the roster of `region`, and keeps its heartbeat. Returns its owner index.
    pub(super) fn remove_from_roster(&mut self, id: NodeId, region: RegionIndex) -> Option<usize> {
        let roster = self.rosters.get_mut(usize::from(region.0))?;
        let position = roster.ids.binary_search(&id).ok()?;
        roster.removed_ids.truncate(MAX_REMOVED_IDS - 1);
        roster.removed_ids.insert(0, roster.ids.remove(position));
        roster.id.digest = roster.id.digest.wrapping_sub(id.0 as u32);
        Some(roster.indexes.remove(position).into())
    }

    pub(super) fn record_own_heartbeat(
        &mut self,
        index: OwnerIndex,
        region: usize,
        now: Millis,
        (tag, summary): (u8, Summary),
    ) {
        let index = usize::from(index.0);
        self.alive_times[index] = now;
        if (self.summaries.get_tag(index), self.summaries.get_summary(index)) != (Some(tag), Some(summary)) {
            // It counts as new in every packet, since an overloaded node reads a request for it only after seconds.
            self.rosters[region].summary_revision = u64::MAX;
            self.summaries.set_summary(index, tag, Some(summary), u64::MAX);
        }
    }

    /// Returns the region index of the roster that a neighbor calls `id`.
    pub(super) fn find_region(&self, id: RosterId) -> Option<usize> {
        self.rosters.iter().position(|roster| roster.id.region == id.region && !roster.ids.is_empty())
    }

    /// Makes all heartbeats older by `lost_time`.
    pub(super) fn age_heartbeats(&mut self, lost_time: Millis) {
        self.alive_times.iter_mut().for_each(|alive_at| *alive_at = NO_HEARTBEAT.max(*alive_at - lost_time));
    }

    /// Takes the newer heartbeats of a section whose times are proven. Returns whether it names a summary that this node
    /// lacks.
    ///
    /// Calls `report` with the owner index, time and previous time of each, and of each claim for a member without a heartbeat.
    pub(super) fn merge_section(
        &mut self,
        now: Millis,
        region: usize,
        clock: PacketClock<'_>,
        section: &HeartbeatSection<'_>,
        mut report: impl FnMut(usize, HeartbeatTime, Millis),
    ) -> bool {
        let (roster, revision, mut lacks_summary) = (&self.rosters[region], self.revision + 1, false);
        let (mut has_new_time, mut has_new_summary) = (false, false);
        let indexes = match section {
            HeartbeatSection::Ages { roster: id, .. } => {
                roster.resolve_indexes(*id, |index| self.alive_times[index] + MAX_AGE < now)
            }
            _ => None,
        };
        let mut merge_age = |index: u16, age: u8, tag: u8, summary: Option<Summary>| {
            let (index, time) = (usize::from(index), clock.convert_age(decode_age(age)));
            let previous_time = self.alive_times[index];
            match time {
                _ if age == NO_AGE => {}
                HeartbeatTime::Claimed(_) if previous_time == NO_HEARTBEAT => report(index, time, previous_time),
                HeartbeatTime::Claimed(_) => {}
                HeartbeatTime::Proven(alive_at) => {
                    if alive_at > previous_time {
                        (self.alive_times[index], has_new_time) = (alive_at, true);
                        report(index, time, previous_time);
                    }
                    has_new_summary |=
                        self.summaries.merge_summary(index, (tag, summary), (alive_at, previous_time), now, revision);
                    lacks_summary |= self.summaries.get_tag(index) == Some(tag)
                        && self.summaries.lacks_summary(index)
                        && now < alive_at + TAG_LIFETIME;
                }
            }
        };
        match section {
            HeartbeatSection::Ages { first_position, ages, summaries, .. } => {
                let (indexes, mut summaries) = (
                    indexes.as_deref().unwrap_or_default().iter().skip(usize::from(*first_position)),
                    summaries.iter().peekable(),
                );
                for (offset, (index, [age, tag])) in indexes.zip(ages.as_chunks().0).enumerate() {
                    let summary = summaries.next_if(|(next_offset, _)| usize::from(*next_offset) == offset);
                    if *index != NO_INDEX {
                        merge_age(*index, *age, *tag, summary.map(|(_, summary)| *summary));
                    }
                }
            }
            HeartbeatSection::NamedAges { ages, .. } => {
                for NamedAge { id, age, tag, summary } in ages {
                    if let Ok(position) = roster.ids.binary_search(id) {
                        merge_age(roster.indexes[position], *age, *tag, *summary);
                    }
                }
            }
            _ => {}
        }
        let roster = &mut self.rosters[region];
        if has_new_time || has_new_summary {
            (self.revision, roster.revision) = (revision, revision);
        }
        if has_new_summary {
            roster.summary_revision = roster.summary_revision.max(revision);
        }
        lacks_summary
    }

    /// Returns the age, rounded up, and the tag of each member of a region, or only of those whose bit is set in
    /// `positions`.
    pub(super) fn encode_ages(&self, region: usize, now: Millis, positions: Option<&[u8]>) -> Vec<[u8; 2]> {
        let encode_member = |(position, index): (usize, &u16)| match self.summaries.get_tag((*index).into()) {
            Some(tag) if positions.is_none_or(|positions| is_bit_set(positions, position)) => {
                [encode_age(now - self.alive_times[usize::from(*index)]), tag]
            }
            _ => [NO_AGE, 0],
        };
        self.rosters[region].indexes.iter().enumerate().map(encode_member).collect()
    }

    /// Like [`Self::encode_ages`], only for members whose summary this node has.
    pub(super) fn encode_summarized_ages(&self, region: usize, now: Millis, positions: Option<&[u8]>) -> Vec<[u8; 2]> {
        let mut ages = self.encode_ages(region, now, positions);
        let members = ages.iter_mut().zip(&self.rosters[region].indexes);
        members
            .filter(|(_, index)| self.summaries.lacks_summary((**index).into()))
            .for_each(|(age, _)| age[0] = NO_AGE);
        ages
    }

    /// Returns a sum that grows whenever a member whose bit is set in `positions` has a newer heartbeat.
    pub(super) fn sum_alive_times(&self, region: usize, positions: &[u8]) -> Millis {
        let indexes = self.rosters[region].indexes.iter().enumerate();
        let selected = indexes.filter(|(position, _)| is_bit_set(positions, *position));
        selected.fold(0, |sum, (_, index)| sum.wrapping_add(self.alive_times[usize::from(*index)]))
    }
}
