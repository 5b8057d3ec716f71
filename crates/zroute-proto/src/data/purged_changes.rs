//! What a [`Removal`](super::removal::Removal) keeps of the changes that it has purged, which may include stops.
//!
//! A process that has the last version of a purged history has all of that history. One that lacks it must not route
//! the earlier rows, unless the changes that it lacks are of another host and their ids are known.

use serde::{Deserialize, Deserializer, Serialize, de};
use xxhash_rust::xxh3::xxh3_64;

use super::replica::Replica;
use super::store::Store;
use super::version_set::VersionSet;
use crate::limits::VERSION_LIMIT;

/// Bounds [`PurgedChanges::earlier_ends`]. The lowest ends are dropped first.
const MAX_EARLIER_ENDS: usize = 8;
/// Bounds [`BootChanges::id_hashes`].
const MAX_ID_HASHES: usize = 64;

/// The purged histories of a name, other than the end of the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PurgedChanges {
    /// The version ends of the other purged copies, and of the versions before `last_boot`. They descend, so adding one
    /// makes this value greater.
    #[serde(deserialize_with = "deserialize_earlier_ends")]
    pub earlier_ends: Vec<u64>,
    /// The last changes of the last history, or `None` if not all their ids are known.
    pub last_boot: Option<BootChanges>,
}

/// The ids that one boot of one host has written or deleted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BootChanges {
    /// Hash of that host's boot ID.
    pub boot_id: u64,
    /// Hashes of the ids, in ascending order.
    #[serde(deserialize_with = "deserialize_id_hashes")]
    pub id_hashes: Vec<u32>,
}

fn deserialize_earlier_ends<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
    let ends = Vec::<u64>::deserialize(deserializer)?;
    let is_valid = ends.len() <= MAX_EARLIER_ENDS && ends.iter().all(|end| (1..=VERSION_LIMIT).contains(end));
    is_valid.then_some(ends).ok_or_else(|| de::Error::custom("earlier_ends of a removal exceeds its limits"))
}

fn deserialize_id_hashes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u32>, D::Error> {
    let hashes = Vec::<u32>::deserialize(deserializer)?;
    let is_valid = hashes.len() <= MAX_ID_HASHES;
    is_valid.then_some(hashes).ok_or_else(|| de::Error::custom("id_hashes of a removal exceeds its limit"))
}

fn hash_id(id: &str) -> u32 {
    xxh3_64(id.as_bytes()) as u32
}

/// Returns whether `versions` lacks the last version below `end`. An `end` of 0 means no version.
pub(super) fn lacks_last_version(versions: &VersionSet, end: u64) -> bool {
    end.checked_sub(1).is_some_and(|last| !versions.contains(last))
}

impl BootChanges {
    /// Returns whether the boot has changed `id`, or an id with the same hash.
    pub(crate) fn contains_id(&self, id: &str) -> bool {
        self.id_hashes.contains(&hash_id(id))
    }
}

impl PurgedChanges {
    pub(super) fn add_earlier_end(&mut self, end: u64) {
        if end != 0 && !self.earlier_ends.contains(&end) {
            self.earlier_ends.insert(self.earlier_ends.partition_point(|other| *other > end), end);
            self.earlier_ends.truncate(MAX_EARLIER_ENDS);
        }
    }
}

impl Replica {
    /// Returns the changes of the replica's last boot, or the default if it has none or does not know all their ids.
    pub(crate) fn summarize_last_boot(&self, store: &Store) -> PurgedChanges {
        // Below `removal_end` the replica may have versions without their entries.
        let earlier = VersionSet::from(0..self.epoch.min_routable_version.max(self.delete_bounds.removal_end));
        let own_versions = self.versions.difference(&earlier);
        let mut rows =
            store.get_table(self.index).iter_rows_by_version(self.index, |version| !earlier.contains(version));
        if own_versions.is_empty()
            || self.has_gap()
            || self.withdrawals.is_some()
            || self.delete_bounds.replacement_end.version > earlier.get_end()
            || rows.nth(MAX_ID_HASHES).is_some()
        {
            return PurgedChanges::default();
        }
        let mut snapshot = self.build_snapshot(store, &earlier, 0);
        self.add_recent_deletes(store, &mut snapshot);
        let entries = snapshot.iter_entries().filter(|(version, _)| !earlier.contains(*version));
        let mut id_hashes = Vec::from_iter(entries.map(|(_, change)| hash_id(change.id)));
        if id_hashes.len() > MAX_ID_HASHES || snapshot.find_doubt_end(&earlier).version != 0 {
            return PurgedChanges::default();
        }
        id_hashes.sort_unstable();
        let last_boot = Some(BootChanges { boot_id: self.epoch.boot_id, id_hashes });
        let mut summary = PurgedChanges { earlier_ends: Vec::new(), last_boot };
        summary.add_earlier_end(self.versions.difference(&own_versions).get_end());
        summary
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode_into};

    #[test]
    fn lists_above_their_limits_are_rejected() {
        let cases = [
            (vec![VERSION_LIMIT; MAX_EARLIER_ENDS], MAX_ID_HASHES, true),
            (vec![1; MAX_EARLIER_ENDS + 1], 0, false),
            (vec![VERSION_LIMIT + 1], 0, false),
            (vec![], MAX_ID_HASHES + 1, false),
        ];
        for (earlier_ends, hash_count, is_valid) in cases {
            let last_boot = Some(BootChanges { boot_id: 1, id_hashes: vec![0; hash_count] });
            let changes = PurgedChanges { earlier_ends, last_boot };
            assert_eq!(decode::<PurgedChanges>(&encode_into(Vec::new(), &changes)).is_ok(), is_valid, "{changes:?}");
        }
    }
}
