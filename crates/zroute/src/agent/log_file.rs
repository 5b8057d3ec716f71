//! The file that holds this node's own rows. zroute-proto defines its content.

use std::fs::{self, File, Metadata};
use std::hash::Hash;
use std::io::{self, ErrorKind, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use bytes::Bytes;
use rustix::fs::{OFlags, fcntl_setfl};
use xxhash_rust::xxh3::Xxh3Default;
use zroute_proto::log::{self, Damage, Replay};

use super::data_directory::{StagedFile, is_device_error, retry_once, sync_parent_directory};

/// The size of a page, which is the unit in which the kernel reports an unreadable sector.
const COPY_BLOCK_BYTES: usize = 4096;

fn open_if_present(path: &Path) -> io::Result<Option<File>> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Returns `path` with an extension that consists of `label` and a hash of the file's content. For a file that is not
/// fully readable, the hash also covers the modification time.
fn add_content_extension(path: &Path, label: &str) -> PathBuf {
    let mut hasher = Xxh3Default::new();
    if File::open(path).and_then(|mut file| io::copy(&mut file, &mut hasher)).is_err() {
        path.metadata().and_then(|metadata| metadata.modified()).ok().hash(&mut hasher);
    }
    path.with_added_extension(format!("{label}-{:016x}", hasher.digest()))
}

/// A log that is not fully readable.
pub(super) struct CorruptLog {
    /// The name that [`LogFile`] must give it before it replaces it.
    pub(super) copy_path: PathBuf,
    pub(super) warning: String,
}

/// Syncs the log at `path`, and returns its metadata if that has succeeded.
///
/// A killed agent's last write or rename may be only in the page cache, and peers must not learn rows from there. A failure
/// must not prevent the start: the first write replaces the file, and reports the disk's state.
pub(super) fn sync_previous_log(path: &Path) -> Option<Metadata> {
    let sync_file =
        |file: File| file.sync_data().and_then(|()| sync_parent_directory(path)).and_then(|()| file.metadata());
    let result = retry_once(|| open_if_present(path)).and_then(|file| file.map(sync_file).transpose());
    result.inspect_err(|error| tracing::warn!(%error, "cannot sync the log of the previous run")).unwrap_or_default()
}

fn read_log(path: &Path) -> anyhow::Result<Option<Replay>> {
    let replay = match open_if_present(path) {
        Ok(None) => return Ok(None),
        Ok(Some(file)) => log::replay_source(file),
        Err(error) if is_device_error(&error) => {
            let mut replay = Replay::default();
            replay.damage = Damage::ReadError { offset: 0 };
            Ok(replay)
        }
        Err(error) => Err(error.into()),
    };
    replay.map(Some).with_context(|| format!("log {path:?}"))
}

/// Reads the log at `path`, if it exists.
pub(super) fn replay_log(path: &Path) -> anyhow::Result<(Option<Replay>, Option<CorruptLog>)> {
    let replay = match read_log(path)? {
        // One failed read is no evidence of damage.
        Some(Replay { damage: Damage::ReadError { .. }, .. }) => read_log(path)?,
        replay => replay,
    };
    let Some(replay) = replay else { return Ok((None, None)) };
    let corrupt_log = match replay.damage {
        Damage::None => None,
        Damage::TornTail => {
            tracing::info!("dropped the incomplete last record of the log");
            None
        }
        Damage::Corrupt { offset } | Damage::InvalidTail { offset } | Damage::ReadError { offset } => {
            // The name depends on the content, so that repeated starts on the same corrupt log keep one copy.
            let copy_path = add_content_extension(path, "corrupt");
            let mut warning = format!(
                "the log was corrupt at byte {offset} and is kept as {copy_path:?}; later rows come from peers"
            );
            if matches!(replay.damage, Damage::InvalidTail { .. }) {
                warning += "; a power loss can also cause this, and loses no acknowledged write";
            }
            Some(CorruptLog { copy_path, warning })
        }
    };
    Ok((Some(replay), corrupt_log))
}

/// Returns the name of the node that wrote the log at `path`, if that exists and has a readable checkpoint.
pub(super) fn read_log_node(path: &Path) -> anyhow::Result<Option<String>> {
    let Some(file) = open_if_present(path)? else { return Ok(None) };
    let replay = log::replay_source(file)?;
    anyhow::ensure!(
        replay.get_node().is_some() || !matches!(replay.damage, Damage::ReadError { .. }),
        "a read has failed"
    );
    Ok(replay.get_node().map(str::to_owned))
}

/// Renames the log at `path` if a node other than `node` wrote it. Its rows stay that node's, so they are not loaded.
pub(super) fn archive_foreign_log(path: &Path, node: &str) -> anyhow::Result<()> {
    if let Some(previous_node) = read_log_node(path)?.filter(|previous_node| previous_node != node) {
        let archive_path = add_content_extension(path, "foreign");
        fs::rename(path, &archive_path)?;
        sync_parent_directory(path)?;
        tracing::warn!(previous_node, ?archive_path, "claimed the data directory of another node, and kept its log");
    }
    Ok(())
}

/// Durably copies the file at `path` to `copy_path`, with zeros for each block that the device cannot read.
fn copy_readable_blocks(path: &Path, copy_path: &Path) -> io::Result<()> {
    let (source, mut staged) = (File::open(path)?, StagedFile::create(copy_path)?);
    let (length, mut buffer) = (source.metadata()?.len(), [0; COPY_BLOCK_BYTES]);
    for offset in (0..length).step_by(COPY_BLOCK_BYTES) {
        let block = &mut buffer[..(length - offset).min(COPY_BLOCK_BYTES as u64) as usize];
        match source.read_exact_at(block, offset) {
            Err(error) if is_device_error(&error) => block.fill(0),
            result => result?,
        }
        staged.file.write_all(block)?;
    }
    staged.commit().map(drop)
}

/// Keeps the content of `path` at `copy_path`, if possible by a hard link, which needs no free space. [`LogFile`] never
/// modifies a file that it did not create.
fn retain_file(path: &Path, copy_path: &Path) -> io::Result<()> {
    match fs::hard_link(path, copy_path) {
        // Some file systems have no hard links, and Linux refuses one to a read-only file of another user.
        Err(error) if !matches!(error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound) => {
            copy_readable_blocks(path, copy_path).map_err(|error| {
                io::Error::new(error.kind(), format!("cannot keep the corrupt log as {copy_path:?}: {error}"))
            })
        }
        _ => sync_parent_directory(path),
    }
}

/// Writes the log. The first write, and the first after any failure, must replace the file.
pub(super) struct LogFile {
    path: PathBuf,
    /// The open file, and its metadata after the last durable write.
    current: Option<(File, Metadata)>,
    /// The metadata of the file that is known to hold all committed rows durably.
    pub(super) durable: Option<Metadata>,
    /// The replacement, between its first and its last write.
    staged: Option<StagedFile>,
    /// See [`CorruptLog::copy_path`]. It is `None` once the file has that name.
    corrupt_copy_path: Option<PathBuf>,
    /// The last byte of a frame or of a replacement has been written since [`Self::take_completion`].
    has_completed_content: bool,
}

impl LogFile {
    pub(super) fn new(path: PathBuf, corrupt_copy_path: Option<PathBuf>) -> Self {
        Self { path, current: None, durable: None, staged: None, corrupt_copy_path, has_completed_content: false }
    }

    /// Returns whether the log may have held the whole content of the last write, even if that has then failed.
    pub(super) fn take_completion(&mut self) -> bool {
        std::mem::take(&mut self.has_completed_content)
    }

    /// Writes a part of a new file, which replaces the log with the last part. Appends until then go to the previous one.
    pub(super) fn replace_content(&mut self, pieces: &[Bytes], is_first: bool, is_last: bool) -> io::Result<()> {
        let current = self.current.take();
        self.corrupt_copy_path.iter().try_for_each(|copy_path| retain_file(&self.path, copy_path))?;
        self.corrupt_copy_path = None;
        let previous = self.staged.take().filter(|_| !is_first);
        let mut staged = match previous {
            Some(staged) => staged,
            None if is_first => StagedFile::create(&self.path)?,
            None => return Err(io::Error::other("the log must be rewritten from its start")),
        };
        pieces.iter().try_for_each(|piece| staged.file.write_all(piece))?;
        if is_last {
            self.has_completed_content = true;
            let length = staged.file.stream_position()?;
            // A write at an offset would restore the length of a file that is truncated concurrently, and leave a hole.
            fcntl_setfl(&staged.file, OFlags::APPEND)?;
            return self.finish_write(staged.commit()?, length);
        }
        (self.current, self.staged) = (current, Some(staged));
        Ok(())
    }

    pub(super) fn append_content(&mut self, pieces: &[Bytes]) -> io::Result<()> {
        // After a failed fsync the kernel may have dropped dirty pages, so a later fsync of the file proves nothing.
        let (mut file, previous) =
            self.current.take().ok_or_else(|| io::Error::other("the log must be rewritten first"))?;
        let (metadata, length) = (file.metadata()?, previous.len());
        if (metadata.len(), metadata.modified()?) != (length, previous.modified()?) {
            self.durable = None;
            return Err(self.create_modification_error());
        }
        let result = pieces.iter().try_for_each(|piece| file.write_all(piece));
        self.has_completed_content = result.is_ok();
        if let Err(error) = result.and_then(|()| file.sync_data()) {
            // If this also fails, a restart may replay the unacknowledged write, which a client must expect anyway.
            let _ = file.set_len(length).and_then(|()| file.sync_data());
            return Err(error);
        }
        self.finish_write(file, length + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>())
    }

    /// Keeps `file` for the next append, if it is still the log and has `expected_length`.
    ///
    /// Writes to a deleted, replaced or truncated file succeed, and no later start would read them.
    fn finish_write(&mut self, file: File, expected_length: u64) -> io::Result<()> {
        self.durable = None;
        let (open_file, named_file) = (file.metadata()?, fs::metadata(&self.path)?);
        if (open_file.dev(), open_file.ino(), open_file.len()) != (named_file.dev(), named_file.ino(), expected_length)
        {
            return Err(self.create_modification_error());
        }
        (self.durable, self.current) = (Some(open_file.clone()), Some((file, open_file)));
        Ok(())
    }

    /// Fails unless the log still holds the committed rows. It writes nothing.
    pub(super) fn check_durability(&mut self) -> io::Result<()> {
        let durable = self.durable.take().ok_or_else(|| io::Error::other("the log must be rewritten first"))?;
        let named = retry_once(|| fs::metadata(&self.path))?;
        // A failed append may have changed the end.
        let has_content = match self.current {
            Some(_) => (named.len(), named.modified()?) == (durable.len(), durable.modified()?),
            None => named.len() >= durable.len(),
        };
        if (named.dev(), named.ino()) != (durable.dev(), durable.ino()) || !has_content {
            return Err(self.create_modification_error());
        }
        self.durable = Some(durable);
        Ok(())
    }

    fn create_modification_error(&self) -> io::Error {
        io::Error::other(format!("another process has replaced or modified {:?}", self.path))
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn corrupt_log_is_copied_if_its_hard_link_fails() {
        // A link to another file system fails for every user.
        let directory = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let copy_directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let (path, copy_path) = (directory.path().join("rows.log"), copy_directory.path().join("rows.log.corrupt"));
        let corrupt_content = "corrupt".repeat(COPY_BLOCK_BYTES / 2);
        fs::write(&path, &corrupt_content).unwrap();
        assert_eq!(fs::hard_link(&path, &copy_path).unwrap_err().kind(), ErrorKind::CrossesDevices);

        let mut log_file = LogFile::new(path.clone(), Some(copy_path.clone()));
        log_file.replace_content(&["checkpoint".into()], true, true).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "checkpoint");
        assert_eq!(fs::read_to_string(&copy_path).unwrap(), corrupt_content);
    }

    #[test]
    fn appends_between_the_parts_of_a_replacement_go_to_the_previous_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("rows.log");
        let mut log_file = LogFile::new(path.clone(), None);
        log_file.replace_content(&["old".into()], true, true).unwrap();
        log_file.replace_content(&["new".into()], true, false).unwrap();
        log_file.append_content(&["-first".into()]).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "old-first");
        log_file.replace_content(&["-last".into()], false, true).unwrap();
        log_file.append_content(&["-second".into()]).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "new-last-second");
    }

    #[test]
    fn append_fails_after_another_process_has_modified_the_log() {
        for foreign_content in ["", "check", "CHECKPOINT-FIRST", "checkpoint-first-foreign"] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("rows.log");
            let mut log_file = LogFile::new(path.clone(), None);
            log_file.replace_content(&["checkpoint".into()], true, true).unwrap();
            log_file.append_content(&["-first".into()]).unwrap();

            let mut foreign_file = File::create(&path).unwrap();
            foreign_file.write_all(foreign_content.as_bytes()).unwrap();
            // Two writes within one tick of the kernel's clock can have the same modification time.
            foreign_file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
            let error = log_file.append_content(&["-second".into()]).unwrap_err();
            assert!(error.to_string().contains("another process"), "{error}");

            log_file.replace_content(&["checkpoint".into()], true, true).unwrap();
            log_file.append_content(&["-third".into()]).unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), "checkpoint-third");
        }
    }
}
