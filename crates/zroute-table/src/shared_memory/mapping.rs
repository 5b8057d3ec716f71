//! The mapping of a table's file.

use std::{ffi::c_void, fs::File, io, ops::Range, ptr};

use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};

use super::{HUGE_PAGE_WORDS, WORD_BYTES};

const HUGE_PAGE_BYTES: usize = HUGE_PAGE_WORDS * WORD_BYTES;
/// From `linux/mman.h`. The `libc` crate has it only for glibc.
const MADV_COLLAPSE: i32 = 25;

/// The first `word_count` words of a file. They start at a huge page boundary, since the kernel maps the file's huge pages
/// as small ones otherwise, and aligns a mapping by itself only on a tmpfs that was mounted with `huge=`.
pub(super) struct Mapping {
    /// The address of the range that contains the mapping, which is one huge page longer.
    reservation: usize,
    address: usize,
    pub(super) word_count: usize,
}

impl Mapping {
    pub(super) fn create(file: &File, protection: ProtFlags, word_count: usize) -> io::Result<Self> {
        let byte_count = word_count * WORD_BYTES;
        // SAFETY: the kernel chooses an unused range.
        let address = unsafe {
            mmap_anonymous(ptr::null_mut(), byte_count + HUGE_PAGE_BYTES, ProtFlags::empty(), MapFlags::PRIVATE)
        }?;
        let reservation = address.expose_provenance();
        let mapping = Self { reservation, address: reservation.next_multiple_of(HUGE_PAGE_BYTES), word_count };
        // SAFETY: this replaces only a part of the reservation, to which nothing refers.
        unsafe { mmap(mapping.get_address(), byte_count, protection, MapFlags::SHARED | MapFlags::FIXED, file, 0) }?;
        Ok(mapping)
    }

    #[inline]
    pub(super) fn get_address(&self) -> *mut c_void {
        ptr::with_exposed_provenance_mut(self.address)
    }

    /// Maps the pages of the words in `range`, which starts at a page boundary.
    pub(super) fn populate(&self, range: Range<usize>) -> io::Result<()> {
        self.advise(range, libc::MADV_POPULATE_READ)
    }

    pub(super) fn collapse_pages(&self, range: Range<usize>) -> io::Result<()> {
        self.advise(range, MADV_COLLAPSE)
    }

    fn advise(&self, range: Range<usize>, advice: i32) -> io::Result<()> {
        assert!(range.end <= self.word_count, "words {range:?} are beyond the mapping");
        let address = self.get_address().wrapping_byte_add(range.start * WORD_BYTES);
        // SAFETY: the range is in the mapping, and neither caller's advice changes its content.
        match unsafe { libc::madvise(address, range.len() * WORD_BYTES, advice) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        let byte_count = self.word_count * WORD_BYTES + HUGE_PAGE_BYTES;
        // SAFETY: `self` owns the range, and every reference into it borrows from the `Memory` that owns `self`.
        let _ = unsafe { munmap(ptr::with_exposed_provenance_mut(self.reservation), byte_count) };
    }
}
