//! The **chain** of this node's epochs: the latest ones between which it has recovered nothing.
//!
//! Each has opened with exactly the versions below it that the last one has. So a peer for which the last one is a
//! [successor](super::successors) knows the same of those whose announcements it has missed.

use serde::{Deserialize, Serialize};

use crate::data::replica::Replica;
use crate::data::version_set::VersionSet;
use crate::encoding::hash_pair;

/// It is saved in the table, and verified against the replica before it is extended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EpochChain {
    /// The start of the first epoch.
    pub first_epoch: u64,
    /// Identifies the last epoch, and the versions with which it has opened.
    #[serde(with = "postcard::fixint::le")]
    base_hash: u64,
}

fn compute_base_hash(replica: &Replica) -> u64 {
    let later_versions = VersionSet::from(replica.epoch.start..u64::MAX);
    hash_pair(replica.epoch.start, replica.versions.difference(&later_versions).compute_hash())
}

impl EpochChain {
    /// Returns the chain from `first_epoch` to the epoch that `replica` has just opened.
    pub(super) fn new(first_epoch: u64, replica: &Replica) -> Self {
        Self { first_epoch, base_hash: compute_base_hash(replica) }
    }

    /// Returns whether `replica` is in the last epoch, and has gained only the consecutive versions of that.
    pub(super) fn is_continued_by(&self, replica: &Replica) -> bool {
        self.base_hash == compute_base_hash(replica) && !replica.has_gap()
    }
}
