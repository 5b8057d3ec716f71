//! One row's change: its encoding, checksum and validation.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zroute_table::{HealthVerdict, MAX_HEALTH_BYTES, MetadataParts, Row, Standing, State};

use super::decoder::Decoder;
use super::encoder::append_change;
use super::health::{Health, validate_health};
use super::hosts_and_ports::validate_trailer;
use super::id_set::{ID_BATCH_SIZE, IdBatch, IdSet};
use super::label::{InvalidLabel, NodeId, is_label};
use super::tagged_change::TaggedChange;
use crate::encoding::{hash_pair, serialize_bytes};
use crate::identity::control::ControlChange;
use crate::identity::dots::Dot;
use crate::limits::MAX_METADATA_BYTES;
use crate::rejection::{InputError, RejectionReason};

/// Bounds on the encoding of a valid change.
const MIN_CHANGE_BYTES: usize = 3;
pub(crate) const MAX_CHANGE_BYTES: usize = 4320 + MAX_HEALTH_BYTES;
/// Longest value that an error message quotes.
const MAX_QUOTED_CHARACTERS: usize = 80;

/// An upsert, or a delete if `content` is `None`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "TaggedChange<'a>", into = "TaggedChange<'a>")]
pub struct Change<'a> {
    /// Instance id.
    pub id: &'a str,
    /// The new row.
    pub content: Option<Content<'a>>,
}

/// The fields of a row other than its key and version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content<'a> {
    /// App name.
    pub app: &'a str,
    /// Address of the instance.
    #[serde(with = "address")]
    pub address: SocketAddr,
    /// A [`State`] as an integer.
    pub state: u8,
    /// Share of traffic within the region.
    pub weight: u16,
    /// The metadata with ascending keys, the hosts and the ports, as in [`MetadataParts`]. Without any it is empty.
    #[serde(serialize_with = "serialize_bytes")]
    pub metadata: &'a [u8],
    /// An encoded [`Health`](super::health::Health). A row with neither a lease nor a check has an empty slice.
    #[serde(skip)]
    pub health: &'a [u8],
}

/// An address as one byte string and a port. Serde's own form decodes each octet separately.
mod address {
    use std::net::{IpAddr, SocketAddr};

    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::encoding::to_bytes;

    pub(super) fn serialize<S: Serializer>(address: &SocketAddr, serializer: S) -> Result<S::Ok, S::Error> {
        match address.ip() {
            IpAddr::V4(ip) => (to_bytes(&ip.octets()), address.port()).serialize(serializer),
            IpAddr::V6(ip) => (to_bytes(&ip.octets()), address.port()).serialize(serializer),
        }
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SocketAddr, D::Error> {
        let (octets, port) = <(&[u8], u16)>::deserialize(deserializer)?;
        let ip =
            <[u8; 4]>::try_from(octets).map(IpAddr::from).or_else(|_| <[u8; 16]>::try_from(octets).map(IpAddr::from));
        Ok(SocketAddr::new(ip.map_err(D::Error::custom)?, port))
    }
}

/// A change that breaks a validation rule. Nothing of its transaction is applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("change {index}: {field} {value:?} is invalid: {problem}")]
pub struct InvalidChange {
    /// Position of the change in its transaction, from 0.
    pub index: usize,
    /// Name of the field at fault.
    pub field: &'static str,
    /// The value at fault, truncated.
    pub value: String,
    /// The rule that the value breaks.
    pub problem: String,
    /// Whether the rule is the limit on a transaction's size.
    pub is_too_large: bool,
}

impl InvalidChange {
    pub(crate) fn new(index: usize, field: &'static str, value: impl ToString, problem: impl ToString) -> Self {
        let value = value.to_string().chars().take(MAX_QUOTED_CHARACTERS).collect();
        Self { index, field, value, problem: problem.to_string(), is_too_large: false }
    }
}

impl<'a> From<Row<'a>> for Change<'a> {
    fn from(row: Row<'a>) -> Self {
        let Row { id, app, address, state, weight, metadata, health, .. } = row;
        Self { id, content: Some(Content { app, address, state: state as u8, weight, metadata, health }) }
    }
}

impl<'a> Change<'a> {
    /// Returns an upsert, or a delete if `content` is `None`.
    pub fn new(id: &'a str, content: Option<Content<'a>>) -> Self {
        Self { id, content }
    }

