//! Checks of the notices and messages that a node passes on, so that an invalid one stops at the first node.

use zroute_table::MAX_OWNERS;

use super::{FetchReply, Message, NOTICE_KIND, Payload, Routed};
use crate::encoding::count_encoded_bytes;
use crate::limits::MAX_WRITERS;
use crate::rejection::{InputError, RejectionReason};

/// The largest link record takes less than half of this.
pub(crate) const MAX_NOTICE_BYTES: usize = 64 << 10;
/// A node keeps a survey's heads until it answers. This allows 16 ranges for each owner of the largest fleet.
const MAX_SURVEY_RANGES: usize = 16 * MAX_OWNERS;
const MAX_SURVEY_REPORT_BYTES: usize = 16 << 10;

fn check_limit(subject: &str, count: usize, limit: usize) -> Result<(), InputError> {
    if count <= limit {
        return Ok(());
    }
    Err(RejectionReason::TooLarge.with_detail(format!("{count} {subject} exceed the limit of {limit}")))
}

/// Returns the encoded notice in a flooded item.
pub(super) fn strip_notice_kind(item: &[u8]) -> Result<&[u8], InputError> {
    check_limit("bytes in a notice", item.len(), MAX_NOTICE_BYTES)?;
    item.strip_prefix(&[NOTICE_KIND])
        .ok_or_else(|| RejectionReason::Malformed.with_detail("an item has a kind that is invalid here"))
}

impl Routed {
    fn validate(&self) -> Result<(), InputError> {
        let is_multicast = matches!(
            self.payload,
            Payload::Extension(..)
                | Payload::HeadQuery(_)
                | Payload::HolderQuery(_)
                | Payload::SurveyQuery(..)
                | Payload::WriterQuery(..)
        );
        check_limit("destinations", self.destinations.len(), if is_multicast { MAX_OWNERS } else { 1 })?;
        match &self.payload {
            Payload::WriterAnswer(_, records) => check_limit("writers", records.len(), MAX_WRITERS),
            Payload::Extension(_, body) => check_limit("bytes in an extension", body.len(), MAX_NOTICE_BYTES),
            Payload::SnapshotPage(page) => page.validate_sets(),
            Payload::SurveyQuery(_, heads) => {
                check_limit("heads in a survey", heads.len(), MAX_OWNERS)?;
                let range_count = heads.iter().map(|head| head.coverage.count_ranges()).sum();
                check_limit("version ranges in a survey", range_count, MAX_SURVEY_RANGES)
            }
            Payload::SurveyAnswer(_, report) => {
                check_limit("bytes in a survey report", count_encoded_bytes(report), MAX_SURVEY_REPORT_BYTES)
            }
            _ => Ok(()),
        }
    }
}

impl Message {
    pub(super) fn validate(&self) -> Result<(), InputError> {
        match self {
            Self::FetchReplies(replies) => replies.iter().try_for_each(|(_, reply)| match reply {
                FetchReply::Page(page) => page.validate_sets(),
                _ => Ok(()),
            }),
            Self::Propagation(queries, _) => {
                queries.iter().try_for_each(|query| check_limit("destinations", query.destinations.len(), MAX_OWNERS))
            }
            Self::Routed(messages) => messages.iter().try_for_each(Routed::validate),
            _ => Ok(()),
        }
    }
}
