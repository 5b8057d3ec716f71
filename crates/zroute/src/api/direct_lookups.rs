//! Answers a connection's requests without hyper for as long as they are plain lookups.
//!
//! The router answers one that has no immediate answer, as when it waits or is large, and the connection then continues here. Anything else, such
//! as another endpoint, a body or a very long request, passes the connection to hyper for good, together with the
//! unanswered bytes. `journal/measurements/frontends.md` has the gain.

use std::cell::RefCell;
use std::io;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::body::Body;
use axum::http::{Request, StatusCode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout_at};

use super::access::SocketKind;
use super::{LookupState, lookups};

const READ_BUFFER_BYTES: usize = 2048;
/// hyper applies the limits to an incomplete request of this length.
const MAX_PARTIAL_REQUEST_BYTES: usize = 16 << 10;
pub(super) const MAX_HEADERS: usize = 24;
/// Responses to pipelined requests are written once they have this size.
const MAX_PENDING_OUTPUT_BYTES: usize = 16 << 10;
/// Headers that affect the framing of the request or the life of the connection.
const FRAMING_HEADERS: [&str; 5] = ["connection", "content-length", "expect", "transfer-encoding", "upgrade"];

/// Serves the lookups in `input` and after it. Returns the bytes from the first request that it cannot answer, or `None` if the
/// client has closed the connection.
pub(super) async fn serve_lookups(
    state: &LookupState,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    socket_kind: SocketKind,
    mut input: Vec<u8>,
    idle_timeout: Duration,
) -> io::Result<Option<Vec<u8>>> {
    input.reserve(READ_BUFFER_BYTES);
    let (mut output, mut known_headers) = (Vec::new(), None);
    let mut deadline = Instant::now() + idle_timeout;
    loop {
        let mut offset = 0;
        while offset < input.len()
            && let Some(length) = answer_lookup(state, socket_kind, &input[offset..], &mut known_headers, &mut output)
        {
            offset += length;
            if output.len() >= MAX_PENDING_OUTPUT_BYTES {
                flush_output(stream, &mut output).await?;
            }
        }
        flush_output(stream, &mut output).await?;
        if offset > 0 {
            input.drain(..offset);
            deadline = Instant::now() + idle_timeout;
        }
        if !input.is_empty() && !is_partial_request(&input) {
            return Ok(Some(input));
        }
        if timeout_at(deadline, stream.read_buf(&mut input)).await?? == 0 {
            return Ok(None);
        }
    }
}

/// Returns the request at the start of `input` and its length, if it is a lookup with plain framing.
pub(super) fn parse_lookup(input: &[u8]) -> Option<(Request<Body>, usize)> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut head = httparse::Request::new(&mut headers);
    let (target, length) = parse_head(&mut head, input).filter(|(_, length)| *length < MAX_PARTIAL_REQUEST_BYTES)?;
    lookups::PATH_PREFIXES.iter().find(|prefix| target.starts_with(*prefix))?;
    let mut request = KnownHeaders::convert_headers(&[], head.headers)?.request.map(Body::from);
    *request.uri_mut() = target.parse().ok()?;
    Some((request, length))
}

/// Returns the target and the length of a complete `GET` of HTTP/1.1.
fn parse_head<'a>(head: &mut httparse::Request<'_, 'a>, input: &'a [u8]) -> Option<(&'a str, usize)> {
    let httparse::Status::Complete(length) = head.parse(input).ok()? else { return None };
    Some((head.path.filter(|_| input.starts_with(b"GET ") && head.version == Some(1))?, length))
}

async fn flush_output(stream: &mut (impl AsyncWrite + Unpin), output: &mut Vec<u8>) -> io::Result<()> {
    stream.write_all(output).await?;
    output.clear();
    output.shrink_to(2 * MAX_PENDING_OUTPUT_BYTES);
    Ok(())
}

