//! Cursors, and the recent lines from which a watch resumes.

use std::collections::{HashMap, HashSet, VecDeque};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use zroute_proto::NodeId;

use super::queue::Chunk;

/// How long lines are kept, and still encoded after their last watcher has left.
pub(super) const RESUME_TIMEOUT: Duration = Duration::from_secs(60);
/// About 10 s of an unfiltered watch at 2,000 changes a second.
const MAX_RETAINED_BYTES: usize = 8 << 20;

/// A position in the lines of one filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Cursor {
    /// Random. A filter gets another one whenever it has missed a line, and so also in another process.
    pub(super) filter_id: u64,
    pub(super) feed_sequence: u64,
    /// Names the watcher's snapshot while that is ahead of `feed_sequence` for some owners, and is otherwise 0.
    pub(super) snapshot_id: u64,
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}-{:x}-{:x}", self.filter_id, self.feed_sequence, self.snapshot_id)
    }
}

impl FromStr for Cursor {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let mut numbers = text.split('-').map(|number| u64::from_str_radix(number, 16));
        let [Some(Ok(filter_id)), Some(Ok(feed_sequence)), Some(Ok(snapshot_id)), None] =
            [(); 4].map(|()| numbers.next())
        else {
            return Err(());
        };
        Ok(Self { filter_id, feed_sequence, snapshot_id })
    }
}

enum Retained {
    /// The lines of one filter, or of all.
    Lines(Option<u64>, Arc<Chunk>),
    /// The id of a snapshot, and the position at which it has read each owner.
    Snapshot(u64, HashMap<NodeId, u64>),
}

impl Retained {
    fn count_bytes(&self) -> usize {
        size_of::<(Instant, Self)>()
            + match self {
                Self::Lines(_, chunk) => chunk.get_byte_count(),
                Self::Snapshot(_, sequences) => sequences.capacity() * size_of::<(NodeId, u64)>(),
            }
    }
}

#[derive(Default)]
pub(super) struct ReplayBuffer {
    entries: VecDeque<(Instant, Retained)>,
    byte_count: usize,
    /// The position of the last lines that were dropped.
    dropped_sequence: u64,
}

impl ReplayBuffer {
    pub(super) fn retain_lines(&mut self, filter_id: Option<u64>, chunk: Arc<Chunk>) {
        self.push_entry(Retained::Lines(filter_id, chunk));
    }

    pub(super) fn retain_snapshot(&mut self, snapshot_id: u64, sequences: HashMap<NodeId, u64>) {
        self.push_entry(Retained::Snapshot(snapshot_id, sequences));
    }

    fn push_entry(&mut self, entry: Retained) {
        self.byte_count += entry.count_bytes();
        self.entries.push_back((Instant::now(), entry));
        self.drop_entries(|buffer, _| buffer.byte_count > MAX_RETAINED_BYTES);
    }

    pub(super) fn drop_expired_entries(&mut self) {
        self.drop_entries(|_, time| time.elapsed() > RESUME_TIMEOUT);
        self.entries.shrink_to(2 * self.entries.len());
    }

    /// Drops the lines of filters whose cursors have ended. No other cursor needs them.
    pub(super) fn drop_filter_lines(&mut self, filter_ids: &HashSet<u64>) {
        self.entries.retain(|(_, entry)| !matches!(entry, Retained::Lines(Some(id), _) if filter_ids.contains(id)));
        self.byte_count = self.entries.iter().map(|(_, entry)| entry.count_bytes()).sum();
    }

    /// Drops the oldest entry as long as `must_drop` holds for the buffer and that entry's time.
    pub(super) fn drop_entries(&mut self, must_drop: impl Fn(&Self, Instant) -> bool) {
        while self.entries.front().is_some_and(|(time, _)| must_drop(self, *time))
            && let Some((_, entry)) = self.entries.pop_front()
        {
            self.byte_count -= entry.count_bytes();
            if let Retained::Lines(_, chunk) = entry {
                self.dropped_sequence = chunk.get_feed_sequence();
            }
        }
    }

    /// Returns the lines that the watcher with `cursor` would have received next, unless some are gone.
    pub(super) fn list_chunks(&self, cursor: Cursor) -> Option<Vec<Arc<Chunk>>> {
        let no_sequences = HashMap::new();
        let sequences = match cursor.snapshot_id {
            0 => &no_sequences,
            _ => self.entries.iter().find_map(|(_, entry)| match entry {
                Retained::Snapshot(id, sequences) if *id == cursor.snapshot_id => Some(sequences),
                _ => None,
            })?,
        };
        let chunks = self.entries.iter().filter_map(|(_, entry)| match entry {
            Retained::Lines(filter_id, chunk) if filter_id.is_none_or(|id| id == cursor.filter_id) => Some(chunk),
            _ => None,
        });
        let later =
            chunks.filter(|chunk| chunk.get_feed_sequence() > cursor.feed_sequence && !chunk.is_in_snapshot(sequences));
        (cursor.feed_sequence >= self.dropped_sequence).then(|| later.cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replay_omits_other_filters_and_what_the_snapshot_had_and_fails_once_a_line_is_gone() {
        let (mut buffer, total_bytes) = (ReplayBuffer::default(), Arc::default());
        for (sequence, filter_id, owner) in [(2, Some(1), 7), (3, Some(1), 8), (4, Some(2), 8), (5, None, 7)] {
            let chunk = Chunk::new(sequence, Some(NodeId(owner)), vec![b'\n'].into(), &total_bytes);
            buffer.retain_lines(filter_id, chunk.into());
        }
        buffer.retain_snapshot(1, [(NodeId(7), 4)].into());
        let list_sequences = |buffer: &ReplayBuffer, feed_sequence, snapshot_id| {
            let chunks = buffer.list_chunks(Cursor { filter_id: 1, feed_sequence, snapshot_id })?;
            Some(Vec::from_iter(chunks.iter().map(|chunk| chunk.get_feed_sequence())))
        };
        assert_eq!(list_sequences(&buffer, 1, 0), Some(vec![2, 3, 5]));
        assert_eq!(list_sequences(&buffer, 1, 1), Some(vec![3, 5]));
        assert_eq!(list_sequences(&buffer, 1, 9), None);
        buffer.drop_entries(|buffer, _| buffer.entries.len() > 3);
        assert_eq!([2, 3].map(|sequence| list_sequences(&buffer, sequence, 0)), [None, Some(vec![5])]);
    }
}
