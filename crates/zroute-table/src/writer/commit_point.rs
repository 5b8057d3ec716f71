//! The single store that decides whether a successor finds all changes of a commit or none.
//!
//! Until that store, the record map has both the previous and the new records, which carry [`REPLACED_FLAG`] and
//! [`ADDED_FLAG`], and each of the [`TRANSACTIONAL_FIELDS`] has both values. None of this allocates.

use super::Writer;
use crate::{
    OwnerIndex,
    error::ReadResult,
    layout::{
        header,
        record::{ADDED_FLAG, PORT_WORD, REPLACED_FLAG},
        topology::{OwnerField, TRANSACTIONAL_FIELDS},
    },
    writer::heap::Heap,
};

/// Returns whether the previous writer ended after its commit point, and before it had removed the previous values.
pub(super) fn is_committing(heap: &Heap) -> bool {
    heap.memory.load(header::IS_COMMITTING) != 0
}

/// Returns whether the record at `offset`, which is in the record map, belongs to the last commit of the previous writer.
pub(super) fn is_record_committed(heap: &Heap, offset: usize) -> ReadResult<bool> {
    let obsolete_flag = if is_committing(heap) { REPLACED_FLAG } else { ADDED_FLAG };
    Ok(heap.memory.get_words().load(offset + PORT_WORD)? & obsolete_flag == 0)
}

#[inline]
pub(super) fn has_commit_flags(heap: &Heap, offset: usize) -> bool {
    heap.memory.load(offset + PORT_WORD) & (ADDED_FLAG | REPLACED_FLAG) != 0
}

#[inline]
fn clear_commit_flags(heap: &mut Heap, offset: usize) {
    if has_commit_flags(heap, offset) {
        heap.memory.publish(offset + PORT_WORD, heap.memory.load(offset + PORT_WORD) & !(ADDED_FLAG | REPLACED_FLAG));
    }
}

impl Writer {
    /// Sets `field`, which is the first of a pair in [`TRANSACTIONAL_FIELDS`].
    #[inline]
    pub(super) fn set_transactional_field(&mut self, owner: OwnerIndex, field: OwnerField, value: u64) {
        self.heap.memory.publish(self.get_field_offset(owner, field), value);
        if self.uncommitted_owners.last() != Some(&owner) {
            self.uncommitted_owners.push(owner);
        }
    }

    /// Returns whether a kill would roll back any change.
    pub(super) fn has_uncommitted_changes(&self) -> bool {
        !(self.rows.added_records.is_empty()
            && self.rows.replaced_records.is_empty()
            && self.uncommitted_owners.is_empty())
    }

    /// Makes the changes since the last commit survive a kill. Readers do not see them yet.
    pub(super) fn persist_changes(&mut self) {
        if !self.has_uncommitted_changes() {
            return;
        }
        self.heap.memory.publish(header::IS_COMMITTING, 1);
        self.rows.replaced_records.iter().for_each(|&(offset, _)| self.heap.mark_record(offset, false));
        self.rows.added_records.drain(..).for_each(|offset| clear_commit_flags(&mut self.heap, offset as usize));
        while let Some(owner) = self.uncommitted_owners.pop() {
            if self.copy_transactional_fields(owner, true) {
                self.trim_owner_journal(owner);
            }
        }
        self.heap.memory.publish(header::IS_COMMITTING, 0);
    }

    /// Completes or rolls back the changes of the previous writer, whose records [`is_record_committed`] has divided
    /// into `current_offsets`, which may omit those without a flag, and `obsolete_offsets`.
    pub(super) fn resolve_interrupted_changes(&mut self, current_offsets: &[u32], obsolete_offsets: &[u32]) {
        obsolete_offsets.iter().for_each(|&offset| self.heap.mark_record(offset as usize, false));
        current_offsets.iter().for_each(|&offset| clear_commit_flags(&mut self.heap, offset as usize));
        for owner in Vec::from_iter(self.iter_owners().map(|owner| owner.index)) {
            self.copy_transactional_fields(owner, is_committing(&self.heap));
        }
        self.heap.memory.publish(header::IS_COMMITTING, 0);
    }

    /// Copies the current values over the committed ones after a commit point, and in the other direction before it.
    /// Returns whether the journal has changed.
    #[inline]
    fn copy_transactional_fields(&mut self, owner: OwnerIndex, is_committing: bool) -> bool {
        let mut has_journal_changed = false;
        for fields in TRANSACTIONAL_FIELDS {
            let [current, committed] = fields.map(|field| self.topology.get_field_offset(owner, field));
            let (source, target) = if is_committing { (current, committed) } else { (committed, current) };
            let value = self.heap.memory.load(source);
            if value != self.heap.memory.load(target) {
                self.heap.memory.publish(target, value);
                has_journal_changed |= matches!(fields[0], OwnerField::JournalRange);
            }
        }
        has_journal_changed
    }
}
