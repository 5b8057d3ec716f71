//! The virtual disk: one log file, the saved contacts and a backup of both.

use std::time::Duration;

use rand::RngExt;
use zroute_proto::log::LogContent;
use zroute_proto::{Contacts, DiskError};

use crate::{Random, Time};

/// The time of a write without an fsync.
const BUFFERED_WRITE_TIME: Duration = Duration::from_micros(20);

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
    /// The log with one bit flipped.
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
}

impl Files {
    /// Returns the files as a backup program copies them.
    pub(crate) fn create_copy(&self) -> Self {
        let contacts = self.contacts.clone().map(|contacts| Contacts { is_copy: true, ..contacts });
        Self { log: self.log.clone(), contacts }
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
    /// The file that will replace the log.
    staged_bytes: Vec<u8>,
    last_appended_bytes: Vec<u8>,
}

impl Disk {
    pub(crate) fn new(random: Random) -> Self {
        Self {
            files: Files::default(),
            mode: DiskMode::Healthy,
            random,
            backup: Files::default(),
            pending_write: None,
            staged_bytes: Vec::new(),
            last_appended_bytes: Vec::new(),
        }
    }

    pub(crate) fn start_write(&mut self, now: Time, replace: bool, content: LogContent) {
        assert!(self.pending_write.is_none(), "the node started a log write while another was pending");
        if content.starts_file() || !replace {
            self.staged_bytes.clear();
        }
        let is_complete = content.is_complete();
        self.staged_bytes.extend(content.encode());
        let bytes = is_complete.then(|| std::mem::take(&mut self.staged_bytes));
        let completion_time = now
            + if is_complete {
                Duration::from_micros(self.random.random_range(200..5000))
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

    /// Returns when the pending write completes, or `Time::MAX` if there is none or the disk is stalled.
    pub(crate) fn get_completion_time(&self) -> Time {
        let write = self.pending_write.as_ref().filter(|_| self.mode != DiskMode::Stalled);
        write.map_or(Time::MAX, |write| write.completion_time)
    }

    /// Completes the pending write if it is due, and returns its result.
    pub(crate) fn poll_result(&mut self, now: Time) -> Option<Result<(), DiskError>> {
        if self.get_completion_time() > now {
            return None;
        }
        let write = self.pending_write.take()?;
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
