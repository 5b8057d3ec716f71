//! Reads the checkpoint of other servers' rows at the start, and writes it on a thread for which nothing waits.

use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use zroute_proto::Node;
use zroute_proto::checkpoint::{CheckpointWrite, read_frames_ahead};

use super::Agent;
use super::checkpoint_files::CheckpointFiles;
use super::data_directory::retry_once;
use super::log_thread::wait_during_stall;

/// Without a write for this long, the thread checks that the newest file still exists.
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Repeats a failed read, which has not moved the file's offset.
struct RetryingReader(File);

impl Read for RetryingReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        retry_once(|| self.0.read(buffer))
    }
}

/// Passes the checkpoint to `node`, if that needs it. Other threads decode it meanwhile.
///
/// After an error `node` must not run: it would deny rows of which the files may have the last copy, and replace those.
pub(super) fn start_checkpoint(node: &mut Node, files: &mut CheckpointFiles, is_original_disk: bool) -> io::Result<()> {
    let opened = if node.needs_checkpoint() { retry_once(|| files.open_files())? } else { Vec::new() };
    let (start_time, file_count) = (Instant::now(), opened.len());
    read_frames_ahead(opened.into_iter().map(RetryingReader), |frames| {
        node.start_checkpoint(frames, is_original_disk)
    })?;
    files.keeps_oldest_file = node.needs_checkpoint();
    if files.keeps_oldest_file {
        tracing::warn!("the table cannot hold all of the checkpoint, so its oldest file is kept for the next start");
    }
    if file_count > 0 {
        let (row_count, duration_ms) = (node.table().get_total_row_count(), start_time.elapsed().as_millis() as u64);
        tracing::info!(row_count, duration_ms, "read the checkpoint");
    }
    Ok(())
}

/// Runs until the protocol thread has ended and its last write is done. While `stall_path` exists, writes wait.
pub(super) fn run_checkpoint_thread(
    agent: &Agent,
    mut files: CheckpointFiles,
    writes: &Receiver<CheckpointWrite>,
    stall_path: Option<PathBuf>,
) {
    loop {
        let write = match writes.recv_timeout(FILE_CHECK_INTERVAL) {
            Ok(write) => write,
            Err(RecvTimeoutError::Timeout) => {
                if files.is_file_deleted() {
                    let _ = agent.protocol.send_command_blocking(|driver| driver.node.handle_checkpoint_loss());
                }
                continue;
            }
            Err(RecvTimeoutError::Disconnected) => return,
        };
        wait_during_stall(stall_path.as_deref());
        let error = files.write_frame(&write).err();
        let is_written = error.is_none();
        if write.completes_file || !is_written {
            agent.set_warning("checkpoint", error.map(|error| format!("cannot write the checkpoint: {error}")));
        }
        let _ = agent.protocol.send_command_blocking(move |driver| {
            let now = driver.get_time();
            driver.node.handle_checkpoint_result(now, is_written);
        });
    }
}
