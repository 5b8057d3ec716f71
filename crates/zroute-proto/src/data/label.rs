//! Names of instances, apps, nodes and regions.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::limits::MAX_LABEL_BYTES;

/// A name that is not a DNS label, or a reserved one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidLabel {
    /// The length or a character is not allowed.
    #[error("expected 1 to {MAX_LABEL_BYTES} letters, digits or hyphens")]
    Syntax,
    /// DNS uses `all` to select every region.
    #[error("\"all\" is reserved and cannot name a region")]
    ReservedRegion,
}

/// Returns whether `text` is a label in its stored, lower-case form.
pub(crate) fn is_label(text: &str) -> bool {
    // A table, because a branch between letters and digits is mispredicted for half of a random id's bytes.
    static IS_LABEL_BYTE: [bool; 256] = {
        let (mut table, mut byte) = ([false; 256], 0);
        while byte < table.len() {
            table[byte] = matches!(byte as u8, b'a'..=b'z' | b'0'..=b'9' | b'-');
            byte += 1;
        }
        table
    };
    (1..=MAX_LABEL_BYTES).contains(&text.len())
        && text.bytes().fold(true, |is_valid, byte| is_valid & IS_LABEL_BYTE[usize::from(byte)])
}

/// Folds `text` to lower case and checks that it is a DNS label.
pub fn parse_label(text: &str) -> Result<String, InvalidLabel> {
    Some(text.to_ascii_lowercase()).filter(|label| is_label(label)).ok_or(InvalidLabel::Syntax)
}

/// Parses a region name, which is a label other than `all`.
pub fn parse_region(text: &str) -> Result<String, InvalidLabel> {
    Some(parse_label(text)?).filter(|label| label != "all").ok_or(InvalidLabel::ReservedRegion)
}

/// The hash of a node's name. Its order is also the node's rank in the flooding tree of its region.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(#[serde(with = "postcard::fixint::le")] pub u64);

impl NodeId {
    /// Hashes a lower-case node name.
    pub fn from_name(name: &str) -> Self {
        Self(xxh3_64(name.as_bytes()))
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}
