//! What `CLOCK_MONOTONIC` cannot tell about a renewal: whether the host has been suspended or rebooted since.

use std::{cell::Cell, fs, sync::LazyLock, time::Duration};

use rustix::time::{ClockId, Timespec, clock_gettime};

const BOOT_HASH_BITS: u32 = 24;

/// The content of [`RENEWAL_CLOCK`](super::header::RENEWAL_CLOCK).
#[derive(Clone, Copy)]
pub(crate) struct RenewalClock {
    /// [`read_boot_clock`] minus [`read_clock_ms`](super::header::read_clock_ms), which rises during a suspension.
    pub(crate) offset_ms: i64,
    /// The writer's [`get_boot_hash`].
    pub(crate) boot_hash: u64,
}

impl RenewalClock {
    pub(crate) fn encode(self) -> u64 {
        (self.offset_ms << BOOT_HASH_BITS) as u64 | self.boot_hash
    }

    /// Returns `None` for the table of an earlier writer of this format.
    #[inline]
    pub(crate) fn decode(word: u64) -> Option<Self> {
        (word != 0)
            .then_some(Self { offset_ms: word as i64 >> BOOT_HASH_BITS, boot_hash: word % (1 << BOOT_HASH_BITS) })
    }
}

/// Returns a nonzero hash of the kernel's boot ID. A container may replace or hide that ID.
pub(crate) fn get_boot_hash() -> u64 {
    static HASH: LazyLock<u64> = LazyLock::new(|| {
        let boot_id = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        (xxhash_rust::xxh3::xxh3_64(&boot_id) % (1 << BOOT_HASH_BITS)).max(1)
    });
    *HASH
}

/// Reads `CLOCK_BOOTTIME`, which unlike [`Instant`](std::time::Instant) advances while the host is suspended.
pub fn read_boot_clock() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the clock is not negative")
}

/// Like [`read_boot_clock`], with the cost and resolution of a coarse clock.
///
/// Linux has no coarse `CLOCK_BOOTTIME`, but the coarse wall clock changes with every tick and every suspension.
#[inline]
pub(crate) fn read_coarse_boot_clock_ms() -> u64 {
    thread_local!(static LAST_READING: Cell<Option<(Timespec, u64)>> = const { Cell::new(None) });
    let wall_time = clock_gettime(ClockId::RealtimeCoarse);
    if let Some((_, time_ms)) = LAST_READING.get().filter(|reading| reading.0 == wall_time) {
        return time_ms;
    }
    let time_ms = read_boot_clock().as_millis() as u64;
    LAST_READING.set(Some((wall_time, time_ms)));
    time_ms
}
