//! The changes of a client's write, validated before they reach the protocol thread.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use zroute_table::State;

use super::change::{Change, ChangeIter, Content, InvalidChange, validate_changes};
use super::compression::BlockWriter;
use super::health::{Check, Health};
use super::hosts_and_ports::append_trailer;
use super::label::{is_label, parse_label};
use super::rope::Rope;
use crate::encoding::encode_into;
use crate::limits::{MAX_TRANSACTION_BYTES, MAX_TRANSACTION_CHANGES};

/// Valid changes with distinct ids. Clones share their encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChangeSet {
    pub(crate) encoded: Arc<Vec<u8>>,
    pub(crate) change_count: usize,
    /// Some change has a lease or a check.
    pub(super) has_health: bool,
    /// The first frames of `encoded`, if the driver has compressed them.
    pub(super) compressed_prefix: Option<Arc<BlockWriter>>,
}

impl ChangeSet {
    /// Iterates over the changes in the order in which they were added.
    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        ChangeIter(&self.encoded)
    }

    /// Returns whether any change has a lease or a check.
    pub fn has_health(&self) -> bool {
        self.has_health
    }

    /// Returns a copy in which each upsert has the result of `find_metadata` for its id, if any: that of a stored row.
    pub fn replace_metadata<'a>(&'a self, find_metadata: impl Fn(&str) -> Option<&'a [u8]>) -> Self {
        let mut changes = Self::default();
        for change in self.iter() {
            let replace = |content: Content<'a>| Content {
                metadata: find_metadata(change.id).unwrap_or(content.metadata),
                ..content
            };
            changes.push(&Change { content: change.content.map(replace), ..change });
        }
        changes
    }

    /// Adds a change that is known to be valid and to have a new id.
    pub(crate) fn push(&mut self, change: &Change<'_>) {
        change.encode(self.get_encoding_mut());
        self.change_count += 1;
        self.has_health |= change.has_health();
    }

    pub(super) fn get_encoding_mut(&mut self) -> &mut Vec<u8> {
        self.compressed_prefix = None;
        Arc::make_mut(&mut self.encoded)
    }

    /// Returns the frames that the driver has compressed, if `planned` begins with the changes that they hold.
    pub(crate) fn reuse_frames(&self, planned: &Rope) -> Option<BlockWriter> {
        let prefix = self.compressed_prefix.as_deref()?;
        let mut expected = &self.encoded[..prefix.count_read_bytes()];
        let is_equal = |slice: &[u8]| {
            expected.split_off(..slice.len()).is_some_and(|other| std::ptr::eq(slice, other) || slice == other)
        };
        (planned.iter_slices(0..prefix.count_read_bytes()).all(is_equal) && expected.is_empty()).then(|| prefix.clone())
    }

    /// Returns the encoding without a copy.
    pub(crate) fn share_encoding(&self) -> Bytes {
        struct SharedEncoding(Arc<Vec<u8>>);
        impl AsRef<[u8]> for SharedEncoding {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        Bytes::from_owner(SharedEncoding(self.encoded.clone()))
    }
}

/// Returns whether one transaction can have `change_count` changes whose encoding has `byte_count` bytes.
pub(crate) fn is_within_limits(change_count: usize, byte_count: usize) -> bool {
    change_count <= MAX_TRANSACTION_CHANGES && byte_count <= MAX_TRANSACTION_BYTES
}

/// A row as a client writes it.
#[derive(Clone, Copy, Debug)]
pub struct Upsert<'a, M = BTreeMap<String, String>> {
    /// Instance id.
    pub id: &'a str,
    /// App name.
    pub app: &'a str,
    /// Address of the instance.
    pub address: SocketAddr,
    /// Life cycle state.
    pub state: State,
    /// Share of traffic within the region.
    pub weight: u16,
    /// Keys and values for proxies: a map or a list of pairs of strings, in ascending order of key.
    pub metadata: &'a M,
    /// The domains of the app, in any order.
    pub hosts: &'a [Cow<'a, str>],
    /// The names and numbers of further ports, in any order.
    pub ports: &'a [(Cow<'a, str>, u16)],
    /// The duration of the row's lease.
    pub ttl_seconds: Option<u32>,
    /// The row's check.
    pub check: Option<Check<'a>>,
}

/// Refuses an address that would make each proxy connect to its own host.
///
/// It is not a rule of `validate_changes`, because logs of release 0.1.0 may hold such rows. The owner lets a client
/// drain or stop one of those.
pub fn check_address_is_specified(index: usize, address: SocketAddr) -> Result<(), InvalidChange> {
    if address.ip().to_canonical().is_unspecified() {
        let problem = "expected the IP address at which proxies reach the instance, not an unspecified one";
        return Err(InvalidChange::new(index, "address", address, problem));
    }
    Ok(())
}