    /// Returns the dot of the client's write that this change, which has `dot`, is or repeats.
    #[inline]
    pub(crate) fn get_write_dot(&self, dot: Dot) -> Dot {
        self.find_health().and_then(|health| health.get_write_dot(dot.writer)).unwrap_or(dot)
    }

    #[inline]
    fn find_health(&self) -> Option<Health<'a>> {
        self.content.filter(|content| !content.health.is_empty()).map(|content| Health::decode(content.health))
    }

    /// See [`CheckFailure::Conflict`](super::health::CheckFailure::Conflict).
    #[inline]
    pub(crate) fn has_conflict_verdict(&self) -> bool {
        !self.is_routable() && self.find_health().is_some_and(|health| health.is_conflict())
    }

    /// Returns the standing of the change's row, given the one that its owner's history yields.
    #[inline]
    pub(crate) fn get_standing(&self, standing: Standing) -> Standing {
        if standing != Standing::Removed && self.has_conflict_verdict() { Standing::Conflict } else { standing }
    }

    /// Appends the change's encoding to `output`.
    pub fn encode(&self, output: &mut Vec<u8>) {
        append_change(output, self);
    }

    /// Returns the row that a validated upsert writes, or `None` for a delete.
    #[inline]
    pub fn to_row(self, owner: NodeId, dot: Dot, standing: Standing) -> Option<Row<'a>> {
        let &Content { app, address, state, weight, metadata, health } = self.content.as_ref()?;
        let (state, checksum) = (State::ALL[usize::from(state)], self.compute_checksum(owner, dot));
        let (id, version, writer_id) = (self.id, dot.version, dot.writer.0);
        Some(Row { id, app, address, state, weight, metadata, health, version, writer_id, standing, checksum })
    }

    /// Returns whether the change writes a row with a lease, a check or a verdict.
    pub(crate) fn has_health(&self) -> bool {
        self.content.is_some_and(|content| !content.health.is_empty())
    }

    /// Returns whether the change writes a row that is running and healthy.
    pub(crate) fn is_routable(&self) -> bool {
        self.content.is_some_and(|content| {
            content.state == State::Running as u8 && HealthVerdict::decode(content.health) == HealthVerdict::Healthy
        })
    }

    /// Returns whether the change writes a row that is routable or startable, which needs space in the table's index.
    pub(crate) fn is_indexed(&self) -> bool {
        self.is_routable() || self.content.is_some_and(|content| State::ALL[usize::from(content.state)].is_startable())
    }

    /// Returns the sum of the id, app, metadata and health lengths.
    pub fn count_bytes(&self) -> usize {
        self.id.len()
            + self.content.map_or(0, |content| content.app.len() + content.metadata.len() + content.health.len())
    }

    /// Returns what the row's hosts are charged for their entries in the table's host index.
    #[inline]
    pub(crate) fn estimate_host_bytes(&self) -> usize {
        self.content.map_or(0, |content| zroute_table::estimate_host_index_bytes(content.app, content.metadata))
    }

    /// Hashes the id and the content, so that the result does not depend on how they were encoded.
    pub(crate) fn hash_content(&self) -> u64 {
        let id_hash = xxh3_64(self.id.as_bytes());
        // References, because a copy of the address is read back in other widths, which waits for all earlier stores.
        let Some(content) = &self.content else { return id_hash };
        let octets = match &content.address {
            SocketAddr::V4(address) => address.ip().to_bits().swap_bytes().into(),
            SocketAddr::V6(address) => address.ip().to_bits().swap_bytes(),
        };
        let mut fixed_fields = [0; 22];
        fixed_fields[..16].copy_from_slice(&octets.to_le_bytes());
        fixed_fields[16..18].copy_from_slice(&content.address.port().to_le_bytes());
        fixed_fields[18..20].copy_from_slice(&content.weight.to_le_bytes());
        fixed_fields[20..].copy_from_slice(&[content.state, content.address.is_ipv6().into()]);
        // The constant length keeps `fixed_fields` in registers. Loading it would wait for all earlier stores.
        let hash = xxh3_64_with_seed(&fixed_fields, xxh3_64_with_seed(content.app.as_bytes(), id_hash));
        let hash = xxh3_64_with_seed(content.metadata, hash);
        if content.health.is_empty() { hash } else { xxh3_64_with_seed(content.health, hash) }
    }

    /// Returns the checksum that is stored with the row and verified when sync delivers it.
    pub fn compute_checksum(&self, owner: NodeId, dot: Dot) -> u32 {
        hash_pair(self.hash_content() ^ owner.0 ^ dot.writer.0, dot.version) as u32
    }

    /// Checks every field. The error names the change as `index`.
    pub fn validate(&self, index: usize) -> Result<(), InvalidChange> {
        let check_label = |field, text: &str| match is_label(text) {
            true => Ok(()),
            false => Err(InvalidChange::new(index, field, text, InvalidLabel::Syntax)),
        };
        if self.content.is_some() || ControlChange::parse(self.id).is_none() {
            check_label("id", self.id)?;
        }
        let Some(content) = self.content else { return Ok(()) };
        check_label("app", content.app)?;
        if content.address.port() == 0 {
            return Err(InvalidChange::new(index, "address", content.address, "expected a port from 1 to 65535"));
        }
        if usize::from(content.state) >= State::ALL.len() {
            return Err(InvalidChange::new(index, "state", content.state, "expected 0 to 4"));
        }
        if content.weight == 0 {
            return Err(InvalidChange::new(index, "weight", 0, "expected 1 to 65535"));
        }
        if !content.health.is_empty() {
            validate_health(content.health, index)?;
        }
        let parts = MetadataParts::split(content.metadata);
        if parts.map.len() != content.metadata.len() {
            validate_trailer(index, content.metadata, parts)?;
        }
        match measure_metadata(parts.map) {
            Some(..=MAX_METADATA_BYTES) => Ok(()),
            Some(size) => {
                let problem = format!("keys and values may total at most {MAX_METADATA_BYTES} bytes");
                Err(InvalidChange::new(index, "metadata", format!("{size} bytes"), problem))
            }
            None => {
                let value =
                    String::from_utf8_lossy(&content.metadata[..content.metadata.len().min(MAX_QUOTED_CHARACTERS)]);
                Err(InvalidChange::new(index, "metadata", value, "expected a map of strings with ascending keys"))
            }
        }
    }
}

