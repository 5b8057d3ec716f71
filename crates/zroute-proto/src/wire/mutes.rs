//! The owners that an operator has muted on a node.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::data::label::is_label;
use crate::limits::SEQUENCE_LIMIT;

/// A link record has no mutes if there are more than this, which keeps it within a few datagrams.
const MAX_RECORDED_MUTES: usize = 64;

/// One node's mutes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MuteState {
    /// The Unix time of the last change in microseconds, or above the previous sequence. It is 0 if that is unknown.
    pub sequence: u64,
    /// The names of the muted owners.
    pub nodes: BTreeSet<String>,
}

impl MuteState {
    /// Adds `node` to the names or removes it, and keeps the sequence.
    pub fn set_muted(&mut self, node: &str, is_muted: bool) {
        if is_muted {
            self.nodes.insert(node.to_owned());
        } else {
            self.nodes.remove(node);
        }
    }

    /// Returns whether a link record may have this state.
    pub(crate) fn is_recordable(&self) -> bool {
        (1..SEQUENCE_LIMIT).contains(&self.sequence)
            && self.nodes.len() <= MAX_RECORDED_MUTES
            && self.nodes.iter().all(|node| is_label(node))
    }
}