/// Collects changes. Ids and app names are folded to lower case.
#[derive(Debug, Default)]
pub struct ChangeSetBuilder {
    pub(super) encoded: Vec<u8>,
    pub(super) change_count: usize,
    pub(super) has_health: bool,
    /// Reused for the encoded metadata of each upsert.
    metadata_buffer: Vec<u8>,
}

impl ChangeSetBuilder {
    /// Returns a builder with memory for an encoding of `byte_count` bytes.
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { encoded: Vec::with_capacity(byte_count), ..Self::default() }
    }

    /// Like [`Self::push_row`], for a row without hosts, ports, a lease or a check.
    pub fn push_upsert(
        &mut self,
        id: &str,
        app: &str,
        address: SocketAddr,
        state: State,
        weight: u16,
        metadata: &BTreeMap<String, String>,
    ) -> Result<(), InvalidChange> {
        self.push_row(Upsert {
            id,
            app,
            address,
            state,
            weight,
            metadata,
            hosts: &[],
            ports: &[],
            ttl_seconds: None,
            check: None,
        })
    }

    /// Adds an upsert. Some rules are checked only by [`Self::finish`].
    pub fn push_row(&mut self, row: Upsert<'_, impl Serialize>) -> Result<(), InvalidChange> {
        let Upsert { id, app, address, state, weight, metadata, hosts, ports, ttl_seconds, check } = row;
        let (id, app) = (self.parse_field("id", id)?, self.parse_field("app", app)?);
        if matches!(address, SocketAddr::V6(address) if address.scope_id() != 0) {
            let problem = "a scope id has no meaning on other servers";
            return Err(InvalidChange::new(self.change_count, "address", address, problem));
        }
        if state == State::Running || state.is_startable() {
            check_address_is_specified(self.change_count, address)?;
        }
        let mut buffer = std::mem::take(&mut self.metadata_buffer);
        buffer.clear();
        let mut metadata = encode_into(buffer, metadata);
        if metadata == [0] {
            // An empty map is stored without its length.
            metadata.clear();
        }
        if !hosts.is_empty() || !ports.is_empty() {
            append_trailer(self.change_count, &mut metadata, hosts, ports)?;
        }
        let health = Health { ttl_seconds, check, ..Health::default() }.encode();
        let content = Content { app: &app, address, state: state as u8, weight, metadata: &metadata, health: &health };
        let result = self.push(&Change::new(&id, Some(content)));
        self.metadata_buffer = metadata;
        result
    }

    /// Adds an upsert of a row that was stored, without its owner's verdict.
    pub fn push_stored_row(&mut self, row: zroute_table::Row<'_>) -> Result<(), InvalidChange> {
        let Health { ttl_seconds, check, .. } = Health::decode(row.health);
        let health = &Health { ttl_seconds, check, ..Health::default() }.encode();
        self.push(&zroute_table::Row { health, ..row }.into())
    }

    /// Adds a delete.
    pub fn push_delete(&mut self, id: &str) -> Result<(), InvalidChange> {
        self.push(&Change::new(&self.parse_field("id", id)?, None))
    }

    /// Validates the changes as a whole.
    pub fn finish(self) -> Result<ChangeSet, InvalidChange> {
        let Self { encoded, change_count, has_health, .. } = self;
        validate_changes(&encoded, change_count)?;
        Ok(ChangeSet { encoded: encoded.into(), change_count, has_health, compressed_prefix: None })
    }

    fn parse_field<'a>(&self, field: &'static str, text: &'a str) -> Result<Cow<'a, str>, InvalidChange> {
        if is_label(text) {
            return Ok(text.into());
        }
        parse_label(text).map(Cow::Owned).map_err(|error| InvalidChange::new(self.change_count, field, text, error))
    }

    fn push(&mut self, change: &Change<'_>) -> Result<(), InvalidChange> {
        change.encode(&mut self.encoded);
        self.change_count += 1;
        self.has_health |= change.has_health();
        if is_within_limits(self.change_count, self.encoded.len()) {
            return Ok(());
        }
        let problem =
            format!("a transaction has at most {MAX_TRANSACTION_CHANGES} changes and {MAX_TRANSACTION_BYTES} bytes");
        Err(InvalidChange { is_too_large: true, ..InvalidChange::new(self.change_count - 1, "id", change.id, problem) })
    }
}
