//! Logging to standard error that never blocks the thread that logs.

use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::config::LogFormat;

/// Lines that wait for standard error. Further lines are dropped and counted.
const MAX_QUEUED_LINES: usize = 1024;

/// Installs the global logger. Dropping the guard flushes it; the counter counts dropped lines.
pub(super) fn start_logging(format: LogFormat, level: LevelFilter) -> (WorkerGuard, ErrorCounter) {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LINES)
        .thread_name("stderr")
        .finish(std::io::stderr());
    let dropped_lines = writer.error_counter();
    let layer = tracing_subscriber::fmt::layer().with_writer(writer).with_target(false);
    let layer = match format {
        LogFormat::Text => layer.boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    // Libraries log at a peer's will, without a rate limit, and may print key material at their debug levels.
    let filter = Targets::new().with_default(LevelFilter::ERROR.min(level)).with_target("zroute", level);
    tracing_subscriber::registry().with(layer).with(filter).init();
    std::panic::set_hook(Box::new(|panic| {
        let thread = std::thread::current();
        tracing::error!(thread = thread.name(), panic = ?panic.to_string(), "a thread panicked");
    }));
    (guard, dropped_lines)
}
