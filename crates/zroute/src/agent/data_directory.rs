//! The data directory: its lock, its identity and its small state files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File, OpenOptions, Permissions, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use rustix::fs::{Timespec, Timestamps, UTIME_NOW, futimens};
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use zroute_proto::Contacts;

use super::log_file::{archive_foreign_log, read_log_node};

const STATE_FORMAT_VERSION: u32 = 1;
const IDENTITY_FILE: &str = "identity.json";
const LOCK_FILE: &str = "lock";
/// Whoever can read a file can lock it, and so keep the agent from starting.
const LOCK_FILE_MODE: u32 = 0o600;
pub(super) const LOG_FILE: &str = "rows.log";
pub(super) const CONTACTS_FILE: &str = "members.json";
pub(super) const QUARANTINE_FILE: &str = "quarantine.json";
pub(super) const HEALTH_FILE: &str = "health.json";
pub(super) const USERS_FILE: &str = "users.json";
/// The running agent's status at its start, from which scripts learn the bound ports.
pub(super) const STATUS_FILE: &str = "agent.json";

#[derive(Serialize, Deserialize)]
struct StateFile<T> {
    format: u32,
    /// The birth time of the file, if its file system records one. No program can set it, so a copy has another.
    #[serde(default)]
    birth_time: Option<SystemTime>,
    /// Its writer gives each file equal change and modification times, which releases up to 0.4.0 did not.
    #[serde(default)]
    has_equal_times: bool,
    content: T,
}

#[derive(Serialize, Deserialize)]
struct Identity {
    node: String,
    /// Releases up to 0.3.0 stored none.
    cluster: Option<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("format {0} is not the supported {STATE_FORMAT_VERSION}")]
struct UnsupportedFormat(u32);

/// A data directory that this process has locked and that belongs to this node.
pub(crate) struct DataDirectory {
    path: PathBuf,
    /// The last loaded or saved content of each state file. Its lock keeps two saves from using one temporary file.
    states: Mutex<BTreeMap<String, Box<RawValue>>>,
    /// The state files that [`Self::load_optional_state`] could not read.
    unread_names: BTreeSet<&'static str>,
    lock: Mutex<File>,
}

impl DataDirectory {
    /// Creates or opens `path` for `node` of `cluster`. Nothing is changed in a directory that is locked or another node's.
    pub(crate) fn open(path: &Path, node: &str, cluster: &str) -> anyhow::Result<Self> {
        let own_identity = Identity { node: node.to_owned(), cluster: Some(cluster.to_owned()) };
        let open = || {
            create_directory(path)?;
            let path = path.canonicalize()?;
            let directory = Self {
                lock: lock_file(&path.join(LOCK_FILE))?.into(),
                states: Mutex::default(),
                unread_names: BTreeSet::new(),
                path,
            };
            let check_owner = |owner: String| {
                ensure!(owner == node, "it belongs to node {owner:?}, and this node is {node:?}");
                Ok(())
            };
            match directory.load_state::<Identity>(IDENTITY_FILE) {
                Ok(Some(Identity { node, cluster: Some(stored) })) => {
                    check_owner(node)?;
                    if stored != cluster {
                        // Only a node that has joined or founded a cluster has a log.
                        let has_log = directory.get_file_path(LOG_FILE).try_exists()?;
                        ensure!(!has_log, "it belongs to cluster {stored:?}, and this node is in {cluster:?}");
                        directory.save_state(IDENTITY_FILE, &own_identity)?;
                    }
                }
                Ok(Some(Identity { node, cluster: None })) => {
                    check_owner(node)?;
                    // A full or read-only disk must not prevent an upgrade. The next start tries again.
                    if let Err(error) = directory.save_state(IDENTITY_FILE, &own_identity) {
                        tracing::warn!(%error, "cannot add the cluster's name to {IDENTITY_FILE}");
                    }
                }
                Err(error) if error.is::<UnsupportedFormat>() => return Err(error),
                Err(error) => {
                    match read_log_node(&directory.get_file_path(LOG_FILE)).context(LOG_FILE)? {
                        Some(owner) => check_owner(owner)?,
                        None if is_file_damaged(&error) => {}
                        None => return Err(error),
                    }
                    // The log names the node too, so a full disk need not prevent the start.
                    let is_replaced =
                        is_file_damaged(&error) && directory.save_state(IDENTITY_FILE, &own_identity).is_ok();
                    tracing::warn!(error = ?format!("{error:#}"), is_replaced, "ignoring an unreadable state file");
                }
                Ok(None) => {
                    sync_ancestors(&directory.path)?;
                    archive_foreign_log(&directory.get_file_path(LOG_FILE), node).context(LOG_FILE)?;
                    directory.save_state(IDENTITY_FILE, &own_identity)?;
                }
            }
            Ok(directory)
        };
        open().with_context(|| format!("data directory {path:?}"))
    }

