//! Memory that several processes share, as atomic words. This is the crate's only module with `unsafe` code.
//!
//! Every store, and every load that can be concurrent with a store, is an atomic access to an aligned `u64`.
//! The files must not be truncated while they are mapped: as with any mapping, an access would raise `SIGBUS`.

pub(crate) mod interruption;
mod mapping;

use std::{
    fs::{File, Metadata},
    io,
    ops::Range,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    slice,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering, fence},
    },
    time::Duration,
};

use rustix::fs::{FallocateFlags, FlockOperation, fallocate, flock};
use rustix::mm::ProtFlags;

use self::mapping::Mapping;
use crate::error::{InvalidRead, ReadResult};

const _: () = assert!(cfg!(all(target_endian = "little", target_pointer_width = "64")));

pub(crate) const WORD_BYTES: usize = size_of::<u64>();
pub(crate) const CACHE_LINE_WORDS: usize = 8;
/// A writer maps a table once at its maximum size, 8 GiB, so that growth moves nothing and keeps the page tables.
pub(crate) const MAX_WORD_COUNT: usize = 1 << 30;
/// A reader maps at least 1 GiB, and a multiple of the file's size, since it needs room for a successor too.
const MIN_READER_WORD_COUNT: usize = MAX_WORD_COUNT / 8;
const READER_GROWTH_FACTOR: usize = 2;
pub(crate) const HUGE_PAGE_WORDS: usize = (2 << 20) / WORD_BYTES;

/// Allocates the file's blocks now, so that a full file system gives an error here and no `SIGBUS` later.
fn allocate_words(file: &File, range: Range<usize>) -> io::Result<()> {
    let (offset, length) = (range.start * WORD_BYTES, range.len().saturating_mul(WORD_BYTES));
    Ok(rustix::io::retry_on_intr(|| fallocate(file, FallocateFlags::empty(), offset as u64, length as u64))?)
}

