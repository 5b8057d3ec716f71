//! Records that are split into columns, and compressed as one zstd frame with a block for each column.
//!
//! In row order, zstd spends a match on each run of constant bytes between two random fields, and codes all fields with
//! one Huffman table. A column has neither cost. See `journal/design/columns.md`.
//!
//! The frame holds the length of each [`Column`] but [`Column::WriteTimes`], and then their bytes.

use std::collections::hash_map::Entry;

use super::decoder::Decoder;
use super::encoder::{append_bytes, append_varint};
use super::zstd_frame::{compress_sections, decompress_frame, report_failure};
use crate::encoding::{HashMap, encode_into};
use crate::rejection::InputError;

/// Shorter columns share a block with the next ones, since a Huffman table takes 10 to 60 bytes.
const MIN_SECTION_BYTES: usize = 200;
const COLUMN_COUNT: usize = Column::Origins as usize + 1;
/// The columns whose values have a fixed width. They are stored by byte position, so common prefixes become runs.
const VALUE_WIDTHS: [(Column, usize); 3] = [(Column::Ipv4, 4), (Column::Ipv6, 16), (Column::Origins, 16)];

/// The columns in the order of their storage, in which neighbors have similar bytes.
#[derive(Clone, Copy)]
pub(super) enum Column {
    IdLengths,
    AppIndexes,
    AttributeIndexes,
    MetadataIndexes,
    ChangeCounts,
    OriginIndexes,
    Offsets,
    /// Its length is what the others leave of the frame, so it is empty in one of log format 2.
    WriteTimes,
    Attributes,
    /// Bytes that belong to no other column.
    Verbatim,
    Apps,
    Metadata,
    Ids,
    Ipv4,
    Ipv6,
    Origins,
}

/// Yields the index of each column whose length a frame stores.
fn iter_header_indexes() -> impl Iterator<Item = usize> {
    (0..COLUMN_COUNT).filter(|index| *index != Column::WriteTimes as usize)
}

fn get_value_width(column_index: usize) -> usize {
    VALUE_WIDTHS.iter().find(|(column, _)| *column as usize == column_index).map_or(1, |(_, width)| *width)
}

/// Returns the limit on the columns of `raw_length` bytes of records. Indexes and lengths less than double any record.
fn get_column_limit(raw_length: usize) -> usize {
    2 * raw_length + 4 * COLUMN_COUNT
}

/// Writes to `output` the transpose of `matrix`, whose rows have `row_length` bytes.
fn transpose_bytes(matrix: &[u8], row_length: usize, output: &mut [u8]) {
    for (index, output_row) in output.chunks_exact_mut(matrix.len() / row_length).enumerate() {
        output_row.iter_mut().zip(matrix.chunks_exact(row_length)).for_each(|(byte, row)| *byte = row[index]);
    }
}

#[derive(Default)]
pub(super) struct ColumnWriter([Vec<u8>; COLUMN_COUNT]);

impl ColumnWriter {
    #[inline(always)]
    pub(super) fn get_column(&mut self, column: Column) -> &mut Vec<u8> {
        &mut self.0[column as usize]
    }

    /// Appends the difference of `value` from `previous`, which the reader must know.
    pub(super) fn write_delta(&mut self, column: Column, previous: u64, value: u64) {
        let bytes = self.get_column(column);
        *bytes = encode_into(std::mem::take(bytes), &value.wrapping_sub(previous).cast_signed());
    }

    /// Appends the zstd frame to `output`.
    pub(super) fn append_frame(self, output: &mut Vec<u8>) {
        let mut content = Vec::with_capacity(self.0.iter().map(|column| column.len() + 4).sum());
        iter_header_indexes().for_each(|index| append_varint(&mut content, self.0[index].len()));
        let mut section_starts = vec![0];
        for (index, column) in self.0.iter().enumerate().filter(|(_, column)| !column.is_empty()) {
            let (start, width) = (content.len(), get_value_width(index));
            content.extend_from_slice(column);
            if width > 1 {
                transpose_bytes(column, width, &mut content[start..]);
            }
            let value_count = column.len() / width;
            let section_length = if value_count < MIN_SECTION_BYTES { column.len() } else { value_count };
            if section_length.max(start - section_starts[section_starts.len() - 1]) >= MIN_SECTION_BYTES {
                section_starts.extend((start..content.len()).step_by(section_length));
            }
        }
        compress_sections(output, &content, &section_starts[1..]);
    }
}

