//! The thread that writes the log, so that the protocol thread never waits for the disk.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;
use std::time::Duration;

use zroute_proto::log::LogContent;
use zroute_proto::{DiskError, WriteError};

use super::driver::WriteCallback;
use super::log_file::LogFile;
use super::{Agent, Driver};

const STALL_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) enum LogRequest {
    /// The protocol has at most one of these outstanding.
    Write { replace: bool, content: LogContent },
    /// The reply to a write that has not needed the disk, which is sent once the log is found to hold the committed rows.
    /// The API's permits bound these.
    Acknowledge { version: u64, report_result: WriteCallback },
}

/// Runs until the protocol thread ends. While `stall_path` exists, writes wait.
pub(super) fn run_log_thread(
    agent: &Agent,
    mut log_file: LogFile,
    requests: &Receiver<LogRequest>,
    stall_path: Option<PathBuf>,
) -> anyhow::Result<()> {
    for request in requests {
        let was_durable = log_file.durable.is_some();
        let send_result = match request {
            LogRequest::Write { replace, content } => {
                let result = write_content(agent, &mut log_file, replace, content, stall_path.as_deref());
                let is_durable = log_file.durable.is_some();
                agent.protocol.send_command_blocking(move |driver| driver.handle_log_result(result, is_durable))
            }
            LogRequest::Acknowledge { version, report_result } => {
                let result = log_file.check_durability().map_err(|error| WriteError::Disk(convert_error(&error, true)));
                let is_lost = was_durable && result.is_err();
                let send_result =
                    if is_lost { agent.protocol.send_command_blocking(Driver::handle_log_loss) } else { Ok(()) };
                agent.own_history.send_after_write(move || report_result(result.map(|()| version)));
                send_result
            }
        };
        if send_result.is_err() {
            break;
        }
    }
    Ok(())
}

fn write_content(
    agent: &Agent,
    log_file: &mut LogFile,
    replace: bool,
    content: LogContent,
    stall_path: Option<&Path>,
) -> Result<(), DiskError> {
    let (is_first, is_last, pieces) = (content.starts_file(), content.is_complete(), content.encode_pieces());
    let timer = agent.metrics.log_write_duration.start_timer();
    wait_during_stall(stall_path);
    let result = if replace {
        // A start can no longer derive these frames from the new file. Their failure fails no write.
        let _ = agent.own_history.write_pending_frames();
        agent.directory.restore_if_deleted().and_then(|()| log_file.replace_content(&pieces, is_first, is_last))
    } else {
        log_file.append_content(&pieces)
    };
    timer.observe_duration();
    // The protocol thread reuses the memory of a large transaction only if it holds the last reference.
    drop(pieces);
    let is_incomplete = !log_file.take_completion();
    let result = result
        .map_err(|error| convert_error(&error, is_incomplete))
        .inspect_err(|_| agent.metrics.log_errors.increment());
    if is_last || result.is_err() {
        agent.set_warning("log", result.as_ref().err().map(|error| format!("cannot write the log: {}", error.message)));
    }
    result
}

/// Emulates a stalled disk while `stall_path` exists.
pub(super) fn wait_during_stall(stall_path: Option<&Path>) {
    while stall_path.is_some_and(Path::exists) {
        std::thread::sleep(STALL_POLL_INTERVAL);
    }
}

fn convert_error(error: &io::Error, is_incomplete: bool) -> DiskError {
    let is_full = matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge);
    DiskError { is_full, is_incomplete, message: error.to_string() }
}
