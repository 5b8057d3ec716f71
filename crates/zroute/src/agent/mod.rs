//! The agent process.
//!
//! | Thread | Work | Blocks on |
//! | --- | --- | --- |
//! | `protocol` | Socket, state machine, table writes | The socket only |
//! | `log` | Writes and syncs the log | The disk |
//! | `api-lookups` | HTTP connections that have carried only lookups | Nothing |
//! | `api` | Other HTTP connections; a pool of the same name parses and encodes large bodies | Nothing |
//! | `watch` | Encodes changes for watchers | Nothing |
//! | `health` | Runs the checks of this node's rows | Nothing |
//! | `stderr` | Writes log lines | Standard error |
//! | main | Signals, watchdog, reloads; its `files` pool reads and saves small files and resolves seeds | Nothing |

mod allocator;
mod data_directory;
mod driver;
mod feed;
mod frontends;
mod handle;
mod log_file;
mod log_thread;
mod logging;
mod maintenance;
mod member_log;
mod metrics;
mod page;
mod page_cache;
mod peer_errors;
mod publishing;
mod quarantine;
mod row_reads;
mod startup;
mod supervisor;
mod trace;
mod views;
mod watchdog;

use std::collections::BTreeMap;
use std::io::Write;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use zroute_client::Status;
use zroute_table::Reader;
use zroute_transport::ClusterKey;

pub(crate) use self::data_directory::{DataDirectory, MUTED_FILE};
pub(crate) use self::driver::Driver;
pub(crate) use self::feed::{FeedItem, FeedReceiver, Freshness, Subscriber};
use self::frontends::Frontends;
pub(crate) use self::handle::{ProtocolHandle, ProtocolStopped};
pub(crate) use self::metrics::{Metrics, Sample};
pub(crate) use self::page::{OwnerView, RowFilter, RowPage};
pub(crate) use self::page_cache::{CONTENDED_HOLD_TIMEOUT, PageBudget};
pub(crate) use self::quarantine::Quarantine;
pub(crate) use self::row_reads::{PageBatch, ScanCursor};
use crate::api::ApiState;
use crate::config::{AgentArguments, LogFormat};

/// The state that the agent's threads share.
pub(crate) struct Agent {
    pub(crate) protocol: ProtocolHandle,
    pub(crate) table: Reader,
    pub(crate) quarantine: Quarantine,
    pub(crate) metrics: Metrics,
    pub(crate) directory: DataDirectory,
    pub(crate) api: ApiState,
    pub(crate) frontends: Frontends,
    pub(crate) page_budget: PageBudget,
    /// The fields of the status that never change.
    constant_status: Status,
    start_time: Instant,
    is_ready: AtomicBool,
    /// The table is the previous process's, so it answers lookups before the agent is ready.
    pub(crate) has_resumed_table: bool,
    /// Conditions outside the protocol that need an operator's attention, by topic.
    warnings: Mutex<BTreeMap<&'static str, String>>,
}

impl Agent {
    /// Returns whether the table is published.
    pub(crate) fn is_ready(&self) -> bool {
        self.is_ready.load(Ordering::Acquire)
    }

    /// Sets or clears the warning on `topic`, and logs it unless the same one is already set.
    fn set_warning(&self, topic: &'static str, warning: Option<String>) {
        let mut warnings = self.warnings.lock().unwrap_or_else(PoisonError::into_inner);
        match warning {
            Some(warning) if warnings.get(topic) != Some(&warning) => {
                tracing::warn!(topic, "{warning}");
                warnings.insert(topic, warning);
            }
            None if warnings.remove(topic).is_some() => tracing::info!(topic, "the warning is resolved"),
            _ => {}
        }
    }

    fn list_warnings(&self) -> Vec<String> {
        self.warnings.lock().unwrap_or_else(PoisonError::into_inner).values().cloned().collect()
    }
}

fn get_unix_time() -> Duration {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

/// Runs the agent until it receives SIGTERM or SIGINT, or fails.
pub fn run_agent(arguments: AgentArguments) -> anyhow::Result<ExitCode> {
    allocator::restart_with_fixed_thresholds();
    let settings = arguments.resolve_settings()?;
    let log_format = settings.log_format;
    let (_flush_guard, dropped_log_lines) = logging::start_logging(log_format, settings.log_level);
    let runtimes = startup::Runtimes::create(&settings)?;
    let supervisor = {
        let _context = runtimes.main.enter();
        startup::start_agent(settings, &runtimes, dropped_log_lines)
    };
    let is_started = supervisor.is_ok();
    let result = supervisor.and_then(|supervisor| runtimes.main.block_on(supervisor.supervise(&runtimes)));
    runtimes.shut_down();
    match result {
        Ok(()) => Ok(ExitCode::SUCCESS),
        Err(error) if !is_started && log_format == LogFormat::Text => Err(error),
        // Through the logger, the line has the configured format and a blocked standard error cannot prevent the exit.
        Err(error) => {
            tracing::error!("{error:#}");
            Ok(ExitCode::FAILURE)
        }
    }
}

/// Prints a new cluster key to standard output.
pub fn print_new_key() -> anyhow::Result<ExitCode> {
    writeln!(std::io::stdout(), "{}", ClusterKey::generate().encode_secret())?;
    Ok(ExitCode::SUCCESS)
}
