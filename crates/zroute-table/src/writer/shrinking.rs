//! Returning the memory of deleted rows, by moving the table to a shorter file.
//!
//! A reader may follow a reused word to any offset of its file, so truncating the file would raise `SIGBUS`, and so would a
//! hole on a full file system.

use std::{io, time::Duration};

use super::{Writer, evacuation::Evacuation, file, hosts::Allowance};
use crate::{
    layout::header,
    shared_memory::{HUGE_PAGE_WORDS, MemoryWriter, WORD_BYTES},
};

/// A file is oversized if it exceeds its live words by half, and by this many.
const MIN_UNUSED_WORDS: usize = if cfg!(test) { 1 << 18 } else { (32 << 20) / WORD_BYTES };
/// The writer does nothing else while it copies the blocks, which takes about 0.1 s for this many words.
const MAX_COPIED_WORDS: usize = (256 << 20) / WORD_BYTES;
/// The time for readers' threads to map a staged file, and later to leave the previous one.
const READER_DELAY: Duration = Duration::from_millis(100);

/// The next step.
pub(super) enum Shrinking {
    Evacuate(Evacuation),
    /// The new file gets its pages, one huge page in each step.
    Allocate(MemoryWriter),
    Switch(MemoryWriter),
    /// The previous file is closed.
    Release(MemoryWriter),
}

impl Writer {
    /// Returns whether [`Self::shrink_file`] would free much of a published table's file. It takes constant time.
    pub fn is_oversized(&self) -> bool {
        let live_word_count = self.heap.live_word_count + self.heap.held_word_count;
        self.path.is_some()
            && self.is_published
            && live_word_count <= MAX_COPIED_WORDS
            && self.heap.memory.get_words().len() > live_word_count + live_word_count / 2 + MIN_UNUSED_WORDS
    }

    /// Runs one step of moving an [oversized](Self::is_oversized) table to a shorter file, which open readers follow.
    /// Returns the time until the next step, or `None` after the last.
    ///
    /// Any changes may come between two steps. A step waits for their commit, and ends a reservation. After an error, such as no
    /// space for both files, the table continues in its file. So it does while a reader may not open another.
    pub fn shrink_file(&mut self) -> io::Result<Option<Duration>> {
        if !self.can_move_blocks() {
            return Ok(Some(Duration::ZERO));
        }
        self.host_allowance = Allowance::UNRESERVED;
        let result = match self.shrinking.take() {
            _ if self.heap.memory.get_memory().is_pinned() => Ok(None),
            Some(step) => self.run_shrinking_step(*step),
            None => Ok(self.is_oversized().then(|| (Shrinking::Evacuate(self.begin_evacuation()), Duration::ZERO))),
        };
        if let Ok(Some((step, delay))) = result {
            self.shrinking = Some(step.into());
            return Ok(Some(delay));
        }
        self.heap.set_ceiling(usize::MAX);
        self.path.as_deref().filter(|_| self.is_published).map_or(Ok(()), file::remove_staged_table)?;
        result.map(|_| None)
    }

    fn run_shrinking_step(&mut self, step: Shrinking) -> io::Result<Option<(Shrinking, Duration)>> {
        let path = self.path.clone().expect("only a table with a path is oversized");
        let word_count = self.heap.get_min_file_word_count();
        // New rows may have filled the file again.
        let is_useful = word_count <= (self.heap.memory.get_words().len() / 4 * 3).min(2 * MAX_COPIED_WORDS);
        Ok(match step {
            Shrinking::Evacuate(step) => {
                let next = match self.evacuate_blocks(step)? {
                    Some(next) => Shrinking::Evacuate(next),
                    None => Shrinking::Allocate(MemoryWriter::map_file(file::create_successor_file(
                        &path,
                        self.heap.memory.get_memory(),
                    )?)?),
                };
                Some((next, Duration::ZERO))
            }
            Shrinking::Allocate(_) | Shrinking::Switch(_) if !is_useful => None,
            Shrinking::Allocate(mut copy) if copy.get_words().len() < word_count => {
                let start = copy.get_words().len();
                copy.grow(start + HUGE_PAGE_WORDS)?;
                copy.collapse_pages(start..start + HUGE_PAGE_WORDS);
                Some((Shrinking::Allocate(copy), Duration::ZERO))
            }
            Shrinking::Allocate(mut copy) => {
                [header::MAGIC, header::VERSION]
                    .into_iter()
                    .for_each(|word| copy.publish(word, self.heap.memory.load(word)));
                file::stage_file(copy.get_memory(), &path)?;
                Some((Shrinking::Switch(copy), READER_DELAY))
            }
            Shrinking::Switch(mut copy) => {
                copy.grow(word_count)?;
                self.heap.copy_blocks(&mut copy);
                file::publish_file(copy.get_memory(), &path)?;
                copy.publish(header::RENAMED, 1);
                let previous = self.heap.switch_memory(copy);
                previous.wake_readers(header::COMMIT_SEQUENCE);
                Some((Shrinking::Release(previous), READER_DELAY))
            }
            Shrinking::Release(mut previous) => {
                // A reader that cannot reach the new file misses its changes.
                previous.publish(header::RENEWAL_TIME, 0);
                None
            }
        })
    }
}

#[cfg(test)]
mod tests;
