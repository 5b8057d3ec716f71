//! Streams a response as fast as its client reads, with one chunk in memory at a time.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};
use zroute_proto::PinExpired;
use zroute_table::Row;

use super::ApiState;
use super::error::{ApiError, ApiResult};
use crate::agent::{Agent, CONTENDED_HOLD_TIMEOUT, OwnerView, PageBatch};

pub(super) const MAX_CONCURRENT_STREAMS: usize = 2048;
/// A chunk ends with the line at which it reaches this size.
pub(super) const CHUNK_BYTES: usize = 8 << 10;
/// A client that accepts no data for this long loses the memory that its stream holds.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Writes the text of one row.
pub(super) type RowEncoder = fn(&mut Vec<u8>, &OwnerView, &Row<'_>);

/// Why a stream cannot continue.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum StreamError {
    /// The client reads too slowly, or its rows are replaced too quickly.
    Lagged,
    /// The client has disconnected, or the agent is shutting down.
    Closed,
}

impl From<ApiError> for StreamError {
    fn from(_: ApiError) -> Self {
        Self::Closed
    }
}

/// Text that holds its stream's permit until the socket has accepted all of it.
struct PendingChunk {
    text: Box<[u8]>,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for PendingChunk {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

/// The next row of a batch.
#[derive(Default)]
struct BatchPosition {
    copy_index: usize,
    page_index: usize,
    /// In the page, or in the pinned rows after the last page.
    row_index: usize,
}

impl BatchPosition {
    async fn encode_chunk(
        &mut self,
        agent: &Agent,
        batch: &PageBatch,
        encode_row: RowEncoder,
    ) -> Result<Vec<u8>, StreamError> {
        let mut text = Vec::new();
        while let Some(copy) = batch.copies.get(self.copy_index) {
            while let Some(page) = copy.pages.get(self.page_index) {
                for row in page.iter_rows(self.row_index) {
                    if text.len() >= CHUNK_BYTES {
                        return Ok(text);
                    }
                    encode_row(&mut text, &page.owner, &row);
                    self.row_index += 1;
                }
                (self.page_index, self.row_index) = (self.page_index + 1, 0);
            }
            if copy.pinned_rows.as_ref().is_some_and(|rows| self.row_index < rows.get_row_count()) {
                let (copy, start_index) = (copy.clone(), self.row_index);
                let query = agent.protocol.run_query(move |driver| driver.read_pinned_rows(&copy, start_index));
                let page = query.await.map_err(ApiError::from)?.map_err(|PinExpired| StreamError::Lagged)?;
                page.iter_rows(0).for_each(|row| encode_row(&mut text, &page.owner, &row));
                self.row_index += page.get_row_count();
                return Ok(text);
            }
            *self = Self { copy_index: self.copy_index + 1, ..Self::default() };
        }
        Ok(text)
    }
}

/// The producing side of a streamed response body. Unless [`Self::finish`] is called, the client sees an error.
pub(super) struct StreamSender {
    agent: Arc<Agent>,
    /// `None` marks the regular end.
    sender: mpsc::Sender<Option<Bytes>>,
    chunk_permit: Arc<Semaphore>,
    _stream_permit: OwnedSemaphorePermit,
}

impl StreamSender {
    pub(super) fn create(api: &ApiState, content_type: &'static str) -> ApiResult<(Self, Response)> {
        let stream_permit = api.stream_permits.clone().try_acquire_owned().map_err(|_| {
            ApiError::unavailable("overloaded", format!("{MAX_CONCURRENT_STREAMS} streams are already open"))
        })?;
        let (sender, mut receiver) = mpsc::channel::<Option<Bytes>>(1);
        let stream = futures_util::stream::poll_fn(move |context| {
            receiver.poll_recv(context).map(|item| item.ok_or(io::Error::from(io::ErrorKind::Interrupted)).transpose())
        });
        Ok((
            Self {
                agent: api.agent.clone(),
                sender,
                chunk_permit: Semaphore::new(1).into(),
                _stream_permit: stream_permit,
            },
            ([(CONTENT_TYPE, content_type)], Body::from_stream(stream)).into_response(),
        ))
    }

    /// Sends `text`, and returns once the socket has accepted it.
    pub(super) async fn send_chunk(&self, text: Vec<u8>) -> Result<(), StreamError> {
        let send = async {
            let permit = self.chunk_permit.clone().acquire_owned().await.map_err(|_| StreamError::Closed)?;
            let chunk = Bytes::from_owner(PendingChunk { text: text.into(), _permit: permit });
            self.sender.send(Some(chunk)).await.map_err(|_| StreamError::Closed)?;
            self.wait_until_writable().await;
            Ok(())
        };
        timeout(STALL_TIMEOUT, send).await.map_err(|_| StreamError::Lagged)?
    }

    /// Encodes and sends `batch` without its first `skipped_byte_count` bytes. A slow client loses a large batch to a
    /// reader that waits for its memory.
    pub(super) async fn send_batch(
        &self,
        batch: PageBatch,
        encode_row: RowEncoder,
        mut skipped_byte_count: usize,
    ) -> Result<(), StreamError> {
        let is_large = batch.copies.iter().any(|copy| copy.is_large());
        let mut position = BatchPosition::default();
        let mut remaining_hold_time = CONTENDED_HOLD_TIMEOUT;
        loop {
            let mut text = position.encode_chunk(&self.agent, &batch, encode_row).await?;
            if text.is_empty() {
                return Ok(());
            }
            text.drain(..std::mem::take(&mut skipped_byte_count));
            if is_large {
                let contention = self.agent.page_budget.wait_until_contended();
                self.send_unless_evicted(text, &mut remaining_hold_time, contention).await?;
            } else {
                self.send_chunk(text).await?;
            }
        }
    }

    /// Like [`Self::send_chunk`], and subtracts its duration from `remaining_hold_time`. Once that is used up, it fails
    /// if `contention` completes.
    pub(super) async fn send_unless_evicted(
        &self,
        text: Vec<u8>,
        remaining_hold_time: &mut Duration,
        contention: impl Future<Output = ()>,
    ) -> Result<(), StreamError> {
        let start_time = Instant::now();
        let wait_for_eviction = async {
            sleep(*remaining_hold_time).await;
            contention.await;
        };
        tokio::select! {
            result = self.send_chunk(text) => result?,
            () = wait_for_eviction => return Err(StreamError::Lagged),
        }
        *remaining_hold_time = remaining_hold_time.saturating_sub(start_time.elapsed());
        Ok(())
    }

    /// Waits, without a time limit, until the socket has accepted the previous chunk or is closed.
    pub(super) async fn wait_until_writable(&self) {
        drop(self.chunk_permit.acquire().await);
    }

    pub(super) async fn wait_until_closed(&self) {
        self.sender.closed().await;
    }

    pub(super) async fn finish(self) {
        let _ = self.sender.send(None).await;
    }
}
