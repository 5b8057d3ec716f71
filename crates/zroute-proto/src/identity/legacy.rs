//! What a name's history from before release 0.4.0 has in place of a writer's record.

use serde::{Deserialize, Serialize};

use super::dots::deserialize_version;

/// The last range of versions that an earlier release has opened. The greater value wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LegacyEpoch {
    /// Its first version. The gaps below it are permanent.
    #[serde(deserialize_with = "deserialize_version")]
    pub start: u64,
    /// Rows with a lower version are of an earlier boot.
    #[serde(deserialize_with = "deserialize_version")]
    pub min_routable_version: u64,
    /// Hash of the boot ID of the other rows.
    pub boot_id: u64,
}

/// The last drain or undrain on an earlier release. The greater value wins, and any later write supersedes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LegacyDrain {
    /// Orders the operator's decisions.
    pub sequence: u64,
    /// The decision.
    pub is_drained: bool,
}

/// The registers of [`WriterId::LEGACY`](super::dots::WriterId::LEGACY).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LegacyState {
    /// The boot of its rows.
    pub epoch: LegacyEpoch,
    /// Its drain.
    pub drain: LegacyDrain,
}

impl LegacyState {
    pub(crate) fn join(self, other: Self) -> Self {
        Self { epoch: self.epoch.max(other.epoch), drain: self.drain.max(other.drain) }
    }
}
