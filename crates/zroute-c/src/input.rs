//! The structures that C passes in.

use std::ffi::c_char;
use std::slice;

use smallvec::SmallVec;
use zroute_table::Selection;

use crate::status::Status;

/// A query with more metadata entries allocates.
const MAX_INLINE_METADATA_ENTRIES: usize = 16;
/// A larger size is an uninitialized field rather than a later release's query.
const MAX_QUERY_BYTES: usize = 1024;

/// Borrows an array of the caller.
///
/// # Safety
/// Unless it is null or `count` is 0, `pointer` must be valid for reads of `count` elements during `'a`.
#[inline]
pub(crate) unsafe fn borrow_array<'a, T>(pointer: *const T, count: usize) -> Result<&'a [T], Status> {
    match count {
        0 => Ok(&[]),
        _ if pointer.is_null() => Err(Status::ERROR_ARGUMENT),
        // SAFETY: the caller's contract.
        _ => Ok(unsafe { slice::from_raw_parts(pointer, count) }),
    }
}

/// `zroute_string`. Only C and [`Self::new`] create one, and C guarantees that it is valid throughout the call.
#[repr(C)]
pub(crate) struct RawString {
    data: *const c_char,
    length: usize,
}

impl RawString {
    /// The result must not be read after `text` has been freed.
    pub(crate) fn new(text: &str) -> Self {
        Self { data: text.as_ptr().cast(), length: text.len() }
    }

    #[inline]
    fn borrow_bytes(&self) -> Result<&[u8], Status> {
        // SAFETY: the type's invariant.
        unsafe { borrow_array(self.data.cast(), self.length) }
    }

    #[inline]
    pub(crate) fn borrow_text(&self) -> Result<&str, Status> {
        zroute_sys::decode_utf8(self.borrow_bytes()?).ok_or(Status::ERROR_ARGUMENT)
    }
}

/// `zroute_metadata_entry`.
#[repr(C)]
pub(crate) struct MetadataEntry {
    pub(crate) key: RawString,
    pub(crate) value: RawString,
}

/// `zroute_query`. A later release appends fields whose zero value has no effect, and accepts this size too.
#[repr(C)]
pub(crate) struct Query {
    size: usize,
    region: RawString,
    id: RawString,
    key: RawString,
    metadata: *const MetadataEntry,
    metadata_count: usize,
}

/// Calls `look_up` with the selection that `query` describes.
///
/// # Safety
/// `query` must be null or valid for reads of its `size` bytes, and so must all that it points to.
#[inline]
pub(crate) unsafe fn with_selection<T>(
    query: *const Query,
    look_up: impl FnOnce(&Selection<'_>) -> T,
) -> Result<T, Status> {
    if query.is_null() {
        return Ok(look_up(&Selection::default()));
    }
    // SAFETY: every query starts with its size.
    let size = unsafe { query.cast::<usize>().read() };
    if !(size_of::<Query>()..=MAX_QUERY_BYTES).contains(&size) {
        return Err(Status::ERROR_ARGUMENT);
    }
    // SAFETY: `size` bytes are valid, and they include a whole `Query`.
    let (bytes, query) = unsafe { (slice::from_raw_parts(query.cast::<u8>(), size), &*query) };
    // Ignoring a filter of a later release would return instances that the caller has ruled out.
    if bytes[size_of::<Query>()..].iter().any(|&byte| byte != 0) {
        return Err(Status::ERROR_ARGUMENT);
    }
    let mut metadata = SmallVec::<[_; MAX_INLINE_METADATA_ENTRIES]>::new();
    // SAFETY: the caller's contract.
    for MetadataEntry { key, value } in unsafe { borrow_array(query.metadata, query.metadata_count) }? {
        metadata.push((key.borrow_text()?, value.borrow_text()?));
    }
    let mut selection = Selection::default().with_metadata(&metadata);
    selection.region = Some(query.region.borrow_text()?).filter(|region| !region.is_empty());
    selection.id = Some(query.id.borrow_text()?).filter(|id| !id.is_empty());
    selection.key = Some(query.key.borrow_bytes()?).filter(|key| !key.is_empty());
    Ok(look_up(&selection))
}
