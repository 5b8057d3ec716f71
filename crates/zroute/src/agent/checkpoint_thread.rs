//! Reads the checkpoint of other servers' rows at the start, and writes it on a thread for which nothing waits.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::PathBuf;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use zroute_proto::Node;
use zroute_proto::checkpoint::{CheckpointWrite, read_frames_ahead};

use super::Agent;
use super::checkpoint_files::CheckpointFiles;
use super::log_thread::wait_during_stall;

/// Passes the checkpoint to `node`, if that needs it. Other threads decode it meanwhile.
pub(super) fn start_checkpoint(node: &mut Node, files: &CheckpointFiles, is_original_disk: bool) {
    let result = if node.needs_checkpoint() { files.open_files() } else { Ok(Vec::new()) };
    let opened = result.inspect_err(|error| tracing::warn!(%error, "ignoring the checkpoint")).unwrap_or_default();
    let (start_time, file_count) = (Instant::now(), opened.len());
    let replay = || read_frames_ahead(opened.into_iter(), |frames| node.start_checkpoint(frames, is_original_disk));
    catch_unwind(AssertUnwindSafe(replay)).unwrap_or_else(|panic| {
        // The files' content would end every later start too.
        let _ = files.delete_files(0);
        resume_unwind(panic)
    });
    if file_count > 0 {
        let (row_count, duration_ms) = (node.table().get_total_row_count(), start_time.elapsed().as_millis() as u64);
        tracing::info!(row_count, duration_ms, "read the checkpoint");
    }
}

/// Runs until the protocol thread has ended and its last write is done. While `stall_path` exists, writes wait.
pub(super) fn run_checkpoint_thread(
    agent: &Agent,
    mut files: CheckpointFiles,
    writes: &Receiver<CheckpointWrite>,
    stall_path: Option<PathBuf>,
) {
    for write in writes {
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
