//! The history of this node's own rows: two files that take turns, and the frames that wait for them.
//!
//! No write depends on it. The files are not synced, and any loss shows as a gap between two frames.

mod frame;
mod snapshot;

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use zroute_table::read_boot_clock;

use self::frame::{BootTimes, FrameReader};
pub(crate) use self::frame::{Frame, RowState};
pub(crate) use self::snapshot::FrameSnapshot;
use super::DataDirectory;
use super::data_directory::retry_once;

const FILE_NAMES: [&str; 2] = ["history.old", "history.log"];
/// A write's reply waits this long for its history, so that a kill after the reply leaves no gap.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A file and the length of its frames.
type Segment = Option<(Arc<File>, u64)>;

/// A reply that waits until this many frames have been written.
struct WaitingReply {
    frame_count: u64,
    deadline: Instant,
    send: Box<dyn FnOnce() + Send>,
}

#[derive(Default)]
struct State {
    /// As in [`FILE_NAMES`].
    segments: [Segment; 2],
    pending: VecDeque<Frame>,
    pending_bytes: usize,
    /// The number of frames that have left `pending`.
    removed_count: u64,
    /// The rows after the last frame, and the time since which this process has known them.
    current: (RowState, u64),
    /// That time on the boot clock.
    current_boot_time_ms: u64,
    /// The disk is slow or failing, so replies do not wait.
    is_behind: bool,
    /// In the order of their frames. There are none while `is_behind`.
    replies: VecDeque<WaitingReply>,
}

impl State {
    fn get_pushed_count(&self) -> u64 {
        self.removed_count + self.pending.len() as u64
    }

    fn remove_pending_frame(&mut self) {
        self.pending_bytes -= self.pending.pop_front().as_ref().map_or(0, count_frame_bytes);
        self.removed_count += 1;
    }
}

#[derive(Default)]
struct FileState {
    /// Each file that exists is open, and the current one has no torn tail. Nothing is written before.
    is_checked: bool,
    is_failing: bool,
}

/// Returns `None` only if the file does not exist.
fn open_segment(path: &Path) -> io::Result<Segment> {
    retry_once(|| match File::options().read(true).write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => {
            result.and_then(|file| Ok((file.metadata()?.len(), file))).map(|(length, file)| Some((file.into(), length)))
        }
    })
}

/// Unlocks `state`, and sends the replies that need not wait any longer.
fn send_due_replies(mut state: MutexGuard<'_, State>) {
    let due_count = state.replies.partition_point(|reply| state.is_behind || reply.frame_count <= state.removed_count);
    let replies = Vec::from_iter(state.replies.drain(..due_count));
    drop(state);
    replies.into_iter().for_each(|reply| (reply.send)());
}

fn read_boot_time_ms() -> u64 {
    read_boot_clock().as_millis() as u64
}

fn count_frame_bytes(frame: &Frame) -> usize {
    size_of::<Frame>() + frame.records.len()
}

pub(crate) struct OwnHistory {
    paths: [PathBuf; 2],
    boot_id: u64,
    /// The bound on each file, and on the pending frames.
    max_segment_bytes: usize,
    /// It is never held during a system call.
    state: Mutex<State>,
    /// It is held while a frame is written.
    file_state: Mutex<FileState>,
    has_pending_frames: Condvar,
}

impl OwnHistory {
    /// `current` is the state of the rows at `time_ms`.
    pub(super) fn open(
        directory: &DataDirectory,
        max_bytes: usize,
        boot_id: u64,
        current: RowState,
        time_ms: u64,
    ) -> Self {
        let paths = FILE_NAMES.map(|name| directory.get_file_path(name));
        let state = Mutex::new(State {
            current: (current, time_ms),
            current_boot_time_ms: read_boot_time_ms(),
            ..State::default()
        });
        let (file_state, has_pending_frames) = Default::default();
        Self { paths, boot_id, max_segment_bytes: max_bytes / 2, state, file_state, has_pending_frames }
    }

