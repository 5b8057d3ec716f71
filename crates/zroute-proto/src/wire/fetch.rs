//! The request for a neighbor's snapshot of one owner, and its reply.

use bytes::Bytes;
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

/// Iterates over the encoded entries of each reply that has any.
pub(super) fn iter_entries(replies: &[(NodeId, FetchReply)]) -> impl Iterator<Item = &Bytes> {
    replies.iter().filter_map(|(_, reply)| Some(&reply.get_snapshot()?.entries))
}

/// Encodes replies without their entries, then the length of each snapshot's entries, and then all entries.
pub(super) mod replies {
    use bytes::Bytes;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{FetchReply, NodeId, iter_entries};

    type Replies = Vec<(NodeId, FetchReply)>;

    fn iter_entries_mut(replies: &mut Replies) -> impl Iterator<Item = &mut Bytes> {
        replies.iter_mut().filter_map(|(_, reply)| match reply {
            FetchReply::Snapshot(snapshot) => Some(&mut snapshot.entries),
            FetchReply::Page(page) => Some(&mut page.snapshot.entries),
            _ => None,
        })
    }

    pub(in crate::wire) fn serialize<S: Serializer>(replies: &Replies, serializer: S) -> Result<S::Ok, S::Error> {
        let mut headers = replies.clone();
        let entries = Vec::from_iter(iter_entries_mut(&mut headers).map(std::mem::take));
        let lengths = Vec::from_iter(iter_entries(replies).map(Bytes::len));
        (headers, lengths, Bytes::from(entries.concat())).serialize(serializer)
    }

    pub(in crate::wire) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Replies, D::Error> {
        let (mut replies, lengths, mut rest) = <(Replies, Vec<u32>, &[u8])>::deserialize(deserializer)?;
        let report_mismatch = || D::Error::custom("the lengths of the entries do not match the replies");
        let mut lengths = lengths.into_iter();
        for entries in iter_entries_mut(&mut replies) {
            let length = lengths.next().filter(|_| entries.is_empty()).ok_or_else(report_mismatch)?;
            // A page that is staged or cached must not keep the whole message in memory.
            *entries = Bytes::copy_from_slice(rest.split_off(..length as usize).ok_or_else(report_mismatch)?);
        }
        if lengths.next().is_none() && rest.is_empty() { Ok(replies) } else { Err(report_mismatch()) }
    }
}
