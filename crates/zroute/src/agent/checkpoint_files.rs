//! The files of the checkpoint of other servers' rows: `checkpoint.N`, of which only the highest `N` is written.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use zroute_proto::checkpoint::{CheckpointWrite, MAX_FILE_COUNT};

use super::data_directory::sync_parent_directory;

const FILE_PREFIX: &str = "checkpoint.";
/// A file is deleted in steps of this size, since a sync of the log can wait for the release of its blocks.
const TRUNCATION_STEP_BYTES: u64 = 4 << 20;
/// The log's reserve is this and twice its size.
const MIN_FREE_BYTES: u64 = 256 << 10;

pub(super) struct CheckpointFiles {
    /// The files are beside the log.
    log_path: PathBuf,
    /// The newest file, unless a write has failed since its creation.
    open_file: Option<(File, PathBuf)>,
    /// The size of the files besides that one.
    earlier_bytes: u64,
    /// The start could not restore all of the oldest file, so no file of this process supersedes it.
    pub(super) keeps_oldest_file: bool,
}

fn measure_free_bytes(path: &Path) -> io::Result<u64> {
    let file_system = rustix::fs::statvfs(path)?;
    Ok(file_system.f_bavail.saturating_mul(file_system.f_frsize))
}

impl CheckpointFiles {
    pub(super) fn new(log_path: PathBuf) -> Self {
        Self { log_path, open_file: None, earlier_bytes: 0, keeps_oldest_file: false }
    }

    fn get_path(&self, number: u64) -> PathBuf {
        self.log_path.with_file_name(format!("{FILE_PREFIX}{number}"))
    }

