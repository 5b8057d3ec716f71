//! The encoded lines that wait for one watcher.
//!
//! A watcher's rows are as old as its oldest waiting line. So it is told that they are stale ahead of the queue.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use tokio::sync::Notify;
use zroute_client::WatchEvent;
use zroute_proto::NodeId;
use zroute_table::STALE_TIMEOUT;

use super::replay::Cursor;
use crate::agent::Freshness;
use crate::api::json::encode_event_line;
use crate::api::stream::{CHUNK_BYTES, StreamError};

/// A watcher with more queued bytes is reset. A change of 100,000 typical rows fits.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The memory of a chunk besides its text.
const CHUNK_OVERHEAD_BYTES: usize = 128;
/// The slots that an empty queue keeps allocated.
const RETAINED_SLOT_COUNT: usize = 16;

/// An amount of memory that counts toward the total of all watchers until it is dropped.
struct Charge {
    byte_count: usize,
    total_bytes: Arc<AtomicUsize>,
}

impl Charge {
    fn new(byte_count: usize, total_bytes: &Arc<AtomicUsize>) -> Self {
        total_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Self { byte_count, total_bytes: total_bytes.clone() }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

pub(super) enum Content {
    Lines(Box<[u8]>),
    Freshness(Freshness),
    Heartbeat,
    Commit(Instant),
}

impl From<Vec<u8>> for Content {
    fn from(lines: Vec<u8>) -> Self {
        Self::Lines(lines.as_slice().into())
    }
}

impl Content {
    fn count_text_bytes(&self) -> usize {
        if let Self::Lines(lines) = self { lines.len() } else { 0 }
    }
}

/// Whole lines. Watchers with the same filter share one chunk.
pub(super) struct Chunk {
    feed_sequence: u64,
    /// The owner that the lines are about.
    owner: Option<NodeId>,
    content: Content,
    creation_time: Instant,
    charge: Charge,
}

impl Chunk {
    pub(super) fn new(
        feed_sequence: u64,
        owner: Option<NodeId>,
        content: Content,
        total_bytes: &Arc<AtomicUsize>,
    ) -> Self {
        let charge = Charge::new(content.count_text_bytes() + CHUNK_OVERHEAD_BYTES, total_bytes);
        Self { feed_sequence, owner, content, creation_time: Instant::now(), charge }
    }

    pub(super) fn get_feed_sequence(&self) -> u64 {
        self.feed_sequence
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.charge.byte_count
    }

    /// Returns whether a snapshot that has read each owner at its position in `sequences` includes the lines.
    pub(super) fn is_in_snapshot(&self, sequences: &HashMap<NodeId, u64>) -> bool {
        self.owner.and_then(|owner| sequences.get(&owner)).is_some_and(|&sequence| self.feed_sequence <= sequence)
    }
}

/// Writes the lines that differ between the watchers of one app.
pub(super) struct StatusEncoder {
    /// When the request reached this host.
    pub(super) request_time: Instant,
    /// As of the last chunk that was taken.
    pub(super) table_freshness: Freshness,
    /// The watcher has been told that its rows are stale because of its backlog.
    pub(super) is_behind: bool,
    /// The position of the subscription.
    pub(super) start: Cursor,
    /// The last position at which the snapshot has read an owner.
    pub(super) snapshot_end: u64,
}

impl StatusEncoder {
    pub(super) fn get_freshness(&self) -> Freshness {
        Freshness { stale: self.table_freshness.stale || self.is_behind, ..self.table_freshness }
    }

    fn encode_freshness(&self) -> Vec<u8> {
        let Freshness { stale, incomplete } = self.get_freshness();
        encode_event_line(&WatchEvent::Freshness { stale, incomplete })
    }

    /// The subscription's position also names the snapshot.
    pub(super) fn format_cursor(&self, feed_sequence: u64) -> String {
        let snapshot_id = if feed_sequence < self.snapshot_end { self.start.feed_sequence } else { 0 };
        Cursor { feed_sequence, snapshot_id, ..self.start }.to_string()
    }

    fn encode_commit(&self, time: Instant, feed_sequence: u64) -> Vec<u8> {
        let (elapsed_ms, cursor) = ((time - self.request_time).as_millis() as u64, self.format_cursor(feed_sequence));
        encode_event_line(&WatchEvent::Commit { elapsed_ms, cursor })
    }
}

#[derive(Default)]
struct Backlog {
    chunks: VecDeque<Arc<Chunk>>,
    chunk_bytes: usize,
    /// The position in the feed at which the snapshot read each owner. Earlier chunks of that owner are skipped.
    snapshot_sequences: HashMap<NodeId, u64>,
    last_snapshot_sequence: u64,
    /// The two collections above, which unlike the chunks are not shared.
    charge: Option<Charge>,
    /// Since when the watcher has not been up to date.
    start_time: Option<Instant>,
}

impl Backlog {
    fn update_charge(&mut self, total_bytes: &Arc<AtomicUsize>) {
        // A hash table has up to 8 buckets and control bytes for every 7 entries of its capacity.
        let byte_count = self.chunks.capacity() * size_of::<Arc<Chunk>>()
            + self.snapshot_sequences.capacity() * (size_of::<(NodeId, u64)>() + 1) * 8 / 7;
        if self.charge.as_ref().is_none_or(|charge| charge.byte_count != byte_count) {
            self.charge = Some(Charge::new(byte_count, total_bytes));
        }
        if self.chunks.is_empty() && self.snapshot_sequences.is_empty() {
            self.start_time = None;
        } else {
            self.start_time.get_or_insert_with(Instant::now);
        }
    }

    fn is_behind(&self) -> bool {
        self.chunks.front().is_some_and(|chunk| chunk.creation_time.elapsed() >= STALE_TIMEOUT)
    }

    /// Removes the next chunk if it is before `end_sequence`, and fits after a text of `text_length` bytes.
    fn pop_chunk(&mut self, text_length: usize, end_sequence: u64) -> Option<Arc<Chunk>> {
        let fits = |chunk: &Chunk| text_length == 0 || text_length + chunk.content.count_text_bytes() <= CHUNK_BYTES;
        let chunk = self.chunks.pop_front_if(|chunk| chunk.feed_sequence < end_sequence && fits(chunk))?;
        self.chunk_bytes -= chunk.charge.byte_count;
        Some(chunk)
    }

    /// Removes chunks until the next one would make the text longer than [`CHUNK_BYTES`].
    fn take_text(&mut self, status: &mut StatusEncoder) -> Vec<u8> {
        let (mut text, mut last_commit) = (Vec::new(), None);
        // An empty queue proves nothing, since the agent may have been paused.
        if !self.chunks.is_empty() && std::mem::replace(&mut status.is_behind, self.is_behind()) != status.is_behind {
            text = status.encode_freshness();
        }
        while let Some(chunk) = self.pop_chunk(text.len(), u64::MAX) {
            if chunk.feed_sequence > self.last_snapshot_sequence {
                self.snapshot_sequences = HashMap::new();
            }
            match &chunk.content {
                _ if chunk.is_in_snapshot(&self.snapshot_sequences) => {}
                Content::Lines(lines) => text.extend_from_slice(lines),
                Content::Freshness(freshness) => {
                    status.table_freshness = *freshness;
                    text.extend(status.encode_freshness());
                }
                Content::Heartbeat if status.is_behind => text.extend(status.encode_freshness()),
                Content::Heartbeat => text.extend(encode_event_line(&WatchEvent::Heartbeat)),
                Content::Commit(time) => last_commit = Some((text.len(), *time, chunk.feed_sequence)),
            }
        }
        // The last commit stands for the others, so a watcher with a backlog gets few additional lines.
        if let Some((offset, time, feed_sequence)) = last_commit {
            text.splice(offset..offset, status.encode_commit(time, feed_sequence));
        }
        if self.chunks.is_empty() {
            self.chunks.shrink_to(RETAINED_SLOT_COUNT);
        }
        text
    }
}

pub(super) struct WatchQueue {
    /// `None` once the watcher has lagged.
    backlog: Mutex<Option<Backlog>>,
    changed: Notify,
    total_bytes: Arc<AtomicUsize>,
}

impl WatchQueue {
    /// Creates a queue whose memory counts toward `total_bytes`.
    pub(super) fn new(total_bytes: Arc<AtomicUsize>) -> Self {
        Self { backlog: Mutex::new(Some(Backlog::default())), changed: Notify::new(), total_bytes }
    }

    pub(super) fn push_chunk(&self, chunk: &Arc<Chunk>) {
        let queued_bytes = self.update_backlog(|backlog| {
            backlog.chunk_bytes += chunk.charge.byte_count;
            backlog.chunks.push_back(chunk.clone());
            backlog.chunk_bytes
        });
        match queued_bytes {
            Ok(byte_count) if byte_count > MAX_QUEUED_BYTES => self.mark_lagged(),
            // A few lines are written together with their commit.
            Ok(byte_count) if byte_count >= CHUNK_BYTES || matches!(chunk.content, Content::Commit(_)) => {
                self.changed.notify_one()
            }
            _ => {}
        }
    }

    /// Returns whether a line has waited for [`STALE_TIMEOUT`].
    pub(super) fn is_behind(&self) -> Result<bool, StreamError> {
        self.update_backlog(|backlog| backlog.is_behind())
    }

    /// Records that the snapshot has read `owners` at `feed_sequence`.
    pub(super) fn record_snapshot(
        &self,
        owners: impl Iterator<Item = NodeId>,
        feed_sequence: u64,
    ) -> Result<(), StreamError> {
        self.update_backlog(|backlog| {
            backlog.snapshot_sequences.extend(owners.map(|owner| (owner, feed_sequence)));
            backlog.last_snapshot_sequence = feed_sequence;
        })
    }

    /// Returns the position at which the snapshot has read each owner.
    pub(super) fn get_snapshot_sequences(&self) -> Result<HashMap<NodeId, u64>, StreamError> {
        self.update_backlog(|backlog| backlog.snapshot_sequences.clone())
    }

    /// Returns some of the lines from before the subscription at `start_sequence`, or none after the last.
    pub(super) fn take_replayed_text(&self, start_sequence: u64) -> Result<Vec<u8>, StreamError> {
        self.update_backlog(|backlog| {
            let mut text = Vec::new();
            while let Some(chunk) = backlog.pop_chunk(text.len(), start_sequence) {
                if let Content::Lines(lines) = &chunk.content {
                    text.extend_from_slice(lines);
                }
            }
            text
        })
    }

    /// Frees the queued lines and refuses later ones.
    pub(super) fn mark_lagged(&self) {
        let _freed_after_unlock = self.lock_backlog().take();
        self.changed.notify_one();
    }

    /// Returns since when the watcher has not been up to date, unless it has already lagged.
    pub(super) fn get_backlog_start_time(&self) -> Option<Instant> {
        self.lock_backlog().as_ref()?.start_time
    }

    /// Waits for lines that are newer than the snapshot, and returns some.
    pub(super) async fn take_text(&self, status: &mut StatusEncoder) -> Result<Vec<u8>, StreamError> {
        loop {
            let text = self.update_backlog(|backlog| backlog.take_text(status))?;
            if !text.is_empty() {
                return Ok(text);
            }
            self.changed.notified().await;
        }
    }

    fn update_backlog<T>(&self, update: impl FnOnce(&mut Backlog) -> T) -> Result<T, StreamError> {
        let mut guard = self.lock_backlog();
        let backlog = guard.as_mut().ok_or(StreamError::Lagged)?;
        let result = update(backlog);
        backlog.update_charge(&self.total_bytes);
        Ok(result)
    }

    fn lock_backlog(&self) -> MutexGuard<'_, Option<Backlog>> {
        self.backlog.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
