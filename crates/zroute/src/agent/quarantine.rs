//! The bounded list of rejected updates.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use tokio::sync::Notify;
use zroute_client::QuarantineEntry;
use zroute_proto::RejectionReason;

/// The error codes of the API that are the fault of a write, rather than of the agent's state.
pub(crate) const WRITE_REJECTION_REASONS: [&str; 5] =
    ["invalid", "too_large", "over_quota", "rate_limited", "route_removal"];
const MAX_ENTRIES: usize = 256;
const MAX_DETAIL_BYTES: usize = 512;
pub(crate) const MAX_SAMPLE_BYTES: usize = 256;
const LOG_WINDOW: Duration = Duration::from_secs(10);
const MAX_LOG_LINES_PER_WINDOW: u32 = 10;
/// A repeated entry is logged only among a window's first lines, which leaves the rest to new entries.
const MAX_LOG_LINES_BEFORE_REPEAT: u32 = 2;

/// Rejected updates, deduplicated by reason, source and detail. The lock is never held during I/O.
pub(crate) struct Quarantine {
    state: Mutex<State>,
    changed: Notify,
}

struct State {
    /// Oldest first.
    entries: Vec<QuarantineEntry>,
    counts_by_reason: BTreeMap<&'static str, u64>,
    log_window_start: Instant,
    logged_count: u32,
    suppressed_count: u64,
}

impl Quarantine {
    /// Restores the quarantine from the result of [`Self::list_entries`].
    pub(super) fn new(mut entries: Vec<QuarantineEntry>) -> Self {
        entries.truncate(MAX_ENTRIES);
        entries.reverse();
        // Each series exists from the start, or `increase()` would miss the first rejection.
        let reasons = RejectionReason::ALL.map(RejectionReason::as_str).into_iter().chain(WRITE_REJECTION_REASONS);
        let (counts_by_reason, log_window_start) = (reasons.map(|reason| (reason, 0)).collect(), Instant::now());
        let state = State { entries, counts_by_reason, log_window_start, logged_count: 0, suppressed_count: 0 };
        Self { state: Mutex::new(state), changed: Notify::new() }
    }

    pub(crate) fn record_rejection(&self, reason: &'static str, source: &str, detail: &str, sample: &[u8]) {
        let detail = &detail[..detail.floor_char_boundary(MAX_DETAIL_BYTES)];
        let sample = escape_sample(&sample[..sample.len().min(MAX_SAMPLE_BYTES)]);
        let time = humantime::format_rfc3339_millis(SystemTime::now().max(SystemTime::UNIX_EPOCH)).to_string();
        let mut state = self.lock_state();
        *state.counts_by_reason.entry(reason).or_default() += 1;
        let is_same =
            |entry: &QuarantineEntry| entry.reason == reason && entry.source == source && entry.detail == detail;
        let earlier = state.entries.iter().rposition(is_same).map(|index| state.entries.remove(index));
        let (count, first_time) = earlier.map_or((1, time.clone()), |entry| (entry.count + 1, entry.first_time));
        if state.entries.len() == MAX_ENTRIES {
            state.evict_entry();
        }
        state.entries.push(QuarantineEntry {
            reason: reason.to_owned(),
            source: source.to_owned(),
            detail: detail.to_owned(),
            time,
            count,
            first_time,
            sample,
        });
        if let Some(suppressed_count) = state.take_log_permit(Instant::now(), count > 1) {
            tracing::warn!(reason, source, detail, count, suppressed_count, "quarantined an update");
        }
        self.changed.notify_one();
    }

    /// Returns the entries, latest first.
    pub(crate) fn list_entries(&self) -> Vec<QuarantineEntry> {
        self.lock_state().entries.iter().rev().cloned().collect()
    }

    pub(crate) fn get_entry_count(&self) -> usize {
        self.lock_state().entries.len()
    }

