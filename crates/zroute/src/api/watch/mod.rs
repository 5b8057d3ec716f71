//! `GET /v1/watch`.
//!
//! A watcher subscribes to the change feed and then reads its snapshot, owner by owner. Each page carries its position
//! in the feed, and the watcher skips the owner's changes up to that position. So it misses nothing and no version goes
//! backward, although the snapshot is not of one instant. A watcher that resumes gets the retained lines in its place.

mod dispatcher;
mod queue;
mod replay;
pub(super) mod top;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use rustix::time::{ClockId, clock_gettime};
use serde::Deserialize;
use utoipa::IntoParams;
use zroute_client::WatchEvent;

pub(crate) use self::dispatcher::Dispatcher;
pub(super) use self::dispatcher::DispatcherHandle;
use self::dispatcher::{NewWatcher, Subscriber};
use self::queue::{StatusEncoder, WatchQueue};
use self::replay::Cursor;
use super::client_connection::ClientConnection;
use super::error::{ApiError, ApiResult, quote_value};
use super::json::{encode_event_line, encode_member_line, write_upsert_line};
use super::parameters::{Query, parse_optional_name};
use super::scan::Scan;
use super::stream::{StreamError, StreamSender};
use super::{ApiState, JSON_LINES};
use crate::agent::{Freshness, RowFilter};

/// The time from which `elapsed_ms` counts, in milliseconds of `CLOCK_MONOTONIC`.
const REQUEST_TIME_HEADER: &str = "zroute-request-time-ms";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WatchParameters {
    /// Only this app's rows.
    app: Option<String>,
    /// Whether to start with the current rows. The default is true.
    snapshot: Option<bool>,
    /// The `cursor` of an earlier watch of the same app on this agent. Only the changes since then precede `synced`.
    after: Option<String>,
}

/// Streams the current rows and then every change.
#[utoipa::path(get, path = "/v1/watch", tag = "reads", params(WatchParameters),
    responses((status = 200, description = "One event per line, without end", body = WatchEvent, content_type = JSON_LINES,
        headers(("zroute-request-time-ms" = u64, description = "The origin of `elapsed_ms` on the host's `CLOCK_MONOTONIC`")))))]
pub(super) async fn watch_changes(
    State(api): State<Arc<ApiState>>,
    client: Extension<ClientConnection>,
    Query(parameters): Query<WatchParameters>,
) -> ApiResult<Response> {
    let app = parse_optional_name("app", parameters.app)?;
    let after = parameters.after.filter(|text| !text.is_empty()).as_deref().map(parse_cursor).transpose()?;
    api.agent.check_ready()?;
    let (sender, mut response) = StreamSender::create(&api, JSON_LINES)?;
    let watcher = Watcher { api, app, sender, request_time: client.get_arrival_time() };
    response.headers_mut().insert(REQUEST_TIME_HEADER, convert_to_monotonic_ms(watcher.request_time).into());
    tokio::spawn(async move {
        tokio::select! {
            () = watcher.run(parameters.snapshot.unwrap_or(true), after) => {}
            () = watcher.sender.wait_until_closed() => {}
        }
    });
    Ok(response)
}

fn parse_cursor(text: &str) -> ApiResult<Cursor> {
    text.parse().map_err(|()| {
        ApiError::invalid(format!(
            "after {} is invalid: expected the cursor of a commit or synced line",
            quote_value(text)
        ))
    })
}

/// Returns a time that is never later than `time`, so that no age is too low.
fn convert_to_monotonic_ms(time: Instant) -> u64 {
    let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
    now.saturating_sub(time.elapsed()).as_millis() as u64
}

struct Watcher {
    api: Arc<ApiState>,
    app: Option<String>,
    sender: StreamSender,
    request_time: Instant,
}

impl Watcher {
    async fn run(&self, mut needs_snapshot: bool, mut after: Option<Cursor>) {
        while self.stream_changes(needs_snapshot, after.take()).await == Err(StreamError::Lagged) {
            self.api.agent.metrics.watch_resets.increment();
            self.sender.wait_until_writable().await;
            // After a timeout the line is still pending, and the new snapshot's first chunk waits for it.
            if self.sender.send_chunk(encode_event_line(&WatchEvent::Reset)).await == Err(StreamError::Closed) {
                break;
            }
            needs_snapshot = true;
        }
    }

    async fn stream_changes(&self, needs_snapshot: bool, after: Option<Cursor>) -> Result<(), StreamError> {
        let queue = Arc::new(self.api.dispatcher.create_queue());
        let (reply, start) = tokio::sync::oneshot::channel();
        let subscriber =
            Subscriber::Watcher(NewWatcher { app: self.app.clone(), queue: Arc::downgrade(&queue), after, reply });
        let subscribe = self.api.dispatcher.add_subscriber(&self.api.agent.protocol, subscriber);
        let (_subscription, regions, table_freshness) = subscribe.await.map_err(ApiError::from)?;
        let (start, is_resumed) = start.await.map_err(|_| StreamError::Closed)?;
        let mut snapshot_end = 0;
        if is_resumed {
            while let text = queue.take_replayed_text(start.feed_sequence)?
                && !text.is_empty()
            {
                self.sender.send_chunk(text).await?;
            }
        } else if after.is_some() {
            return Err(StreamError::Lagged);
        } else if needs_snapshot {
            self.send_snapshot(&queue).await?;
            let mut sequences = queue.get_snapshot_sequences()?;
            sequences.retain(|_, sequence| *sequence > start.feed_sequence);
            if let Some(&end) = sequences.values().max() {
                snapshot_end = end;
                self.api.dispatcher.retain_snapshot(start.feed_sequence, sequences);
            }
        }
        let (request_time, is_behind) = (self.request_time, queue.is_behind()?);
        let mut status = StatusEncoder { request_time, table_freshness, is_behind, start, snapshot_end };
        let (Freshness { stale, incomplete }, cursor) =
            (status.get_freshness(), status.format_cursor(start.feed_sequence));
        self.sender.send_chunk(encode_event_line(&WatchEvent::Synced { regions, stale, incomplete, cursor })).await?;
        loop {
            self.sender.send_chunk(queue.take_text(&mut status).await?).await?;
        }
    }

    async fn send_snapshot(&self, queue: &WatchQueue) -> Result<(), StreamError> {
        let filter = RowFilter { app: self.app.clone(), reports_freshness: true, ..RowFilter::default() };
        let mut scan = Scan::start(self.api.agent.clone(), filter)?;
        while let Some(batch) = scan.read_batch().await? {
            let owners = || batch.copies.iter().map(|copy| &copy.pages[0].owner);
            queue.record_snapshot(owners().map(|owner| owner.id), batch.feed_sequence)?;
            let member_lines: Vec<u8> =
                owners().filter(|owner| !owner.is_routable()).flat_map(encode_member_line).collect();
            if !member_lines.is_empty() {
                self.sender.send_chunk(member_lines).await?;
            }
            self.sender.send_batch(batch, write_upsert_line, 0).await?;
        }
        Ok(())
    }
}
