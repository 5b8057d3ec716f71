//! The state machine with its threads and files, and what other threads may ask of it. It knows nothing of the HTTP API.

mod checkpoint_files;
mod checkpoint_thread;
mod data_directory;
mod driver;
mod expected_writes;
mod feed;
mod followers;
mod frontends;
mod handle;
mod history;
mod known_users;
mod log_file;
mod log_thread;
mod maintenance;
mod member_log;
mod metrics;
mod mute_import;
mod network_warnings;
mod own_history;
mod page;
mod page_cache;
mod peer_errors;
mod publishing;
mod quarantine;
mod route_counts;
mod row_reads;
mod seeds;
mod startup;
mod table_location;
mod table_shrinking;
mod tasks;
mod trace;
mod views;
mod vm_generation;
pub(crate) mod watchdog;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, SystemTime};

use tokio::sync::watch;
use zroute_client::Status;
use zroute_table::Reader;

pub(crate) use self::data_directory::{DataDirectory, lock_file};
pub(crate) use self::driver::Driver;
pub(crate) use self::expected_writes::ExpectedWrite;
pub(crate) use self::feed::{FeedItem, FeedReceiver, Freshness, MAX_QUEUED_CHANGE_BYTES, Subscription, TableFreshness};
pub(crate) use self::followers::{FollowerId, FollowerQueue};
pub(crate) use self::frontends::{FrontendSockets, Frontends};
pub(crate) use self::handle::{ProtocolHandle, ProtocolStopped};
pub(crate) use self::history::{HistorySnapshot, OwnSnapshot};
pub(crate) use self::known_users::KnownUsers;
pub(crate) use self::metrics::{Metrics, Sample};
pub(crate) use self::own_history::{Frame, OwnHistory};
pub(crate) use self::page::{OwnerView, RowFilter, RowPage, to_canonical_address};
pub(crate) use self::page_cache::{CONTENDED_HOLD_TIMEOUT, CounterGuard, PageBudget};
pub(crate) use self::quarantine::{MAX_SAMPLE_BYTES, Quarantine, WRITE_REJECTION_REASONS};
pub(crate) use self::row_reads::{PageBatch, ScanCursor};
pub(crate) use self::startup::{AgentInputs, PreparedAgent, RunningAgent};
pub(crate) use self::table_shrinking::TableShrinking;
pub(crate) use self::tasks::{EssentialTasks, spawn_thread};
pub(crate) use self::views::{Completeness, MAX_MISSING_OWNERS};

/// The state that the agent's threads share.
pub(crate) struct Agent {
    pub(crate) protocol: ProtocolHandle,
    pub(crate) table: Reader,
    pub(crate) quarantine: Quarantine,
    pub(crate) own_history: OwnHistory,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) directory: DataDirectory,
    pub(crate) known_users: watch::Sender<KnownUsers>,
    pub(crate) frontends: Frontends,
    pub(crate) page_budget: PageBudget,
    /// See [`zroute_proto::Event::WritesStalled`].
    pub(crate) stalled_writes: tokio::sync::Notify,
    /// The fields of the status that never change.
    constant_status: Status,
    /// The origin of the state machine's time, on a clock for which a suspension of the host is a pause.
    start_time: Duration,
    is_published: AtomicBool,
    /// Once a leave has ended, whether peers have confirmed it.
    leave_outcome: tokio::sync::watch::Sender<Option<bool>>,
    cluster: String,
    /// Conditions outside the protocol that need an operator's attention, by topic.
    warnings: Mutex<BTreeMap<&'static str, String>>,
}

impl Agent {
    /// Returns whether the table is published.
    pub(crate) fn is_published(&self) -> bool {
        self.is_published.load(Ordering::Acquire)
    }

    /// Waits until a leave has ended. Fails if too few peers have confirmed it.
    pub(crate) async fn wait_for_leave(&self) -> anyhow::Result<()> {
        let is_confirmed = *self.leave_outcome.subscribe().wait_for(Option::is_some).await? == Some(true);
        anyhow::ensure!(is_confirmed, "too few peers have confirmed the leave; repeat it after the agent's next start");
        Ok(())
    }

    /// Sets or clears the warning on `topic`, and logs it unless the same one is already set.
    pub(crate) fn set_warning(&self, topic: &'static str, warning: Option<String>) {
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

pub(crate) fn get_unix_time() -> Duration {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}
