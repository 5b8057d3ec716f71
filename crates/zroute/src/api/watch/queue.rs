//! The encoded lines that wait for one watcher.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use tokio::sync::Notify;
use zroute_proto::NodeId;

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

/// Whole lines. Watchers with the same filter share one chunk.
pub(super) struct Chunk {
    feed_sequence: u64,
    /// The owner that the lines are about.
    owner: Option<NodeId>,
    text: Box<[u8]>,
    charge: Charge,
}

impl Chunk {
    pub(super) fn new(feed_sequence: u64, owner: Option<NodeId>, text: &[u8], total_bytes: &Arc<AtomicUsize>) -> Self {
        let charge = Charge::new(text.len() + CHUNK_OVERHEAD_BYTES, total_bytes);
        Self { feed_sequence, owner, text: text.into(), charge }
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

    /// Removes chunks until the next one would make the text longer than [`CHUNK_BYTES`].
    fn take_text(&mut self) -> Vec<u8> {
        let mut text = Vec::new();
        while let Some(chunk) =
            self.chunks.pop_front_if(|chunk| text.is_empty() || text.len() + chunk.text.len() <= CHUNK_BYTES)
        {
            self.chunk_bytes -= chunk.charge.byte_count;
            if chunk.feed_sequence > self.last_snapshot_sequence {
                self.snapshot_sequences = HashMap::new();
            }
            let snapshot_sequence = chunk.owner.and_then(|owner| self.snapshot_sequences.get(&owner));
            if snapshot_sequence.is_none_or(|&sequence| chunk.feed_sequence > sequence) {
                text.extend_from_slice(&chunk.text);
            }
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
        let is_full = self.update_backlog(|backlog| {
            backlog.chunk_bytes += chunk.charge.byte_count;
            backlog.chunks.push_back(chunk.clone());
            backlog.chunk_bytes > MAX_QUEUED_BYTES
        });
        match is_full {
            Ok(true) => self.mark_lagged(),
            Ok(false) => self.changed.notify_one(),
            Err(_) => {}
        }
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
    pub(super) async fn take_text(&self) -> Result<Vec<u8>, StreamError> {
        loop {
            let text = self.update_backlog(Backlog::take_text)?;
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
