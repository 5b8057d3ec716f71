//! Errors as the agent sends them and as the client returns them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ApiAddress;

/// The body of every error response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ErrorBody {
    /// The error.
    pub error: ErrorDetail,
}

/// What went wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ErrorDetail {
    /// A stable name in `snake_case`, such as `invalid`, `not_ready` or `stale`.
    pub code: String,
    /// A sentence. For an invalid change it names the index, the field and the value.
    pub message: String,
}

/// A failed request.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The agent refused the request. With a 4xx status nothing was changed.
    #[error("{message}")]
    Api {
        /// The HTTP status.
        status: u16,
        /// See [`ErrorDetail::code`].
        code: String,
        /// See [`ErrorDetail::message`].
        message: String,
        /// The `Retry-After` header.
        retry_after: Option<Duration>,
    },
    /// The write is durable, but without the new metadata of some rows that it stops or drains.
    #[error(
        "the write is stored as version {version}, but {row_count} of its stopped or drained rows keep their previous metadata, because the new one would exceed a quota"
    )]
    MetadataDropped {
        /// See [`crate::WriteResult::version`].
        version: u64,
        /// See [`crate::WriteResult::dropped_metadata_count`].
        row_count: u64,
    },
    /// No connection could be made, so the request was not sent.
    #[error("cannot connect to the agent at {address}: {cause}")]
    Connect {
        /// The agent's address.
        address: ApiAddress,
        /// The operating system's error.
        cause: String,
    },
    /// The request or response was interrupted or timed out. A write may have been committed; repeating it is safe.
    #[error("the request to the agent at {address} failed: {cause}")]
    Transport {
        /// The agent's address.
        address: ApiAddress,
        /// The underlying error.
        cause: String,
    },
    /// The server's response is not one that a zroute agent sends.
    #[error("unexpected response from {address}: {cause}")]
    Decode {
        /// The server's address.
        address: ApiAddress,
        /// What was unexpected.
        cause: String,
    },
}

impl Error {
    /// Returns the HTTP status if the agent refused the request.
    pub fn get_status(&self) -> Option<u16> {
        match self {
            Self::Api { status, .. } => Some(*status),
            _ => None,
        }
    }

    pub(crate) fn from_transport(address: &ApiAddress, error: &reqwest::Error) -> Self {
        Self::from_cause(address, error, error.is_connect())
    }

    pub(crate) fn from_cause(address: &ApiAddress, error: &dyn std::error::Error, is_connect: bool) -> Self {
        let mut root_cause = error;
        while let Some(source) = root_cause.source() {
            root_cause = source;
        }
        let (address, cause) = (address.clone(), root_cause.to_string());
        if is_connect { Self::Connect { address, cause } } else { Self::Transport { address, cause } }
    }

    pub(crate) fn from_decode(address: &ApiAddress, cause: impl ToString) -> Self {
        Self::Decode { address: address.clone(), cause: cause.to_string() }
    }
}
