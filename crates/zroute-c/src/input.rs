//! The structures that C passes in.

use std::ffi::c_char;
use std::mem::{MaybeUninit, offset_of};
use std::slice;

use smallvec::SmallVec;
use zroute_table::{Selection, Split};

use crate::status::Status;

/// A query with more metadata entries allocates.
const MAX_INLINE_METADATA_ENTRIES: usize = 16;
/// So does one with more regions.
const MAX_INLINE_REGIONS: usize = 64;
const AVOID_OVERDUE_FLAG: u64 = 1;
const STARTABLE_FLAG: u64 = 2;
/// The size of a query before release 0.4.0.
const FIRST_QUERY_BYTES: usize = offset_of!(Query, regions);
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

    /// Returns `None` for the empty string.
    #[inline]
    fn borrow_optional_text(&self) -> Result<Option<&str>, Status> {
        self.borrow_text().map(|text| Some(text).filter(|text| !text.is_empty()))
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
    regions: RawString,
    port: RawString,
    split: RawString,
    min_routes: usize,
    flags: u64,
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
    if size != FIRST_QUERY_BYTES && !(size_of::<Query>()..=MAX_QUERY_BYTES).contains(&size) {
        return Err(Status::ERROR_ARGUMENT);
    }
    // SAFETY: `size` bytes are valid.
    let bytes = unsafe { slice::from_raw_parts(query.cast::<u8>(), size) };
    let ((known_bytes, later_bytes), mut copy) =
        (bytes.split_at(size.min(size_of::<Query>())), MaybeUninit::<Query>::zeroed());
    // SAFETY: `known_bytes` are whole fields and fit in `copy`, and zero is a valid value of each other field.
    let query = unsafe {
        copy.as_mut_ptr().cast::<u8>().copy_from_nonoverlapping(known_bytes.as_ptr(), known_bytes.len());
        copy.assume_init_ref()
    };
    // Ignoring a filter of a later release would return instances that the caller has ruled out.
    if later_bytes.iter().any(|&byte| byte != 0) || query.flags & !(AVOID_OVERDUE_FLAG | STARTABLE_FLAG) != 0 {
        return Err(Status::ERROR_ARGUMENT);
    }
    let mut metadata = SmallVec::<[_; MAX_INLINE_METADATA_ENTRIES]>::new();
    // SAFETY: the caller's contract.
    for MetadataEntry { key, value } in unsafe { borrow_array(query.metadata, query.metadata_count) }? {
        metadata.push((key.borrow_text()?, value.borrow_text()?));
    }
    let mut regions = SmallVec::<[_; MAX_INLINE_REGIONS]>::new();
    if let Some(names) = query.regions.borrow_optional_text()? {
        regions.extend(names.split(','));
    }
    let mut selection = Selection::default().with_metadata(&metadata).with_min_routes(query.min_routes);
    selection.region = query.region.borrow_optional_text()?;
    selection.regions = Some(&regions[..]).filter(|names| !names.is_empty());
    selection.id = query.id.borrow_optional_text()?;
    selection.port = query.port.borrow_optional_text()?;
    selection.split =
        query.split.borrow_optional_text()?.map(|text| Split::parse(text).ok_or(Status::ERROR_ARGUMENT)).transpose()?;
    selection.avoid_overdue = query.flags & AVOID_OVERDUE_FLAG != 0;
    selection.startable = query.flags & STARTABLE_FLAG != 0;
    selection.key = Some(query.key.borrow_bytes()?).filter(|key| !key.is_empty());
    Ok(look_up(&selection))
}