    /// Returns a hash of the lock file's identity. A copy or a snapshot has another inode or device, and a file that reuses
    /// the inode has another birth time.
    pub(super) fn compute_lock_id(&self) -> Option<u64> {
        let metadata = self.lock.lock().unwrap_or_else(PoisonError::into_inner).metadata().ok()?;
        let birth_time = metadata.created().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
        let fields = [metadata.dev(), metadata.ino(), birth_time.as_nanos() as u64];
        Some(xxhash_rust::xxh3::xxh3_64(fields.map(u64::to_le_bytes).as_flattened()))
    }

    pub(super) fn get_file_path(&self, file_name: &str) -> PathBuf {
        self.path.join(file_name)
    }

    /// Returns a path on the memory file system that no other data directory maps to.
    pub(super) fn get_default_table_path(&self) -> PathBuf {
        format!("/dev/shm/zroute-{:016x}.table", xxhash_rust::xxh3::xxh3_64(self.path.as_os_str().as_bytes())).into()
    }

    /// Reads a state file, or returns `None` if it does not exist.
    pub(super) fn load_state<T: DeserializeOwned>(&self, file_name: &str) -> anyhow::Result<Option<T>> {
        Ok(self.load_state_file(file_name)?.map(|file| file.content))
    }

    fn load_state_file<T: DeserializeOwned>(&self, file_name: &str) -> anyhow::Result<Option<StateFile<T>>> {
        let load = || {
            let path = self.get_file_path(file_name);
            let result = retry_once(|| read_if_present(&path));
            let Some(bytes) =
                result.context("the file may be intact: start again, or move it away to lose its content")?
            else {
                return Ok(None);
            };
            let StateFile::<Box<RawValue>> { format, content, .. } = serde_json::from_slice(&bytes)?;
            ensure!(format == STATE_FORMAT_VERSION, UnsupportedFormat(format));
            let file = serde_json::from_slice(&bytes)?;
            self.states.lock().unwrap_or_else(PoisonError::into_inner).insert(file_name.into(), content);
            Ok(Some(file))
        };
        load().with_context(|| format!("cannot read {file_name}"))
    }

    /// Like [`Self::load_state`], for state whose loss only delays the agent or its verdicts: any error is logged and ignored.
    pub(super) fn load_replaceable_state<T: DeserializeOwned>(&self, file_name: &str) -> Option<T> {
        self.load_state(file_name).inspect_err(log_ignored_file).unwrap_or_default()
    }

    /// Like [`Self::load_replaceable_state`], for state that cannot be recomputed. A file that may be intact is not replaced.
    pub(super) fn load_optional_state<T: DeserializeOwned>(&mut self, file_name: &'static str) -> Option<T> {
        let result = self.load_state(file_name).inspect_err(log_ignored_file);
        if result.as_ref().is_err_and(|error| error.is::<io::Error>()) {
            self.unread_names.insert(file_name);
        }
        result.unwrap_or_default()
    }

    /// Reads [`CONTACTS_FILE`] and sets [`Contacts::is_copy`]. Invalid content is logged and ignored.
    pub(super) fn load_contacts(&self) -> anyhow::Result<Option<Contacts>> {
        let Some(file) = ignore_invalid_content(self.load_state_file::<Contacts>(CONTACTS_FILE))? else {
            return Ok(None);
        };
        let birth_time = self.get_file_path(CONTACTS_FILE).metadata().context(CONTACTS_FILE)?.created().ok();
        Ok(Some(Contacts { is_copy: file.birth_time.is_some() && file.birth_time != birth_time, ..file.content }))
    }

