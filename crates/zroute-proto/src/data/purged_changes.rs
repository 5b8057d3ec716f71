//! What a [`Removal`](super::removal::Removal) keeps of the changes that it has purged, which may include stops.
//!
//! A process that has the last version of a purged history has all of that history. One that lacks it must not route
//! the earlier rows.

use serde::{Deserialize, Deserializer, Serialize, de};

use super::version_set::VersionSet;
use crate::limits::VERSION_LIMIT;

/// Bounds [`PurgedChanges::earlier_ends`]. The lowest ends are dropped first.
const MAX_EARLIER_ENDS: usize = 8;

/// The purged histories of a name, other than the end of the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PurgedChanges {
    /// The version ends of the other purged copies. They descend, so adding one makes this value greater.
    #[serde(deserialize_with = "deserialize_earlier_ends")]
    pub earlier_ends: Vec<u64>,
}

fn deserialize_earlier_ends<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
    let ends = Vec::<u64>::deserialize(deserializer)?;
    let is_valid = ends.len() <= MAX_EARLIER_ENDS && ends.iter().all(|end| (1..=VERSION_LIMIT).contains(end));
    is_valid.then_some(ends).ok_or_else(|| de::Error::custom("earlier_ends of a removal exceeds its limits"))
}

/// Returns whether `versions` lacks the last version below `end`. An `end` of 0 means no version.
pub(super) fn lacks_last_version(versions: &VersionSet, end: u64) -> bool {
    end.checked_sub(1).is_some_and(|last| !versions.contains(last))
}

impl PurgedChanges {
    pub(super) fn add_earlier_end(&mut self, end: u64) {
        if end != 0 && !self.earlier_ends.contains(&end) {
            self.earlier_ends.insert(self.earlier_ends.partition_point(|other| *other > end), end);
            self.earlier_ends.truncate(MAX_EARLIER_ENDS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode_into};

    #[test]
    fn lists_above_their_limits_are_rejected() {
        let cases = [
            (vec![VERSION_LIMIT; MAX_EARLIER_ENDS], true),
            (vec![1; MAX_EARLIER_ENDS + 1], false),
            (vec![VERSION_LIMIT + 1], false),
        ];
        for (earlier_ends, is_valid) in cases {
            let changes = PurgedChanges { earlier_ends };
            assert_eq!(decode::<PurgedChanges>(&encode_into(Vec::new(), &changes)).is_ok(), is_valid, "{changes:?}");
        }
    }
}
