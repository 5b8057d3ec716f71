//! The query for whether members show an owner's write, and its answer.

use serde::{Deserialize, Serialize};

use crate::data::label::NodeId;
use crate::data::write_mark::WriteMark;
use crate::range_set::RangeSet;

/// Asks each destination to answer once its lookups show `mark`. The receiver passes it on to the other destinations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PropagationQuery {
    /// The value that the answers repeat. Each hop chooses its own.
    pub id: u64,
    /// The owner of the write.
    pub owner: NodeId,
    /// The write.
    pub mark: WriteMark,
    /// Hops so far. It ends loops between nodes whose link maps differ.
    pub hop_count: u8,
    /// The members that are reached through this hop.
    pub destinations: Vec<NodeId>,
}

/// The answers of some destinations of a [`PropagationQuery`], as indexes into its list. Others may follow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PropagationAnswer {
    /// The id of the query.
    pub id: u64,
    /// The destinations whose lookups show the write.
    pub shown: RangeSet<u64>,
    /// The destinations that have muted the owner.
    pub muted: RangeSet<u64>,
}
