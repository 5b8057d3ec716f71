//! A ring buffer of history records, in blocks that are decoded independently and that readers share.

use std::collections::VecDeque;
use std::sync::Arc;

use super::encoding::{MAX_SOURCE_BYTES, append_gap, append_source, get_first_source};
use crate::data::actor::Actor;
use crate::data::label::NodeId;

pub(super) const BLOCK_BYTES: usize = 32 << 10;
/// The lines of the next change, and of the one after it.
const PREFETCH_OFFSETS: [usize; 4] = [64, 128, 192, 256];

const _: () = assert!(BLOCK_BYTES > MAX_SOURCE_BYTES + 2 * crate::data::change::MAX_CHANGE_BYTES + 100);

#[derive(Debug)]
pub(super) struct Ring {
    /// Each with the time at which it was full.
    full_blocks: VecDeque<(Arc<Vec<u8>>, u64)>,
    open_block: Vec<u8>,
    /// Where the last source is in `open_block`, unless a gap has followed it.
    source_offset: Option<usize>,
    max_block_count: usize,
    /// The blocks that were filled since [`Self::renew_budget`].
    filled_count: usize,
    /// The time of the last record that was overwritten.
    overwritten_at_ms: Option<u64>,
}

impl Ring {
    /// Returns a ring whose budget is used up.
    pub(super) fn new(byte_count: usize) -> Self {
        let ((full_blocks, open_block), max_block_count) = (Default::default(), byte_count / BLOCK_BYTES);
        let filled_count = max_block_count;
        Self { full_blocks, open_block, source_offset: None, max_block_count, filled_count, overwritten_at_ms: None }
    }

    /// Returns whether less than the capacity has been written since [`Self::renew_budget`].
    #[inline]
    pub(super) fn has_budget(&self) -> bool {
        self.filled_count + 1 < self.max_block_count
    }

    pub(super) fn renew_budget(&mut self) {
        self.filled_count = 0;
    }

    pub(super) fn is_empty(&self) -> bool {
        self.open_block.is_empty()
    }

    /// Returns the block to which up to `byte_count` bytes may be appended. It has the last source.
    #[inline]
    pub(super) fn reserve(&mut self, time_ms: u64, byte_count: usize) -> &mut Vec<u8> {
        if self.open_block.len() + byte_count > BLOCK_BYTES {
            self.open_next_block(time_ms);
        }
        // A record has many small stores, which would fill the store buffer while their line is loaded.
        let end = self.open_block.as_ptr_range().end;
        PREFETCH_OFFSETS.iter().for_each(|&offset| zroute_sys::prefetch_next_address(end.wrapping_add(offset)));
        &mut self.open_block
    }

    #[cold]
    fn open_next_block(&mut self, time_ms: u64) {
        let is_full = self.full_blocks.len() + 1 >= self.max_block_count;
        let oldest = self.full_blocks.pop_front_if(|_| is_full);
        self.overwritten_at_ms = oldest.as_ref().map(|(_, time_ms)| *time_ms).or(self.overwritten_at_ms);
        let mut block = oldest.and_then(|(block, _)| Arc::into_inner(block)).unwrap_or_default();
        block.clear();
        block.reserve_exact(BLOCK_BYTES);
        if let Some(offset) = &mut self.source_offset {
            block.extend_from_slice(get_first_source(&self.open_block[std::mem::take(offset)..]));
        }
        self.full_blocks.push_back((std::mem::replace(&mut self.open_block, block).into(), time_ms));
        self.filled_count += 1;
    }

    #[inline]
    pub(super) fn push_source(&mut self, time_ms: u64, owner: NodeId, actor: Option<&Actor>) {
        self.source_offset = None;
        self.source_offset = Some(self.reserve(time_ms, MAX_SOURCE_BYTES).len());
        append_source(&mut self.open_block, time_ms, owner, actor.map(Actor::as_bytes));
    }

    pub(super) fn push_gap(&mut self, time_ms: u64, owner: Option<NodeId>) {
        self.source_offset = None;
        append_gap(self.reserve(time_ms, MAX_SOURCE_BYTES), time_ms, owner);
    }

    /// Returns the blocks, oldest first. A gap stands for the overwritten ones.
    pub(super) fn share_blocks(&self) -> Vec<Arc<Vec<u8>>> {
        let mut gap = Vec::new();
        self.overwritten_at_ms.inspect(|&time_ms| append_gap(&mut gap, time_ms, None));
        let full_blocks = self.full_blocks.iter().map(|(block, _)| block.clone());
        [gap.into()].into_iter().chain(full_blocks).chain([self.open_block.clone().into()]).collect()
    }

    pub(super) fn clear(&mut self) {
        self.full_blocks.clear();
        self.open_block.clear();
        (self.source_offset, self.overwritten_at_ms) = (None, None);
    }
}
