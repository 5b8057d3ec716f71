//! The frames at one instant, as readers get them.

use std::ops::Range;

use zroute_proto::HistoryEntries;

use super::Segment;
use super::frame::{BootTimes, Frame, FrameReader, RowState};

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
    /// The clock counts only the time that has certainly passed, so none between the frames of two boots.
    pub(crate) fn iter_timed_frames(&self) -> impl Iterator<Item = (Frame, bool, Range<u64>)> {
        let (mut elapsed_ms, mut previous) = (0, None::<BootTimes>);
        self.iter_frames().map(move |(frame, follows_gap)| {
            let times = std::mem::replace(&mut previous, frame.boot_times).zip(frame.boot_times);
            let times = times.filter(|(previous, times)| previous.boot_id == times.boot_id);
            let start_ms =
                elapsed_ms + times.map_or(0, |(previous, times)| times.start_ms.saturating_sub(previous.end_ms));
            elapsed_ms = start_ms + frame.boot_times.map_or(0, |times| times.end_ms.saturating_sub(times.start_ms));
            (frame, follows_gap, start_ms..elapsed_ms)
        })
    }
}
