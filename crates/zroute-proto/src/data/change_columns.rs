//! Encoded changes as [columns](super::columns). Any bytes are restored exactly, so validation is a separate step.

use super::columns::{
    Column, ColumnReader, ColumnWriter, DictionaryColumns, DictionaryReader, DictionaryWriter, read_columns,
};
use super::decoder::Decoder;
use super::encoder::append_bytes;
use super::tagged_change::{WRITE_TIME_TAG, encode_time};
use crate::rejection::InputError;

const APPS: DictionaryColumns = DictionaryColumns { indexes: Column::AppIndexes, values: Column::Apps };
const ATTRIBUTES: DictionaryColumns =
    DictionaryColumns { indexes: Column::AttributeIndexes, values: Column::Attributes };
const METADATA: DictionaryColumns = DictionaryColumns { indexes: Column::MetadataIndexes, values: Column::Metadata };

/// The consecutive slices of an encoded change, after the one byte that is the length of `id`.
#[derive(Default)]
struct Fields<'a> {
    id: &'a [u8],
    /// The tag, the app and the length of `ip`. A delete has only its tag, which is the length of no address.
    app: &'a [u8],
    ip: &'a [u8],
    /// The port, state and weight.
    attributes: &'a [u8],
    /// The metadata and health bytes, with their lengths.
    metadata: &'a [u8],
    write_time_ms: Option<u64>,
}

/// Returns the bytes that `skip_fields` takes from `decoder`.
#[inline(always)]
fn take_span<'a, T>(
    decoder: &mut Decoder<'a>,
    skip_fields: impl FnOnce(&mut Decoder<'a>) -> Option<T>,
) -> Option<&'a [u8]> {
    let start = decoder.0;
    skip_fields(decoder).map(|_| &start[..start.len() - decoder.0.len()])
}

#[inline(always)]
fn get_ip_column(ip_length: usize) -> Option<Column> {
    match ip_length {
        4 => Some(Column::Ipv4),
        16 => Some(Column::Ipv6),
        _ => None,
    }
}

/// Returns the first change of `encoded` and the bytes after it, or `None` if that has no form in columns.
#[inline(always)]
fn split_change(encoded: &[u8]) -> Option<(Fields<'_>, &[u8])> {
    let mut decoder = Decoder(encoded);
    let id_length = decoder.take_byte().filter(|length| (1..0x80).contains(length))?;
    let (id, tag) =
        (decoder.0.split_off(..id_length.into())?, *decoder.0.first().filter(|tag| **tag < 2 * WRITE_TIME_TAG)?);
    let (has_time, tag) = (tag >= WRITE_TIME_TAG, tag % WRITE_TIME_TAG);
    let take_time = |decoder: &mut Decoder<'_>| if has_time { decoder.take_time().map(Some) } else { Some(None) };
    if tag == 0 {
        let (app, write_time_ms) = (decoder.0.split_off(..1)?, take_time(&mut decoder)?);
        return Some((Fields { id, app, write_time_ms, ..Fields::default() }, decoder.0));
    }
    let app = take_span(&mut decoder, |rest| Some((rest.take_byte()?, rest.take_bytes()?, rest.take_byte()?)))?;
    let ip = decoder.0.split_off(..usize::from(*app.last()?)).filter(|ip| get_ip_column(ip.len()).is_some())?;
    let attributes =
        take_span(&mut decoder, |rest| Some((rest.take_length()?, rest.take_byte()?, rest.take_length()?)))?;
    let metadata = take_span(&mut decoder, |rest| (0..tag).try_for_each(|_| rest.take_bytes().map(drop)))?;
    Some((Fields { id, app, ip, attributes, metadata, write_time_ms: take_time(&mut decoder)? }, decoder.0))
}

/// Returns the bytes after the first `change_count` changes of `encoded`, if all of those have a form in columns.
pub(super) fn skip_changes(encoded: &[u8], change_count: usize) -> Option<&[u8]> {
    (0..change_count).try_fold(encoded, |rest, _| split_change(rest).map(|(_, rest)| rest))
}

