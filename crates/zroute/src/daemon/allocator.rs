//! Makes glibc's allocator return the memory of bulk work to the operating system.
//!
//! By default glibc raises its `mmap` and trim thresholds to the largest block ever freed, up to 32 MiB, and then keeps
//! that much in every thread's arena. Fixed thresholds prevent this. See `journal/design/agent.md`.

use std::time::Duration;

const MMAP_THRESHOLD_BYTES: i32 = 256 << 10;
const TRIM_THRESHOLD_BYTES: i32 = 512 << 10;
const TRIM_INTERVAL: Duration = Duration::from_secs(10);

/// The thresholds cover only large blocks and the end of a heap. This returns the free pages between live blocks.
pub(super) async fn trim_heaps() -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        tokio::task::spawn_blocking(zroute_sys::release_free_pages).await?;
    }
}

pub(super) fn fix_thresholds() {
    zroute_sys::set_malloc_thresholds(MMAP_THRESHOLD_BYTES, TRIM_THRESHOLD_BYTES);
}
