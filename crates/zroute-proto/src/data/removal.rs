//! An operator's removal of a member, which names the copies of its rows that it purges.
//!
//! Each name has at most one. It is independent of the member's link record, and the greater of two values wins, so
//! every node and disk converges on the same one in any order.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::purged_changes::{PurgedChanges, lacks_last_version};
use super::stamp::CLOCK_TOLERANCE_MS;
use super::version_set::{Coverage, VersionSet, deserialize_version_end};
use crate::encoding::encode_into;
use crate::wire::DrainState;

/// What has become of a removed member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RemovalState {
    /// The member is purged wherever it is dead.
    #[default]
    Active,
    /// The member has outlived the removal with rows of its own, so all copies stay.
    Revoked,
    /// A process without any covered version has taken the name. It must not recover rows from a covered copy.
    Replaced,
}

/// The last removal of a name. The order of the fields is that of the merge.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Removal {
    /// It covers the copies with neither an epoch nor an end of versions above this one.
    #[serde(deserialize_with = "deserialize_version_end")]
    pub coverage_end: u64,
    /// The end of the versions that it has purged, or 0.
    #[serde(deserialize_with = "deserialize_version_end")]
    pub version_end: u64,
    /// It rises with each removal of the name, and each return of the member with its rows.
    pub sequence: u32,
    /// What has become of the member.
    pub state: RemovalState,
    /// It covers the drain states up to this one.
    pub drain: DrainState,
    /// The Unix time in microseconds on the agent that has issued it, or 0 if that is unknown. It decides no purge.
    pub issued_at_us: u64,
    /// What it has purged up to `version_end`.
    pub purged: Box<PurgedChanges>,
}

impl Removal {
    /// Returns an active removal that outranks `previous`.
    pub(crate) fn create_next(previous: Option<Self>) -> Self {
        previous.map_or_else(Self::default, |previous| Self {
            sequence: previous.sequence.saturating_add(1),
            state: RemovalState::Active,
            ..previous
        })
    }

    /// Returns what a process under the name, which holds `own`, makes of this removal.
    pub(crate) fn end_by_owner(self, own: &Coverage) -> Self {
        let first_version = own.versions.iter().next().unwrap_or(own.epoch);
        if own.get_end() == 0 || (1..first_version).contains(&self.coverage_end) {
            return Self { state: RemovalState::Replaced, ..self };
        }
        // This outranks each extension and replacement by a node that has yet to learn of the return.
        let coverage_end = self.coverage_end.max(own.get_end());
        Self { coverage_end, state: RemovalState::Revoked, ..Self::create_next(Some(self)) }
    }

    /// Returns a hash of all fields.
    pub(crate) fn compute_hash(&self) -> u64 {
        xxh3_64(&encode_into(Vec::new(), self))
    }

    pub(crate) fn is_active(&self) -> bool {
        self.state == RemovalState::Active
    }

    /// Returns the highest sequence of a drain state or of mutes that precedes this removal by the wall clocks.
    ///
    /// Returns `None` if `issued_at_us` is unknown, or is after `now_us` and so proves that a clock is wrong.
    pub(crate) fn get_sequence_cutoff(&self, now_us: u64) -> Option<u64> {
        self.issued_at_us.checked_sub(1000 * CLOCK_TOLERANCE_MS).filter(|cutoff| *cutoff <= now_us)
    }

    /// Returns this removal, extended so that it covers `drain`.
    pub(crate) fn extend_to_drain(self, drain: DrainState) -> Self {
        Self { drain: self.drain.max(drain), ..self }
    }

    /// Returns this removal, extended so that it covers `copy`.
    pub(crate) fn extend_to(mut self, copy: &Coverage) -> Self {
        self.coverage_end = self.coverage_end.max(copy.get_end());
        let copy_end = copy.versions.get_end();
        if copy_end < self.version_end {
            self.purged.add_earlier_end(copy_end);
        } else if copy_end > self.version_end {
            let previous = std::mem::take(&mut *self.purged);
            let previous_ends = previous.earlier_ends.into_iter().chain([self.version_end]);
            previous_ends
                .filter(|end| lacks_last_version(&copy.versions, *end))
                .for_each(|end| self.purged.add_earlier_end(end));
            self.version_end = copy_end;
        }
        self
    }

    /// Returns the end of the purged changes that `versions` lacks, or 0. They may have stopped any earlier row.
    pub(crate) fn find_outdated_end(&self, versions: &VersionSet) -> u64 {
        let ends = self.purged.earlier_ends.iter().map(|end| self.version_end.min(*end)).chain([self.version_end]);
        ends.filter(|end| lacks_last_version(versions, *end)).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::decode;
    use crate::limits::VERSION_LIMIT;

    #[test]
    fn removal_with_an_end_above_the_version_limit_is_rejected() {
        for (end, is_valid) in [(VERSION_LIMIT, true), (VERSION_LIMIT + 1, false), (u64::MAX, false)] {
            for (coverage_end, version_end) in [(end, 0), (0, end)] {
                let removal = Removal { coverage_end, version_end, ..Removal::default() };
                assert_eq!(decode::<Removal>(&encode_into(Vec::new(), &removal)).is_ok(), is_valid, "{removal:?}");
            }
        }
    }
}
