//! The file that holds this node's own rows. zroute-proto defines its content.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3Default;
use zroute_proto::log::{self, Damage, Replay};

use super::data_directory::{StagedFile, sync_parent_directory};

fn open_if_present(path: &Path) -> io::Result<Option<File>> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Returns `path` with an extension that consists of `label` and a hash of the file's content.
fn add_content_extension(path: &Path, label: &str) -> io::Result<PathBuf> {
    let mut hasher = Xxh3Default::new();
    io::copy(&mut File::open(path)?, &mut hasher)?;
    Ok(path.with_added_extension(format!("{label}-{:016x}", hasher.digest())))
}

/// Reads the log at `path`, if it exists. For a corrupt log it also returns a warning that names the retained copy.
pub(super) fn replay_log(path: &Path) -> anyhow::Result<(Option<Replay>, Option<String>)> {
    let get_context = || format!("log {path:?}");
    let Some(file) = open_if_present(path).with_context(get_context)? else { return Ok((None, None)) };
    // A killed agent's last write or rename may be only in the page cache, and peers must not learn rows from there.
    // A failure must not prevent the start: the first write replaces the file, and reports the disk's state.
    if let Err(error) = file.sync_data().and_then(|()| sync_parent_directory(path)) {
        tracing::warn!(%error, "cannot sync the log of the previous run");
    }
    let replay = log::replay_source(file).with_context(get_context)?;
    let warning = match replay.damage {
        Damage::None => None,
        Damage::TornTail => {
            tracing::info!("dropped the incomplete last record of the log");
            None
        }
        Damage::Corrupt { offset } => {
            // The name depends on the content, so that repeated starts on the same corrupt log keep one copy.
            let copy_path = add_content_extension(path, "corrupt").with_context(get_context)?;
            retain_file(path, &copy_path).with_context(|| format!("cannot keep the corrupt log as {copy_path:?}"))?;
            Some(format!(
                "the log was corrupt at byte {offset} and is kept as {copy_path:?}; later rows come from peers"
            ))
        }
    };
    Ok((Some(replay), warning))
}

/// Renames the log at `path` if a node other than `node` wrote it. Its rows stay that node's, so they are not loaded.
pub(super) fn archive_foreign_log(path: &Path, node: &str) -> anyhow::Result<()> {
    let Some(file) = open_if_present(path)? else { return Ok(()) };
    if let Some(previous_node) = log::replay_source(file)?.get_node().filter(|&previous_node| previous_node != node) {
        let archive_path = add_content_extension(path, "foreign")?;
        fs::rename(path, &archive_path)?;
        sync_parent_directory(path)?;
        tracing::warn!(previous_node, ?archive_path, "claimed the data directory of another node, and kept its log");
    }
    Ok(())
}

/// Gives the file a second name, which needs no free space. [`LogFile`] never modifies a file that it did not create.
fn retain_file(path: &Path, copy_path: &Path) -> io::Result<()> {
    match fs::hard_link(path, copy_path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => sync_parent_directory(path),
    }
}

/// Writes the log. The first write, and the first after any failure, must replace the file.
pub(super) struct LogFile {
    path: PathBuf,
    /// The open file and its durable length.
    current: Option<(File, u64)>,
    /// The replacement, between its first and its last write.
    staged: Option<StagedFile>,
}

impl LogFile {
    pub(super) fn new(path: PathBuf) -> Self {
        Self { path, current: None, staged: None }
    }

    /// Writes a part of a new file, which replaces the log with the last part.
    pub(super) fn replace_content(&mut self, pieces: &[Bytes], is_first: bool, is_last: bool) -> io::Result<()> {
        self.current = None;
        let previous = self.staged.take().filter(|_| !is_first);
        let mut staged = match previous {
            Some(staged) => staged,
            None if is_first => StagedFile::create(&self.path)?,
            None => return Err(io::Error::other("the log must be rewritten from its start")),
        };
        pieces.iter().try_for_each(|piece| staged.file.write_all(piece))?;
        if is_last {
            let length = staged.file.stream_position()?;
            self.current = Some((staged.commit()?, length));
        } else {
            self.staged = Some(staged);
        }
        Ok(())
    }

    pub(super) fn append_content(&mut self, pieces: &[Bytes]) -> io::Result<()> {
        // After a failed fsync the kernel may have dropped dirty pages, so a later fsync of the file proves nothing.
        let (file, length) = self.current.take().ok_or_else(|| io::Error::other("the log must be rewritten first"))?;
        let mut end = length;
        let write_piece = |piece: &Bytes| file.write_all_at(piece, end).map(|()| end += piece.len() as u64);
        if let Err(error) = pieces.iter().try_for_each(write_piece).and_then(|()| file.sync_data()) {
            // If this also fails, a restart may replay the unacknowledged write, which a client must expect anyway.
            let _ = file.set_len(length).and_then(|()| file.sync_data());
            return Err(error);
        }
        // Writes to a deleted or replaced file succeed, and no later start would read them.
        let (open_file, named_file) = (file.metadata()?, fs::metadata(&self.path)?);
        if (open_file.dev(), open_file.ino()) != (named_file.dev(), named_file.ino()) {
            return Err(io::Error::other(format!("another process has replaced {:?}", self.path)));
        }
        self.current = Some((file, end));
        Ok(())
    }
}