pub(super) struct ColumnReader<'a>([Decoder<'a>; COLUMN_COUNT]);

impl<'a> ColumnReader<'a> {
    /// Returns the next value of [`ColumnWriter::write_delta`].
    pub(super) fn read_delta(&mut self, column: Column, previous: u64) -> Option<u64> {
        let (delta, rest) = postcard::take_from_bytes(self.get_column(column).0).ok()?;
        self.get_column(column).0 = rest;
        Some(previous.wrapping_add_signed(delta))
    }

    /// Restores the order of the fixed-width values in `content`.
    fn open(content: &'a mut [u8]) -> Option<Self> {
        let (mut decoder, mut lengths) = (Decoder(content), [0; COLUMN_COUNT]);
        for index in iter_header_indexes() {
            lengths[index] = decoder.take_length()?;
        }
        lengths[Column::WriteTimes as usize] = lengths.into_iter().try_fold(decoder.0.len(), usize::checked_sub)?;
        let header_length = content.len() - decoder.0.len();
        let (mut rest, mut columns) = (&mut content[header_length..], [const { Decoder(&[]) }; COLUMN_COUNT]);
        for (index, length) in lengths.into_iter().enumerate().filter(|(_, length)| *length > 0) {
            let (column, width) = (rest.split_off_mut(..length)?, get_value_width(index));
            if width > 1 {
                length.is_multiple_of(width).then_some(())?;
                transpose_bytes(&Vec::from(&*column), length / width, column);
            }
            columns[index] = Decoder(column);
        }
        Some(Self(columns))
    }

    #[inline(always)]
    pub(super) fn get_column(&mut self, column: Column) -> &mut Decoder<'a> {
        &mut self.0[column as usize]
    }
}

/// Decompresses the columns of at most `raw_length` bytes of records. `read_records` must consume them all.
pub(super) fn read_columns(
    frame: &[u8],
    raw_length: usize,
    read_records: impl FnOnce(&mut ColumnReader<'_>) -> Option<()>,
) -> Result<(), InputError> {
    let mut content = decompress_frame(frame, get_column_limit(raw_length))?;
    let is_valid = ColumnReader::open(&mut content).is_some_and(|mut reader| {
        read_records(&mut reader).is_some() && reader.0.iter().all(|column| column.0.is_empty())
    });
    match is_valid {
        true => Ok(()),
        false => Err(report_failure(format!("the columns do not form records within {raw_length} bytes"))),
    }
}

/// Replaces repeated values by their index, from 1. The index 0 announces a new value.
#[derive(Default)]
pub(super) struct DictionaryWriter<'a> {
    indexes: HashMap<&'a [u8], usize>,
}

impl<'a> DictionaryWriter<'a> {
    #[inline(always)]
    pub(super) fn write_value(&mut self, writer: &mut ColumnWriter, columns: DictionaryColumns, value: &'a [u8]) {
        let next_index = self.indexes.len() + 1;
        match self.indexes.entry(value) {
            Entry::Occupied(entry) => append_varint(writer.get_column(columns.indexes), *entry.get()),
            Entry::Vacant(entry) => {
                entry.insert(next_index);
                writer.get_column(columns.indexes).push(0);
                append_bytes(writer.get_column(columns.values), value);
            }
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct DictionaryColumns {
    pub indexes: Column,
    pub values: Column,
}

#[derive(Default)]
pub(super) struct DictionaryReader<'a> {
    values: Vec<&'a [u8]>,
}

impl<'a> DictionaryReader<'a> {
    #[inline(always)]
    pub(super) fn read_value(&mut self, reader: &mut ColumnReader<'a>, columns: DictionaryColumns) -> Option<&'a [u8]> {
        match reader.get_column(columns.indexes).take_length()? {
            0 => reader.get_column(columns.values).take_bytes().inspect(|value| self.values.push(value)),
            index => self.values.get(index - 1).copied(),
        }
    }
}

#[cfg(test)]
#[path = "columns_tests.rs"]
mod tests;
