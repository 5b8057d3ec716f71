//! The client of a write: its connection, its order, its actor and `force`.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::request::Parts;
use serde::Deserialize;
use utoipa::IntoParams;
use zroute_client::ACTOR_HEADER;
use zroute_proto::{Actor, WriteOptions};

use super::client_connection::ClientConnection;
use super::error::{ApiError, ApiResult, quote_value};
use super::parameters::Query;
use super::stop_order::parse_position;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WriteParameters {
    /// Whether to exempt the write from `max-route-removal`.
    force: Option<bool>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "it only declares the header in the OpenAPI document")]
pub(super) struct WriteHeaders {
    /// Names the writer in the history: up to 63 printable ASCII characters.
    #[param(rename = "Zroute-Actor")]
    actor: Option<String>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "it only declares the header in the OpenAPI document")]
pub(super) struct OrderHeader {
    /// 0, or this header of an earlier response. The write gets 409 if it may undo a stop that came after that response.
    #[param(rename = "Zroute-Order")]
    order: Option<String>,
}

#[derive(Clone)]
pub(super) struct WriteClient {
    pub(super) connection: ClientConnection,
    /// The header `Zroute-Order`.
    pub(super) position: Option<Arc<AtomicU64>>,
    pub(super) options: WriteOptions,
}

impl WriteClient {
    pub(super) fn new(connection: ClientConnection, headers: &HeaderMap, is_forced: bool) -> ApiResult<Self> {
        let value = headers.get(ACTOR_HEADER).filter(|value| !value.is_empty());
        let actor = value.map(|value| parse_actor("header Zroute-Actor", value.as_bytes())).transpose()?;
        let options = WriteOptions { actor, is_forced, expected_state: None };
        Ok(Self::for_drain(connection, headers)?.with_options(options))
    }

    /// A drain has no options.
    pub(super) fn for_drain(connection: ClientConnection, headers: &HeaderMap) -> ApiResult<Self> {
        Ok(Self { position: parse_position(headers)?.map(|position| Arc::new(position.into())), ..connection.into() })
    }

    pub(super) fn with_options(self, options: WriteOptions) -> Self {
        Self { options, ..self }
    }
}

impl From<ClientConnection> for WriteClient {
    fn from(connection: ClientConnection) -> Self {
        Self { connection, position: None, options: WriteOptions::default() }
    }
}

impl<S: Sync> FromRequestParts<S> for WriteClient {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let Query(WriteParameters { force }) = Query::from_request_parts(parts, state).await?;
        let connection =
            parts.extensions.get::<ClientConnection>().expect("the server adds it to each request").clone();
        Self::new(connection, &parts.headers, force.unwrap_or(false))
    }
}

/// HTTP removes the outer spaces of a header, so every other source of an actor must too.
pub(super) fn parse_actor(parameter: &str, text: &[u8]) -> ApiResult<Actor> {
    Actor::from_bytes(text.trim_ascii()).map_err(|error| {
        ApiError::invalid(format!("{parameter} {} is invalid: {error}", quote_value(&String::from_utf8_lossy(text))))
    })
}
