//! The frames at one instant, as readers get them.

use std::ops::Range;

use zroute_proto::HistoryEntries;

use super::Segment;
use super::frame::{Frame, FrameReader, RowState};

pub(crate) struct FrameSnapshot {
    pub(super) segments: [Segment; 2],
    pub(super) pending: Vec<Frame>,
}

impl FrameSnapshot {
    /// Reads the frames, oldest first, each with whether changes are missing before it. The last has the current state.
    /// The changes of each are in the order of their versions.
    pub(crate) fn iter_frames(&self) -> impl Iterator<Item = (Frame, bool)> {
        // Frames that cannot be read are a gap in this answer.
        let segments = self.segments.iter().flatten();
        let stored = segments.flat_map(|(file, length)| FrameReader::new(file, *length).map_while(Result::ok));
        stored.chain(self.pending.iter().cloned()).scan(RowState::default(), |previous_end, mut frame| {
            let follows_gap = std::mem::replace(previous_end, frame.end) != frame.start;
            if let Some(sorted) = HistoryEntries::sort_records(&frame.records, frame.start.version) {
                frame.records = sorted.into();
            }
            Some((frame, follows_gap))
        })
    }

    /// Like [`Self::iter_frames`], with the period of each frame in milliseconds. The last ends at the snapshot's instant.
    ///
    /// No time passes between the frames of two clocks, such as those of two boots. The frames of 0.4.0 have only the
    /// wall clock, so their times can decrease.
    pub(crate) fn iter_timed_frames(&self) -> impl Iterator<Item = (Frame, bool, Range<i64>)> {
        let (mut elapsed_ms, mut offset_ms, mut previous_boot_id) = (0, 0, None);
        self.iter_frames().map(move |(frame, follows_gap)| {
            let (boot_id, period_ms) = read_period(&frame);
            if previous_boot_id.replace(boot_id) != Some(boot_id) {
                offset_ms = elapsed_ms - period_ms.start;
            }
            elapsed_ms = period_ms.end + offset_ms;
            (frame, follows_gap, period_ms.start + offset_ms..elapsed_ms)
        })
    }
}

/// Returns the boot id of `frame` and its period on that boot's clock, or for a frame of 0.4.0 `None` and Unix times.
fn read_period(frame: &Frame) -> (Option<u64>, Range<i64>) {
    if let Some(times) = frame.boot_times {
        return (Some(times.boot_id), times.start_ms as i64..times.end_ms as i64);
    }
    let end_ms = HistoryEntries::new(&frame.records).map(|entry| entry.get_time_ms()).max();
    (None, frame.start_time_ms as i64..end_ms.unwrap_or(frame.start_time_ms) as i64)
}