    /// Returns whether another program may have replaced the log's content. Each write of the agent gives the file equal
    /// change and modification times. A copy that keeps the latter cannot set the former, on any file system.
    pub(super) fn is_log_replaced(&self) -> bool {
        let metadata = self.get_file_path(LOG_FILE).metadata();
        metadata.is_ok_and(|file| (file.ctime(), file.ctime_nsec()) != (file.mtime(), file.mtime_nsec()))
            && matches!(self.load_state_file::<Contacts>(CONTACTS_FILE), Ok(Some(file)) if file.has_equal_times)
    }

    /// Durably replaces [`CONTACTS_FILE`]. After a failure, the file does not wrongly describe a fleet of one.
    pub(super) fn save_contacts(&self, contacts: &Contacts) -> io::Result<()> {
        if !contacts.is_sole_member() && matches!(self.load_contacts(), Ok(Some(stored)) if stored.is_sole_member()) {
            let path = self.get_file_path(CONTACTS_FILE);
            // If this fails, the save below still replaces the file or reports the disk's error.
            let _ = fs::remove_file(&path).and_then(|()| sync_parent_directory(&path));
        }
        self.save_state(CONTACTS_FILE, contacts)
    }

    /// Atomically writes [`STATUS_FILE`], which need not survive a power loss.
    pub(super) fn publish_status(&self, status: &zroute_client::Status) -> io::Result<()> {
        let path = self.get_file_path(STATUS_FILE);
        let temporary_path = path.with_added_extension("tmp");
        fs::write(&temporary_path, serde_json::to_vec(status)?)?;
        fs::rename(temporary_path, path)
    }

    /// Durably replaces a state file.
    pub(crate) fn save_state(&self, file_name: &str, content: &impl Serialize) -> io::Result<()> {
        if self.unread_names.contains(file_name) && self.get_file_path(file_name).try_exists()? {
            return Err(io::Error::other(
                "the start could not read it, and it may be intact: restart, or move it away",
            ));
        }
        let content = serde_json::value::to_raw_value(content)?;
        let mut states = self.states.lock().unwrap_or_else(PoisonError::into_inner);
        self.write_state_file(file_name, &content)?;
        states.insert(file_name.into(), content);
        Ok(())
    }

    /// Overwrites an existing state file, which needs no space on a full disk. It is neither atomic nor durable.
    pub(super) fn overwrite_state(&self, file_name: &str, content: &impl Serialize) -> io::Result<()> {
        let bytes = serde_json::to_vec(&StateFile {
            format: STATE_FORMAT_VERSION,
            birth_time: None,
            has_equal_times: true,
            content,
        })?;
        let mut file = OpenOptions::new().write(true).open(self.get_file_path(file_name))?;
        file.write_all(&bytes)?;
        file.set_len(bytes.len() as u64)
    }

    /// Deletes a state file. It may return after a power loss.
    pub(super) fn remove_state(&self, file_name: &str) -> io::Result<()> {
        self.states.lock().unwrap_or_else(PoisonError::into_inner).remove(file_name);
        fs::remove_file(self.get_file_path(file_name))
    }

    /// If another process has deleted the directory or its lock file, creates them and the missing state files again.
    pub(super) fn restore_if_deleted(&self) -> io::Result<()> {
        let mut lock = self.lock.lock().unwrap_or_else(PoisonError::into_inner);
        let (lock_path, held) = (self.get_file_path(LOCK_FILE), lock.metadata()?);
        if lock_path.metadata().is_ok_and(|named| (named.dev(), named.ino()) == (held.dev(), held.ino())) {
            return Ok(());
        }
        if !self.path.try_exists()? {
            // Writes below a mount point would be hidden once its file system is mounted again.
            if self
                .path
                .ancestors()
                .find_map(|path| path.metadata().ok())
                .is_some_and(|ancestor| ancestor.dev() != held.dev())
            {
                return Err(io::Error::other(format!("the file system of {:?} is no longer mounted", self.path)));
            }
            create_directory(&self.path)?;
        }
        sync_ancestors(&self.path)?;
        let new_lock = lock_file(&lock_path).map_err(io::Error::other)?;
        for (file_name, content) in self.states.lock().unwrap_or_else(PoisonError::into_inner).iter() {
            if !self.get_file_path(file_name).try_exists()? {
                self.write_state_file(file_name, content)?;
            }
        }
        *lock = new_lock;
        Ok(())
    }

