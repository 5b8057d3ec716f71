//! A stored row: a [`RecordHeader`], the version, the checksum with the health length and the port, the IP address in
//! one or two words, and then the app, ID, metadata, health bytes and writer id with no padding between them. A record
//! with a [`template`](super::template) has no app and metadata bytes.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    ops::Range,
};

use super::template::{MAX_TEMPLATES, decode_template, load_template};
use crate::{
    HealthVerdict, MAX_HEALTH_BYTES, MAX_METADATA_BYTES, MAX_OWNERS, MetadataParts, Row, RowSummary, Standing, State,
    WRITER_ID_LIMIT,
    error::ReadResult,
    label::{Label, MAX_LABEL_BYTES, decode_text, is_stored_at},
    shared_memory::{WORD_BYTES, Words},
};

/// From the low bit: the version (62), and the two bits of the owner that the header has no room for.
pub(crate) const VERSION_WORD: usize = 1;
const VERSION_BITS: u32 = 62;
const HEADER_OWNER_BITS: u32 = 14;
/// From the low bit: port (16), health length (8), standing (2), the six flags below and checksum (32).
pub(crate) const PORT_WORD: usize = 2;
/// The row was withdrawn for a stop. Readers ignore it.
pub(crate) const STOP_FLAG: u64 = 1 << 31;
/// The record was written after the last commit. Readers ignore it.
pub(crate) const ADDED_FLAG: u64 = 1 << 30;
/// The row was replaced or deleted after the last commit. Readers ignore it.
pub(crate) const REPLACED_FLAG: u64 = 1 << 29;
/// The writer id follows the health bytes.
const WRITER_ID_FLAG: u64 = 1 << 28;
/// The row has hosts.
const HOSTS_FLAG: u64 = 1 << 27;
/// The state is [`State::Suspended`], and the header has [`State::Stopped`].
const SUSPENDED_FLAG: u64 = 1 << 26;
const STANDING_SHIFT: u32 = 24;
pub(crate) const WRITER_ID_BYTES: usize = WRITER_ID_LIMIT.ilog2() as usize / 8;
const IP_WORD: usize = 3;
/// The most words before the text.
pub(crate) const MAX_FIXED_WORDS: usize = IP_WORD + 2;
/// The first value of a header's app and metadata lengths that stands for a template.
const FIRST_TEMPLATE: usize = (MAX_METADATA_BYTES + 1) << 6;

const _: () = assert!(FIRST_TEMPLATE + MAX_TEMPLATES <= 1 << 19);
const _: () = assert!(MAX_OWNERS < 1 << 16 && MAX_HEALTH_BYTES.div_ceil(WORD_BYTES) < 1 << 5);

/// From the low bit: weight (16), the owner's low bits (14), ID length (6), app length (6), metadata length (13), state (2), IPv6 (1),
/// and the words that the health bytes and the writer id add to the record (5). In a record with a template, the 19
/// bits of the app and metadata lengths are [`FIRST_TEMPLATE`] plus its index.
#[derive(Clone, Copy)]
pub(crate) struct RecordHeader(pub(crate) u64);

impl RecordHeader {
    pub(crate) fn new(owner: u16, row: &Row<'_>, template: Option<usize>) -> Self {
        let (app_length, id_length, metadata_length) = (row.app.len(), row.id.len(), row.metadata.len());
        assert!(
            app_length.max(id_length) <= MAX_LABEL_BYTES && metadata_length <= MAX_METADATA_BYTES && row.weight > 0,
            "row was not validated: app has {app_length} bytes, id {id_length}, metadata {metadata_length}, weight is {}",
            row.weight
        );
        assert!(row.health.len() <= MAX_HEALTH_BYTES, "row was not validated: health has {} bytes", row.health.len());
        assert!(row.version >> VERSION_BITS == 0, "row was not validated: version is {}", row.version);
        let (text_length, shared_lengths) = match template {
            Some(index) => (id_length, FIRST_TEMPLATE + index),
            None => (app_length + id_length + metadata_length, app_length | metadata_length << 6),
        };
        let trailer_length = row.health.len() + if row.writer_id == 0 { 0 } else { WRITER_ID_BYTES };
        let trailer_word_count = (text_length + trailer_length).div_ceil(WORD_BYTES) - text_length.div_ceil(WORD_BYTES);
        let lengths = (id_length | shared_lengths << 6) as u64;
        let flags = row.state.min(State::Stopped) as u64
            | u64::from(row.address.is_ipv6()) << 2
            | (trailer_word_count as u64) << 3;
        Self(u64::from(row.weight) | u64::from(owner % (1 << HEADER_OWNER_BITS)) << 16 | lengths << 30 | flags << 55)
    }