    /// Returns the numbers of the files in ascending order.
    fn list_numbers(&self) -> io::Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(self.log_path.with_file_name(""))? {
            let name = entry?.file_name();
            let number = name.to_str().and_then(|name| name.strip_prefix(FILE_PREFIX)?.parse::<u32>().ok());
            numbers.extend(number.map(u64::from).filter(|number| self.get_path(*number).ends_with(&name)));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Opens all files for reading, oldest first.
    pub(super) fn open_files(&self) -> io::Result<Vec<File>> {
        self.list_numbers()?.into_iter().map(|number| File::open(self.get_path(number))).collect()
    }

    /// Deletes the files before the newest, except the oldest `kept_count`. The oldest, which is complete, goes last.
    fn delete_earlier_files(&mut self, kept_count: usize) -> io::Result<()> {
        let mut numbers = self.list_numbers()?;
        numbers.pop();
        numbers.drain(kept_count.min(numbers.len())..).rev().try_for_each(|number| self.delete_file(number))?;
        self.earlier_bytes = self.measure_files(&numbers)?;
        Ok(())
    }

    fn delete_file(&self, number: u64) -> io::Result<()> {
        let file = OpenOptions::new().write(true).open(self.get_path(number));
        fs::remove_file(self.get_path(number))?;
        // A backup may be a hard link.
        let Some(file) = file.ok().filter(|file| file.metadata().is_ok_and(|metadata| metadata.nlink() == 0)) else {
            return Ok(());
        };
        let mut steps = (1..file.metadata()?.len().div_ceil(TRUNCATION_STEP_BYTES)).rev();
        steps.try_for_each(|step| file.set_len(step * TRUNCATION_STEP_BYTES).and_then(|()| file.sync_data()))
    }

    fn measure_files(&self, numbers: &[u64]) -> io::Result<u64> {
        numbers.iter().map(|number| Ok(self.get_path(*number).metadata()?.len())).sum()
    }

    /// Creates the next file, or opens the newest if that is empty.
    fn create_file(&mut self) -> io::Result<(File, PathBuf)> {
        let mut numbers = self.list_numbers()?;
        let number = numbers.pop_if(|last| self.measure_files(&[*last]).is_ok_and(|byte_count| byte_count == 0));
        let path = self.get_path(number.unwrap_or(numbers.last().map_or(1, |last| last + 1)));
        let file = OpenOptions::new().create(true).append(true).open(&path)?;
        sync_parent_directory(&path)?;
        while numbers.len() >= MAX_FILE_COUNT {
            self.delete_file(numbers.remove(1))?;
        }
        self.earlier_bytes = self.measure_files(&numbers)?;
        Ok((file, path))
    }

    /// Returns the free space beyond the log's reserve, or `None` if even that is not free.
    fn measure_spare_bytes(&self, path: &Path) -> io::Result<Option<u64>> {
        Ok(measure_free_bytes(path)?
            .checked_sub(MIN_FREE_BYTES + 2 * self.log_path.metadata().map_or(0, |log| log.len())))
    }

    /// Returns whether the file at `path` may grow by `added_bytes`. The log's reserve must remain free, and once the
    /// earlier files are deleted, also the size of this one.
    fn has_free_space(&self, path: &Path, added_bytes: u64) -> io::Result<bool> {
        Ok(self.measure_spare_bytes(path)? >= Some(added_bytes)
            && measure_free_bytes(path)? + self.earlier_bytes >= path.metadata()?.len() + 2 * added_bytes)
    }

    /// Returns whether a file of `expected_bytes` would take at most half of the space if it replaced all files.
    fn has_space_for_replacement(&self, path: &Path, expected_bytes: u64) -> io::Result<bool> {
        let used_bytes = self.earlier_bytes + path.metadata()?.len();
        Ok(self.measure_spare_bytes(path)?.is_some_and(|spare_bytes| expected_bytes <= (spare_bytes + used_bytes) / 2))
    }

    /// Fails if the file at `path` must not grow by `added_bytes`, or if another program has deleted it.
    ///
    /// The unfinished earlier files give way to it. The oldest is deleted only if the complete file, of about
    /// `expected_bytes`, then fits, or if the log needs its space and it is large enough to matter.
    fn reserve_space(&mut self, path: &Path, added_bytes: u64, expected_bytes: u64) -> io::Result<()> {
        if self.has_free_space(path, added_bytes)? {
            return Ok(());
        }
        if self.earlier_bytes > MIN_FREE_BYTES {
            self.delete_earlier_files(1)?;
            if !self.keeps_oldest_file
                && !self.has_free_space(path, added_bytes)?
                && self.has_space_for_replacement(path, expected_bytes.max(path.metadata()?.len() + added_bytes))?
            {
                self.delete_earlier_files(0)?;
            }
            if self.has_free_space(path, added_bytes)? {
                return Ok(());
            }
            // The file cannot be finished, and has taken more than half of the space together with the oldest.
            OpenOptions::new().write(true).open(path)?.set_len(0)?;
            if self.measure_spare_bytes(path)?.is_none() {
                self.delete_earlier_files(0)?;
            }
        }
        Err(io::Error::new(ErrorKind::StorageFull, "the free space is kept for the log"))
    }

    /// Returns whether another program has deleted the file that is being written.
    pub(super) fn is_file_deleted(&self) -> bool {
        self.open_file.as_ref().is_some_and(|(_, path)| path.try_exists().is_ok_and(|exists| !exists))
    }

    /// Makes `write` durable. After an error, only a write that starts a file can succeed.
    pub(super) fn write_frame(&mut self, write: &CheckpointWrite) -> io::Result<()> {
        let (mut file, path) = match self.open_file.take() {
            _ if write.starts_file => self.create_file()?,
            file => file.ok_or_else(|| io::Error::other("the previous write has failed"))?,
        };
        let bytes = write.encode();
        self.reserve_space(&path, bytes.len() as u64, write.estimate_file_bytes(bytes.len()))?;
        file.write_all(&bytes)?;
        file.sync_data()?;
        // Only the next start reads the file.
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
        if write.completes_file {
            self.delete_earlier_files(self.keeps_oldest_file.into())?;
        }
        self.open_file = Some((file, path));
        Ok(())
    }
}
