//! The run's clock, which steps of the wall clock do not affect.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use nix::sys::time::{TimeSpec, TimeValLike};
use nix::time::{ClockId, clock_gettime, clock_settime};

use crate::plan::{SECOND, Time};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    /// The monotonic clock's value at the start of the run.
    origin: Time,
    start_unix_time: Time,
}

fn read_clock(id: ClockId) -> Time {
    clock_gettime(id).expect("the monotonic and real-time clocks exist").num_microseconds()
}

impl Clock {
    /// Reads the wall clock once for each boot of the kernel, and keeps the result in `directory` for later recorders.
    pub(crate) fn open(directory: &Path, start_unix_seconds: i64) -> Result<Self> {
        let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let path = directory.join(format!("clock-{}-{start_unix_seconds}", boot_id.trim()));
        let start_unix_time = start_unix_seconds * SECOND;
        if !path.exists() {
            let origin = read_clock(ClockId::CLOCK_MONOTONIC) + start_unix_time - read_clock(ClockId::CLOCK_REALTIME);
            std::fs::write(&path, origin.to_string())?;
        }
        Ok(Self { origin: std::fs::read_to_string(&path)?.parse()?, start_unix_time })
    }

    pub(crate) fn get_time(&self) -> Time {
        read_clock(ClockId::CLOCK_MONOTONIC) - self.origin
    }

    fn get_time_until(&self, time: Time) -> Duration {
        Duration::from_micros((time - self.get_time()).max(0) as u64)
    }

    pub(crate) fn block_until(&self, time: Time) {
        std::thread::sleep(self.get_time_until(time));
    }

    pub(crate) async fn sleep_until(&self, time: Time) {
        tokio::time::sleep(self.get_time_until(time)).await;
    }

    pub(crate) async fn sleep_for(&self, duration: Time) {
        self.sleep_until(self.get_time() + duration).await;
    }

    /// Sets the machine's wall clock to the true time plus `offset_seconds`.
    pub(crate) fn set_wall_clock(&self, offset_seconds: i64) -> Result<()> {
        let time = self.start_unix_time + self.get_time() + offset_seconds * SECOND;
        Ok(clock_settime(ClockId::CLOCK_REALTIME, TimeSpec::microseconds(time))?)
    }
}
