//! The virtual disk: one log file, the checkpoint, the saved contacts and a backup of all.

use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use zroute_proto::checkpoint::{CheckpointWrite, MAX_FILE_COUNT};
use zroute_proto::log::LogContent;
use zroute_proto::{Contacts, DiskError};

use crate::{Random, Time};

/// The time of a write without an fsync.
const BUFFERED_WRITE_TIME: Duration = Duration::from_micros(20);
const SYNC_TIME_RANGE_US: std::ops::Range<u64> = 200..5000;

/// How a disk treats writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskMode {
    /// A write and its fsync take 0.2 to 5 ms.
    #[default]
    Healthy,
    /// No write completes until the mode changes.
    Stalled,
    /// Writes fail with an I/O error, after any part of their bytes has reached the file.
    Failing,
    /// Like `Failing`, with the error of a full disk.
    Full,
    /// Writes succeed and store nothing. This breaks P1, and exists to test its checker.
    Discarding,
}

/// What a process finds on its disk when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    /// Every completed write, and all or nothing of an interrupted one.
    Current,
    /// Every completed write, followed by a part of a record.
    Torn,
    /// The log and the checkpoint with one bit flipped in each.
    Corrupt,
    /// The last backup, or nothing if none was made.
    Old,
    /// Nothing.
    Empty,
}

#[derive(Clone, Default)]
pub(crate) struct Files {
    pub(crate) log: Option<Vec<u8>>,
    pub(crate) contacts: Option<Contacts>,
    /// The oldest file first.
    pub(crate) checkpoint: Vec<Vec<u8>>,
}

impl Files {
    /// Returns the files as a backup program copies them.
    pub(crate) fn create_copy(&self) -> Self {
        let contacts = self.contacts.clone().map(|contacts| Contacts { is_copy: true, ..contacts });
        Self { contacts, ..self.clone() }
    }
}

struct PendingWrite {
    replace: bool,
    /// `None` for a page that does not complete its file.
    bytes: Option<Vec<u8>>,
    completion_time: Time,
}

pub(crate) struct Disk {
    pub(crate) files: Files,
    pub(crate) mode: DiskMode,
    random: Random,
    backup: Files,
    pending_write: Option<PendingWrite>,
    /// With its completion time.
    pending_checkpoint_write: Option<(CheckpointWrite, Time)>,
    /// The checkpoint's own choices, which leave those of the log as they are without it.
    checkpoint_random: Random,
    /// The file that will replace the log.
    staged_bytes: Vec<u8>,
    last_appended_bytes: Vec<u8>,
}

impl Disk {
    pub(crate) fn new(random: Random) -> Self {
        Self {
            files: Files::default(),
            mode: DiskMode::Healthy,
            checkpoint_random: Random::from_rng(&mut random.clone()),
            random,
            pending_checkpoint_write: None,
            backup: Files::default(),
            pending_write: None,
            staged_bytes: Vec::new(),
            last_appended_bytes: Vec::new(),
        }
    }

    pub(crate) fn start_write(&mut self, now: Time, replace: bool, content: LogContent) {
        assert!(self.pending_write.is_none(), "the node started a log write while another was pending");
        if content.starts_file() {
            self.staged_bytes.clear();
        }
        let is_complete = content.is_complete();
        let bytes = if replace {
            self.staged_bytes.extend(content.encode());
            is_complete.then(|| std::mem::take(&mut self.staged_bytes))
        } else {
            Some(content.encode())
        };
        let completion_time = now
            + if is_complete {
                Duration::from_micros(self.random.random_range(SYNC_TIME_RANGE_US))
            } else {
                BUFFERED_WRITE_TIME
            };
        self.pending_write = Some(PendingWrite { replace, bytes, completion_time });
    }

    pub(crate) fn save_contacts(&mut self, contacts: Contacts) {
        if self.mode == DiskMode::Healthy {
            self.files.contacts = Some(contacts);
        } else if self.mode == DiskMode::Full && !contacts.is_sole_member() {
            self.files.contacts.take_if(|stored| stored.is_sole_member());
        }
    }

    pub(crate) fn start_checkpoint_write(&mut self, now: Time, write: CheckpointWrite) {
        assert!(
            self.pending_checkpoint_write.is_none(),
            "the node started a checkpoint write while another was pending"
        );
        let duration = Duration::from_micros(self.checkpoint_random.random_range(SYNC_TIME_RANGE_US));
        self.pending_checkpoint_write = Some((write, now + duration));
    }

    /// Completes the pending write of the checkpoint if it is due, and returns whether it has succeeded.
    pub(crate) fn poll_checkpoint_result(&mut self, now: Time) -> Option<bool> {
        let (write, _) =
            self.pending_checkpoint_write.take_if(|(_, time)| *time <= now && self.mode != DiskMode::Stalled)?;
        match self.mode {
            DiskMode::Healthy | DiskMode::Stalled => self.store_checkpoint_frame(&write, false),
            DiskMode::Failing | DiskMode::Full => self.store_checkpoint_frame(&write, true),
            DiskMode::Discarding => {}
        }
        Some(matches!(self.mode, DiskMode::Healthy | DiskMode::Discarding))
    }

    /// Stores the pending write and the `last` one of a clean shutdown, if the disk is healthy.
    pub(crate) fn finish_checkpoint(&mut self, last: CheckpointWrite) {
        if self.mode == DiskMode::Healthy {
            self.poll_checkpoint_result(Time::MAX);
            self.store_checkpoint_frame(&last, false);
        }
    }

