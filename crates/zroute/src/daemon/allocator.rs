//! Makes glibc's allocator return the memory of bulk work to the operating system.
//!
//! By default glibc raises its `mmap` and trim thresholds to the largest block ever freed, up to 32 MiB, and then keeps
//! that much in every thread's arena. Fixed thresholds prevent this. Without unsafe code they can be set only through the
//! environment, before the process starts. See `journal/design/agent.md`.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

/// glibc removes the thresholds from the environment of a privileged process, so they cannot prevent an endless loop.
const MARKER_VARIABLE: &str = "_ZROUTE_ALLOCATOR_CONFIGURED";
const THRESHOLDS: [(&str, &str); 2] = [("MALLOC_MMAP_THRESHOLD_", "262144"), ("MALLOC_TRIM_THRESHOLD_", "524288")];
const TRIM_INTERVAL: Duration = Duration::from_secs(10);

/// The thresholds cover only large blocks and the end of a heap. This returns the free pages between live blocks.
pub(super) async fn trim_heaps() -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        tokio::task::spawn_blocking(zroute_sys::release_free_pages).await?;
    }
}

/// Executes the program again, with the same process id, and with those thresholds that the environment does not set.
///
/// It returns in the second execution. It also returns if the program cannot be executed, which costs only memory.
pub(super) fn restart_with_fixed_thresholds() {
    let mut arguments = env::args_os();
    if let (None, Ok(program), Some(name)) = (env::var_os(MARKER_VARIABLE), env::current_exe(), arguments.next()) {
        let unset_thresholds = THRESHOLDS.into_iter().filter(|(variable, _)| env::var_os(variable).is_none());
        let _ =
            Command::new(program).arg0(name).args(arguments).envs(unset_thresholds).env(MARKER_VARIABLE, "1").exec();
    }
}
