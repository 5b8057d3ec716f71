//! Copies of the IDs or the metadata of consecutive rows of a scan.
//!
//! The writer may be overwriting the originals, so they can only be loaded as words. A batch is copied before any of it is
//! read, since an unaligned load of a recent store stalls. Each step has its own loop, whose state fits in registers.

use std::{ops::Range, slice::Chunks};

use crate::{
    MAX_METADATA_BYTES,
    error::{InvalidRead, ReadResult},
    layout::{record::RecordHeader, trie::Entry},
    shared_memory::{CACHE_LINE_WORDS, WORD_BYTES, Words},
};

const BATCH_ROWS: usize = 32;
/// The rows that a scan requests from memory ahead of the current batch.
pub(super) const PREFETCH_DISTANCE: usize = BATCH_ROWS;
/// The words that are copied at once. The last chunk of a text may extend beyond its record.
const CHUNK_WORDS: usize = 4;
const CHUNK_BYTES: usize = CHUNK_WORDS * WORD_BYTES;
const CAPACITY_CHUNKS: usize = 2 * MAX_METADATA_BYTES / CHUNK_BYTES;

type Chunk = [[u8; WORD_BYTES]; CHUNK_WORDS];

/// The rows of a scan, in batches of up to [`BATCH_ROWS`].
pub(super) struct RowCursor<'a> {
    pub(super) words: Words<'a>,
    unread: Chunks<'a, Entry>,
    unrequested: Chunks<'a, Entry>,
}

impl<'a> RowCursor<'a> {
    /// Reads the first `row_count` of `entries`. It only prefetches the others.
    pub(super) fn new(words: Words<'a>, entries: &'a [Entry], row_count: usize, batch: &TextBatch) -> Self {
        let (first, rest) = entries.split_at(row_count.min(PREFETCH_DISTANCE));
        batch.prefetch_records(words, first);
        Self { words, unread: entries[..row_count].chunks(BATCH_ROWS), unrequested: rest.chunks(BATCH_ROWS) }
    }

    /// Returns the next rows, and prefetches later ones.
    #[inline]
    pub(super) fn advance(&mut self, batch: &TextBatch) -> Option<&'a [Entry]> {
        let entries = self.unread.next()?;
        batch.prefetch_records(self.words, self.unrequested.next().unwrap_or_default());
        Some(entries)
    }
}

/// A row and the bytes of its text: at first those of its record, and once copied those of the batch.
#[derive(Clone, Copy)]
pub(super) struct RowText {
    pub(super) entry: Entry,
    start: u32,
    length: u32,
}

impl RowText {
    #[inline]
    pub(super) fn get_range(self) -> Range<usize> {
        self.start as usize..self.start as usize + self.length as usize
    }
}

pub(super) struct TextBatch {
    chunks: [Chunk; CAPACITY_CHUNKS],
    rows: [RowText; BATCH_ROWS],
    /// The indexes of `rows` that are yet to be copied.
    uncopied: Range<usize>,
    /// The last word of its record that the last row needed. Memory bounds a scan, so it prefetches no further.
    last_needed_word: usize,
}

impl Default for TextBatch {
    fn default() -> Self {
        let (chunks, rows) = ([Chunk::default(); _], [RowText { entry: Entry(0), start: 0, length: 0 }; _]);
        Self { chunks, rows, uncopied: 0..0, last_needed_word: CACHE_LINE_WORDS - 1 }
    }
}

impl TextBatch {
    #[inline]
    fn prefetch_records(&self, words: Words<'_>, entries: &[Entry]) {
        for entry in entries {
            words.prefetch(entry.get_offset());
            words.prefetch(entry.get_offset() + self.last_needed_word);
        }
        for index in (CACHE_LINE_WORDS..self.last_needed_word).step_by(CACHE_LINE_WORDS) {
            entries.iter().for_each(|entry| words.prefetch(entry.get_offset() + index));
        }
    }

    /// Starts a batch with the IDs of `entries`, which come from a [`RowCursor`].
    #[inline(never)]
    pub(super) fn locate_ids(&mut self, words: Words<'_>, entries: &[Entry]) -> ReadResult<()> {
        self.locate_texts(words, entries, |_, header| {
            let [_, id, id_end, _] = header.get_text_offsets();
            Ok(Some(id..id_end))
        })
    }

