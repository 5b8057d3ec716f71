//! The keys of an owner's latest deletes, which a replica keeps for that owner's recovery.
//!
//! A delete whose key is unknown puts all earlier rows of another history in doubt. One with a key deletes only that row.
//! Peers keep them in memory. The owner also keeps them in its table, which it may have to unite with another log.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::delete_bounds::parse_marker_id;
use super::replica::Replica;
use super::snapshot::Snapshot;
use super::stamp::Stamp;
use super::store::Store;

/// Deletes that a replica keeps. They take about 4 KiB for each owner.
const MAX_RECENT_DELETES: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecentDeletes {
    /// Stamps and ids, in the order of arrival.
    deletes: VecDeque<(Stamp, Box<str>)>,
    /// `deletes` has every delete from this bound on.
    floor: Stamp,
}

impl Replica {
    /// Records that the write `stamp`, which the replica has not seen, deletes `id`.
    pub(super) fn record_delete(&mut self, stamp: Stamp, id: &str) {
        let floor = self.delete_bounds.delete_end;
        self.delete_bounds.add_delete(stamp, id);
        if parse_marker_id(id).is_some() {
            return;
        }
        let recent =
            self.recent_deletes.get_or_insert_with(|| Box::new(RecentDeletes { deletes: VecDeque::new(), floor }));
        if recent.deletes.len() == MAX_RECENT_DELETES
            && let Some((evicted, _)) = recent.deletes.pop_front()
        {
            recent.floor.raise_bound(evicted.to_bound());
        }
        recent.deletes.push_back((stamp, id.into()));
    }

    /// Records the deletes that `snapshot` implies without their keys. Call it before its versions are added.
    pub(super) fn record_implied_deletes(&mut self, snapshot: &Snapshot) {
        self.delete_bounds.add_bounds(snapshot.delete_bounds);
        if let Some(recent) = &mut self.recent_deletes {
            recent.floor.raise_bound(snapshot.find_doubt_end(&self.versions));
        }
    }

    /// Replaces the recent deletes with the latest of the owner's tombstones, which are complete from `tombstone_floor` on.
    pub(crate) fn derive_recent_deletes(&mut self, tombstone_floor: Stamp) {
        let mut tombstones = Vec::from_iter(self.tombstones.iter().map(|(id, stamp)| (*stamp, id.clone())));
        tombstones.sort_unstable();
        self.recent_deletes = Some(Box::new(RecentDeletes { deletes: VecDeque::new(), floor: tombstone_floor }));
        tombstones.iter().for_each(|(stamp, id)| self.record_delete(*stamp, id));
    }

    /// Returns the stamps of the recent deletes whose keys have neither a row nor a tombstone.
    fn list_recent_deletes(&self, store: &Store) -> BTreeMap<&str, Stamp> {
        let mut latest_stamps = BTreeMap::<&str, Stamp>::new();
        for (stamp, id) in self.recent_deletes.iter().flat_map(|recent| &recent.deletes) {
            let has_entry =
                self.tombstones.contains_key(id) || store.get_table(self.index).get_row(self.index, id).is_some();
            if !has_entry && self.versions.contains(stamp.version) {
                let latest = latest_stamps.entry(id).or_default();
                *latest = (*latest).max(*stamp);
            }
        }
        latest_stamps
    }

    /// Turns the recent deletes of the owner's previous table into tombstones.
    pub(crate) fn restore_recent_tombstones(&mut self, store: &Store) {
        let tombstones =
            Vec::from_iter(self.list_recent_deletes(store).into_iter().map(|(id, stamp)| (id.into(), stamp)));
        self.tombstones.extend(tombstones);
    }

    /// Adds the recent deletes as tombstones to `snapshot`, which is this replica's last reply to its owner.
    pub(crate) fn add_recent_deletes(&self, store: &Store, snapshot: &mut Snapshot) {
        let Some(recent) = &self.recent_deletes else { return };
        let deletes =
            self.list_recent_deletes(store).into_iter().filter(|(_, stamp)| !snapshot.held.contains(stamp.version));
        let deletes = Vec::from_iter(deletes.map(|(id, stamp)| (stamp.version, stamp.to_delete(id))));
        let mut encoded = Vec::new();
        let entries = BTreeMap::from_iter(snapshot.iter_entries().chain(deletes.iter().copied()));
        entries.values().for_each(|change| change.encode(&mut encoded));
        (snapshot.entries, snapshot.delete_bounds.delete_end) = (encoded.into(), recent.floor);
        for (version, change) in deletes {
            snapshot.held.insert(version..version + 1);
            snapshot.sent.insert(version..version + 1);
            snapshot.checksum = snapshot.checksum.wrapping_add(change.compute_checksum(self.owner, version));
        }
    }
}
