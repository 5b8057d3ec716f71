//! Creating an empty table, and giving a table its path.

use std::{
    fs,
    hash::{BuildHasher, RandomState},
    io,
    path::Path,
};

use super::{Writer, file, heap::Heap};
use crate::{
    layout::{get_staging_path, header},
    shared_memory::{HUGE_PAGE_WORDS, MemoryWriter, WORD_BYTES},
};

const ANONYMOUS_SEED: u64 = 0x7a72_6f75_7465;

impl Writer {
    /// Creates an empty table with mode 0640. Readers of `path` keep the previous table until [`Self::publish`].
    ///
    /// Fails if `path` holds something other than a route table, or if its directory does not exist.
    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::create_with_capacity(path, 0)
    }

    /// Like [`Self::create`], with space for `byte_count` bytes if the file system has that much.
    ///
    /// If the previous table leaves too little space, the new one overwrites it and is published at once. Its readers
    /// then have a stale, empty table. A table of another format is deleted instead.
    pub fn create_with_capacity(path: impl AsRef<Path>, byte_count: usize) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let seed = RandomState::new().hash_one(&path);
        let initialize = |memory| -> io::Result<(Self, bool)> {
            let mut writer = Self::initialize(memory, seed)?;
            let has_capacity = writer.heap.reserve(byte_count / WORD_BYTES, 0).is_ok();
            Ok((Self { path: Some(path.clone()), ..writer }, has_capacity))
        };
        file::remove_staged_table(&path)?;
        let create_beside_previous = || initialize(MemoryWriter::map_file(file::create_unnamed_file(&path)?)?);
        let mut created = create_beside_previous();
        let mut previous = file::open_own_table(&path).and_then(MemoryWriter::map_file).ok();
        previous.iter_mut().for_each(expire_future_renewal);
        if let Some(previous) = previous.filter(|_| !matches!(created, Ok((_, true)))) {
            drop(created);
            if let Some(memory) = empty_previous_table(previous) {
                return Ok(Self { is_published: true, ..initialize(memory)?.0 });
            }
            fs::remove_file(&path)?;
            created = create_beside_previous();
        }
        let (writer, _) = created?;
        file::stage_file(writer.heap.memory.get_memory(), &path).map(|()| writer)
    }

    /// Creates a table in private memory, about 3 KiB when empty. Equal histories give equal tables.
    pub fn create_anonymous() -> io::Result<Self> {
        Self::initialize(MemoryWriter::create_private(), ANONYMOUS_SEED)
    }

    fn initialize(memory: MemoryWriter, seed: u64) -> io::Result<Self> {
        let mut heap = Heap::new(memory);
        heap.clear()?;
        heap.memory.store(header::TEMPLATES, 0);
        heap.memory.store(header::SEED, seed);
        heap.memory.store(header::WRITER_VERSION, header::WRITER_FORMAT_VERSION);
        heap.memory.store(header::GAP_LIST, header::NO_GAP_LIST);
        heap.memory.store(header::MAGIC, u64::from_le_bytes(header::MAGIC_BYTES));
        heap.memory.publish(header::VERSION, header::FORMAT_VERSION);
        Ok(Self::from_heap(heap))
    }

    /// Atomically replaces the previous table at the path; open readers follow. Later calls do nothing.
    pub fn publish(&mut self) -> io::Result<()> {
        if let Some(path) = self.path.as_ref().filter(|_| !self.is_published).cloned() {
            let memory = self.heap.memory.get_memory();
            if memory.is_unlinked() {
                self.move_to_copy(&get_staging_path(&path))?;
            }
            file::publish_file(self.heap.memory.get_memory(), &path)?;
            self.heap.memory.publish(header::RENAMED, 1);
        }
        self.is_published = true;
        Ok(())
    }

    /// If the published file has been deleted, moves the table to a copy at its path and returns true. Open readers
    /// follow. Otherwise it costs one `stat`. After an error, such as no space for the copy, the table is unchanged.
    pub fn restore_path(&mut self) -> io::Result<bool> {
        let Some(path) = self.path.as_ref().filter(|_| self.is_published) else { return Ok(false) };
        if path.try_exists()? {
            return Ok(false);
        }
        let path = path.clone();
        self.move_to_copy(&path)?;
        Ok(true)
    }

    /// Continues in a copy at `path`, since a file that has lost its last name cannot be given another.
    fn move_to_copy(&mut self, path: &Path) -> io::Result<()> {
        let mut copy = MemoryWriter::map_file(file::create_unnamed_file(path)?)?;
        let words = self.heap.memory.get_words();
        copy.grow(words.len())?;
        copy.store_all(0, words.iter());
        copy.collapse_pages(0..self.heap.record_map.offset / HUGE_PAGE_WORDS * HUGE_PAGE_WORDS);
        file::link_file(copy.get_memory(), path)?;
        let mut previous = std::mem::replace(&mut self.heap.memory, copy);
        self.heap.supersede_memory(&mut previous);
        // A reader that cannot reach the copy misses the changes from here on.
        previous.publish(header::RENEWAL_TIME, 0);
        Ok(())
    }
}

/// Keeps a table on a disk from turning fresh when the uptime reaches that of its last renewal before a reboot.
fn expire_future_renewal(memory: &mut MemoryWriter) {
    if memory.get_words().load(header::RENEWAL_TIME).is_ok_and(|renewal_time| renewal_time > header::read_clock_ms())
        && memory.load(header::VERSION) == header::FORMAT_VERSION
    {
        memory.publish(header::RENEWAL_TIME, 0);
    }
}

/// Makes a table stale and then empty for its readers. Returns `None` if it has another format.
fn empty_previous_table(mut memory: MemoryWriter) -> Option<MemoryWriter> {
    let version = memory.get_words().slice(0, header::WORD_COUNT).and_then(|words| words.load(header::VERSION)).ok()?;
    if version != header::FORMAT_VERSION {
        return None;
    }
    memory.publish(header::RENEWAL_TIME, 0);
    memory.publish(header::GAP_LIST, header::NO_GAP_LIST);
    // A table that is only partly emptied must not be reopened.
    memory.publish(header::WRITER_VERSION, 0);
    let words = [
        header::RECORD_MAP,
        header::DIRECTORY,
        header::OWNERS,
        header::REGIONS,
        header::TABLE_STATE,
        header::PENDING_WRITES,
    ];
    let counters = [header::TOPOLOGY_SEQUENCE, header::COMMIT_SEQUENCE, header::SUPERSEDED, header::IS_COMMITTING];
    let flags = [header::IS_CHANGING_ROUTES, header::IS_CHANGING_TOPOLOGY];
    words.into_iter().chain(counters).chain(flags).for_each(|word| memory.publish(word, 0));
    Some(memory)
}
