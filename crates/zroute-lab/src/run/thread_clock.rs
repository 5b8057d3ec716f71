//! Tells a slow call from a thread that had no core.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::sys::resource::{UsageWho, getrusage};
use rustix::time::{ClockId, clock_gettime};

const STATISTICS_PATH: &str = "/proc/thread-self/schedstat";

/// The scheduler's totals for one thread.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ThreadTimes {
    /// Excludes the time that a hypervisor reports as stolen.
    running: Duration,
    /// Runnable, but without a core.
    waiting: Duration,
    /// The number of times that the thread blocked.
    block_count: i64,
}

impl ThreadTimes {
    pub(super) fn has_blocked(self, earlier: Self) -> bool {
        self.block_count != earlier.block_count
    }

    /// Returns how much of `call_time`, a call made since `earlier`, the thread can have spent running or blocked.
    pub(super) fn bound_own_time(self, earlier: Self, call_time: Duration) -> Duration {
        let own_time = call_time.saturating_sub(self.waiting - earlier.waiting);
        if self.has_blocked(earlier) { own_time } else { own_time.min(self.running - earlier.running) }
    }
}

/// Reads the times of the thread that opened it.
pub(super) struct ThreadClock(File);

impl ThreadClock {
    pub(super) fn open() -> Result<Self> {
        Ok(Self(File::open(STATISTICS_PATH).with_context(|| format!("cannot open {STATISTICS_PATH}"))?))
    }

    pub(super) fn read_times(&self) -> Result<ThreadTimes> {
        let mut buffer = [0; 64];
        let length = self.0.read_at(&mut buffer, 0)?;
        let Some(waiting) = str::from_utf8(&buffer[..length])?.split_whitespace().nth(1) else {
            bail!("{STATISTICS_PATH} is too short")
        };
        let running = clock_gettime(ClockId::ThreadCPUTime).try_into()?;
        let block_count = getrusage(UsageWho::RUSAGE_THREAD)?.voluntary_context_switches();
        Ok(ThreadTimes { running, waiting: Duration::from_nanos(waiting.parse()?), block_count })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_and_blocking_count_but_waiting_and_stolen_time_do_not() {
        let bound_call_of_9_ms = |running, waiting, block_count| {
            let [running, waiting] = [running, waiting].map(Duration::from_millis);
            ThreadTimes { running, waiting, block_count }
                .bound_own_time(ThreadTimes::default(), Duration::from_millis(9))
                .as_millis()
        };
        assert_eq!(bound_call_of_9_ms(9, 0, 0), 9, "running");
        assert_eq!(bound_call_of_9_ms(0, 0, 1), 9, "blocked");
        assert_eq!(bound_call_of_9_ms(1, 8, 0), 1, "waiting for a core");
        assert_eq!(bound_call_of_9_ms(1, 2, 0), 1, "waiting and stolen");
        assert_eq!(bound_call_of_9_ms(1, 0, 0), 1, "stolen");
    }
}