    /// Adds the records that lead to the current rows. `derive_records` gets the version of the last intact frame, and
    /// returns the later records with the state before them. It must precede [`Self::push_records`].
    pub(super) fn restore_last_records(&self, derive_records: impl FnOnce(u64) -> Option<(RowState, Vec<u8>)>) {
        // The history thread repeats this, and reports an error.
        let Ok(last_frame) = self.open_segments().and_then(|()| self.read_last_frame()) else { return };
        let (end, time_ms) = self.lock_state().current;
        if let Some((start, records)) = derive_records(last_frame.map_or(0, |frame| frame.end.version)) {
            self.lock_state().current.0 = start;
            self.push_records(records, end, time_ms);
        }
    }

    /// Opens the files that are not open.
    fn open_segments(&self) -> io::Result<()> {
        for (index, path) in self.paths.iter().enumerate().rev() {
            if self.lock_state().segments[index].is_none() {
                let segment = open_segment(path)?;
                self.lock_state().segments[index] = segment;
            }
        }
        Ok(())
    }

    fn read_last_frame(&self) -> io::Result<Option<Frame>> {
        let segments = self.lock_state().segments.clone();
        let read_frame =
            |(file, length): &(Arc<File>, u64)| FrameReader::new(file, *length).read_last_frame().transpose();
        segments.iter().flatten().rev().find_map(read_frame).transpose()
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the frame of the `records` that lead from the last frame to `end`, at `end_ms` on the boot clock.
    fn create_frame(&self, state: &State, records: Vec<u8>, end: RowState, end_ms: u64) -> Frame {
        let (start, start_time_ms) = state.current;
        let boot_times = Some(BootTimes { boot_id: self.boot_id, start_ms: state.current_boot_time_ms, end_ms });
        Frame { start, end, start_time_ms, records: records.into(), boot_times }
    }

    /// Adds the `records` that have led to `end`.
    pub(super) fn push_records(&self, records: Vec<u8>, end: RowState, time_ms: u64) {
        let (boot_time_ms, mut state) = (read_boot_time_ms(), self.lock_state());
        let frame = self.create_frame(&state, records, end, boot_time_ms);
        (state.current, state.current_boot_time_ms) = ((end, time_ms), boot_time_ms);
        state.pending_bytes += count_frame_bytes(&frame);
        state.pending.push_back(frame);
        while state.pending_bytes > self.max_segment_bytes {
            state.remove_pending_frame();
        }
        drop(state);
        self.has_pending_frames.notify_one();
    }

    /// `withheld` has the records that the node has not handed over yet, and the state to which they lead.
    pub(super) fn take_snapshot(&self, withheld: Option<(Vec<u8>, RowState)>) -> FrameSnapshot {
        let (boot_time_ms, state) = (read_boot_time_ms(), self.lock_state());
        let (records, end) = withheld.unwrap_or((Vec::new(), state.current.0));
        let last_frame = self.create_frame(&state, records, end, boot_time_ms);
        let pending = state.pending.iter().cloned().chain([last_frame]).collect();
        FrameSnapshot { segments: state.segments.clone(), pending }
    }

    /// Calls `send` once the kernel has the frames so far. It usually runs on the history thread, which saves a wake-up.
    pub(super) fn send_after_write(&self, send: impl FnOnce() + Send + 'static) {
        let mut state = self.lock_state();
        if state.is_behind || state.pending.is_empty() {
            drop(state);
            return send();
        }
        let (frame_count, deadline) = (state.get_pushed_count(), Instant::now() + WRITE_TIMEOUT);
        state.replies.push_back(WaitingReply { frame_count, deadline, send: Box::new(send) });
    }

    /// Sends all replies if one has waited for [`WRITE_TIMEOUT`]. Returns the time until it must be called again.
    pub(super) fn send_overdue_replies(&self) -> Duration {
        let mut state = self.lock_state();
        let Some(oldest) = state.replies.front() else { return Duration::MAX };
        oldest.deadline.checked_duration_since(Instant::now()).unwrap_or_else(|| {
            state.is_behind = true;
            send_due_replies(state);
            Duration::MAX
        })
    }

    /// Waits up to [`WRITE_TIMEOUT`] until the kernel has the frames so far.
    pub(super) async fn wait_until_written(&self) {
        let (sender, receiver) = oneshot::channel();
        self.send_after_write(|| _ = sender.send(()));
        let _ = tokio::time::timeout(WRITE_TIMEOUT, receiver).await;
    }

    /// Writes the pending frames for as long as the process runs.
    pub(super) fn run_writer(&self) -> ! {
        loop {
            if self.write_pending_frames().is_err() {
                std::thread::sleep(RETRY_INTERVAL);
            }
            drop(self.has_pending_frames.wait_while(self.lock_state(), |state| state.pending.is_empty()));
        }
    }

    /// Writes the frames so far, up to the first error.
    pub(super) fn write_pending_frames(&self) -> io::Result<()> {
        let end_count = self.lock_state().get_pushed_count();
        loop {
            let mut file_state = self.file_state.lock().unwrap_or_else(PoisonError::into_inner);
            let check_result = if file_state.is_checked { Ok(()) } else { self.check_files() };
            file_state.is_checked = check_result.is_ok();
            let state = self.lock_state();
            if state.removed_count >= end_count {
                return Ok(());
            }
            let (frame, count) = (state.pending[0].clone(), state.removed_count + 1);
            drop(state);
            let result = check_result.and_then(|()| self.append_frame(&frame));
            let mut state = self.lock_state();
            state.is_behind = result.is_err() || (state.is_behind && state.pending.len() > 1);
            if let Ok(segment) = &result {
                state.segments[1].clone_from(segment);
                if state.removed_count < count {
                    state.remove_pending_frame();
                }
            }
            send_due_replies(state);
            if let (Err(error), false) = (&result, file_state.is_failing) {
                tracing::warn!(%error, "cannot write the history, so a restart would leave a gap in it");
            }
            file_state.is_failing = result.is_err();
            result?;
        }
    }

    /// Opens the files, and discards a torn tail. An error changes no file.
    fn check_files(&self) -> io::Result<()> {
        self.open_segments()?;
        let Some((file, length)) = self.lock_state().segments[1].clone() else { return Ok(()) };
        let mut reader = FrameReader::new(&file, length);
        reader.read_last_frame()?;
        let length = reader.offset;
        // Otherwise frames after a damaged one could reappear after new ones.
        file.set_len(length)?;
        self.lock_state().segments[1] = Some((file, length));
        Ok(())
    }

    /// Returns the current segment with `frame`.
    fn append_frame(&self, frame: &Frame) -> io::Result<Segment> {
        let [old_path, path] = &self.paths;
        let space = rustix::fs::statvfs(path.parent().unwrap_or(path))?;
        if space.f_blocks > 0 && space.f_bavail.saturating_mul(space.f_frsize) < 2 * self.max_segment_bytes as u64 {
            return Err(io::Error::other("less than history-disk-mib is free, and the log may need it"));
        }
        let (mut encoded, mut segment) = (Vec::new(), self.lock_state().segments[1].clone());
        frame.append_to(&mut encoded);
        if let Some(full) = segment.take_if(|(_, length)| *length as usize + encoded.len() > self.max_segment_bytes) {
            match fs::rename(path, old_path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
            let _closed_after_unlock = std::mem::replace(&mut self.lock_state().segments, [Some(full), None]);
        }
        let (file, length) = match segment {
            Some(segment) => segment,
            None => (File::options().read(true).write(true).create(true).truncate(true).open(path)?.into(), 0),
        };
        file.write_all_at(&encoded, length)?;
        Ok(Some((file, length + encoded.len() as u64)))
    }
}
