//! Flooded items, each with a length prefix, as [columns](super::columns). Any bytes are restored exactly.
//!
//! The uncompressed transactions among them share their dictionaries, and omit their checksums. The reader computes
//! those again and compares their sum with that of the owners', so the check still spans the whole path.

use super::actor::Actor;
use super::change_columns::{ChangeReader, ChangeWriter, skip_changes};
use super::columns::{
    Column, ColumnReader, ColumnWriter, DictionaryColumns, DictionaryReader, DictionaryWriter, read_columns,
};
use super::compression::UNCOMPRESSED_BLOCK;
use super::decoder::Decoder;
use super::encoder::{append_bytes, append_varint};
use super::label::NodeId;
use super::transaction::{TRANSACTION_KIND, TransactionHeader, split_uncompressed};
use crate::encoding::{CHECKSUM_BYTES, HashMap, append_checksum, compare_checksum, count_encoded_bytes, get_checksum};
use crate::identity::dots::WriterId;
use crate::rejection::InputError;

/// The flags of a header, which are stored below its change count.
const REPLACES_ROUTE_FLAG: usize = 1;
const ACTOR_FLAG: usize = 2;
const FLAG_BITS: u32 = 2;
const ACTOR_COLUMNS: DictionaryColumns = DictionaryColumns { indexes: Column::OriginIndexes, values: Column::Verbatim };

/// Returns the header and the changes of `item`, if it is a transaction that the columns restore exactly.
fn split_transaction(item: &[u8]) -> Option<(TransactionHeader, &[u8])> {
    let (header, changes) = split_uncompressed(item)?;
    let prefix_bytes = count_encoded_bytes(&(TRANSACTION_KIND, header, UNCOMPRESSED_BLOCK));
    let is_canonical = prefix_bytes + changes.len() + CHECKSUM_BYTES == item.len();
    (is_canonical && skip_changes(changes, header.change_count as usize)?.is_empty()).then_some((header, changes))
}

/// Returns the first of `items` and the bytes after it, unless its length prefix is invalid or has redundant bytes.
fn split_item(items: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut decoder = Decoder(items);
    let item = decoder.take_bytes()?;
    (count_encoded_bytes(&item.len()) + item.len() + decoder.0.len() == items.len()).then_some((item, decoder.0))
}

/// Appends the frame of `items`, and the sum of the omitted checksums.
pub(super) fn compress_items(mut output: Vec<u8>, mut items: &[u8]) -> Vec<u8> {
    let (mut writer, mut change_writer, mut checksum_sum) = (ColumnWriter::default(), ChangeWriter::default(), 0u64);
    // The index of each owner and writer, from 1, and the version after its previous transaction.
    let mut origins = HashMap::<(NodeId, WriterId), (usize, u64)>::default();
    let (mut previous_time_ms, mut actors) = (0, DictionaryWriter::default());
    while let Some((item, rest)) = split_item(items) {
        items = rest;
        let Some((
            TransactionHeader {
                owner,
                writer: writer_id,
                first_version,
                change_count,
                commit_time_ms,
                replaces_route,
                actor,
            },
            changes,
        )) = split_transaction(item)
        else {
            writer.get_column(Column::ChangeCounts).push(0);
            append_bytes(writer.get_column(Column::Verbatim), item);
            continue;
        };
        let flags = usize::from(replaces_route) * REPLACES_ROUTE_FLAG + usize::from(actor.is_some()) * ACTOR_FLAG;
        append_varint(writer.get_column(Column::ChangeCounts), (change_count as usize) << FLAG_BITS | flags);
        let new_index = origins.len() + 1;
        let (index, next_version) = origins.entry((owner, writer_id)).or_insert_with(|| {
            writer.get_column(Column::Origins).extend([owner.0, writer_id.0].map(u64::to_le_bytes).as_flattened());
            (new_index, 0)
        });
        append_varint(writer.get_column(Column::OriginIndexes), if *index == new_index { 0 } else { *index });
        writer.write_delta(Column::Offsets, *next_version, first_version);
        writer.write_delta(
            Column::WriteTimes,
            std::mem::replace(&mut previous_time_ms, commit_time_ms),
            commit_time_ms,
        );
        *next_version = first_version + u64::from(change_count);
        if let Some(actor) = actor {
            // The actor ends the header.
            let end = item.len() - CHECKSUM_BYTES - changes.len() - size_of_val(&UNCOMPRESSED_BLOCK);
            actors.write_value(&mut writer, ACTOR_COLUMNS, &item[end - actor.as_bytes().len()..end]);
        }
        change_writer.write_changes(&mut writer, changes);
        checksum_sum = checksum_sum.wrapping_add(get_checksum(item));
    }
    append_bytes(writer.get_column(Column::Verbatim), items);
    writer.append_frame(&mut output);
    output.extend(checksum_sum.to_le_bytes());
    output
}

