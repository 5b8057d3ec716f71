//! Safe wrappers for the `unsafe` operations that zroute needs outside the route table, and parallel maps.

#![allow(unsafe_code)]

mod scheduler;
mod signals;
mod threads;
mod vm_generation;

use std::fs::OpenOptions;
use std::io;
use std::ops::Deref;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::slice;
use std::sync::atomic::AtomicU64;

use memmap2::MmapRaw;
use rustix::fs::{FallocateFlags, fallocate};

pub use self::scheduler::prioritize_thread;
pub use self::signals::run_with_signals_blocked;
pub use self::threads::{map_ahead, map_ranges, visit_items};
pub use self::vm_generation::VmGeneration;

const WORD_BYTES: usize = size_of::<u64>();

/// A file of atomic words that every process that opens it can read and write.
#[derive(Debug)]
pub struct SharedWords(MmapRaw);

impl SharedWords {
    /// Creates the file with `word_count` zero words and mode 0600. Fails if `path` exists.
    pub fn create(path: impl AsRef<Path>, word_count: usize) -> io::Result<Self> {
        let file = OpenOptions::new().read(true).write(true).create_new(true).mode(0o600).open(path)?;
        // Allocating now turns a full file system into an error here instead of a `SIGBUS` later.
        fallocate(&file, FallocateFlags::empty(), 0, word_count.saturating_mul(WORD_BYTES) as u64)?;
        Ok(Self(MmapRaw::map_raw(&file)?))
    }

    /// Maps the whole of an existing file.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Ok(Self(MmapRaw::map_raw(&OpenOptions::new().read(true).write(true).open(path)?)?))
    }
}

impl Deref for SharedWords {
    type Target = [AtomicU64];

    fn deref(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned, writable and lives as long as `self`. Any bits are a valid `AtomicU64`.
        unsafe { slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len() / WORD_BYTES) }
    }
}

/// Like [`str::from_utf8`], which takes several times as long for the short ASCII strings of a row.
#[inline(always)]
pub fn decode_utf8(bytes: &[u8]) -> Option<&str> {
    let is_ascii = match (bytes.first_chunk(), bytes.last_chunk()) {
        (Some(&first), Some(&last)) if bytes.len() <= 2 * WORD_BYTES => {
            (u64::from_ne_bytes(first) | u64::from_ne_bytes(last)) & u64::from_ne_bytes([0x80; WORD_BYTES]) == 0
        }
        _ => bytes.is_ascii(),
    };
    // SAFETY: ASCII is valid UTF-8. The two words above cover all of the bytes.
    if is_ascii { Some(unsafe { str::from_utf8_unchecked(bytes) }) } else { str::from_utf8(bytes).ok() }
}

/// Starts loading the cache line at `address` into the second-level cache, without waiting for it. Any address is allowed.
///
/// That cache tracks several times as many misses as the first, which drops the prefetches beyond its limit.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables, reason = "stable Rust has no other prefetch"))]
pub fn prefetch_address<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is a hint that never faults, and every x86-64 processor has SSE.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T1);
    }
}

/// Like [`prefetch_address`], into the first-level cache. It is for a few lines that are read at once.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables, reason = "stable Rust has no other prefetch"))]
pub fn prefetch_next_address<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: as above.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
}

/// Starts loading every cache line of `value`.
#[inline(always)]
pub fn prefetch_value<T>(value: &T) {
    const CACHE_LINE_BYTES: usize = 64;
    let start = std::ptr::from_ref(value).cast::<u8>();
    (0..size_of::<T>()).step_by(CACHE_LINE_BYTES).for_each(|offset| prefetch_address(start.wrapping_add(offset)));
    prefetch_address(start.wrapping_add(size_of::<T>().saturating_sub(1)));
}

/// Fixes the sizes from which glibc maps a block separately and trims a heap. Call it before any thread is spawned.
#[cfg_attr(not(target_env = "gnu"), expect(unused_variables, reason = "other allocators have no such thresholds"))]
pub fn set_malloc_thresholds(mmap_threshold_bytes: i32, trim_threshold_bytes: i32) {
    // SAFETY: mallopt(3) takes no pointer, and ignores a value that is out of range.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, mmap_threshold_bytes);
        libc::mallopt(libc::M_TRIM_THRESHOLD, trim_threshold_bytes);
    }
}

/// Returns the free pages inside glibc's heaps to the operating system. Other allocators do that by themselves.
///
/// Each heap is locked meanwhile.
pub fn release_free_pages() {
    #[cfg(target_env = "gnu")]
    {
        // SAFETY: this is the signature in malloc_trim(3). The function is thread-safe and accepts any argument.
        unsafe extern "C" {
            safe fn malloc_trim(padding_bytes: usize) -> std::ffi::c_int;
        }
        malloc_trim(0);
    }
}

/// Returns the number of bytes written to the TCP `socket` that its peer has not acknowledged.
pub fn count_unacknowledged_bytes(socket: BorrowedFd<'_>) -> io::Result<usize> {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: `SIOCOUTQ`, which equals `TIOCOUTQ`, stores one `int` at the given address.
    let result = unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(byte_count as usize) }
}

/// Returns the time since the TCP `socket` last received data. It may be too long by one tick of the kernel's clock.
pub fn measure_receive_idle_time(socket: BorrowedFd<'_>) -> io::Result<std::time::Duration> {
    // SAFETY: `tcp_info` has only integers, for which zero is valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `TCP_INFO` stores at most `length` bytes at the given address.
    let result = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut length)
    };
    if result < 0 {
        Err(io::Error::last_os_error())
    } else {
        Ok(std::time::Duration::from_millis(info.tcpi_last_data_recv.into()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering;

    use super::*;

    #[test]
    fn shared_words_are_the_same_in_every_mapping() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("words");
        let (first, second) = (SharedWords::create(&path, 3).unwrap(), SharedWords::open(&path).unwrap());
        first[2].store(7, Ordering::Relaxed);
        assert_eq!(format!("{:?}", &*second), "[0, 0, 7]");
        assert!(SharedWords::create(&path, 3).is_err());
    }
}
