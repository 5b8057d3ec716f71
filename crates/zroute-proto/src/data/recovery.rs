//! The rules by which an owner unites two histories of its rows, after its disk has lost a part of one.
//!
//! The [later](super::stamp) write of a client wins. A verdict gives a row a new version, but is only as late as the write that it
//! repeats. Where such a row loses to a lower version, the winner takes a new one, since no version may go back.

use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{Row, State};

use super::change::{Change, ChangeIter, Content};
use super::delete_bounds::DeleteBounds;
use super::health::{CheckFailure, Health};
use super::history::History;
use super::replica::Replica;
use super::snapshot::{Epoch, Snapshot};
use super::stamp::{Stamp, is_later_write};
use super::store::Store;
use super::version_set::VersionSet;
use crate::encoding::HashSet;
use crate::limits::VERSION_LIMIT;
use crate::storage::Usage;

/// Unlike any other row, one in doubt does not prove that no delete of its key has followed.
fn is_in_doubt(change: &Change<'_>) -> bool {
    change.content.is_some_and(|content| Health::decode(content.health).is_in_doubt())
}

/// What the union with another history depends on, besides the entries.
#[derive(Clone, Copy, Debug)]
pub(crate) struct UnionContext<'a> {
    pub other: History<'a>,
    /// The owner holds a tombstone for every delete from this bound on.
    pub tombstone_floor: Stamp,
    /// The owner's Unix time.
    pub now_ms: u64,
    /// The last epoch of `other` has another boot ID than the owner's.
    pub is_other_boot: bool,
}

/// Which versions of the histories that are being united were written since the host's last boot.
#[derive(Debug)]
pub(crate) struct CurrentBoot {
    id: u64,
    versions: VersionSet,
    /// The end of the versions of other boots. It can lie above some of `versions` if another host has had the name.
    min_routable_version: u64,
}

impl CurrentBoot {
    /// `id` is the host's boot ID. Each history is an epoch and its versions.
    pub(crate) fn new<'a>(id: u64, histories: impl IntoIterator<Item = (Epoch, &'a VersionSet)>) -> Self {
        let mut boot = Self { id, versions: VersionSet::default(), min_routable_version: 0 };
        // A history of this boot has already given new versions to those of its rows that must stay routable. Its
        // minimum also covers versions that it lacks, since a removal may have purged their stops.
        let mut unrouted = VersionSet::default();
        for (epoch, versions) in histories {
            let minimum = if epoch.boot_id == id { epoch.min_routable_version } else { versions.get_end() };
            boot.versions.insert_all(&versions.difference(&(0..minimum).into()));
            if epoch.boot_id == id {
                unrouted.insert_all(&(0..minimum).into());
            }
            boot.min_routable_version = boot.min_routable_version.max(minimum);
        }
        Self { versions: boot.versions.difference(&unrouted), ..boot }
    }

    /// Returns the epoch from `start` on of the united histories, which routes no row of another boot.
    pub(crate) fn create_epoch(&self, start: u64) -> Epoch {
        Epoch { start, min_routable_version: self.min_routable_version, boot_id: self.id }
    }
}

/// Rows that wait for [`Replica::rewrite_winners`]. Each has won over a higher version of its key, ends a withdrawal, is
/// in doubt, was purged from another history, or is of this boot and below the minimum routable version.
#[derive(Debug, Default)]
pub(crate) struct Winners {
    encoded: Vec<u8>,
    /// The version that each row has had so far, and the write of its key that it replaces.
    origins: Vec<(u64, Option<Stamp>)>,
}

impl Winners {
    pub(crate) fn is_empty(&self) -> bool {
        self.origins.is_empty()
    }

    pub(crate) fn measure_usage(&self) -> Usage {
        Usage::sum_upserts(ChangeIter(&self.encoded))
    }

    /// Adds `change`, which has `version` and replaces the write `replaced`. It keeps the stamp of the client's write.
    pub(super) fn push(&mut self, change: &Change<'_>, version: u64, replaced: Option<Stamp>) {
        let Some(content) = change.content else { return };
        let write_version = Some(Stamp::from_change(version, change).version);
        let health = Health { write_version, ..Health::decode(content.health) }.encode();
        Change { content: Some(Content { health: &health, ..content }), ..*change }.encode(&mut self.encoded);
        self.origins.push((version, replaced));
    }

