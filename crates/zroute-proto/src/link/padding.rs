//! The test that a link carries the largest datagrams.
//!
//! A link begins with a padded hello. A node asks for another after any live data, which every transaction or its
//! announcement is, and otherwise periodically. Its neighbor then pads all hellos until one arrives. So a link that drops
//! only large packets falls silent as soon as a change depends on it.

use std::time::Duration;

use crate::durations::PROBE_TIMEOUT;
use crate::timers::{Time, millis};
use crate::wire::Padding;

/// This long after a padded hello, a node asks for the next even without live data.
pub(super) const PADDING_INTERVAL: Duration = millis(5000);

#[derive(Debug, Default)]
pub(super) struct PaddingState {
    /// From this time on, the node asks for a padded hello. `None` until any hello arrives.
    due_at: Option<Time>,
    has_received_padding: bool,
    /// The `sequence_end` of the last call of [`Self::create_flags`].
    sequence_end: u64,
    /// The times of the first and the last request since the last hello.
    unanswered_requests: Option<(Time, Time)>,
    has_sent_hello: bool,
    /// The neighbor's last hello has asked for padding.
    is_requested: bool,
}

impl PaddingState {
    /// Returns whether a padded hello has arrived, and no hello is overdue while the next one is requested.
    ///
    /// A neighbor that hears this node keeps sending heartbeats, even if none of its own hellos arrives.
    pub(super) fn has_received_padding(&self) -> bool {
        self.has_received_padding && self.unanswered_requests.is_none_or(|(first, last)| last - first < PROBE_TIMEOUT)
    }

    /// Returns the flags for a hello that is sent at `now`. The neighbor's known live datagrams end at `sequence_end`.
    pub(super) fn create_flags(&mut self, now: Time, sequence_end: u64) -> Padding {
        if std::mem::replace(&mut self.sequence_end, sequence_end) != sequence_end {
            self.due_at = self.due_at.map(|due_at| due_at.min(now));
        }
        let is_first = !std::mem::replace(&mut self.has_sent_hello, true);
        let is_requested = self.due_at.is_some_and(|due_at| now >= due_at);
        if is_requested {
            self.unanswered_requests.get_or_insert((now, now)).1 = now;
        }
        Padding { is_requested, is_present: is_first || self.is_requested }
    }

    /// Records a hello's flags. Returns whether the hello counts, which none does before the first padded one.
    pub(super) fn admit_hello(&mut self, now: Time, padding: Padding) -> bool {
        self.is_requested = padding.is_requested;
        self.due_at = Some(if padding.is_present { now + PADDING_INTERVAL } else { self.due_at.unwrap_or(now) });
        self.unanswered_requests = None;
        self.has_received_padding |= padding.is_present;
        self.has_received_padding
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn live_data_requests_padding_until_a_padded_hello_arrives() {
        let (mut state, padded) = (PaddingState::default(), Padding { is_requested: false, is_present: true });
        state.admit_hello(millis(0), padded);
        assert!(!state.create_flags(millis(100), 0).is_requested);
        assert!(state.create_flags(millis(600), 1).is_requested);
        state.admit_hello(millis(700), Padding::default());
        assert!(state.create_flags(millis(1100), 1).is_requested);
        state.admit_hello(millis(1200), padded);
        assert!(!state.create_flags(millis(1600), 1).is_requested);
    }
}
