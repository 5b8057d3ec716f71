//! The request for a neighbor's snapshot of one owner, and its reply.

use serde::{Deserialize, Serialize};

use crate::data::label::NodeId;
use crate::data::page::{Page, PageRequest};
use crate::data::snapshot::Snapshot;
use crate::identity::dots::{DotSet, deserialize_seen_dots};

/// Asks a neighbor for a snapshot of one owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchRequest {
    /// The owner.
    pub owner: NodeId,
    /// What the requester has seen. The reply leaves that out.
    #[serde(deserialize_with = "deserialize_seen_dots")]
    pub seen: DotSet,
    /// The versions that it needs. A neighbor that has none of them sends no snapshot.
    pub missing: DotSet,
    /// What it has from earlier pages, and the size of the next.
    pub page: PageRequest,
}

/// The answer to a [`FetchRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchReply {
    /// The input of a merge, with the entries that no earlier page had.
    Snapshot(Box<Snapshot>),
    /// The sender has nothing that the requester needs.
    Unavailable,
    /// The sender is fetching or applying the owner's rows itself.
    InProgress,
    /// The sender has asked another region for the owner's rows or has received them, so it waits for nobody in its own.
    Incoming,
    /// The first of the entries that the requester lacks. It asks again for the rest.
    Page(Box<Page>),
}

impl FetchReply {
    /// Returns the entries of a snapshot or a page.
    pub fn get_snapshot(&self) -> Option<&Snapshot> {
        match self {
            Self::Snapshot(snapshot) => Some(snapshot),
            Self::Page(page) => Some(&page.snapshot),
            _ => None,
        }
    }
}