    /// Starts a batch with those of `entries` for which `locate_text` returns bytes of the record.
    #[inline(always)]
    pub(super) fn locate_texts(
        &mut self,
        words: Words<'_>,
        entries: &[Entry],
        mut locate_text: impl FnMut(Entry, RecordHeader) -> ReadResult<Option<Range<usize>>>,
    ) -> ReadResult<()> {
        let mut row_count = 0;
        for &entry in entries {
            if let Some(Range { start, end }) = locate_text(entry, RecordHeader(words.load(entry.get_offset())?))? {
                self.rows[row_count] = RowText { entry, start: start as u32, length: (end - start) as u32 };
                row_count += 1;
            }
        }
        self.uncopied = 0..row_count;
        self.last_needed_word = self.rows[..row_count].last().map_or(0, |row| {
            let Range { start, end } = row.get_range();
            (start / WORD_BYTES + (end - start / WORD_BYTES * WORD_BYTES).div_ceil(CHUNK_BYTES) * CHUNK_WORDS) - 1
        });
        Ok(())
    }

    /// Copies as many of the batch's remaining texts as fit. Returns their rows, and bytes that have the texts in that
    /// order, with other bytes of the table between them. Returns `None` if none remain.
    #[inline]
    pub(super) fn copy_next_texts(&mut self, words: Words<'_>) -> ReadResult<Option<(&[RowText], &[u8])>> {
        let rows = &mut self.rows[self.uncopied.clone()];
        if rows.is_empty() {
            return Ok(None);
        }
        let row_count = copy_whole_chunks(words, rows, &mut self.chunks);
        if row_count == 0 {
            copy_exact_words(words, &mut rows[0], &mut self.chunks)?;
        }
        let rows = &rows[..row_count.max(1)];
        self.uncopied.start += rows.len();
        let bytes = self.chunks.as_flattened().as_flattened().get(..rows[rows.len() - 1].get_range().end);
        Ok(Some((rows, bytes.ok_or(InvalidRead)?)))
    }
}

/// Copies texts until a chunk exceeds `chunks` or the table. Returns their number.
#[inline(never)]
fn copy_whole_chunks(words: Words<'_>, rows: &mut [RowText], chunks: &mut [Chunk; CAPACITY_CHUNKS]) -> usize {
    let mut chunk_count = 0;
    for (index, row) in rows.iter_mut().enumerate() {
        let start = chunk_count * CHUNK_BYTES + row.start as usize % WORD_BYTES;
        let mut source = row.entry.get_offset() + row.start as usize / WORD_BYTES;
        loop {
            let (Some(chunk), Ok(original)) = (chunks.get_mut(chunk_count), words.slice(source, CHUNK_WORDS)) else {
                return index;
            };
            copy_words(original, chunk);
            (source, chunk_count) = (source + CHUNK_WORDS, chunk_count + 1);
            if chunk_count * CHUNK_BYTES >= start + row.length as usize {
                break;
            }
        }
        row.start = start as u32;
    }
    rows.len()
}

/// Copies a text whose last chunk would extend beyond the table.
#[cold]
fn copy_exact_words(words: Words<'_>, row: &mut RowText, chunks: &mut [Chunk]) -> ReadResult<()> {
    let source = row.entry.get_offset() + row.start as usize / WORD_BYTES;
    row.start %= WORD_BYTES as u32;
    copy_words(words.slice(source, row.get_range().end.div_ceil(WORD_BYTES))?, chunks.as_flattened_mut());
    Ok(())
}

#[inline(always)]
fn copy_words(original: Words<'_>, copy: &mut [[u8; WORD_BYTES]]) {
    copy.iter_mut().zip(original.iter()).for_each(|(copy, word)| *copy = word.to_le_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shared_memory::MemoryWriter;

    /// Copies the bytes `text` of records at `offsets`, in a table of 16 words in which each byte is its own index.
    fn copy_texts(offsets: &[usize], text: Range<usize>) -> ReadResult<Vec<Vec<u8>>> {
        let (mut memory, mut batch, mut copies) = (MemoryWriter::create_private(), TextBatch::default(), Vec::new());
        memory.grow(16).unwrap();
        memory.store_all(0, Vec::from_iter(0..128).as_chunks().0.iter().copied().map(u64::from_le_bytes));
        let entries = Vec::from_iter(offsets.iter().map(|&offset| Entry::new(0, offset, 1)));
        batch.locate_texts(memory.get_words(), &entries, |_, _| Ok(Some(text.clone())))?;
        while let Some((rows, bytes)) = batch.copy_next_texts(memory.get_words())? {
            copies.extend(rows.iter().map(|row| bytes[row.get_range()].to_vec()));
        }
        Ok(copies)
    }

    #[test]
    fn text_may_end_with_the_table_but_not_beyond_it() {
        let expected = [35..48, 115..128, 43..56].map(Vec::from_iter);
        assert_eq!(copy_texts(&[0, 10, 1], 35..48).ok(), Some(expected.to_vec()));
        assert!(copy_texts(&[0, 10, 1], 35..49).is_err());
    }
}
