//! Reads the kernel's and the route table's counters for one thread.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::sys::resource::{UsageWho, getrusage};
use rustix::time::{ClockId, clock_gettime};
use zroute_table::Reader;

use crate::sections::ThreadCounters;

const STATISTICS_PATH: &str = "/proc/thread-self/schedstat";

/// Reads the counters of the thread that opened it.
pub(super) struct ThreadClock(File);

impl ThreadClock {
    pub(super) fn open() -> Result<Self> {
        Ok(Self(File::open(STATISTICS_PATH).with_context(|| format!("cannot open {STATISTICS_PATH}"))?))
    }

    pub(super) fn read_counters(&self) -> Result<ThreadCounters> {
        let mut buffer = [0; 64];
        let length = self.0.read_at(&mut buffer, 0)?;
        let Some(waiting) = str::from_utf8(&buffer[..length])?.split_whitespace().nth(1) else {
            bail!("{STATISTICS_PATH} is too short")
        };
        let running_time = clock_gettime(ClockId::ThreadCPUTime).try_into()?;
        let usage = getrusage(UsageWho::RUSAGE_THREAD)?;
        Ok(ThreadCounters {
            running_time,
            waiting_time: Duration::from_nanos(waiting.parse()?),
            voluntary_switch_count: usage.voluntary_context_switches() as u64,
            involuntary_switch_count: usage.involuntary_context_switches() as u64,
            page_fault_count: (usage.minor_page_faults() + usage.major_page_faults()) as u64,
            retry_count: Reader::get_thread_retry_count(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_show_a_sleep_and_a_page_fault() {
        let clock = ThreadClock::open().unwrap();
        let earlier = clock.read_counters().unwrap();
        std::thread::sleep(Duration::from_millis(20));
        std::hint::black_box(vec![1_u8; 64 << 20]);
        let change = clock.read_counters().unwrap() - earlier;
        assert!(change.voluntary_switch_count > 0 && change.page_fault_count > 0, "{change:?}");
    }
}
