//! The longest time that packets currently take over any link of the fleet, queues included.
//!
//! Heartbeats add up the delays of a path, so an overload makes them late. A node with a long input queue still sends at
//! once, and so its report of that queue is not late.

use super::clock::Millis;
use crate::wire::DelayReport;

/// Delays up to this are normal, and are not reported.
const NORMAL_DELAY: Millis = 1000;
/// A measurement or a report counts for this long, which is also how long a link outlasts silence.
const REPORT_LIFETIME: Millis = 5000;
/// A report travels this far: up, across and down, with detours. The limit ends it once its cause has gone.
const MAX_HOP_COUNT: u8 = 12;

#[derive(Debug, Default)]
pub(super) struct LinkDelay {
    /// The delay of packets from the neighbor.
    measured: Millis,
    reported: DelayReport,
    updated_at: Millis,
}

impl LinkDelay {
    /// Records a packet that was sent at `sent_at` or later.
    pub(super) fn record_packet(&mut self, now: Millis, sent_at: Millis, report: DelayReport) {
        // An excess grows no faster than time passes, so a backlog that is read at once, as after a pause, shows none.
        let is_slow = self.measured >= NORMAL_DELAY && now < self.updated_at + REPORT_LIFETIME;
        let limit = if is_slow { self.measured + NORMAL_DELAY.min(now - self.updated_at) } else { NORMAL_DELAY };
        *self = Self { measured: (now - sent_at).min(limit), reported: report, updated_at: now };
    }
}

/// Returns the longest excess delay that `links` have measured or heard of, and the report to pass on.
pub(super) fn merge_delays<'a>(now: Millis, links: impl Iterator<Item = &'a LinkDelay>) -> (Millis, DelayReport) {
    let (mut excess_ms, mut outgoing) = (0, DelayReport::default());
    for link in links.filter(|link| now < link.updated_at + REPORT_LIFETIME) {
        let measured_ms = (link.measured - NORMAL_DELAY).clamp(0, u16::MAX.into()) as u16;
        let relayed = DelayReport { hop_count: link.reported.hop_count.saturating_add(1), ..link.reported };
        for report in [DelayReport { excess_ms: measured_ms, hop_count: 0 }, relayed] {
            excess_ms = excess_ms.max(report.excess_ms);
            if report.hop_count < MAX_HOP_COUNT
                && (report.excess_ms, outgoing.hop_count) > (outgoing.excess_ms, report.hop_count)
            {
                outgoing = report;
            }
        }
    }
    (excess_ms.into(), outgoing)
}