#[derive(Default)]
struct ItemReader<'a> {
    changes: ChangeReader<'a>,
    /// The header of the previous transaction of each owner and writer.
    origins: Vec<TransactionHeader>,
    actors: DictionaryReader<'a>,
    previous_time_ms: u64,
    transaction: Vec<u8>,
    checksum_sum: u64,
}

impl<'a> ItemReader<'a> {
    /// `flagged_count` has the number of changes above [`FLAG_BITS`] flags.
    fn read_header(&mut self, reader: &mut ColumnReader<'a>, flagged_count: usize) -> Option<TransactionHeader> {
        let mut index = reader.get_column(Column::OriginIndexes).take_length()?;
        if index == 0 {
            let (&[owner, writer], _) = reader.get_column(Column::Origins).0.split_off(..16)?.as_chunks() else {
                return None;
            };
            let (owner, writer) = (NodeId(u64::from_le_bytes(owner)), WriterId(u64::from_le_bytes(writer)));
            self.origins.push(TransactionHeader {
                owner,
                writer,
                first_version: 0,
                change_count: 0,
                commit_time_ms: 0,
                replaces_route: false,
                actor: None,
            });
            index = self.origins.len();
        }
        let header = self.origins.get_mut(index - 1)?;
        header.first_version =
            reader.read_delta(Column::Offsets, header.first_version.wrapping_add(header.change_count.into()))?;
        header.commit_time_ms = reader.read_delta(Column::WriteTimes, self.previous_time_ms)?;
        self.previous_time_ms = header.commit_time_ms;
        header.change_count = (flagged_count >> FLAG_BITS).try_into().ok()?;
        header.replaces_route = flagged_count & REPLACES_ROUTE_FLAG != 0;
        header.actor = match flagged_count & ACTOR_FLAG {
            0 => None,
            _ => Some(Actor::from_bytes(self.actors.read_value(reader, ACTOR_COLUMNS)?).ok()?),
        };
        Some(*header)
    }

    /// Returns the next item. It fails soon after the item exceeds `max_length`.
    fn read_item(&mut self, reader: &mut ColumnReader<'a>, max_length: usize) -> Option<&[u8]> {
        let flagged_count = reader.get_column(Column::ChangeCounts).take_length()?;
        if flagged_count == 0 {
            return reader.get_column(Column::Verbatim).take_bytes();
        }
        let mut transaction = std::mem::take(&mut self.transaction);
        transaction.clear();
        self.read_header(reader, flagged_count)?.append_uncompressed_prefix(&mut transaction);
        self.changes.read_changes(reader, flagged_count >> FLAG_BITS, &mut transaction, max_length)?;
        self.transaction = append_checksum(transaction);
        self.checksum_sum = self.checksum_sum.wrapping_add(get_checksum(&self.transaction));
        Some(&self.transaction)
    }
}

/// Appends the items of a frame of [`compress_items`], which must have `length` bytes.
pub(super) fn decompress_items(output: &mut Vec<u8>, frame: &[u8], length: usize) -> Result<(), InputError> {
    let (frame, expected_sum) = frame.split_at(frame.len().saturating_sub(CHECKSUM_BYTES));
    let (end, mut checksum_sum) = (output.len() + length, 0);
    read_columns(frame, length, |reader| {
        let mut item_reader = ItemReader::default();
        while !reader.get_column(Column::ChangeCounts).0.is_empty() {
            let item = item_reader.read_item(reader, end.checked_sub(output.len())?)?;
            append_bytes(output, item);
        }
        output.extend_from_slice(reader.get_column(Column::Verbatim).take_bytes()?);
        checksum_sum = item_reader.checksum_sum;
        (output.len() == end).then_some(())
    })?;
    compare_checksum(checksum_sum, expected_sum)
}
