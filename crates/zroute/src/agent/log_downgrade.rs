//! Replaces a stopped agent's log with one that an earlier release can read.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, ensure};
use zroute_proto::log::{DowngradedLog, EarlierFormat, downgrade_log};

use super::data_directory::{LOCK_FILE, LOG_FILE, StagedFile, lock_file};
use super::log_file::{add_content_extension, retain_file};
use super::startup::read_boot_id;

/// Atomically converts the log in `data_directory` to `format`. The directory's lock excludes a running agent.
pub(crate) fn downgrade_log_file(data_directory: &Path, format: EarlierFormat) -> anyhow::Result<DowngradedLog> {
    let path = std::path::absolute(data_directory.join(LOG_FILE))?;
    let metadata = path.metadata().context(LOG_FILE)?;
    // The agent could not open the files that another user creates.
    ensure!(
        metadata.uid() == rustix::process::geteuid().as_raw(),
        "run this command as the user {}, who owns {LOG_FILE}",
        metadata.uid()
    );
    let _lock = lock_file(&data_directory.join(LOCK_FILE))?;
    let downgraded = downgrade_log(File::open(&path).context(LOG_FILE)?, format, read_boot_id(None)?)?;
    if downgraded.invalid_tail_offset.is_some() {
        retain_file(&path, &add_content_extension(&path, "corrupt")).context("cannot keep the damaged log")?;
    }
    let mut staged = StagedFile::create(&path)?;
    staged.file.set_permissions(metadata.permissions())?;
    staged.file.write_all(&downgraded.content)?;
    staged.commit()?;
    Ok(downgraded)
}