    /// Returns the number of rejections since the agent started.
    pub(crate) fn get_counts_by_reason(&self) -> BTreeMap<&'static str, u64> {
        self.lock_state().counts_by_reason.clone()
    }

    /// Returns once an entry has been recorded since the previous return.
    pub(super) async fn wait_for_change(&self) {
        self.changed.notified().await;
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    /// Removes the oldest entry of the source with the most entries, so that one source cannot displace the others.
    fn evict_entry(&mut self) {
        let mut counts = HashMap::<&str, usize>::new();
        for entry in &self.entries {
            *counts.entry(&entry.source).or_default() += 1;
        }
        let max_count = counts.values().max();
        if let Some(index) = self.entries.iter().position(|entry| counts.get(entry.source.as_str()) == max_count) {
            self.entries.remove(index);
        }
    }

    /// If a line may be logged, returns the number of lines that were suppressed before it.
    fn take_log_permit(&mut self, now: Instant, is_repeat: bool) -> Option<u64> {
        if now - self.log_window_start >= LOG_WINDOW {
            (self.log_window_start, self.logged_count) = (now, 0);
        }
        if self.logged_count >= if is_repeat { MAX_LOG_LINES_BEFORE_REPEAT } else { MAX_LOG_LINES_PER_WINDOW } {
            self.suppressed_count += 1;
            return None;
        }
        self.logged_count += 1;
        Some(std::mem::take(&mut self.suppressed_count))
    }
}

/// Keeps printable UTF-8 text, and escapes all other bytes.
fn escape_sample(sample: &[u8]) -> String {
    let mut text = String::new();
    for chunk in sample.utf8_chunks() {
        for character in chunk.valid().chars() {
            match character {
                '"' => text.push(character),
                _ if character.is_ascii() => text.extend((character as u8).escape_ascii().map(char::from)),
                _ => text.extend(character.escape_debug()),
            }
        }
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sample_keeps_printable_text_and_escapes_the_rest() {
        let sample = ["\"Zürich\"\n\u{202e}".as_bytes(), b"\xff"].concat();
        assert_eq!(escape_sample(&sample), r#""Zürich"\n\u{202e}\xff"#);
    }

    #[test]
    fn one_source_cannot_displace_another() {
        let quarantine = Quarantine::new(Vec::new());
        quarantine.record_rejection("malformed", "syd-1", "rare", b"");
        for index in 0..10 * MAX_ENTRIES {
            quarantine.record_rejection("malformed", "nrt-1", &index.to_string(), b"");
        }
        let entries = quarantine.list_entries();
        assert_eq!(entries.len(), MAX_ENTRIES);
        assert_eq!(entries[MAX_ENTRIES - 1].source, "syd-1");
    }

    #[test]
    fn detail_and_sample_are_bounded_and_escaped() {
        let quarantine = Quarantine::new(Vec::new());
        quarantine.record_rejection("malformed", "local", &"€".repeat(1000), &[0x1b; 10_000]);
        let entry = &quarantine.list_entries()[0];
        assert_eq!(entry.detail, "€".repeat(MAX_DETAIL_BYTES / 3));
        assert_eq!(entry.sample, "\\x1b".repeat(MAX_SAMPLE_BYTES));
    }

    #[test]
    fn first_line_of_a_window_reports_the_suppressed_count() {
        let quarantine = Quarantine::new(Vec::new());
        let mut state = quarantine.lock_state();
        let start = state.log_window_start;
        assert_eq!((0..25).filter_map(|_| state.take_log_permit(start, false)).count(), 10);
        assert_eq!(state.take_log_permit(start + LOG_WINDOW, false), Some(15));
    }

    #[test]
    fn repeats_leave_lines_for_a_new_entry() {
        let quarantine = Quarantine::new(Vec::new());
        let mut state = quarantine.lock_state();
        let start = state.log_window_start;
        assert_eq!((0..25).filter_map(|_| state.take_log_permit(start, true)).count(), 2);
        assert_eq!(state.take_log_permit(start, false), Some(23));
    }
}