    /// Like [`Self::push`], for a row in doubt. It becomes unroutable until a client writes it again.
    fn push_in_doubt(&mut self, change: &Change<'_>, version: u64, replaced: Option<Stamp>) {
        let Some(content) = change.content else { return };
        tracing::warn!(
            id = change.id,
            "a client may have deleted a recovered row, so it is unroutable until written again"
        );
        let health = Health { failure: Some(CheckFailure::InDoubt), ..Health::decode(content.health) }.encode();
        self.push(&Change { content: Some(Content { health: &health, ..content }), ..*change }, version, replaced);
    }

    /// Adds the rows of `later`, which replace those of the same keys.
    pub(crate) fn append_rows(&mut self, later: Self) {
        self.encoded.extend(later.encoded);
        self.origins.extend(later.origins);
    }
}

impl Snapshot {
    /// Returns a bound on the deletes of unknown keys outside `known`, or the default if there are none.
    pub(crate) fn find_doubt_end(&self, known: &VersionSet) -> Stamp {
        let delete_end = self.delete_bounds.delete_end;
        // A delete above the sender's watermark has a tombstone.
        let end = delete_end.version.min(self.versions.find_gap(self.epoch.start));
        match self.versions.difference(&(end..VERSION_LIMIT).into()).difference(known).difference(&self.held).get_end()
        {
            0 => Stamp::default(),
            version => Stamp { version, ..delete_end },
        }
    }
}

impl Replica {
    /// Like [`Snapshot::find_doubt_end`], with this replica as the sender.
    pub(crate) fn find_doubt_end(&self, store: &Store, known: &VersionSet) -> Stamp {
        let mut snapshot = self.build_snapshot(store, &self.versions, 0);
        self.add_recent_deletes(store, &mut snapshot);
        snapshot.find_doubt_end(known)
    }

    /// Returns the client's write that the row or the tombstone of `id` is or repeats.
    fn find_write(&self, store: &Store, id: &str) -> Option<Stamp> {
        let row = store.get_table(self.index).get_row(self.index, id);
        row.map(|row| Stamp::from_row(&row)).or_else(|| self.tombstones.get(id).copied())
    }