#[derive(Default)]
pub(super) struct ChangeWriter<'a> {
    apps: DictionaryWriter<'a>,
    attributes: DictionaryWriter<'a>,
    metadata: DictionaryWriter<'a>,
    previous_time_ms: u64,
}

impl<'a> ChangeWriter<'a> {
    /// Writes the changes that `encoded` begins with, and returns the bytes after them.
    pub(super) fn write_changes(&mut self, writer: &mut ColumnWriter, mut encoded: &'a [u8]) -> &'a [u8] {
        while let Some((fields, rest)) = split_change(encoded) {
            writer.get_column(Column::IdLengths).push(fields.id.len() as u8);
            writer.get_column(Column::Ids).extend_from_slice(fields.id);
            self.apps.write_value(writer, APPS, fields.app);
            if let Some(column) = get_ip_column(fields.ip.len()) {
                writer.get_column(column).extend_from_slice(fields.ip);
                self.attributes.write_value(writer, ATTRIBUTES, fields.attributes);
                self.metadata.write_value(writer, METADATA, fields.metadata);
            }
            if let Some(write_time_ms) = fields.write_time_ms {
                writer.write_delta(Column::WriteTimes, self.previous_time_ms, write_time_ms);
                self.previous_time_ms = write_time_ms;
            }
            encoded = rest;
        }
        encoded
    }
}

#[derive(Default)]
pub(super) struct ChangeReader<'a> {
    apps: DictionaryReader<'a>,
    attributes: DictionaryReader<'a>,
    metadata: DictionaryReader<'a>,
    previous_time_ms: u64,
}

impl<'a> ChangeReader<'a> {
    /// Appends `change_count` changes to `output`. It fails after the first that takes `output` beyond `max_length`.
    pub(super) fn read_changes(
        &mut self,
        reader: &mut ColumnReader<'a>,
        change_count: usize,
        output: &mut Vec<u8>,
        max_length: usize,
    ) -> Option<()> {
        (0..change_count).try_for_each(|_| {
            let id_length = reader.get_column(Column::IdLengths).take_byte()?;
            output.push(id_length);
            output.extend_from_slice(reader.get_column(Column::Ids).0.split_off(..id_length.into())?);
            let app = self.apps.read_value(reader, APPS)?;
            output.extend_from_slice(app);
            let ip_length = usize::from(*app.last()?);
            if let Some(column) = get_ip_column(ip_length) {
                output.extend_from_slice(reader.get_column(column).0.split_off(..ip_length)?);
                output.extend_from_slice(self.attributes.read_value(reader, ATTRIBUTES)?);
                output.extend_from_slice(self.metadata.read_value(reader, METADATA)?);
            }
            if app[0] >= WRITE_TIME_TAG {
                self.previous_time_ms = reader.read_delta(Column::WriteTimes, self.previous_time_ms)?;
                output.extend(encode_time(self.previous_time_ms));
            }
            (output.len() <= max_length).then_some(())
        })
    }
}

/// Appends the frame of `chunk`, whose first `head_length` bytes end an earlier change. Returns the number of bytes
/// after its last whole change.
pub(super) fn compress_changes(output: &mut Vec<u8>, chunk: &[u8], head_length: usize) -> usize {
    let (mut writer, (head, changes)) = (ColumnWriter::default(), chunk.split_at(head_length));
    let tail = ChangeWriter::default().write_changes(&mut writer, changes);
    [head, tail].iter().for_each(|bytes| append_bytes(writer.get_column(Column::Verbatim), bytes));
    writer.append_frame(output);
    tail.len()
}

/// Appends the chunk of a frame of [`compress_changes`], which must have `length` bytes.
pub(super) fn decompress_changes(output: &mut Vec<u8>, frame: &[u8], length: usize) -> Result<(), InputError> {
    let end = output.len() + length;
    output.reserve(length);
    read_columns(frame, length, |reader| {
        output.extend_from_slice(reader.get_column(Column::Verbatim).take_bytes()?);
        let change_count = reader.get_column(Column::IdLengths).0.len();
        ChangeReader::default().read_changes(reader, change_count, output, end)?;
        output.extend_from_slice(reader.get_column(Column::Verbatim).take_bytes()?);
        (output.len() == end).then_some(())
    })
}