/// Returns the total length of the keys and values, or `None` if `encoded` is not a well-formed map.
fn measure_metadata(encoded: &[u8]) -> Option<usize> {
    if encoded.is_empty() {
        return Some(0);
    }
    let mut decoder = Decoder(encoded);
    let (entry_count, mut size, mut previous_key) = (decoder.take_length()?, 0, None);
    for _ in 0..entry_count {
        let (key, value) = (decoder.take_text()?, decoder.take_text()?);
        previous_key.replace(key).is_none_or(|previous_key| previous_key < key).then_some(())?;
        size += key.len() + value.len();
    }
    // Length prefixes with redundant bytes are the only way to exceed this size within the limit on the content.
    let is_compact = size > MAX_METADATA_BYTES || encoded.len() <= 4 * MAX_METADATA_BYTES;
    (decoder.0.is_empty() && entry_count > 0 && is_compact).then_some(size)
}

/// Iterates over encoded changes that [`validate_changes`] has accepted.
pub(crate) struct ChangeIter<'a>(pub &'a [u8]);

impl<'a> ChangeIter<'a> {
    /// Decodes and validates the next change, which has `index`.
    #[inline(always)]
    pub(crate) fn take_valid_change(&mut self, index: usize) -> Result<Change<'a>, InvalidChange> {
        let change = self.next().ok_or_else(|| InvalidChange::new(index, "encoding", "", "does not decode"))?;
        change.validate(index).map(|()| change)
    }

    /// Fails if any byte follows the last of `change_count` changes.
    pub(crate) fn check_end(&self, change_count: usize) -> Result<(), InvalidChange> {
        match self.0.len() {
            0 => Ok(()),
            length => {
                Err(InvalidChange::new(change_count, "encoding", format!("{length} bytes"), "expected no more data"))
            }
        }
    }
}

impl<'a> Iterator for ChangeIter<'a> {
    type Item = Change<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Change<'a>> {
        let mut decoder = Decoder(self.0);
        let change = decoder.take_change()?;
        self.0 = decoder.0;
        Some(change)
    }
}