/// Runs an `fcntl` lock `command` on the whole file, and returns the resulting lock type. Unlike `flock`, it can test
/// for a lock without taking one.
fn request_file_lock(file: &File, command: i32, lock_type: i32) -> io::Result<i32> {
    let mut lock = libc::flock { l_type: lock_type as i16, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    // SAFETY: `file` is open, and the lock commands access only `lock`.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
        0 => Ok(lock.l_type.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The memory of a table. It offers only loads; stores go through its one [`MemoryWriter`].
pub(crate) struct Memory(Storage);

enum Storage {
    /// `word_count` never exceeds the length of the file or of the mapping.
    Mapped {
        mapping: Mapping,
        file: File,
        word_count: AtomicUsize,
        /// See [`Memory::get_path_lease_end`].
        path_lease_end: AtomicU64,
        /// See [`Memory::get_invalid_renewal_time`].
        invalid_renewal_time: u64,
    },
    Private(Box<[AtomicU64]>),
}

impl Memory {
    pub(crate) fn map_read_only(file: File) -> io::Result<Self> {
        let file_word_count = file.metadata()?.len() as usize / WORD_BYTES;
        let word_count = (READER_GROWTH_FACTOR * file_word_count).clamp(MIN_READER_WORD_COUNT, MAX_WORD_COUNT);
        let mapping = Mapping::create(&file, ProtFlags::READ, word_count)?;
        let memory = Self(Storage::Mapped {
            mapping,
            file,
            word_count: AtomicUsize::new(0),
            path_lease_end: 0.into(),
            invalid_renewal_time: 0,
        });
        memory.refresh_length()?;
        Ok(memory)
    }

    /// Maps the file again if it has grown beyond this mapping.
    pub(crate) fn remap_grown_file(&self) -> io::Result<Option<Self>> {
        match &self.0 {
            Storage::Mapped { mapping, file, .. }
                if (file.metadata()?.len() as usize / WORD_BYTES).min(MAX_WORD_COUNT) > mapping.word_count =>
            {
                Self::map_read_only(file.try_clone()?).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Makes the words that were appended to the file accessible.
    pub(crate) fn refresh_length(&self) -> io::Result<()> {
        if let Storage::Mapped { mapping, file, word_count, .. } = &self.0 {
            let file_word_count = file.metadata()?.len() as usize / WORD_BYTES;
            word_count.fetch_max(file_word_count.min(mapping.word_count), Ordering::Relaxed);
        }
        Ok(())
    }

    /// Maps the file's pages from the word `start` on, which saves lookups a page fault for each 64 KiB.
    /// Returns the end of those pages, in words.
    pub(crate) fn populate_from(&self, start: usize) -> usize {
        /// Each call holds the process's address space lock.
        const CHUNK_WORDS: usize = 32 * 1024;
        let end = self.get_words().len();
        if let Storage::Mapped { mapping, .. } = &self.0 {
            for offset in (start..end).step_by(CHUNK_WORDS) {
                // An error, as from Linux before 5.14, leaves the pages to be mapped on their first access.
                let _ = mapping.populate(offset..end.min(offset + CHUNK_WORDS));
            }
        }
        end
    }

    /// Returns whether this maps the file that `metadata` describes.
    pub(crate) fn maps_file(&self, metadata: &Metadata) -> bool {
        let own = self.get_file().and_then(|file| file.metadata().ok());
        own.is_some_and(|own| (own.dev(), own.ino()) == (metadata.dev(), metadata.ino()))
    }

    /// Returns whether the file has no name.
    pub(crate) fn is_unlinked(&self) -> bool {
        self.get_file().is_some_and(|file| file.metadata().is_ok_and(|metadata| metadata.nlink() == 0))
    }

    /// Returns whether a [`MemoryWriter`] has this read-only memory's file open.
    pub(crate) fn has_writer(&self) -> bool {
        self.get_file().is_some_and(|file| {
            request_file_lock(file, libc::F_OFD_GETLK, libc::F_RDLCK).is_ok_and(|conflict| conflict == libc::F_WRLCK)
        })
    }

    /// Tells the writer, until this read-only memory is dropped, that its process could not follow a move to another file.
    /// The `flock` is independent of the lock of [`Self::has_writer`].
    pub(crate) fn pin_file(&self) {
        self.get_file().inspect(|file| _ = flock(file, FlockOperation::NonBlockingLockShared));
    }

    /// Returns whether a reader of this writer's file has called [`Self::pin_file`].
    pub(crate) fn is_pinned(&self) -> bool {
        self.get_file().is_some_and(|file| {
            let result = flock(file, FlockOperation::NonBlockingLockExclusive);
            result.and_then(|()| flock(file, FlockOperation::Unlock)) == Err(rustix::io::Errno::WOULDBLOCK)
        })
    }

    /// Returns the time, in milliseconds of the table's clock, until which no table replaces this one without marking it.
    #[inline]
    pub(crate) fn get_path_lease_end(&self) -> u64 {
        match &self.0 {
            Storage::Mapped { path_lease_end, .. } => path_lease_end.load(Ordering::Relaxed),
            Storage::Private(_) => u64::MAX,
        }
    }

    pub(crate) fn extend_path_lease(&self, end_ms: u64) {
        if let Storage::Mapped { path_lease_end, .. } = &self.0 {
            path_lease_end.fetch_max(end_ms, Ordering::Relaxed);
        }
    }

    /// Returns the renewal time that the file has from an earlier boot, or 0.
    #[inline]
    pub(crate) fn get_invalid_renewal_time(&self) -> u64 {
        if let Storage::Mapped { invalid_renewal_time, .. } = self.0 { invalid_renewal_time } else { 0 }
    }

    pub(crate) fn set_invalid_renewal_time(&mut self, renewal_time: u64) {
        if let Storage::Mapped { invalid_renewal_time, .. } = &mut self.0 {
            *invalid_renewal_time = renewal_time;
        }
    }

    pub(crate) fn get_file(&self) -> Option<&File> {
        match &self.0 {
            Storage::Mapped { file, .. } => Some(file),
            Storage::Private(_) => None,
        }
    }

    #[inline]
    pub(crate) fn get_words(&self) -> Words<'_> {
        match &self.0 {
            Storage::Mapped { mapping, word_count, .. } => {
                // SAFETY: the mapping is page-aligned, covers `word_count` words and lives as long as `self`. It may be
                // read-only, which permits the relaxed 64-bit loads that `Words` makes ("Atomic accesses to read-only
                // memory" in `std::sync::atomic`).
                Words(unsafe {
                    slice::from_raw_parts(mapping.get_address().cast(), word_count.load(Ordering::Relaxed))
                })
            }
            Storage::Private(words) => Words(words),
        }
    }
}

/// Yields the first word of each cache line of a range.
#[inline(always)]
fn iter_cache_lines(start: usize, word_count: usize) -> impl Iterator<Item = usize> {
    (start / CACHE_LINE_WORDS..(start + word_count).div_ceil(CACHE_LINE_WORDS)).map(|line| line * CACHE_LINE_WORDS)
}

/// Bounds-checked, load-only access to a range of a table.
#[derive(Clone, Copy)]
pub(crate) struct Words<'a>(&'a [AtomicU64]);

impl<'a> Words<'a> {
    #[inline]
    pub(crate) fn len(self) -> usize {
        self.0.len()
    }

    #[inline]
    pub(crate) fn load(self, index: usize) -> ReadResult<u64> {
        self.0.get(index).map(|word| word.load(Ordering::Relaxed)).ok_or(InvalidRead)
    }

    /// Loads a word that [`MemoryWriter::publish`] stored, and makes the writer's earlier stores visible.
    #[inline]
    pub(crate) fn acquire(self, index: usize) -> ReadResult<u64> {
        let word = self.load(index);
        fence(Ordering::Acquire);
        word
    }

    #[inline]
    pub(crate) fn slice(self, start: usize, word_count: usize) -> ReadResult<Self> {
        self.0.get(start..start + word_count).map(Self).ok_or(InvalidRead)
    }

    #[inline]
    pub(crate) fn iter(self) -> impl ExactSizeIterator<Item = u64> + Clone + 'a {
        self.0.iter().map(|word| word.load(Ordering::Relaxed))
    }

    /// Sleeps until [`MemoryWriter::wake_readers`] for the word `index`, unless its low half differs from that of
    /// `expected`. It may also return for no reason.
    pub(crate) fn wait_for_wake(self, index: usize, expected: u64, timeout: Duration) {
        let timeout = libc::timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos().into() };
        if let Some(word) = self.0.get(index) {
            // SAFETY: the call only reads the aligned low half of `word`, and `timeout`.
            unsafe {
                libc::syscall(libc::SYS_futex, word.as_ptr(), libc::FUTEX_WAIT, expected as u32, &raw const timeout)
            };
        }
    }

    /// Prefetches every cache line of a range.
    #[inline]
    pub(crate) fn prefetch_range(self, start: usize, word_count: usize) {
        iter_cache_lines(start, word_count).for_each(|index| self.prefetch(index));
    }

    /// Starts loading the cache line of a word, without waiting for it. `index` may be out of bounds.
    #[inline]
    pub(crate) fn prefetch(self, index: usize) {
        zroute_sys::prefetch_next_address(self.0.as_ptr().wrapping_add(index));
    }

    /// Like [`Self::prefetch`], for one of the many lines of a writer's batch.
    #[inline]
    pub(crate) fn prefetch_batched(self, index: usize) {
        zroute_sys::prefetch_address(self.0.as_ptr().wrapping_add(index));
    }

    /// Like [`Self::prefetch_batched`], for every cache line of a range.
    #[inline]
    pub(crate) fn prefetch_batched_range(self, start: usize, word_count: usize) {
        iter_cache_lines(start, word_count).for_each(|index| self.prefetch_batched(index));
    }
}

#[inline(always)]
fn store_word(word: &AtomicU64, value: u64, ordering: Ordering) {
    word.store(value, ordering);
    #[cfg(test)]
    crate::writer::tests::observe_store();
}

/// The only handle that stores to a [`Memory`]. Stores take `&mut self`, so borrowed bytes cannot change.
pub(crate) struct MemoryWriter {
    memory: Arc<Memory>,
    /// The words of `memory`, which every access would otherwise look up again. No reference to them outlives `self`.
    words: &'static [AtomicU64],
    is_private: bool,
}

impl MemoryWriter {
    fn new(memory: Arc<Memory>) -> Self {
        // SAFETY: a `Memory` neither moves nor frees its words until it is dropped, and `Self` keeps it alive. Methods
        // return the slice only with the lifetime of `self`.
        let words = unsafe { &*std::ptr::from_ref(memory.get_words().0) };
        Self { is_private: memory.get_file().is_none(), memory, words }
    }

    /// Maps `file`, which nothing else may write.
    pub(crate) fn map_file(file: File) -> io::Result<Self> {
        // The lock is for `Memory::has_writer`. Without it, readers call the table stale while its file is deleted.
        let _ = request_file_lock(&file, libc::F_OFD_SETLK, libc::F_WRLCK);
        let mapping = Mapping::create(&file, ProtFlags::READ | ProtFlags::WRITE, MAX_WORD_COUNT)?;
        let memory = Memory(Storage::Mapped {
            mapping,
            file,
            word_count: AtomicUsize::new(0),
            path_lease_end: u64::MAX.into(),
            invalid_renewal_time: 0,
        });
        memory.refresh_length()?;
        // The file may be a sparse copy.
        if let (Some(file), word_count @ 1..) = (memory.get_file(), memory.get_words().len()) {
            allocate_words(file, 0..word_count)?;
        }
        Ok(Self::new(Arc::new(memory)))
    }

    pub(crate) fn create_private() -> Self {
        Self::new(Arc::new(Memory(Storage::Private(Box::default()))))
    }

    /// Appends zero words. Private memory moves to a new [`Memory`], and its previous writer is returned.
    pub(crate) fn grow(&mut self, word_count: usize) -> io::Result<Option<Self>> {
        if word_count > MAX_WORD_COUNT {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let words = self.get_words();
        if word_count <= words.len() {
            return Ok(None);
        }
        if let Some(file) = self.memory.get_file() {
            allocate_words(file, words.len()..word_count)?;
            self.memory.refresh_length()?;
            *self = Self::new(self.memory.clone());
            return Ok(None);
        }
        let copy = words.iter().chain((words.len()..word_count).map(|_| 0)).map(AtomicU64::new).collect();
        Ok(Some(std::mem::replace(self, Self::new(Arc::new(Memory(Storage::Private(copy)))))))
    }

    /// Moves the words of `range`, whose bounds are multiples of [`HUGE_PAGE_WORDS`], to huge pages. An access to them
    /// waits meanwhile, so no reader may have a reason for one.
    pub(crate) fn collapse_pages(&mut self, range: Range<usize>) {
        if let Storage::Mapped { mapping, .. } = &self.memory.0 {
            // An error, as from Linux before 6.1 or without a free huge page, leaves the small pages.
            let _ = mapping.collapse_pages(range);
        }
    }

    pub(crate) fn get_memory(&self) -> &Arc<Memory> {
        &self.memory
    }

    #[inline]
    pub(crate) fn get_words(&self) -> Words<'_> {
        Words(self.words)
    }

    #[inline]
    pub(crate) fn load(&self, index: usize) -> u64 {
        self.get_words().0[index].load(Ordering::Relaxed)
    }

    #[inline]
    pub(crate) fn store(&mut self, index: usize, value: u64) {
        store_word(&self.get_words().0[index], value, Ordering::Relaxed);
    }

    #[inline]
    pub(crate) fn store_all(&mut self, start: usize, values: impl IntoIterator<Item = u64>) {
        for (word, value) in self.get_words().0[start..].iter().zip(values) {
            store_word(word, value, Ordering::Relaxed);
        }
    }

    /// Copies `word_count` words between ranges that do not overlap.
    pub(crate) fn copy_words(&mut self, source: usize, destination: usize, word_count: usize) {
        let words = self.get_words().0;
        for (from, to) in words[source..][..word_count].iter().zip(&words[destination..][..word_count]) {
            store_word(to, from.load(Ordering::Relaxed), Ordering::Relaxed);
        }
    }

    /// Stores a word after all earlier stores, for [`Words::acquire`].
    #[inline]
    pub(crate) fn publish(&mut self, index: usize, value: u64) {
        if self.is_private {
            interruption::count_store();
        }
        store_word(&self.get_words().0[index], value, Ordering::Release);
    }

    /// Ends every [`Words::wait_for_wake`] for the word `index` of a file, in any process.
    pub(crate) fn wake_readers(&self, index: usize) {
        if !self.is_private {
            // SAFETY: the call uses only the address of the word.
            unsafe { libc::syscall(libc::SYS_futex, self.get_words().0[index].as_ptr(), libc::FUTEX_WAKE, i32::MAX) };
        }
    }

    #[inline]
    pub(crate) fn get_bytes(&self, start: usize, word_count: usize) -> &[u8] {
        let words = &self.get_words().0[start..start + word_count];
        // SAFETY: the range is in bounds. Stores need `&mut self`, so during this borrow other threads and processes
        // only load, and loads do not race with each other. (A successor's store to the header is never in a borrow.)
        unsafe { slice::from_raw_parts(words.as_ptr().cast(), size_of_val(words)) }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn writer_wakes_a_reader_with_a_read_only_mapping() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut writer = MemoryWriter::map_file(file.reopen().unwrap()).unwrap();
        writer.grow(1).unwrap();
        writer.publish(0, 7 << 32 | 1);
        let memory = Memory::map_read_only(File::open(file.path()).unwrap()).unwrap();
        let (start, timeout) = (std::time::Instant::now(), Duration::from_secs(60));
        memory.get_words().wait_for_wake(0, 0, timeout);
        let reader = thread::spawn(move || memory.get_words().wait_for_wake(0, 1, timeout));
        thread::sleep(Duration::from_millis(50));
        assert!(!reader.is_finished(), "the reader does not sleep");
        while !reader.is_finished() {
            writer.wake_readers(0);
            thread::yield_now();
        }
        assert!(start.elapsed() < timeout);
    }
}
