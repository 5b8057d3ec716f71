//! Opening a table's file, and following it when the agent replaces it.

use std::{
    fs::{self, OpenOptions},
    io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use arc_swap::{ArcSwap, ArcSwapOption, Guard};
use rustix::{
    fs::{Access, AtFlags, CWD, OFlags, accessat},
    io::Errno,
};

use crate::{
    OpenError,
    layout::{
        boot_clock::{RenewalClock, get_boot_hash},
        get_staging_path, header,
    },
    shared_memory::{Memory, WORD_BYTES},
};

pub(super) struct PathSource {
    pub(super) path: PathBuf,
    /// The table that a starting agent is filling. It is read only once it is at `path`.
    pub(super) staged: ArcSwapOption<Memory>,
}

impl PathSource {
    pub(super) fn open(path: &Path) -> Result<(Self, Memory), OpenError> {
        let memory = open_memory(path)?;
        let path = std::path::absolute(path).map_err(|cause| OpenError::Io { path: path.into(), cause })?;
        Ok((Self { path, staged: ArcSwapOption::empty() }, memory))
    }

    /// Maps the table at the staging path, if there is one that is not mapped yet. Returns the staged table.
    pub(super) fn map_staged_table(&self) -> Option<Arc<Memory>> {
        let staging_path = get_staging_path(&self.path);
        let metadata = fs::metadata(&staging_path).ok()?;
        if self.find_staged_table(&metadata).is_none() {
            self.staged.store(open_memory(&staging_path).ok().map(Arc::new));
        }
        self.staged.load_full()
    }

    /// Returns whether this process lacks the permission to open the table again, as after dropping its privileges.
    pub(super) fn is_access_denied(&self) -> bool {
        accessat(CWD, &self.path, Access::READ_OK, AtFlags::EACCESS) == Err(Errno::ACCESS)
    }

    /// Returns whether a table is staged and not yet at the path. A `stat` of the path could then wait for its rename.
    pub(super) fn awaits_rename(&self) -> bool {
        let is_pending = |staged: &Arc<Memory>| matches!(staged.get_words().acquire(header::RENAMED), Ok(0));
        self.staged.load().as_ref().is_some_and(|staged| is_pending(staged) && staged.has_writer())
    }

    /// Extends the path lease of `memory` and returns true, unless a successor may have replaced it unnoticed.
    pub(super) fn renew_path_lease(&self, memory: &Memory) -> bool {
        let start_ms = header::read_clock_ms();
        // A process that has dropped its privileges may be unable to search the directory.
        let is_at_path = !memory.is_unlinked()
            && fs::metadata(&self.path)
                .map_or_else(|error| error.kind() != io::ErrorKind::NotFound, |metadata| memory.maps_file(&metadata));
        let is_current = is_at_path || memory.has_writer() && !is_superseded(memory);
        if is_current {
            memory.extend_path_lease(start_ms + header::PATH_LEASE_MS);
        }
        is_current
    }

    /// Switches `current` from `memory` to its successor, if there is one. Returns false if a newer table may exist.
    pub(super) fn find_newest_table(&self, current: &ArcSwap<Memory>, memory: &Arc<Memory>) -> bool {
        // The path is checked first, so that a rename in between leads to the successor and not to a stale answer.
        let has_lease = self.renew_path_lease(memory);
        let is_path_unused =
            || self.awaits_rename() || matches!(self.path.try_exists(), Ok(false)) && !self.is_directory_deleted();
        !is_superseded(memory) && (has_lease || is_path_unused())
            || self.follow(current, memory) && (has_lease || self.renew_path_lease(&current.load()))
    }

    /// Returns whether the path leads into a deleted directory, as through a bind mount. No successor can appear there.
    fn is_directory_deleted(&self) -> bool {
        self.path
            .parent()
            .and_then(|directory| fs::metadata(directory).ok())
            .is_some_and(|metadata| metadata.nlink() == 0)
    }

    fn find_staged_table(&self, metadata: &fs::Metadata) -> Option<Arc<Memory>> {
        self.staged.load_full().filter(|staged| staged.maps_file(metadata))
    }

    /// Switches `current` from `memory` to the file at the path, if that is another one.
    /// Returns false if there is such a file and it cannot be read.
    pub(super) fn follow(&self, current: &ArcSwap<Memory>, memory: &Arc<Memory>) -> bool {
        let mut memory = memory.clone();
        while let Some(metadata) = fs::metadata(&self.path).ok().filter(|metadata| !memory.maps_file(metadata)) {
            let successor = self.find_staged_table(&metadata);
            if successor.is_none() && !Arc::ptr_eq(&current.load(), &memory) {
                memory = current.load_full();
                continue;
            }
            let Some(successor) = successor.or_else(|| open_memory(&self.path).ok().map(Arc::new)) else {
                return false;
            };
            let previous = Guard::into_inner(current.compare_and_swap(&memory, successor));
            if Arc::ptr_eq(&previous, &memory) {
                break;
            }
            // Another thread switched first, possibly to a table that has since been replaced too.
            memory = previous;
        }
        true
    }
}

fn is_superseded(memory: &Memory) -> bool {
    !matches!(memory.get_words().acquire(header::SUPERSEDED), Ok(0))
}

/// If the file has grown beyond the mapping `memory`, switches `current` to a larger one and returns true.
pub(super) fn remap_grown_table(current: &ArcSwap<Memory>, memory: &Arc<Memory>) -> bool {
    let Ok(Some(larger)) = memory.remap_grown_file() else { return false };
    current.compare_and_swap(memory, Arc::new(larger));
    true
}

/// Returns whether the table is on a disk, and was last renewed under another boot ID than this process sees.
fn may_be_of_earlier_boot(memory: &Memory) -> bool {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    let clock = memory.get_words().acquire(header::RENEWAL_CLOCK).ok().and_then(RenewalClock::decode);
    let is_on_tmpfs = |file| rustix::fs::fstatfs(file).is_ok_and(|statistics| statistics.f_type == TMPFS_MAGIC);
    !memory.get_file().is_some_and(is_on_tmpfs) && clock.is_some_and(|clock| clock.boot_hash != get_boot_hash())
}

fn open_memory(path: &Path) -> Result<Memory, OpenError> {
    let convert = |cause: io::Error| OpenError::Io { path: path.into(), cause };
    // Without the flag, opening a FIFO would block.
    let file =
        OpenOptions::new().read(true).custom_flags(OFlags::NONBLOCK.bits() as i32).open(path).map_err(convert)?;
    let mut magic = [0; WORD_BYTES];
    let is_file = file.metadata().map_err(convert)?.is_file();
    if !is_file
        || file.read_at(&mut magic, 0).map_err(convert).map(|count| magic[..count] != header::MAGIC_BYTES[..count])?
    {
        return Err(OpenError::Foreign { path: path.into() });
    }
    let mut memory = Memory::map_read_only(file).map_err(convert)?;
    if let Some(version) =
        memory.get_words().load(header::VERSION).ok().filter(|&found| found != header::FORMAT_VERSION)
    {
        return Err(OpenError::UnsupportedVersion { path: path.into(), version });
    }
    // The writer grows the file before it stores the count, so the length is read again after the count.
    let expected = (memory.get_words().acquire(header::FILE_WORD_COUNT).unwrap_or(0) as usize).max(header::WORD_COUNT);
    memory.refresh_length().map_err(convert)?;
    if memory.get_words().len() < expected {
        let (byte_count, expected_byte_count) =
            (memory.get_words().len() * WORD_BYTES, expected.saturating_mul(WORD_BYTES));
        return Err(OpenError::Truncated { path: path.into(), byte_count, expected_byte_count });
    }
    let is_of_earlier_boot = may_be_of_earlier_boot(&memory);
    if is_of_earlier_boot && !memory.has_writer() {
        return Err(convert(io::Error::new(io::ErrorKind::NotFound, "the table is from before the host's last boot")));
    }
    // A renewal in the future was also before a reboot, and must not count when the new uptime reaches it.
    let renewal_time = memory.get_words().acquire(header::RENEWAL_TIME).unwrap_or(0);
    if is_of_earlier_boot || renewal_time > header::read_clock_ms() {
        memory.set_invalid_renewal_time(renewal_time);
    }
    Ok(memory)
}
