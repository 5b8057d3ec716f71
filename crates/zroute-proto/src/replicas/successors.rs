//! Later epochs that continue a replica's history.
//!
//! A replica enters an epoch only with all earlier versions, and that merge can be as large as the owner. But an epoch of
//! the same boot that has every version of the replica is a **successor**: both are one history, in which the highest version
//! wins. The replica stays in its epoch and applies the successor's transactions, as it does behind any other gap.
//!
//! Successors are not saved. Without them a replica counts as ahead of any later epoch that lacks one of its versions.

use std::ops::RangeInclusive;

use zroute_table::OwnerIndex;

use super::{OwnerState, ReplicaStore};
use crate::data::snapshot::{Epoch, Snapshot};
use crate::data::transaction::TransactionHeader;
use crate::data::version_set::VersionSet;
use crate::environment::Environment;

#[derive(Debug)]
pub(super) struct Successors {
    /// From the first successor to the last.
    epochs: RangeInclusive<u64>,
    /// It includes all versions that the owner had when it opened the last successor.
    base_versions: VersionSet,
}

impl Successors {
    pub(super) fn get_last_epoch(&self) -> u64 {
        *self.epochs.end()
    }

    /// Returns whether all of `versions` are in the history of the last successor.
    fn contains_versions(&self, versions: &VersionSet) -> bool {
        !has_extra_version_below(versions, &self.base_versions, self.get_last_epoch())
    }
}

/// Returns whether `versions` has one below `end` that `other` lacks.
fn has_extra_version_below(versions: &VersionSet, other: &VersionSet, end: u64) -> bool {
    versions.difference(other).intersects(&(0..end).into())
}

impl OwnerState {
    /// Returns the last successor or else the replica's epoch, with versions that include all those of earlier epochs.
    /// `None` if the replica may not be served.
    pub(crate) fn get_last_epoch(&self) -> Option<(Epoch, &VersionSet)> {
        let epoch = self.replica.epoch;
        self.can_serve().then(|| match &self.successors {
            Some(successors) => (Epoch { start: successors.get_last_epoch(), ..epoch }, &successors.base_versions),
            None => (epoch, &self.replica.versions),
        })
    }

    /// Returns whether `epoch` is a successor, whose history has `versions` and still has those of the replica.
    fn is_successor(&self, epoch: u64, versions: &VersionSet) -> bool {
        self.successors.as_ref().is_some_and(|successors| {
            successors.epochs.contains(&epoch)
                && successors.contains_versions(versions)
                && successors.contains_versions(&self.replica.versions)
        })
    }

    /// Returns whether the replica has versions of a successor that has lost some of `versions`, which are of `epoch`.
    ///
    /// Only the owner can unite the two histories. The replica drops such input, as it would after entering the successor.
    pub(super) fn would_mix_histories(&self, epoch: u64, versions: &VersionSet) -> bool {
        self.successors.as_ref().is_some_and(|successors| {
            epoch == self.replica.epoch.start
                && self.replica.versions.get_end() > *successors.epochs.start()
                && !successors.contains_versions(versions)
        })
    }

    /// Returns whether a transaction is of the replica's history, so that it can be applied.
    pub(super) fn accepts_transaction(&self, header: &TransactionHeader) -> bool {
        let (epoch, versions) = (self.replica.epoch.start, || header.get_versions().into());
        if header.epoch == epoch {
            self.successors.is_none() || !self.would_mix_histories(epoch, &versions())
        } else {
            header.epoch > epoch && self.is_successor(header.epoch, &versions())
        }
    }

    /// Returns whether `snapshot` is of a successor, and lacks only versions of the replica from its own epoch on.
    pub(super) fn is_ahead_only_within_successors(&self, snapshot: &Snapshot) -> bool {
        self.is_successor(snapshot.epoch.start, &snapshot.versions)
            && !has_extra_version_below(&self.replica.versions, &snapshot.versions, snapshot.epoch.start)
    }
}

impl ReplicaStore {
    /// Records `epoch`, in which a node has `versions`, if it is a new successor of the replica `index`.
    pub(crate) fn add_successor(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        epoch: Epoch,
        versions: &VersionSet,
    ) {
        let member = &mut self.members[index];
        let (current, previous) = (member.replica.epoch, member.successors.as_deref());
        if epoch.start <= previous.map_or(current.start, Successors::get_last_epoch)
            || (Epoch { start: current.start, ..epoch }) != current
            || !member.can_serve()
            || !versions.is_superset(&member.replica.versions)
        {
            return;
        }
        let first_epoch = previous.map_or(epoch.start, |successors| *successors.epochs.start());
        let successors = Successors { epochs: first_epoch..=epoch.start, base_versions: versions.clone() };
        member.successors = Some(Box::new(successors));
        member.replica.limit_withdrawals(epoch.start);
        self.release_held_transactions(env, index);
    }
}
