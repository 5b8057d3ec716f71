//! Creating the table's file without a name, and later replacing the previous table with it.

use std::{
    fs::{self, File, OpenOptions, Permissions},
    io::{self, Read},
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    },
    path::Path,
    thread,
    time::Duration,
};

use rustix::fs::{AtFlags, CWD, OFlags, linkat};

use crate::{
    layout::{get_staging_path, header},
    shared_memory::{Memory, WORD_BYTES},
};

/// The agent writes and its group reads.
const FILE_MODE: u32 = 0o640;
const FOREIGN_WRITE_BITS: u32 = 0o022;

/// Creates a file in the directory of `path` that the kernel deletes if the process ends before it has a name.
pub(super) fn create_unnamed_file(path: &Path) -> io::Result<File> {
    open_previous_table(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    let file = OpenOptions::new().read(true).write(true).custom_flags(OFlags::TMPFILE.bits() as i32).open(directory)?;
    file.set_permissions(Permissions::from_mode(FILE_MODE))?;
    Ok(file)
}

/// Like [`create_unnamed_file`], with the group and the mode of the file of `previous`, so that its readers can follow.
pub(super) fn create_successor_file(path: &Path, previous: &Memory) -> io::Result<File> {
    let (file, metadata) =
        (create_unnamed_file(path)?, previous.get_file().ok_or(io::ErrorKind::InvalidInput)?.metadata()?);
    if file.metadata()?.gid() != metadata.gid() {
        fchown(&file, None, Some(metadata.gid()))?;
    }
    file.set_permissions(Permissions::from_mode(metadata.mode() & !FOREIGN_WRITE_BITS))?;
    Ok(file)
}

/// Gives the new table its staging name, so that readers of the previous one, even if that is deleted, map it in advance.
///
/// The staging name is fixed, so a file that a kill left there is removed by the next start.
pub(super) fn stage_file(memory: &Memory, path: &Path) -> io::Result<()> {
    let staging_path = get_staging_path(path);
    if fs::metadata(&staging_path).is_ok_and(|metadata| memory.maps_file(&metadata)) {
        return Ok(());
    }
    remove_staged_table(path)?;
    link_file(memory, &staging_path)
}

/// Removes the table that was to replace the one at `path`, if there is one.
pub(super) fn remove_staged_table(path: &Path) -> io::Result<()> {
    let staging_path = get_staging_path(path);
    if staging_path.exists() {
        open_previous_table(&staging_path).and_then(|_| fs::remove_file(&staging_path))
    } else {
        Ok(())
    }
}

/// Gives a file from [`create_unnamed_file`] a name, which must be unused.
pub(super) fn link_file(memory: &Memory, path: &Path) -> io::Result<()> {
    let file = memory.get_file().ok_or(io::ErrorKind::InvalidInput)?;
    Ok(linkat(CWD, format!("/proc/self/fd/{}", file.as_raw_fd()), CWD, path, AtFlags::SYMLINK_FOLLOW)?)
}

/// Opens the table at `path` for further writing. It must belong to this user.
///
/// Other users lose any permission to write it, such as the one that Kubernetes adds to the files of a volume.
pub(super) fn open_own_table(path: &Path) -> io::Result<File> {
    let file = open_previous_table(path)?.ok_or(io::ErrorKind::NotFound)?;
    let metadata = file.metadata()?;
    if metadata.uid() != rustix::process::geteuid().as_raw() {
        let (owner_id, mode) = (metadata.uid(), metadata.mode() & 0o777);
        let message =
            format!("another user can write {path:?}, which has the owner {owner_id} and the mode {mode:04o}");
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    if metadata.mode() & FOREIGN_WRITE_BITS != 0 {
        file.set_permissions(Permissions::from_mode(metadata.mode() & !FOREIGN_WRITE_BITS))?;
    }
    remove_staged_table(path)?;
    Ok(file)
}

pub(super) fn publish_file(memory: &Memory, path: &Path) -> io::Result<()> {
    let previous = open_previous_table(path)?;
    stage_file(memory, path)?;
    // Marking comes before the rename: a kill between them must not leave readers on a table that was replaced.
    if let Some(previous) = &previous {
        previous.write_all_at(&[1], (header::SUPERSEDED * WORD_BYTES) as u64)?;
    } else {
        thread::sleep(Duration::from_millis(header::PATH_LEASE_MS + header::CLOCK_RESOLUTION_MS));
    }
    fs::rename(get_staging_path(path), path).inspect_err(|_| {
        previous.inspect(|previous| _ = previous.write_all_at(&[0], (header::SUPERSEDED * WORD_BYTES) as u64));
    })
}

/// Opens the table at `path`, if any. Another kind of file is an error, so that a mistyped path destroys nothing.
fn open_previous_table(path: &Path) -> io::Result<Option<File>> {
    let file = match OpenOptions::new().read(true).write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let mut prefix = Vec::new();
    if file.metadata()?.is_file() {
        (&file).take(WORD_BYTES as u64).read_to_end(&mut prefix)?;
        // A table on a disk can be empty after a power loss.
        if prefix.is_empty() {
            return Ok(None);
        }
    }
    if prefix == header::MAGIC_BYTES {
        return Ok(Some(file));
    }
    Err(io::Error::new(io::ErrorKind::AlreadyExists, format!("{path:?} exists and is not a route table")))
}