    #[inline]
    pub(crate) fn get_weight(self) -> u16 {
        self.0 as u16
    }

    #[inline]
    pub(crate) fn get_owner(self, version_word: u64) -> u16 {
        ((self.0 >> 16) as u16 % (1 << HEADER_OWNER_BITS))
            | ((version_word >> VERSION_BITS) as u16) << HEADER_OWNER_BITS
    }

    #[inline]
    pub(crate) fn get_state(self, port_word: u64) -> State {
        if port_word & SUSPENDED_FLAG == 0 { State::ALL[(self.0 >> 55) as usize & 3] } else { State::Suspended }
    }

    #[inline]
    fn is_ipv6(self) -> bool {
        self.0 >> 57 & 1 != 0
    }

    /// Returns the index of the template that has the record's app and metadata.
    #[inline]
    pub(crate) fn get_template(self) -> Option<usize> {
        ((self.0 >> 36) as usize & 0x7_ffff).checked_sub(FIRST_TEMPLATE)
    }

    /// Returns the byte offsets, within the record, of the app, the ID, the metadata and the end of the metadata.
    #[inline]
    pub(crate) fn get_text_offsets(self) -> [usize; 4] {
        self.compute_text_offsets(if self.get_template().is_some() { 63 } else { usize::MAX })
    }

    /// Returns the bytes of a record without a template that are its metadata.
    #[inline]
    pub(crate) fn get_own_metadata(self) -> Range<usize> {
        let [.., metadata, end] = self.compute_text_offsets(usize::MAX);
        metadata..end
    }

    #[inline(always)]
    fn compute_text_offsets(self, length_mask: usize) -> [usize; 4] {
        let lengths = (self.0 >> 30) as usize & length_mask;
        let app = (IP_WORD + 1 + usize::from(self.is_ipv6())) * WORD_BYTES;
        let id = app + (lengths >> 6 & 63);
        let metadata = id + (lengths & 63);
        [app, id, metadata, metadata + (lengths >> 12 & 0x1fff)]
    }

    #[inline]
    pub(crate) fn get_word_count(self) -> usize {
        self.get_text_offsets()[3].div_ceil(WORD_BYTES) + (self.0 >> 58 & 31) as usize
    }

    #[inline]
    fn decode_address(self, load: impl Fn(usize) -> u64) -> SocketAddr {
        let ip = if self.is_ipv6() {
            Ipv6Addr::from_bits(u128::from(load(IP_WORD)) << 64 | u128::from(load(IP_WORD + 1))).into()
        } else {
            Ipv4Addr::from_bits(load(IP_WORD) as u32).into()
        };
        SocketAddr::new(ip, load(PORT_WORD) as u16)
    }
}

#[inline]
pub(crate) fn decode_version(version_word: u64) -> u64 {
    version_word % (1 << VERSION_BITS)
}

/// Replaces `bytes` with the record of `row`, padded to whole words.
pub(crate) fn encode_record(header: RecordHeader, owner: u16, row: &Row<'_>, bytes: &mut Vec<u8>) {
    let ip = match &row.address {
        SocketAddr::V4(address) => [u64::from(address.ip().to_bits()), 0],
        SocketAddr::V6(address) => [(address.ip().to_bits() >> 64) as u64, address.ip().to_bits() as u64],
    };
    let port = u64::from(row.checksum) << 32 | (row.health.len() as u64) << 16 | u64::from(row.address.port());
    let port = if row.writer_id == 0 { port } else { port | WRITER_ID_FLAG };
    let port = if row.state == State::Suspended { port | SUSPENDED_FLAG } else { port };
    let port = if MetadataParts::split(row.metadata).hosts.is_empty() { port } else { port | HOSTS_FLAG };
    let port = replace_standing(port, row.standing);
    let version = row.version | u64::from(owner >> HEADER_OWNER_BITS) << VERSION_BITS;
    bytes.clear();
    bytes.extend_from_slice([header.0, version, port, ip[0], ip[1]].map(u64::to_le_bytes).as_flattened());
    bytes.truncate(header.get_text_offsets()[0]);
    if header.get_template().is_some() {
        bytes.extend_from_slice(row.id.as_bytes());
    } else {
        bytes.extend_from_slice(row.app.as_bytes());
        bytes.extend_from_slice(row.id.as_bytes());
        bytes.extend_from_slice(row.metadata);
    }
    bytes.extend_from_slice(row.health);
    bytes.extend_from_slice(&row.writer_id.to_le_bytes()[..WRITER_ID_BYTES]);
    bytes.extend_from_slice(&[0; WORD_BYTES]);
    bytes.truncate(header.get_word_count() * WORD_BYTES);
}

