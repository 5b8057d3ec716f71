//! Gives a node's table a tmpfs of its own, and fills it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nix::fcntl::posix_fallocate;
use nix::mount::{MsFlags, mount};

use super::node::Node;
use crate::faults::FaultKind;
use crate::plan::{MILLISECOND, Time};

const MOUNT_OPTIONS: &str = "size=768m";

/// Allocates all free blocks of the file system to the file at `path`.
pub(super) fn fill_file_system(path: &Path) -> Result<()> {
    let file = File::options().create(true).append(true).open(path)?;
    for chunk_bytes in [1 << 30, 1 << 24, 1 << 18, 1 << 12] {
        while posix_fallocate(&file, file.metadata()?.len().try_into()?, chunk_bytes).is_ok() {}
    }
    Ok(())
}

/// Mounts a tmpfs at `directory`, and returns the path for a table in it. The mount ends with the recorder's namespace.
pub(super) fn mount_tmpfs(directory: &Path) -> Result<PathBuf> {
    fs::create_dir_all(directory)?;
    mount(Some("tmpfs"), directory, Some("tmpfs"), MsFlags::empty(), Some(MOUNT_OPTIONS))
        .with_context(|| format!("cannot mount a tmpfs at {}", directory.display()))?;
    Ok(std::path::absolute(directory.join("table"))?)
}

/// Keeps the tmpfs of `node` full during its faults. It returns only with an error.
pub(super) fn follow_faults(node: &Node) -> Result<()> {
    let (path, clock) = (node.table_path.with_file_name("filler"), &node.host.clock);
    for fault in node.list_faults().filter(|fault| fault.kind == FaultKind::FullTable) {
        clock.block_until(fault.start);
        File::create(&path)?;
        while clock.get_time() < fault.end {
            fill_file_system(&path)?;
            clock.block_until(clock.get_time() + 50 * MILLISECOND);
        }
        fs::remove_file(&path)?;
    }
    clock.block_until(Time::MAX / 2);
    Ok(())
}
