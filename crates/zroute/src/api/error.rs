//! Error responses.

use std::time::Duration;

use axum::Json;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use zroute_client::{ErrorBody, ErrorDetail};
use zroute_proto::InvalidChange;

use crate::agent::ProtocolStopped;

const MAX_QUOTED_BYTES: usize = 80;

/// A refused request.
#[derive(Debug)]
pub(crate) struct ApiError {
    pub(super) status: StatusCode,
    pub(super) code: &'static str,
    pub(super) message: String,
    pub(super) retry_after: Option<Duration>,
}

pub(super) type ApiResult<T> = Result<T, ApiError>;

impl ApiError {
    pub(super) fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        Self { status, code, message: message.to_string(), retry_after: None }
    }

    pub(super) fn invalid(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid", message)
    }

    pub(super) fn too_large(message: impl ToString) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
    }

    /// A condition that ends by itself, so that the client should retry.
    pub(super) fn unavailable(code: &'static str, message: impl ToString) -> Self {
        Self { retry_after: Some(Duration::from_secs(1)), ..Self::new(StatusCode::SERVICE_UNAVAILABLE, code, message) }
    }

    /// Returns the value of the header `Retry-After`.
    pub(super) fn get_retry_seconds(&self) -> Option<u64> {
        self.retry_after.map(|delay| (delay.as_secs_f64().ceil() as u64).max(1))
    }

    pub(super) fn create_body(&self) -> ErrorBody {
        ErrorBody { error: ErrorDetail { code: self.code.to_owned(), message: self.message.clone() } }
    }

    pub(super) fn not_ready() -> Self {
        Self::unavailable(
            "not_ready",
            "the agent is not ready: it has not yet joined the cluster and caught up, or is leaving it",
        )
    }

    pub(super) fn stale() -> Self {
        Self::unavailable("stale", "the route table is stale: the agent has not caught up with the cluster")
    }
}

/// Returns a bounded prefix of `text`, quoted and with control characters escaped.
pub(super) fn quote_value(text: &str) -> String {
    let prefix = &text[..text.floor_char_boundary(MAX_QUOTED_BYTES)];
    format!("{prefix:?}{}", if prefix.len() < text.len() { "..." } else { "" })
}

impl From<InvalidChange> for ApiError {
    fn from(error: InvalidChange) -> Self {
        if error.is_too_large { Self::too_large(error) } else { Self::invalid(error) }
    }
}

impl From<ProtocolStopped> for ApiError {
    fn from(_: ProtocolStopped) -> Self {
        Self::unavailable("not_ready", "the agent is shutting down")
    }
}

impl From<tokio::task::JoinError> for ApiError {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(self.create_body())).into_response();
        if let Some(seconds) = self.get_retry_seconds() {
            response.headers_mut().insert(RETRY_AFTER, seconds.into());
        }
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