/// Returns whether the hosts of the record with `port_word` belong in the host index.
#[inline]
pub(crate) fn claims_hosts(port_word: u64) -> bool {
    port_word & HOSTS_FLAG != 0 && decode_standing(port_word) != Standing::Removed
}

/// Returns [`Row::is_indexed`] of the record at the start of `bytes`.
#[inline]
pub(crate) fn is_record_indexed(bytes: &[u8]) -> bool {
    let load = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
    let header = RecordHeader(load(0));
    let verdict = HealthVerdict::decode(get_health(bytes, header, load(PORT_WORD)));
    verdict.is_indexed_in(header.get_state(load(PORT_WORD))) && decode_standing(load(PORT_WORD)) == Standing::Current
}

#[inline]
fn decode_standing(port_word: u64) -> Standing {
    Standing::ALL[(port_word >> STANDING_SHIFT) as usize & 3]
}

/// Returns `port_word` with `standing` in place of its own.
#[inline]
pub(crate) fn replace_standing(port_word: u64, standing: Standing) -> u64 {
    port_word & !(3 << STANDING_SHIFT) | (standing as u64) << STANDING_SHIFT
}

/// Returns `port_word` for the writer id 0 and `checksum`. The record keeps its size.
pub(crate) fn clear_writer_id(port_word: u64, checksum: u32) -> u64 {
    u64::from(port_word as u32) & !WRITER_ID_FLAG | u64::from(checksum) << 32
}

/// Returns the writer id and the version of the record at the start of `bytes`.
#[inline]
pub(crate) fn decode_origin(bytes: &[u8]) -> (u64, u64) {
    let load = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
    (decode_writer_id(bytes, RecordHeader(load(0)), load(PORT_WORD)), decode_version(load(VERSION_WORD)))
}

#[inline]
fn get_health(bytes: &[u8], header: RecordHeader, port_word: u64) -> &[u8] {
    bytes[header.get_text_offsets()[3]..].get(..usize::from((port_word >> 16) as u8)).unwrap_or_default()
}

#[inline]
fn decode_writer_id(bytes: &[u8], header: RecordHeader, port_word: u64) -> u64 {
    let (start, mut word) = (header.get_text_offsets()[3] + usize::from((port_word >> 16) as u8), [0; WORD_BYTES]);
    if let Some(stored) = bytes.get(start..start + WRITER_ID_BYTES).filter(|_| port_word & WRITER_ID_FLAG != 0) {
        word[..WRITER_ID_BYTES].copy_from_slice(stored);
    }
    u64::from_le_bytes(word)
}

/// Decodes the record at the start of `bytes`, which must hold all of it. If it has a template, `get_template` gets the
/// index and returns the template's bytes.
#[inline]
pub(crate) fn decode_record<'a>(bytes: &'a [u8], get_template: impl FnOnce(usize) -> &'a [u8]) -> Row<'a> {
    let load = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
    let header = RecordHeader(load(0));
    let [app, id, metadata, end] = header.get_text_offsets();
    let id_bytes = &bytes[id..metadata];
    let (app, metadata) = match header.get_template() {
        Some(index) => decode_template(get_template(index)),
        None => (&bytes[app..id], &bytes[metadata..end]),
    };
    Row {
        id: decode_text(id_bytes),
        app: decode_text(app),
        address: header.decode_address(load),
        state: header.get_state(load(PORT_WORD)),
        weight: header.get_weight(),
        metadata,
        health: get_health(bytes, header, load(PORT_WORD)),
        version: decode_version(load(VERSION_WORD)),
        writer_id: decode_writer_id(bytes, header, load(PORT_WORD)),
        standing: decode_standing(load(PORT_WORD)),
        checksum: (load(PORT_WORD) >> 32) as u32,
    }
}

