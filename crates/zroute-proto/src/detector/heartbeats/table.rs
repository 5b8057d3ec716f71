//! The latest heartbeat of each member, and its encoding by position in a region's roster.
//!
//! Nodes do not share owner indexes. They do agree on a region's members except while one joins or is purged, so the
//! order of ids serves as a dictionary that needs no state on a link.

use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{OwnerIndex, RegionIndex};

use super::clock::Millis;
use crate::data::label::NodeId;
use crate::wire::{HeartbeatSection, RosterId};

/// An age is one byte: this many fine units, which span 6.1 s, and then coarse ones up to 38 s.
const FINE_UNIT_COUNT: Millis = 192;
const FINE_UNIT: Millis = 32;
const COARSE_UNIT: Millis = 512;
const NO_AGE: u8 = u8::MAX;
/// Stands for a member without a heartbeat. Subtracting it from a time does not overflow.
pub(super) const NO_HEARTBEAT: Millis = -(1 << 60);
/// Bounds on the members in one section, which make it fit a datagram.
const MAX_SECTION_AGES: usize = 512;
const MAX_SECTION_NAMES: usize = 56;
pub(super) const NAMED_AGE_BYTES: usize = 9;
/// Bits of a request, which make it fit a datagram. In a larger region, positions share them.
const MAX_REQUEST_BITS: usize = 8192;

#[derive(Debug, Default)]
pub(super) struct Roster {
    pub id: RosterId,
    /// In ascending order.
    ids: Vec<NodeId>,
    indexes: Vec<u16>,
    /// [`HeartbeatTable::revision`] as of the last newer heartbeat of a member.
    pub revision: u64,
}

#[derive(Debug, Default)]
pub(super) struct HeartbeatTable {
    /// Indexed by owner index: a lower bound on the last time at which the member ran.
    alive_times: Vec<Millis>,
    /// Indexed by region index.
    pub rosters: Vec<Roster>,
    /// Counts the sections that have had a newer heartbeat.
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
        self.rosters.resize_with(self.rosters.len().max(usize::from(region.0) + 1), Roster::default);
        let roster = &mut self.rosters[usize::from(region.0)];
        if let Err(position) = roster.ids.binary_search(&id) {
            roster.ids.insert(position, id);
            roster.indexes.insert(position, index.0);
            let digest = roster.id.digest.wrapping_add(id.0 as u32);
            roster.id = RosterId { region: xxh3_64(region_name.as_bytes()) as u32, digest };
        }
    }

    pub(super) fn remove_member(&mut self, id: NodeId, region: RegionIndex) {
        if let Some(index) = self.remove_from_roster(id, region) {
            self.alive_times[index] = NO_HEARTBEAT;
        }
    }

    /// Removes a member from the roster of `region`, and keeps its heartbeat. Returns its owner index.
    pub(super) fn remove_from_roster(&mut self, id: NodeId, region: RegionIndex) -> Option<usize> {
        let roster = self.rosters.get_mut(usize::from(region.0))?;
        let position = roster.ids.binary_search(&id).ok()?;
        roster.ids.remove(position);
        roster.id.digest = roster.id.digest.wrapping_sub(id.0 as u32);
        Some(roster.indexes.remove(position).into())
    }

    pub(super) fn record_own_heartbeat(&mut self, index: OwnerIndex, now: Millis) {
        self.alive_times[usize::from(index.0)] = now;
    }

    /// Returns the region index of the roster that a neighbor calls `id`.
    pub(super) fn find_region(&self, id: RosterId) -> Option<usize> {
        self.rosters.iter().position(|roster| roster.id.region == id.region && !roster.ids.is_empty())
    }

    /// Takes the newer heartbeats of a section that was sent at `sent_at` or later.
    ///
    /// Calls `report` with the owner index of each.
    pub(super) fn merge_section(
        &mut self,
        region: usize,
        sent_at: Millis,
        section: &HeartbeatSection<'_>,
        mut report: impl FnMut(usize),
    ) {
        let (roster, mut has_changed) = (&mut self.rosters[region], false);
        let mut merge_age = |index: u16, age: u8| {
            let (known, alive_at) = (&mut self.alive_times[usize::from(index)], sent_at - decode_age(age));
            if age != NO_AGE && alive_at > *known {
                (*known, has_changed) = (alive_at, true);
                report(index.into());
            }
        };
        match section {
            HeartbeatSection::Ages { roster: id, first_position, ages } if *id == roster.id => {
                let indexes = roster.indexes.iter().skip(usize::from(*first_position));
                indexes.zip(*ages).for_each(|(index, age)| merge_age(*index, *age));
            }
            HeartbeatSection::NamedAges { ages, .. } => {
                let positions = ages.iter().filter_map(|(id, age)| Some((roster.ids.binary_search(id).ok()?, *age)));
                positions.for_each(|(position, age)| merge_age(roster.indexes[position], age));
            }
            _ => {}
        }
        if has_changed {
            self.revision += 1;
            roster.revision = self.revision;
        }
    }

    /// Returns the ages of a region's members, rounded up, or only of those whose bit is set in `positions`.
    pub(super) fn encode_ages(&self, region: usize, now: Millis, positions: Option<&[u8]>) -> Vec<u8> {
        let get_code = |(position, index): (usize, &u16)| match positions {
            Some(positions) if !is_bit_set(positions, position) => NO_AGE,
            _ => encode_age(now - self.alive_times[usize::from(*index)]),
        };
        self.rosters[region].indexes.iter().enumerate().map(get_code).collect()
    }

    /// Returns a sum that grows whenever a member whose bit is set in `positions` has a newer heartbeat.
    pub(super) fn sum_alive_times(&self, region: usize, positions: &[u8]) -> Millis {
        let indexes = self.rosters[region].indexes.iter().enumerate();
        let selected = indexes.filter(|(position, _)| is_bit_set(positions, *position));
        selected.fold(0, |sum, (_, index)| sum.wrapping_add(self.alive_times[usize::from(*index)]))
    }

    /// Passes the sections for the result of [`Self::encode_ages`] to `push`, by position if that is possible and shorter.
    pub(super) fn split_sections<'a>(
        &self,
        region: usize,
        ages: &'a [u8],
        is_roster_shared: bool,
        mut push: impl FnMut(HeartbeatSection<'a>),
    ) {
        let Roster { id: roster, ids, .. } = &self.rosters[region];
        let age_count = ages.iter().filter(|age| **age != NO_AGE).count();
        if is_roster_shared && age_count * NAMED_AGE_BYTES > ages.len() {
            for (chunk_index, ages) in ages.chunks(MAX_SECTION_AGES).enumerate() {
                let first_position = (chunk_index * MAX_SECTION_AGES) as u16;
                push(HeartbeatSection::Ages { roster: *roster, first_position, ages });
            }
        } else {
            let named: Vec<_> =
                ids.iter().copied().zip(ages.iter().copied()).filter(|(_, age)| *age != NO_AGE).collect();
            for ages in named.chunks(MAX_SECTION_NAMES) {
                push(HeartbeatSection::NamedAges { roster: *roster, ages: ages.to_vec() });
            }
        }
    }
}