/// Returns whether further bytes may complete `input` to a plain lookup.
fn is_partial_request(input: &[u8]) -> bool {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let has_prefix =
        |path: &str| b"GET ".iter().chain(path.as_bytes()).zip(input).all(|(expected, byte)| expected == byte);
    input.len() < MAX_PARTIAL_REQUEST_BYTES
        && lookups::PATH_PREFIXES.into_iter().any(has_prefix)
        && httparse::Request::new(&mut headers).parse(input).is_ok_and(|status| status.is_partial())
}

pub(super) fn affects_framing(httparse::Header { name, value }: &httparse::Header<'_>) -> bool {
    let is_default = name.eq_ignore_ascii_case("connection") && value.eq_ignore_ascii_case(b"keep-alive");
    !is_default && FRAMING_HEADERS.iter().any(|header| name.eq_ignore_ascii_case(header))
}

/// The headers of a connection's previous lookup, which the next one usually repeats.
struct KnownHeaders {
    bytes: Vec<u8>,
    request: Request<()>,
}

impl KnownHeaders {
    fn convert_headers(bytes: &[u8], headers: &[httparse::Header<'_>]) -> Option<Self> {
        let mut request = Request::get(lookups::PATH_PREFIXES[0]);
        for header in headers {
            if affects_framing(header) {
                return None;
            }
            request = request.header(header.name, header.value);
        }
        Some(Self { bytes: bytes.to_vec(), request: request.body(()).ok()? })
    }
}

/// Appends the response to the request at the start of `input` and returns the request's length, if it is a plain lookup.
fn answer_lookup(
    state: &LookupState,
    socket_kind: SocketKind,
    input: &[u8],
    known_headers: &mut Option<KnownHeaders>,
    output: &mut Vec<u8>,
) -> Option<usize> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut request = httparse::Request::new(&mut headers);
    let (target, length) = parse_head(&mut request, input)?;

    let header_bytes = &input["GET ".len() + target.len()..length];
    let known_headers = match known_headers {
        Some(known) if known.bytes == header_bytes => known,
        _ => known_headers.insert(KnownHeaders::convert_headers(header_bytes, request.headers)?),
    };
    // The token may have been replaced since the previous request.
    state.access.check_request(&known_headers.request, socket_kind).ok()?;

    thread_local!(static BODY: RefCell<Vec<u8>> = RefCell::default());
    BODY.with_borrow_mut(|body| {
        body.clear();
        let (status, retry_seconds) = match lookups::try_write_answer(state, target, body)? {
            Ok(status) => (status, None),
            Err(error) => {
                *body = serde_json::to_vec(&error.create_body()).ok()?;
                (error.status, error.get_retry_seconds())
            }
        };
        write_status_line(output, status);
        output.extend_from_slice(b"\r\ncontent-type: application/json");
        if let Some(seconds) = retry_seconds {
            output.extend_from_slice(format!("\r\nretry-after: {seconds}").as_bytes());
        }
        write_head_end(output, body.len());
        output.extend_from_slice(body);
        state.metrics.count_response(status);
        Some(length)
    })
}

/// Leaves the line open.
pub(super) fn write_status_line(output: &mut Vec<u8>, status: StatusCode) {
    for part in ["HTTP/1.1 ", status.as_str(), " ", status.canonical_reason().unwrap_or_default()] {
        output.extend_from_slice(part.as_bytes());
    }
}

/// Ends the previous header line, adds the length and the date, and ends the head.
pub(super) fn write_head_end(output: &mut Vec<u8>, body_length: usize) {
    output.extend_from_slice(b"\r\ncontent-length: ");
    output.extend_from_slice(itoa::Buffer::new().format(body_length).as_bytes());
    thread_local!(static CACHE: RefCell<(Option<u64>, String)> = RefCell::default());
    let now = SystemTime::now().max(UNIX_EPOCH);
    let second = now.duration_since(UNIX_EPOCH).ok().map(|duration| duration.as_secs());
    CACHE.with_borrow_mut(|(cached_second, text)| {
        if std::mem::replace(cached_second, second) != second {
            *text = format!("\r\ndate: {}\r\n\r\n", httpdate::fmt_http_date(now));
        }
        output.extend_from_slice(text.as_bytes());
    });
}