/// Like [`decode_record`] followed by [`Row::summarize`].
#[inline]
pub(crate) fn summarize_record<'a>(bytes: &[u8], get_template: impl FnOnce(usize) -> &'a [u8]) -> RowSummary {
    let load = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
    let (header, port_word) = (RecordHeader(load(0)), load(PORT_WORD));
    let [start, .., end] = header.get_text_offsets();
    let shared_text = header.get_template().map(|index| decode_template(get_template(index)));
    let shared_length = shared_text.map_or(0, |(app, metadata)| app.len() + metadata.len());
    let byte_count = end - start + shared_length + get_health(bytes, header, port_word).len();
    RowSummary {
        writer_id: decode_writer_id(bytes, header, port_word),
        version: decode_version(load(VERSION_WORD)),
        checksum: (port_word >> 32) as u32,
        byte_count,
    }
}

/// A record in memory that the writer may be reusing.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub(crate) header: RecordHeader,
    pub(crate) words: Words<'a>,
    table: Words<'a>,
}

/// The words of a record or of its template, and the bytes of them that are the app and the metadata.
pub(crate) struct SharedText<'a> {
    pub(crate) words: Words<'a>,
    app: Range<usize>,
    pub(crate) metadata: Range<usize>,
}

impl<'a> Record<'a> {
    #[inline]
    pub(crate) fn load(words: Words<'a>, offset: usize) -> ReadResult<Self> {
        let header = RecordHeader(words.load(offset)?);
        Ok(Self { header, words: words.slice(offset, header.get_word_count())?, table: words })
    }

    #[inline]
    pub(crate) fn load_shared_text(self) -> ReadResult<SharedText<'a>> {
        let Some(index) = self.header.get_template() else {
            let [app, id, metadata, end] = self.header.get_text_offsets();
            return Ok(SharedText { words: self.words, app: app..id, metadata: metadata..end });
        };
        let (header, words) = load_template(self.table, index)?;
        let [app, metadata, end] = header.get_text_offsets();
        Ok(SharedText { words, app: app..metadata, metadata: metadata..end })
    }

    /// Yields the record's words, and then those of its template.
    #[inline]
    pub(crate) fn iter_all_words(self) -> ReadResult<impl Iterator<Item = u64> + 'a> {
        let template = match self.header.get_template() {
            Some(index) => load_template(self.table, index)?.1,
            None => self.words.slice(0, 0)?,
        };
        Ok(self.words.iter().chain(template.iter()))
    }

    #[inline]
    pub(crate) fn load_app(self) -> ReadResult<Label> {
        let (SharedText { words, app, .. }, mut label) = (self.load_shared_text()?, Label::EMPTY);
        label.fill(words, app.start, app.len()).map(|()| label)
    }

    #[inline]
    pub(crate) fn has_app(self, name: &[u8]) -> ReadResult<bool> {
        let SharedText { words, app, .. } = self.load_shared_text()?;
        Ok(app.len() == name.len() && is_stored_at(words, app.start / WORD_BYTES, name)?)
    }

    #[inline(always)]
    pub(crate) fn load_id(self, label: &mut Label) -> ReadResult<()> {
        let [_, id, metadata, _] = self.header.get_text_offsets();
        label.fill(self.words, id, metadata - id)
    }

    #[inline]
    pub(crate) fn load_owner(self) -> ReadResult<u16> {
        Ok(self.header.get_owner(self.words.load(VERSION_WORD)?))
    }

    #[inline]
    pub(crate) fn load_state(self) -> ReadResult<State> {
        Ok(self.header.get_state(self.words.load(PORT_WORD)?))
    }

    #[inline]
    pub(crate) fn load_address(self) -> SocketAddr {
        self.header.decode_address(|index| self.words.load(index).unwrap_or_default())
    }
}

/// Starts loading a typical record of ten words, and the word after it that a vectorized comparison reads.
#[inline]
pub(crate) fn prefetch_record(words: Words<'_>, offset: usize) {
    words.prefetch(offset);
    words.prefetch(offset + 8);
    words.prefetch(offset + 10);
}

/// Like [`prefetch_record`], for one of the many records of a writer's batch. It covers thirteen words.
#[inline]
pub(crate) fn prefetch_batched_record(words: Words<'_>, offset: usize) {
    [offset, offset + 8, offset + 12].into_iter().for_each(|index| words.prefetch_batched(index));
}
