//! The time base of a run.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// Microseconds since the start of the first phase, on one host's real-time clock. Negative during setup.
pub(crate) type Micros = i64;

pub(crate) const MILLISECOND: Micros = 1000;
pub(crate) const SECOND: Micros = 1_000_000;

/// Returns the real-time clock in microseconds since the Unix epoch.
pub(crate) fn read_unix_micros() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_micros() as i64)
}

pub(crate) fn convert_to_milliseconds(time: Micros) -> f64 {
    time as f64 / MILLISECOND as f64
}

pub(crate) fn convert_to_seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

/// The real-time clock, which the agents' traces also use, relative to an origin.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    pub(crate) origin_unix_micros: i64,
}

impl Clock {
    pub(crate) fn get_time(self) -> Micros {
        read_unix_micros() - self.origin_unix_micros
    }

    pub(crate) fn get_remaining(self, time: Micros) -> Duration {
        Duration::from_micros((time - self.get_time()).max(0) as u64)
    }

    /// Converts `time` to the monotonic clock.
    pub(crate) fn convert_to_instant(self, time: Micros) -> Instant {
        let (now, remaining) = (Instant::now(), time - self.get_time());
        let distance = Duration::from_micros(remaining.unsigned_abs());
        if remaining < 0 { now - distance } else { now + distance }
    }

    pub(crate) async fn sleep_until(self, time: Micros) {
        let remaining = self.get_remaining(time);
        if !remaining.is_zero() {
            tokio::time::sleep(remaining).await;
        }
    }

    pub(crate) fn block_until(self, time: Micros) {
        std::thread::sleep(self.get_remaining(time));
    }
}
