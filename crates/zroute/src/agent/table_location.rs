//! Where the previous process kept its table. Its readers notice a successor only at that location.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zroute_table::STALE_TIMEOUT;

use super::DataDirectory;

const TABLE_LOCATION_FILE: &str = "table-location.json";

/// A reader's mount keeps the directory's device and inode from being reused, wherever the directory is moved.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct TableLocation {
    boot_id: u64,
    directory_device: u64,
    directory_inode: u64,
    file_name_hash: u64,
}

impl TableLocation {
    /// Returns `None` if `path` is not in an accessible directory, which opening the table reports.
    fn from_path(path: &Path, boot_id: u64) -> Option<Self> {
        let (directory, file_name_hash) = (path.parent()?.metadata().ok()?, xxh3_64(path.file_name()?.as_bytes()));
        Some(Self { boot_id, directory_device: directory.dev(), directory_inode: directory.ino(), file_name_hash })
    }
}

/// Blocks until the previous process's table is stale, if that is not at `path`. It would stay fresh without the stops
/// that this process applies. Returns whether it is known to be elsewhere.
pub(super) fn wait_for_moved_table(directory: &DataDirectory, path: &Path, boot_id: u64) -> bool {
    let Some(location) = TableLocation::from_path(path, boot_id) else { return false };
    let is_moved = match directory.load_state::<TableLocation>(TABLE_LOCATION_FILE) {
        Ok(Some(previous)) if previous == location => return false,
        Ok(previous) => Some(previous.is_some_and(|previous| previous.boot_id == boot_id)),
        Err(_) => None,
    };
    if is_moved != Some(false) {
        tracing::info!("waiting {STALE_TIMEOUT:?} until the table at the previous location is stale");
        std::thread::sleep(STALE_TIMEOUT);
    }
    is_moved == Some(true)
}

/// Records that this process has opened its table at `path`. A start that fails earlier outdates no other table.
pub(super) fn save_table_location(directory: &DataDirectory, path: &Path, boot_id: u64) {
    let is_new = |location: &TableLocation| !matches!(directory.load_state::<TableLocation>(TABLE_LOCATION_FILE), Ok(Some(stored)) if stored == *location);
    let Some(location) = TableLocation::from_path(path, boot_id).filter(is_new) else { return };
    let result = directory.save_state(TABLE_LOCATION_FILE, &location);
    if let Err(error) = result.or_else(|_| directory.overwrite_state(TABLE_LOCATION_FILE, &location)) {
        tracing::warn!(%error, "cannot write {TABLE_LOCATION_FILE}");
    }
}