/// Checks that an encoding is exactly `change_count` valid changes with distinct ids.
///
/// Owners, receivers and log replay use it, and sync its check of each change. It depends on no setting.
#[derive(Debug)]
pub(crate) struct ChangeValidator {
    change_count: usize,
    next_index: usize,
    /// It is `None` if no two ids are compared.
    ids: Option<IdSet>,
}

impl ChangeValidator {
    /// `encoded_length` bounds the memory for a false `change_count`.
    pub(crate) fn new(change_count: usize, encoded_length: usize) -> Self {
        let ids = (change_count > 1).then(|| IdSet::with_capacity(change_count.min(encoded_length / MIN_CHANGE_BYTES)));
        Self { change_count, next_index: 0, ids }
    }

    pub(crate) fn get_next_index(&self) -> usize {
        self.next_index
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.next_index == self.change_count
    }

    /// Checks up to `max_count` changes and removes them from `encoded`, while that has at least `min_length` bytes.
    pub(crate) fn validate_next(
        &mut self,
        encoded: &mut &[u8],
        max_count: usize,
        min_length: usize,
    ) -> Result<(), InvalidChange> {
        let (mut changes, mut batch) = (ChangeIter(encoded), IdBatch::new());
        let end = self.change_count.min(self.next_index.saturating_add(max_count));
        while self.next_index < end && changes.0.len() >= min_length {
            let (first_index, mut result) = (self.next_index, Ok(()));
            let batch_end = end.min(first_index + ID_BATCH_SIZE);
            while self.next_index < batch_end && changes.0.len() >= min_length && result.is_ok() {
                result = self.validate_change(&mut changes, &mut batch);
            }
            // The batch ends before an invalid change, so the first error is the one that is reported.
            self.ids.as_mut().map_or(Ok(()), |ids| ids.insert_batch(&batch)).map_err(|(index, id)| {
                InvalidChange::new(first_index + index, "id", id, "an earlier change has the same id")
            })?;
            result?;
            batch.clear();
        }
        *encoded = changes.0;
        Ok(())
    }

    #[inline(always)]
    fn validate_change(&mut self, changes: &mut ChangeIter<'_>, batch: &mut IdBatch) -> Result<(), InvalidChange> {
        let change = changes.take_valid_change(self.next_index)?;
        if let Some(ids) = &mut self.ids {
            ids.stage_id(change.id, batch);
        }
        self.next_index += 1;
        Ok(())
    }

    /// Fails if all changes have been checked and `rest`, which follows them, is not empty.
    pub(crate) fn check_end(&self, rest: &[u8]) -> Result<(), InvalidChange> {
        if self.is_complete() { ChangeIter(rest).check_end(self.change_count) } else { Ok(()) }
    }
}

/// Runs a [`ChangeValidator`] to its end.
pub(crate) fn validate_changes(mut encoded: &[u8], change_count: usize) -> Result<(), InvalidChange> {
    let mut validator = ChangeValidator::new(change_count, encoded.len());
    validator.validate_next(&mut encoded, change_count, 0)?;
    validator.check_end(encoded)
}

impl From<InvalidChange> for InputError {
    fn from(error: InvalidChange) -> Self {
        RejectionReason::InvalidChange.with_detail(error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Validates 1,000 deletes, some of which have other ids. Returns the index of the invalid change.
    fn find_invalid_index(replaced_ids: &[(usize, &str)]) -> Option<usize> {
        let (mut ids, mut encoded) = (Vec::from_iter((0..1000).map(|index| index.to_string())), Vec::new());
        replaced_ids.iter().for_each(|&(index, id)| ids[index] = id.into());
        ids.iter().for_each(|id| Change::new(id, None).encode(&mut encoded));
        let (mut validator, mut rest) = (ChangeValidator::new(ids.len(), encoded.len()), &encoded[..]);
        (0..4).find_map(|_| validator.validate_next(&mut rest, 300, 0).err()).map(|error| error.index)
    }

    #[test]
    fn first_invalid_change_is_reported_across_batches_and_slices() {
        assert_eq!(find_invalid_index(&[]), None);
        for index in [4, ID_BATCH_SIZE - 1, ID_BATCH_SIZE, 299, 300, 998] {
            assert_eq!(find_invalid_index(&[(index, "3"), (index + 1, "_")]), Some(index));
            assert_eq!(find_invalid_index(&[(index, "_"), (index + 1, "3")]), Some(index));
        }
    }
}
