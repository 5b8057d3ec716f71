//! The test that a link carries the largest datagrams.
//!
//! A link begins with a padded hello. A node periodically asks for another, and its neighbor then pads all hellos until
//! one arrives. So a link that drops only large packets falls silent.

use std::time::Duration;

use crate::durations::SILENCE_TIMEOUT;
use crate::timers::{Time, millis};
use crate::wire::Padding;

/// This long after a padded hello, a node asks for the next.
pub(super) const PADDING_INTERVAL: Duration = millis(5000);

#[derive(Debug, Default)]
pub(super) struct PaddingState {
    /// From this time on, the node asks for a padded hello. `None` until any hello arrives.
    due_at: Option<Time>,
    has_received_padding: bool,
    /// The times of the first and the last request since the last hello.
    unanswered_requests: Option<(Time, Time)>,
    has_sent_hello: bool,
    /// The neighbor's last hello has asked for padding.
    is_requested: bool,
}

impl PaddingState {
    /// Returns whether a padded hello has arrived, and the link has not fallen silent while the next one is due.
    ///
    /// A neighbor that hears this node keeps sending heartbeats, even if none of its own hellos arrives.
    pub(super) fn has_received_padding(&self) -> bool {
        self.has_received_padding && self.unanswered_requests.is_none_or(|(first, last)| last - first < SILENCE_TIMEOUT)
    }

    /// Returns the flags for a hello that is sent at `now`.
    pub(super) fn create_flags(&mut self, now: Time) -> Padding {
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
