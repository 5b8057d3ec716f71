//! One value for each member, stored at its index in the route table.

use std::ops::{Index, IndexMut};

use zroute_table::OwnerIndex;

/// Values in one allocation. A pass over all members then reads memory in sequence, and growth moves nothing.
const CHUNK_LENGTH: usize = 32;

#[derive(Debug)]
pub(crate) struct OwnerMap<T> {
    chunks: Vec<Box<[Option<T>; CHUNK_LENGTH]>>,
}

impl<T> Default for OwnerMap<T> {
    fn default() -> Self {
        Self { chunks: Vec::new() }
    }
}

impl<T> OwnerMap<T> {
    pub(crate) fn insert(&mut self, index: OwnerIndex, value: T) {
        let chunk_count = self.chunks.len().max(usize::from(index.0) / CHUNK_LENGTH + 1);
        self.chunks.resize_with(chunk_count, || Box::new([const { None }; _]));
        *self.get_slot_mut(index) = Some(value);
    }

    pub(crate) fn remove(&mut self, index: OwnerIndex) -> Option<T> {
        self.get_slot_mut(index).take()
    }

    fn get_slot_mut(&mut self, index: OwnerIndex) -> &mut Option<T> {
        &mut self.chunks[usize::from(index.0) / CHUNK_LENGTH][usize::from(index.0) % CHUNK_LENGTH]
    }

    pub(crate) fn get(&self, index: OwnerIndex) -> Option<&T> {
        self.chunks.get(usize::from(index.0) / CHUNK_LENGTH)?[usize::from(index.0) % CHUNK_LENGTH].as_ref()
    }

    #[inline]
    pub(crate) fn get_mut(&mut self, index: OwnerIndex) -> Option<&mut T> {
        self.chunks.get_mut(usize::from(index.0) / CHUNK_LENGTH)?[usize::from(index.0) % CHUNK_LENGTH].as_mut()
    }

    /// Starts loading the value at `index`, if there is one.
    #[inline]
    pub(crate) fn prefetch(&self, index: OwnerIndex) {
        if let Some(chunk) = self.chunks.get(usize::from(index.0) / CHUNK_LENGTH) {
            zroute_sys::prefetch_value(&chunk[usize::from(index.0) % CHUNK_LENGTH]);
        }
    }

    pub(crate) fn get_or_insert_default(&mut self, index: OwnerIndex) -> &mut T
    where
        T: Default,
    {
        if self.get(index).is_none() {
            self.insert(index, T::default());
        }
        &mut self[index]
    }

    /// Iterates in ascending order of index.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &T> {
        self.chunks.iter().flat_map(|chunk| chunk.iter().flatten())
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.chunks.iter_mut().flat_map(|chunk| chunk.iter_mut().flatten())
    }
}

impl<T> Index<OwnerIndex> for OwnerMap<T> {
    type Output = T;

    fn index(&self, index: OwnerIndex) -> &T {
        self.get(index).expect("forgetting a member removes every use of its index")
    }
}

impl<T> IndexMut<OwnerIndex> for OwnerMap<T> {
    fn index_mut(&mut self, index: OwnerIndex) -> &mut T {
        self.get_mut(index).expect("forgetting a member removes every use of its index")
    }
}
