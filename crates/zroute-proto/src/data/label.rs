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
    /// It has no branch, since one between letters and digits is mispredicted for half of a random id's bytes.
    #[inline(always)]
    fn are_label_bytes(bytes: &[u8]) -> bool {
        let is_invalid = |byte: u8| (byte.wrapping_sub(b'a') >= 26) & (byte.wrapping_sub(b'0') >= 10) & (byte != b'-');
        bytes.iter().fold(0, |invalid, byte| invalid | u8::from(is_invalid(*byte))) == 0
    }
    /// Checks `bytes`, of which there are `LENGTH` to twice as many, as two vectors that may overlap.
    #[inline(always)]
    fn check_ends<const LENGTH: usize>(bytes: &[u8]) -> bool {
        are_label_bytes(&bytes[..LENGTH]) & are_label_bytes(&bytes[bytes.len() - LENGTH..][..LENGTH])
    }
    match text.len() {
        8..=16 => check_ends::<8>(text.as_bytes()),
        17..=32 => check_ends::<16>(text.as_bytes()),
        1..=MAX_LABEL_BYTES => are_label_bytes(text.as_bytes()),
        _ => false,
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_of_a_label_of_any_length_is_checked() {
        for length in 1..=MAX_LABEL_BYTES + 1 {
            for (index, byte) in (0..length).flat_map(|index| (0..0x80).map(move |byte| (index, byte))) {
                let mut bytes = vec![b'a'; length];
                bytes[index] = byte;
                let expected = length <= MAX_LABEL_BYTES && matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
                assert_eq!(is_label(str::from_utf8(&bytes).unwrap()), expected, "{bytes:?}");
            }
        }
        assert!(!is_label("") && !is_label("instance-é"));
    }
}