    /// Replaces a failed write with the `entry` of its key in the other history, which has seen `other_versions`.
    ///
    /// A history that has the version of a later write than it holds never applied that write, and has closed its gap.
    pub(crate) fn revert_failed_write(
        &mut self,
        store: &mut Store,
        (version, change): (u64, Change<'_>),
        other_versions: &VersionSet,
    ) {
        let write = Stamp::from_change(version, &change);
        let is_failed = |own: Stamp| own.version > write.version && other_versions.contains(own.version);
        // A peer's recent delete need not be the last of its key, since a snapshot can imply a later one.
        let is_deleted_in_both = change.content.is_none() && self.tombstones.contains_key(change.id);
        if !is_deleted_in_both && self.find_write(store, change.id).is_some_and(is_failed) {
            self.tombstones.remove(change.id);
            self.tombstones.extend(change.content.is_none().then(|| (change.id.into(), write)));
            self.write_row(store, change.id, change.to_row(self.owner, version).as_ref());
        }
    }

    /// Applies an entry of the other history, without recording its version.
    pub(crate) fn recover_entry(
        &mut self,
        store: &mut Store,
        (version, change): (u64, Change<'_>),
        context: UnionContext<'_>,
        winners: &mut Winners,
    ) {
        let UnionContext { other, tombstone_floor, now_ms, is_other_boot } = context;
        let delete_bounds = DeleteBounds { delete_end: tombstone_floor, ..self.delete_bounds };
        let history = History { versions: &self.versions, delete_bounds };
        let (write, own) = (Stamp::from_change(version, &change), self.find_write(store, change.id));
        let row = store.get_table(self.index).get_row(self.index, change.id);
        let is_own_higher = row.map(|row| row.version).or(own.map(|own| own.version)) > Some(version);
        let is_same_write = own.is_some_and(|own| own.version == write.version);
        // Another boot has stopped its copy of the write in `rewrite_winners`, which tells nothing about this host.
        let is_stopped_copy = is_other_boot
            && change.content.is_some_and(|content| content.state == State::Stopped as u8)
            && row.is_some_and(|row| row.state == State::Running && !is_in_doubt(&row.into()));
        let is_later = |own: Stamp| match is_same_write {
            true => is_own_higher || is_stopped_copy,
            false => is_later_write((own, &self.versions), (write, other.versions), now_ms),
        };
        // An earlier source may have had the version of this delete without its key.
        if change.content.is_none() && row.is_some_and(|row| is_in_doubt(&row.into())) && !own.is_some_and(is_later) {
            self.write_row(store, change.id, None);
            self.tombstones.insert_latest(change.id, write);
            return self.apply_change(store, version, change);
        }
        // A replacement also writes the rows that it lists unchanged, which keep their versions.
        let is_own_replaced = own.is_some_and(|own| other.has_replaced(own, history, now_ms));
        if !is_own_replaced {
            if self.versions.contains(version) || (row.is_none() && history.has_deleted(write, other, now_ms)) {
                return;
            } else if own.is_some_and(is_later) || history.has_replaced(write, other, now_ms) {
                let Some(row) = row else { return };
                if is_in_doubt(&change)
                    && (is_same_write || other.may_have_deleted(Stamp::from_row(&row), history, now_ms))
                {
                    winners.push_in_doubt(&row.into(), row.version, own);
                } else if !is_own_higher {
                    winners.push(&row.into(), row.version, own);
                }
                return;
            }
        }
        if change.content.is_none() {
            self.tombstones.remove(change.id);
            self.write_row(store, change.id, None);
            self.apply_change(store, version, change);
        } else if row.is_none_or(|row| is_in_doubt(&row.into()))
            && (is_same_write || history.may_have_deleted(write, other, now_ms))
        {
            winners.push_in_doubt(&change, version, own);
        } else if is_own_higher {
            winners.push(&change, version, own);
        } else {
            self.apply_change(store, version, change);
        }
    }

    /// Deletes the rows that `other` has deleted without a tombstone, and adds those in doubt to `winners`.
    ///
    /// `lacks_key` tells whether `other` has no entry for a row's key.
    pub(crate) fn apply_delete_bounds(
        &mut self,
        store: &mut Store,
        UnionContext { other, now_ms, .. }: UnionContext<'_>,
        lacks_key: impl Fn(&Row<'_>) -> bool,
        winners: &mut Winners,
    ) {
        let history = History { versions: &self.versions, delete_bounds: self.delete_bounds };
        let mut deleted_ids = Vec::new();
        for row in store.get_table(self.index).iter_rows(self.index).filter(lacks_key) {
            let write = Stamp::from_row(&row);
            if other.has_deleted(write, history, now_ms) {
                deleted_ids.push(row.id.to_owned());
            } else if other.may_have_deleted(write, history, now_ms) {
                winners.push_in_doubt(&row.into(), row.version, Some(write));
            }
        }
        deleted_ids.iter().for_each(|id| self.write_row(store, id, None));
    }

    /// Adds to `winners` the rows whose versions `snapshot` has without their keys only because a removal has purged them.
    ///
    /// The union deletes them, as every replica of that history has, so they return under new versions. That requires
    /// that no version which this replica lacks can be a purged change or a delete of an unknown key.
    fn keep_purged_rows(
        &self,
        store: &Store,
        snapshot: &Snapshot,
        lacks_key: impl Fn(&Row<'_>) -> bool,
        winners: &mut Winners,
    ) {
        let DeleteBounds { removal_end, replacement_end, .. } = snapshot.delete_bounds;
        let unseen = snapshot.versions.difference(&self.versions);
        if removal_end == 0
            || unseen.intersects(&(0..removal_end).into())
            || replacement_end.version.checked_sub(1).is_some_and(|marker| !self.versions.contains(marker))
            || snapshot.find_doubt_end(&self.versions) != Stamp::default()
        {
            return;
        }
        for row in store.get_table(self.index).iter_rows(self.index) {
            let write_version = Stamp::from_row(&row).version;
            if write_version < removal_end && snapshot.versions.contains(write_version) && lacks_key(&row) {
                winners.push(&row.into(), row.version, self.tombstones.get(row.id).copied());
            }
        }
    }

    /// Restores the owner's rows from a peer that holds versions which the owner's disk lost.
    ///
    /// `held_ids` has the hashes of the ids in earlier pages. With them, `snapshot` must name every key that the peer
    /// holds. `now_ms` is the owner's Unix time.
    pub(crate) fn recover(
        &mut self,
        store: &mut Store,
        snapshot: &Snapshot,
        mut held_ids: HashSet<u64>,
        tombstone_floor: &mut Stamp,
        now_ms: u64,
        winners: &mut Winners,
    ) {
        let doubt_end = snapshot.find_doubt_end(&self.versions);
        // A removal purges the copies of peers, and no row that the owner still has.
        let delete_bounds = DeleteBounds { delete_end: doubt_end, removal_end: 0, ..snapshot.delete_bounds };
        let other = History { versions: &snapshot.versions, delete_bounds };
        let is_other_boot = snapshot.epoch.boot_id != self.epoch.boot_id;
        let context = UnionContext { other, tombstone_floor: *tombstone_floor, now_ms, is_other_boot };
        for entry in snapshot.iter_entries() {
            self.revert_failed_write(store, entry, &snapshot.versions);
            self.recover_entry(store, entry, context, winners);
        }
        let rows = snapshot.iter_entries().filter(|(_, change)| change.content.is_some());
        held_ids.extend(rows.map(|(_, change)| xxh3_64(change.id.as_bytes())));
        let lacks_key = |row: &Row<'_>| {
            !snapshot.held.contains(row.version)
                && !snapshot.held.contains(Stamp::from_row(row).version)
                && !held_ids.contains(&xxh3_64(row.id.as_bytes()))
        };
        self.keep_purged_rows(store, snapshot, lacks_key, winners);
        let is_unseen = |row: &Row<'_>| !snapshot.versions.contains(row.version) && lacks_key(row);
        self.apply_delete_bounds(store, context, is_unseen, winners);
        self.finish_merge_keeping_winners(store, snapshot, &held_ids, winners);
        tombstone_floor.raise_bound(doubt_end);
    }

    /// Runs [`Self::finish_merge`], and keeps current the `winners` whose keys have a row in the other history.
    ///
    /// The merge deletes a row that the other history has overwritten, even if that overwrite has lost. This is no
    /// change of the key by a client. `held_ids` has the hashes of the ids of the other history's rows.
    fn finish_merge_keeping_winners(
        &mut self,
        store: &mut Store,
        snapshot: &Snapshot,
        held_ids: &HashSet<u64>,
        winners: &mut Winners,
    ) {
        let all_winners = winners.origins.iter_mut().zip(ChangeIter(&winners.encoded));
        let kept_winners = Vec::from_iter(all_winners.filter(|((_, replaced), change)| {
            held_ids.contains(&xxh3_64(change.id.as_bytes())) && self.find_write(store, change.id) == *replaced
        }));
        self.finish_merge(store, snapshot);
        for ((_, replaced), change) in kept_winners {
            *replaced = self.find_write(store, change.id);
        }
    }

    /// Returns the running rows of `boot` that its minimum routable version would unroute.
    pub(crate) fn collect_unrouted_rows(&self, store: &Store, boot: &CurrentBoot) -> Winners {
        let mut winners = Winners::default();
        let is_unrouted = |version| version < boot.min_routable_version && boot.versions.contains(version);
        let rows = store.get_table(self.index).iter_rows_by_version(self.index, is_unrouted);
        rows.filter(|row| row.state == State::Running)
            .for_each(|row| winners.push(&row.into(), row.version, Some(Stamp::from_row(&row))));
        winners
    }

    /// Gives `winners` the versions from `first_version` on, which no history may have. The next epoch must lie above them.
    ///
    /// They are part of the state with which that epoch opens, so no node enters it with the rows that have lost.
    pub(crate) fn rewrite_winners(
        &mut self,
        store: &mut Store,
        winners: Winners,
        first_version: u64,
        boot: &CurrentBoot,
    ) {
        let iter_winners = || winners.origins.iter().copied().zip(ChangeIter(&winners.encoded));
        // A client or a later page may have changed a key since its row has won.
        let is_current =
            Vec::from_iter(iter_winners().map(|((_, replaced), change)| self.find_write(store, change.id) == replaced));
        let current = iter_winners().zip(is_current).filter_map(|(winner, is_current)| is_current.then_some(winner));
        for (version, ((previous_version, _), mut change)) in (first_version..).zip(current) {
            // The new version would route an instance that has ended with the host's reboot.
            if let Some(content) = change.content.as_mut().filter(|_| !boot.versions.contains(previous_version))
                && content.state == State::Running as u8
                && !Health::decode(content.health).is_in_doubt()
            {
                content.state = State::Stopped as u8;
            }
            self.apply_change(store, version, change);
            self.versions.insert(version..version + 1);
        }
    }
}

#[cfg(test)]
#[path = "recovery_tests.rs"]
mod tests;
