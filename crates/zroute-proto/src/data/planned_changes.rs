//! The encoded changes of a plan, which share the memory of their write for as long as they equal it.

use bytes::Bytes;

use super::change::Change;
use super::change_set::ChangeSet;

#[derive(Debug, Default)]
pub(crate) struct PlannedChanges {
    /// The encoding of the write, until a change differs from it.
    source: Option<Bytes>,
    /// The changes are this many bytes of `source`, or else `copy`.
    shared_length: usize,
    copy: Vec<u8>,
    pub change_count: usize,
}

impl PlannedChanges {
    pub(crate) fn new(write: &ChangeSet) -> Self {
        Self { source: Some(write.share_encoding()), ..Self::default() }
    }

    pub(crate) fn push(&mut self, change: &Change<'_>) {
        change.encode(&mut self.copy);
        self.change_count += 1;
        let Some(source) = &self.source else { return };
        let (shared, rest) = source.split_at(self.shared_length);
        if rest.starts_with(&self.copy) {
            self.shared_length += self.copy.len();
            self.copy.clear();
        } else {
            (self.copy, self.source) = ([shared, &self.copy].concat(), None);
        }
    }

    pub(crate) fn get_encoding(&self) -> &[u8] {
        self.source.as_ref().map_or(&self.copy, |source| &source[..self.shared_length])
    }

    pub(crate) fn into_encoding(self) -> Bytes {
        self.source.map_or_else(|| self.copy.into(), |source| source.slice(..self.shared_length))
    }
}
