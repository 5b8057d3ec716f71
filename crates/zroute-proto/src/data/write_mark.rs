//! A point in an owner's history that a client waits for. Only `replicas/write_marks.rs` reads its fields.

use serde::{Deserialize, Serialize};

use crate::identity::dots::{DotSet, deserialize_seen_dots};

/// All of an owner's changes up to some version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteMark {
    #[serde(deserialize_with = "deserialize_seen_dots")]
    pub(crate) dots: DotSet,
}

/// Whether a node's lookups show a [`WriteMark`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MarkVisibility {
    Shown,
    /// The node lacks changes, or does not route by them yet.
    Pending,
    /// An operator has muted the owner on the node.
    Muted,
}

/// The owner has not committed a version that a client asks about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node has committed no version above {highest_version}, and may have lost lower ones with its disk")]
pub struct UnknownVersion {
    /// The owner's highest version.
    pub highest_version: u64,
}
