//! Path and query parameters, with errors in the API's format.

use std::time::Duration;

use axum::extract::{FromRequestParts, Path};
use axum::http::Uri;
use axum::http::request::Parts;
use serde::de::DeserializeOwned;
use zroute_table::State;

use super::error::{ApiError, ApiResult, quote_value};

const MAX_LIMIT: usize = 1_000_000;
const MAX_SECONDS: f64 = 60.0;
pub(super) const EXPECTED_STATES: &str = "starting, running, draining, stopped or suspended";

/// The query string.
pub(crate) struct Query<T>(pub(crate) T);

impl<T: DeserializeOwned> Query<T> {
    fn parse(uri: &Uri) -> ApiResult<T> {
        axum::extract::Query::try_from_uri(uri).map(|query| query.0).map_err(|rejection| {
            let cause = std::error::Error::source(&rejection).map_or(rejection.body_text(), ToString::to_string);
            let query = quote_value(uri.query().unwrap_or_default());
            ApiError::invalid(format!("query {query} is invalid: {}", cause.escape_debug()))
        })
    }
}

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        Self::parse(&parts.uri).map(Self)
    }
}

/// The only parameter in the path, not yet validated.
pub(super) struct Segment(pub(super) String);

impl<S: Send + Sync> FromRequestParts<S> for Segment {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        Ok(Self(Path::from_request_parts(parts, state).await.map_err(ApiError::invalid)?.0))
    }
}

/// Returns the name in lower case.
pub(super) fn parse_name(parameter: &str, text: &str) -> ApiResult<String> {
    zroute_proto::parse_label(text)
        .map_err(|error| ApiError::invalid(format!("{parameter} {} is invalid: {error}", quote_value(text))))
}

/// An empty value counts as absent.
pub(super) fn parse_optional_name(parameter: &str, text: Option<String>) -> ApiResult<Option<String>> {
    text.filter(|text| !text.is_empty()).map(|text| parse_name(parameter, &text)).transpose()
}

pub(super) fn parse_state(text: &str) -> Option<State> {
    State::ALL.into_iter().find(|state| state.as_str().eq_ignore_ascii_case(text))
}

pub(super) fn parse_limit(limit: Option<usize>, default: usize) -> ApiResult<usize> {
    match limit.unwrap_or(default) {
        limit @ 1..=MAX_LIMIT => Ok(limit),
        limit => Err(ApiError::invalid(format!("limit {limit} is invalid: expected 1 to {MAX_LIMIT}"))),
    }
}

pub(super) fn parse_seconds(seconds: Option<f64>, default: f64) -> ApiResult<Duration> {
    match seconds.unwrap_or(default) {
        seconds @ 0.0..=MAX_SECONDS => Ok(Duration::from_secs_f64(seconds)),
        seconds => Err(ApiError::invalid(format!("seconds {seconds} is invalid: expected 0 to {MAX_SECONDS}"))),
    }
}
