//! The tokio runtimes.

use tokio::runtime::{Builder, Runtime};

/// Threads that parse and encode large bodies. They exist only while they have work.
const MAX_API_POOL_THREADS: usize = 8;
const MAX_FILE_POOL_THREADS: usize = 16;

pub(super) struct Runtimes {
    pub(super) main: Runtime,
    /// Accepts API connections, and serves those that have carried only lookups.
    pub(super) lookups: Runtime,
    /// Serves the other API connections.
    pub(super) requests: Runtime,
}

impl Runtimes {
    pub(super) fn create(api_thread_count: u16) -> std::io::Result<Self> {
        let build_api_runtime = |thread_name, on_thread_start: fn()| {
            Builder::new_multi_thread()
                .worker_threads(api_thread_count.into())
                .thread_name(thread_name)
                .on_thread_start(on_thread_start)
                .max_blocking_threads(MAX_API_POOL_THREADS)
                .enable_all()
                .build()
        };
        let main = Builder::new_current_thread()
            .thread_name("files")
            .max_blocking_threads(MAX_FILE_POOL_THREADS)
            .enable_all()
            .build()?;
        let lookups = build_api_runtime("api-lookups", zroute_sys::prioritize_thread)?;
        Ok(Self { main, lookups, requests: build_api_runtime("api", || {})? })
    }

    /// Dropping a runtime would wait for its threads, which may be hung or stalled.
    pub(super) fn shut_down(self) {
        [self.main, self.lookups, self.requests].into_iter().for_each(Runtime::shutdown_background);
    }
}
