//! Reasons for which input from a peer is refused.

use std::panic::{AssertUnwindSafe, catch_unwind};

/// The kind of a rejection, for the quarantine list, logs and metric labels. No rejected input changes any row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RejectionReason {
    /// The bytes do not match their checksum. Another copy may be good.
    BadChecksum,
    /// The bytes do not decode.
    Malformed,
    /// A declared size or the compression ratio exceeds its limit.
    TooLarge,
    /// A change breaks a validation rule.
    InvalidChange,
    /// The input is valid but exceeds one of this node's budgets. Sync or the sender retries it.
    OverBudget,
    /// Equal version sets have unequal digests. The rows are fetched again from their owner.
    DigestMismatch,
    /// The decoder panicked.
    DecoderPanic,
}

impl RejectionReason {
    /// Every reason.
    pub const ALL: [Self; 7] = [
        Self::BadChecksum,
        Self::Malformed,
        Self::TooLarge,
        Self::InvalidChange,
        Self::OverBudget,
        Self::DigestMismatch,
        Self::DecoderPanic,
    ];

    /// Returns the stable name of the reason.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::BadChecksum => "bad_checksum",
            Self::Malformed => "malformed",
            Self::TooLarge => "too_large",
            Self::InvalidChange => "invalid_change",
            Self::OverBudget => "over_budget",
            Self::DigestMismatch => "digest_mismatch",
            Self::DecoderPanic => "decoder_panic",
        }
    }

    pub(crate) fn with_detail(self, detail: impl ToString) -> InputError {
        InputError { reason: self, detail: detail.to_string() }
    }
}

/// Why bytes were refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {detail}", reason.as_str())]
pub struct InputError {
    /// The kind of error.
    pub reason: RejectionReason,
    /// The field and value at fault.
    pub detail: String,
}

impl From<postcard::Error> for InputError {
    fn from(error: postcard::Error) -> Self {
        RejectionReason::Malformed.with_detail(error)
    }
}

/// Runs a decoder that has no side effects, so that a panic in it costs one message.
pub(crate) fn contain_panic<T>(decode: impl FnOnce() -> Result<T, InputError>) -> Result<T, InputError> {
    catch_unwind(AssertUnwindSafe(decode))
        .unwrap_or_else(|_| Err(RejectionReason::DecoderPanic.with_detail("the decoder panicked")))
}
