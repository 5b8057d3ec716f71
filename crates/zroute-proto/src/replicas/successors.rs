//! Later epochs that continue a replica's history.
//!
//! A replica enters an epoch only with all earlier versions, and that merge can be as large as the owner. But an epoch of
//! the same boot that has every version of the replica is a **successor**: both are one history, in which the highest version
//! wins. The replica stays in its epoch and applies the successor's transactions, as it does behind any other gap.
//!
//! Successors are not saved. Without them a replica counts as ahead of any later epoch that lacks one of its versions.

use zroute_table::OwnerIndex;

use super::{OwnerState, ReplicaStore};
use crate::data::snapshot::{Epoch, Snapshot};
use crate::data::transaction::TransactionHeader;
use crate::data::version_set::VersionSet;
use crate::environment::Environment;

/// Beyond this many ranges of successors, the replica learns of no further one until it has entered the last.
const MAX_SUCCESSOR_RANGES: usize = 256;

#[derive(Debug)]
pub(super) struct Successors {
    /// Every epoch that starts at one of these versions is a successor. It is never empty.
    epochs: VersionSet,
    /// It includes all versions that the owner had when it opened the last successor.
    base_versions: VersionSet,
}

impl Successors {
    fn get_first_epoch(&self) -> u64 {
        self.epochs.get_ranges()[0].start
    }

    pub(super) fn get_last_epoch(&self) -> u64 {
        self.epochs.get_end() - 1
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

    /// Returns the successors, if their history has `versions` and still has those of the replica.
    fn find_successors(&self, versions: &VersionSet) -> Option<&Successors> {
        self.successors.as_deref().filter(|successors| {
            successors.contains_versions(versions) && successors.contains_versions(&self.replica.versions)
        })
    }

    /// Returns whether the replica has versions of a successor that has lost some of `versions`, which are of `epoch`.
    ///
    /// Only the owner can unite the two histories. The replica drops such input, as it would after entering the successor.
    pub(super) fn would_mix_histories(&self, epoch: u64, versions: &VersionSet) -> bool {
        self.successors.as_ref().is_some_and(|successors| {
            epoch == self.replica.epoch.start
                && self.replica.versions.get_end() > successors.get_first_epoch()
                && !successors.contains_versions(versions)
        })
    }

    /// Returns whether a transaction is of the replica's history, so that it can be applied.
    pub(super) fn accepts_transaction(&self, header: &TransactionHeader) -> bool {
        let (epoch, versions) = (self.replica.epoch.start, || header.get_versions().into());
        if header.epoch == epoch {
            self.successors.is_none() || !self.would_mix_histories(epoch, &versions())
        } else {
            header.epoch > epoch
                && self.find_successors(&versions()).is_some_and(|successors| successors.epochs.contains(header.epoch))
        }
    }

    /// Returns whether `snapshot` is of a successor, and lacks only versions of the replica from its own epoch on.
    pub(super) fn is_ahead_only_within_successors(&self, snapshot: &Snapshot) -> bool {
        // The snapshot's own versions prove that an epoch between two successors is one too.
        let is_spanned = |successors: &Successors| {
            (successors.get_first_epoch()..=successors.get_last_epoch()).contains(&snapshot.epoch.start)
        };
        self.find_successors(&snapshot.versions).is_some_and(is_spanned)
            && !has_extra_version_below(&self.replica.versions, &snapshot.versions, snapshot.epoch.start)
    }
}

impl ReplicaStore {
    /// Records `epoch`, in which a node has `versions`, if it is the last successor of the replica `index`.
    ///
    /// The epochs of its [chain](super::epoch_chain), from `chain_start` on, are then successors too.
    pub(crate) fn add_successor(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        epoch: Epoch,
        versions: &VersionSet,
        chain_start: u64,
    ) {
        let member = &mut self.members[index];
        let (current, previous) = (member.replica.epoch, member.successors.as_deref());
        if epoch.start <= current.start
            || previous.is_some_and(|previous| {
                epoch.start < previous.get_last_epoch() || previous.epochs.get_ranges().len() >= MAX_SUCCESSOR_RANGES
            })
            || (Epoch { start: current.start, ..epoch }) != current
            || !member.can_serve()
            || !versions.is_superset(&member.replica.versions)
        {
            return;
        }
        // The first successor must stay above the versions of the replica's epoch.
        let min_start = chain_start.max(versions.find_gap(current.start)).max(current.start + 1);
        let first_epoch = versions.iter_from(min_start).next().map_or(epoch.start, |version| version.min(epoch.start));
        let mut epochs = previous.map(|successors| successors.epochs.clone()).unwrap_or_default();
        epochs.insert(first_epoch..epoch.start + 1);
        member.successors = Some(Box::new(Successors { epochs, base_versions: versions.clone() }));
        member.replica.limit_withdrawals(epoch.start);
        self.release_held_transactions(env, index);
    }
}
