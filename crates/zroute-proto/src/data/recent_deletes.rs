//! The keys of an owner's latest deletes, which a replica keeps in memory for that owner's recovery.
//!
//! A delete whose key is unknown puts all earlier rows of another history in doubt. One with a key deletes only that row.

use std::collections::{BTreeMap, VecDeque};

use super::change::Change;
use super::replica::Replica;
use super::snapshot::Snapshot;
use super::store::Store;

/// Deletes that a replica keeps. They take about 4 KiB for each owner.
const MAX_RECENT_DELETES: usize = 64;
/// Begins the id whose delete marks a replacement of all rows. That delete stands for those of all unknown keys.
pub(crate) const REPLACEMENT_MARKER_PREFIX: &str = "unlisted-";

#[derive(Debug)]
pub(crate) struct RecentDeletes {
    /// Versions and ids, in the order of arrival.
    deletes: VecDeque<(u64, Box<str>)>,
    /// `deletes` has every delete from this version on.
    first_version: u64,
}

impl Replica {
    /// Records that `version`, which the replica has not seen, deletes `id`.
    pub(super) fn record_delete(&mut self, version: u64, id: &str) {
        let first_version = self.delete_end;
        self.delete_end = self.delete_end.max(version + 1);
        let recent = self
            .recent_deletes
            .get_or_insert_with(|| Box::new(RecentDeletes { deletes: VecDeque::new(), first_version }));
        if id.starts_with(REPLACEMENT_MARKER_PREFIX) {
            recent.first_version = recent.first_version.max(version + 1);
            return;
        }
        if recent.deletes.len() == MAX_RECENT_DELETES
            && let Some((evicted_version, _)) = recent.deletes.pop_front()
        {
            recent.first_version = recent.first_version.max(evicted_version + 1);
        }
        recent.deletes.push_back((version, id.into()));
    }

    /// Records the deletes that `snapshot` implies without their keys. Call it before its versions are added.
    pub(super) fn record_implied_deletes(&mut self, snapshot: &Snapshot) {
        self.delete_end = self.delete_end.max(snapshot.delete_end);
        if let Some(recent) = &mut self.recent_deletes {
            recent.first_version = recent.first_version.max(snapshot.find_doubt_end(&self.versions));
        }
    }

    /// Adds the recent deletes as tombstones to `snapshot`, which is this replica's last reply to its owner.
    pub(crate) fn add_recent_deletes(&self, store: &Store, snapshot: &mut Snapshot) {
        let Some(recent) = &self.recent_deletes else { return };
        let mut latest_versions = BTreeMap::<&str, u64>::new();
        for (version, id) in &recent.deletes {
            let has_entry =
                self.tombstones.contains_key(id) || store.get_table(self.index).get_row(self.index, id).is_some();
            if !has_entry && snapshot.versions.contains(*version) && !snapshot.held.contains(*version) {
                let latest = latest_versions.entry(id).or_default();
                *latest = (*latest).max(*version);
            }
        }
        let deletes =
            Vec::from_iter(latest_versions.into_iter().map(|(id, version)| (version, Change { id, content: None })));
        let mut encoded = Vec::new();
        let entries = BTreeMap::from_iter(snapshot.iter_entries().chain(deletes.iter().copied()));
        entries.values().for_each(|change| change.encode(&mut encoded));
        (snapshot.entries, snapshot.delete_end) = (encoded.into(), recent.first_version);
        for (version, change) in deletes {
            snapshot.held.insert(version..version + 1);
            snapshot.sent.insert(version..version + 1);
            snapshot.checksum = snapshot.checksum.wrapping_add(change.compute_checksum(self.owner, version));
        }
    }
}