    /// The caller holds the lock of `self.states`.
    fn write_state_file(&self, file_name: &str, content: &RawValue) -> io::Result<()> {
        let mut staged = StagedFile::create(&self.get_file_path(file_name))?;
        let birth_time = staged.file.metadata()?.created().ok();
        staged.file.write_all(&serde_json::to_vec(&StateFile {
            format: STATE_FORMAT_VERSION,
            birth_time,
            has_equal_times: true,
            content,
        })?)?;
        staged.commit().map(drop)
    }
}

fn create_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o750).create(path)
}

/// Returns whether `error` reports an unreadable sector, or a corrupt structure or checksum of the file system.
pub(super) fn is_device_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::UCLEAN | Errno::BADMSG))
}

/// Returns whether `error` of [`DataDirectory::load_state`] proves that the file's content is lost. No I/O error does.
pub(super) fn is_file_damaged(error: &anyhow::Error) -> bool {
    error.is::<serde_json::Error>()
}

fn log_ignored_file(error: &anyhow::Error) {
    tracing::warn!(error = ?format!("{error:#}"), "ignoring an unreadable state file");
}

fn ignore_invalid_content<T>(result: anyhow::Result<Option<T>>) -> anyhow::Result<Option<T>> {
    match result {
        Err(error) if !error.is::<io::Error>() => {
            log_ignored_file(&error);
            Ok(None)
        }
        result => result,
    }
}

/// Locks `path` until the returned file is closed or the process ends.
pub(crate) fn lock_file(path: &Path) -> anyhow::Result<File> {
    let mut file = match OpenOptions::new().create(true).truncate(false).write(true).mode(LOCK_FILE_MODE).open(path) {
        Ok(file) => file.set_permissions(Permissions::from_mode(LOCK_FILE_MODE)).map(|()| file)?,
        // The kernel remounts a failing disk read-only, and lookups need no disk.
        Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => File::open(path).map_err(|_| error)?,
        Err(error) => return Err(error.into()),
    };
    match file.try_lock() {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => {
            let process_id = fs::read_to_string(path).ok().and_then(|text| text.trim().parse::<u32>().ok());
            bail!("it is locked by another agent{}", process_id.map_or(String::new(), |id| format!(" (process {id})")));
        }
        Err(TryLockError::Error(error)) => return Err(error.into()),
    }
    // The process id only improves the message above, so a full disk must not prevent the start.
    let _ = writeln!(file, "{:<10}", std::process::id());
    Ok(file)
}

/// Makes the directory entries that lead to the canonical `path` durable, whoever has created them.
fn sync_ancestors(path: &Path) -> io::Result<()> {
    let device = path.metadata()?.dev();
    for ancestor in path.ancestors().skip(1) {
        match File::open(ancestor) {
            Ok(directory) if directory.metadata()?.dev() == device => directory.sync_all()?,
            Ok(_) => break,
            // fsync needs a descriptor, and a service's user may be allowed only to traverse a directory.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Repeats an `operation` that has failed, since one failed read or open is no evidence about a file.
pub(super) fn retry_once<T>(mut operation: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    operation().or_else(|_| operation())
}

fn read_if_present(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// A file that is written under a temporary name, and is deleted unless it is committed.
pub(super) struct StagedFile {
    pub(super) file: File,
    path: PathBuf,
    temporary_path: PathBuf,
}

impl StagedFile {
    /// Creates an empty replacement for the file at the absolute `path`.
    pub(super) fn create(path: &Path) -> io::Result<Self> {
        let temporary_path = path.with_added_extension("tmp");
        // A rename that a crash interrupted may have left both names on one file, which truncation would destroy.
        let _ = fs::remove_file(&temporary_path);
        Ok(Self { file: File::create_new(&temporary_path)?, path: path.into(), temporary_path })
    }

    /// Atomically and durably replaces the file, and returns it open for writing.
    pub(super) fn commit(self) -> io::Result<File> {
        let file = self.file.try_clone()?;
        file.sync_all()?;
        fs::rename(&self.temporary_path, &self.path)?;
        // The rename has set only the change time. A failure makes `DataDirectory::is_log_replaced` true, which is safe.
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        let _ = futimens(&file, &Timestamps { last_access: now, last_modification: now });
        sync_parent_directory(&self.path)?;
        Ok(file)
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        // A partial file would keep a full disk full.
        let _ = fs::remove_file(&self.temporary_path);
    }
}

pub(super) fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}
