//! Passes a connection's requests to their handlers without hyper and the router, for as long as they are small writes.
//!
//! Anything else, such as another endpoint, a query, a chunked or late body or a refused token, passes the connection to
//! hyper for good, together with the unanswered bytes. `journal/design/write-path.md` has the gain.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{Method, Request};
use axum::response::{IntoResponse, Response};
use http_body_util::BodyExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::ApiState;
use super::access::SocketKind;
use super::body::MAX_SMALL_BODY_BYTES;
use super::client_connection::ClientConnection;
use super::direct_lookups::{MAX_HEADERS, affects_framing, write_head_end, write_status_line};
use super::loopback_user::TcpClient;
use super::parameters::Segment;
use super::stop_order::ORDER_HEADER;
use super::write_client::WriteClient;
use super::writes::{self, WriteResponse};

const READ_BYTES: usize = 2048;
/// hyper applies its limits and timeouts to a request that is still incomplete at this length, or after this time.
const MAX_PARTIAL_REQUEST_BYTES: usize = 2 * MAX_SMALL_BODY_BYTES;
const PARTIAL_REQUEST_TIMEOUT: Duration = Duration::from_millis(20);

enum Endpoint {
    Transaction,
    Stop,
    PutInstance(String),
    DeleteInstance(String),
}

impl Endpoint {
    fn parse(method: &Method, path: &str) -> Option<Self> {
        // Only the router decodes a path.
        let is_plain =
            |id: &&str| !id.is_empty() && id.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        match (method, path, path.strip_prefix("/v1/instances/").filter(is_plain)) {
            (&Method::POST, "/v1/transactions", _) => Some(Self::Transaction),
            (&Method::POST, "/v1/stop", _) => Some(Self::Stop),
            (&Method::PUT, _, Some(id)) => Some(Self::PutInstance(id.to_owned())),
            (&Method::DELETE, _, Some(id)) => Some(Self::DeleteInstance(id.to_owned())),
            _ => None,
        }
    }
}

enum ParsedInput {
    /// The head has no URI. The length is that of the whole request.
    Write(Endpoint, Box<Request<Body>>, usize),
    Partial,
}

/// Returns `None` unless `input` starts with a small write, or further bytes may complete it to one.
fn parse_input(input: &[u8]) -> Option<ParsedInput> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut head = httparse::Request::new(&mut headers);
    let httparse::Status::Complete(head_length) = head.parse(input).ok()? else { return Some(ParsedInput::Partial) };
    let method = head.method.filter(|_| head.version == Some(1))?.parse().ok()?;
    let endpoint = Endpoint::parse(&method, head.path?)?;
    let (mut request, mut body_length) = (Request::builder().method(method), None);
    for header in head.headers {
        if body_length.is_none() && header.name.eq_ignore_ascii_case("content-length") {
            let digits = str::from_utf8(header.value).ok().filter(|text| !text.starts_with('+'))?;
            body_length = Some(digits.parse().ok().filter(|length| *length <= MAX_SMALL_BODY_BYTES)?);
        } else if affects_framing(header) {
            return None;
        } else {
            request = request.header(header.name, header.value);
        }
    }
    let length = head_length + body_length.unwrap_or(0);
    let Some(body) = input.get(head_length..length) else { return Some(ParsedInput::Partial) };
    Some(ParsedInput::Write(endpoint, request.body(body.to_vec().into()).ok()?.into(), length))
}

pub(super) struct DirectWrites<'a> {
    pub(super) api: &'a Arc<ApiState>,
    pub(super) connection: ClientConnection,
    pub(super) socket_kind: SocketKind,
    pub(super) tcp_client: Option<&'a TcpClient>,
}

impl DirectWrites<'_> {
    /// Serves the writes in `input` and after it. Returns the bytes with which hyper must continue.
    pub(super) async fn serve_writes(mut self, mut input: Vec<u8>, idle_timeout: Duration) -> io::Result<Vec<u8>> {
        let mut output = Vec::new();
        loop {
            match if input.is_empty() { Some(ParsedInput::Partial) } else { parse_input(&input) } {
                Some(ParsedInput::Write(endpoint, request, length))
                    if self.api.lookups.access.check_request(&request, self.socket_kind).is_ok() =>
                {
                    input.drain(..length);
                    let is_ordered = request.headers().contains_key(ORDER_HEADER);
                    let mut response = self.call_handler(endpoint, *request).await.into_response();
                    if is_ordered {
                        self.api.stop_order.add_position(&mut response);
                    }
                    self.api.lookups.metrics.count_response(response.status());
                    encode_response(response, &mut output).await?;
                    self.connection.write_all(&output).await?;
                    self.connection.flush().await?;
                }
                Some(ParsedInput::Partial) if input.len() < MAX_PARTIAL_REQUEST_BYTES => {
                    let read_timeout = if input.is_empty() { idle_timeout } else { PARTIAL_REQUEST_TIMEOUT };
                    input.reserve(READ_BYTES);
                    match timeout(read_timeout, self.connection.read_buf(&mut input)).await {
                        Ok(Ok(1..)) => {}
                        Ok(Err(error)) => return Err(error),
                        Err(elapsed) if input.is_empty() => return Err(elapsed.into()),
                        _ => return Ok(input),
                    }
                }
                _ => return Ok(input),
            }
        }
    }

    async fn call_handler(&self, endpoint: Endpoint, request: Request<Body>) -> WriteResponse {
        let (api, (head, body)) = (self.api, request.into_parts());
        api.lookups.access.check_user(&api.agent, &head.method, self.tcp_client).await?;
        let (state, client) = (State(api.clone()), WriteClient::new(self.connection.clone(), &head.headers, false)?);
        match endpoint {
            Endpoint::Transaction => writes::commit_transaction(state, client, body).await,
            Endpoint::Stop => writes::stop_instances(state, client, body).await,
            Endpoint::PutInstance(id) => writes::put_instance(state, client, Segment(id), body).await,
            Endpoint::DeleteInstance(id) => writes::delete_instance(state, client, Segment(id)).await,
        }
    }
}

/// Replaces `output` with the encoding of `response`.
pub(super) async fn encode_response(response: Response, output: &mut Vec<u8>) -> io::Result<()> {
    let (head, body) = response.into_parts();
    let body = body.collect().await.map_err(io::Error::other)?.to_bytes();
    output.clear();
    write_status_line(output, head.status);
    for (name, value) in &head.headers {
        [&b"\r\n"[..], name.as_ref(), b": ", value.as_bytes()].iter().for_each(|part| output.extend_from_slice(part));
    }
    write_head_end(output, body.len());
    output.extend_from_slice(&body);
    Ok(())
}