    pub(crate) fn delete_checkpoint(&mut self) {
        (self.files.checkpoint, self.pending_checkpoint_write) = (Vec::new(), None);
    }

    /// If `is_interrupted`, it stores any prefix, which zeros may follow.
    fn store_checkpoint_frame(&mut self, write: &CheckpointWrite, is_interrupted: bool) {
        let (files, mut bytes) = (&mut self.files.checkpoint, write.encode());
        if is_interrupted {
            let length = bytes.len();
            bytes.truncate(self.checkpoint_random.random_range(0..2 * length));
            bytes.resize(if self.checkpoint_random.random() { length } else { bytes.len() }, 0);
        }
        if files.last().is_none_or(|file| write.starts_file && !file.is_empty()) {
            files.push(Vec::new());
        }
        if files.len() > MAX_FILE_COUNT {
            files.remove(1);
        }
        files.last_mut().expect("a file exists").extend(bytes);
        if write.completes_file && !is_interrupted {
            files.drain(..files.len() - 1);
        }
    }

    pub(crate) fn is_writing_log(&self) -> bool {
        self.pending_write.is_some() && self.mode != DiskMode::Stalled
    }

    /// Returns when the next pending write completes, or `Time::MAX` if there is none or the disk is stalled.
    pub(crate) fn get_completion_time(&self) -> Time {
        let log_time = self.pending_write.as_ref().map(|write| write.completion_time);
        let times = log_time.into_iter().chain(self.pending_checkpoint_write.as_ref().map(|(_, time)| *time));
        times.min().filter(|_| self.mode != DiskMode::Stalled).unwrap_or(Time::MAX)
    }

    /// Completes the pending write if it is due, and returns its result.
    pub(crate) fn poll_result(&mut self, now: Time) -> Option<Result<(), DiskError>> {
        let write =
            self.pending_write.take_if(|write| write.completion_time <= now && self.mode != DiskMode::Stalled)?;
        let message = match self.mode {
            DiskMode::Failing => "Input/output error",
            DiskMode::Full => "No space left on device",
            DiskMode::Discarding => return Some(Ok(())),
            DiskMode::Healthy | DiskMode::Stalled => {
                if let Some(bytes) = write.bytes {
                    self.store_bytes(write.replace, bytes);
                }
                return Some(Ok(()));
            }
        };
        let is_torn = self.random.random();
        let is_incomplete = !self.interrupt_write(write, is_torn) && is_torn;
        Some(Err(DiskError { is_full: self.mode == DiskMode::Full, is_incomplete, message: message.to_owned() }))
    }

    pub(crate) fn create_backup(&mut self) {
        self.backup = self.files.create_copy();
    }

    pub(crate) fn create_snapshot(&mut self) {
        self.backup = self.files.clone();
    }

    /// Takes over the content and the pending write of `snapshot`.
    pub(crate) fn restore_snapshot(&mut self, snapshot: &mut Self) {
        std::mem::swap(self, snapshot);
        (self.mode, self.backup) = (snapshot.mode, std::mem::take(&mut snapshot.backup));
    }

    /// Puts the files of a stopped process into `state`. Returns whether that may lose completed writes.
    pub(crate) fn prepare_start(&mut self, state: DiskState) -> bool {
        if let Some((write, _)) = self.pending_checkpoint_write.take().filter(|_| self.checkpoint_random.random()) {
            self.store_checkpoint_frame(&write, true);
        }
        let mut pending_write = self.pending_write.take();
        if state == DiskState::Torn && pending_write.is_none() && self.last_appended_bytes.len() > 1 {
            // An incomplete copy of the first record of the last append stands in for an interrupted write.
            let length = self.random.random_range(1..self.last_appended_bytes.len().min(16));
            self.store_bytes(false, self.last_appended_bytes[..length].to_vec());
        }
        if let Some(write) = pending_write.take() {
            self.interrupt_write(write, state == DiskState::Torn);
        }
        match state {
            DiskState::Current | DiskState::Torn => return false,
            DiskState::Corrupt => {
                if let Some(byte) = self.files.checkpoint.iter_mut().flatten().choose(&mut self.checkpoint_random) {
                    *byte ^= 1 << self.checkpoint_random.random_range(0..8);
                }
                let Some(log) = self.files.log.as_mut().filter(|log| !log.is_empty()) else { return false };
                let offset = self.random.random_range(0..log.len());
                log[offset] ^= 1 << self.random.random_range(0..8);
            }
            DiskState::Old => self.files = self.backup.clone(),
            DiskState::Empty => self.files = Files::default(),
        }
        true
    }

    /// Stores all or nothing of `write`. If `is_torn`, an append stores a prefix, which zeros may follow.
    ///
    /// Returns whether all of the write is stored.
    fn interrupt_write(&mut self, write: PendingWrite, is_torn: bool) -> bool {
        let Some(whole) = write.bytes else { return false };
        let mut bytes = whole.clone();
        if is_torn && !write.replace {
            bytes.truncate(self.random.random_range(0..=whole.len()));
            if self.random.random() {
                bytes.resize(whole.len(), 0);
            }
        } else if !self.random.random::<bool>() {
            return false;
        }
        let is_whole = bytes == whole;
        self.store_bytes(write.replace, bytes);
        is_whole
    }

    fn store_bytes(&mut self, replace: bool, bytes: Vec<u8>) {
        if replace {
            self.files.log = Some(bytes);
        } else {
            self.files.log.get_or_insert_default().extend_from_slice(&bytes);
            self.last_appended_bytes = bytes;
        }
    }
}
