//! Chooses which due check runs next, so that neither hanging checks nor a bulk write delay those of other rows.
//!
//! Checks with the same timeout form a class, and first checks have classes of their own. No class takes all free connections,
//! and no app takes all that its class may use. Within a class, the app with the fewest running checks is next.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::get_timeout;
use super::schedule::CheckState;

/// A class starts no check while it runs this many times as many as there are free connections.
const MAX_RUNNING_PER_FREE: usize = 7;
/// A class keeps one in this many of all connections for apps without a running check.
const IDLE_APP_RESERVE_DIVISOR: usize = 16;
/// The time between two first checks, so that a bulk write or a restart causes no burst of connections.
const START_SPACING: Duration = Duration::from_micros(250);
/// How much of a late wakeup first checks make up for. Timers are coarser than [`START_SPACING`].
const MAX_SPACING_CREDIT: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct ClassKey {
    is_first: bool,
    timeout: Duration,
}

/// The class and the app for which a running check counts.
#[derive(Clone, Copy)]
pub(super) struct CheckPermit {
    class: ClassKey,
    app_hash: u64,
}

#[derive(Default)]
struct AppChecks {
    /// In the order in which they became due.
    due: VecDeque<CheckState>,
    running_count: usize,
    /// The queue's `sequence` when it last started a check.
    started_sequence: u64,
}

#[derive(Default)]
struct Class {
    apps: HashMap<u64, AppChecks>,
    /// The `running_count`, `started_sequence` and hash of each app with due checks.
    due_apps: BTreeSet<(usize, u64, u64)>,
    running_count: usize,
    /// The queue's `sequence` when it last started a check.
    started_sequence: u64,
}

impl Class {
    /// Returns the hash of the next app, unless that runs as many checks as the class may still start.
    fn find_next_app(&self, free_count: usize, max_running_count: usize) -> Option<u64> {
        let &(running_count, _, app_hash) = self.due_apps.first()?;
        let reserved_starts = if running_count > 0 { (max_running_count / IDLE_APP_RESERVE_DIVISOR).max(1) } else { 0 };
        // A start lowers that allowance by `MAX_RUNNING_PER_FREE + 1`.
        let reserved_count = reserved_starts * (MAX_RUNNING_PER_FREE + 1);
        (self.running_count + running_count.max(reserved_count) < MAX_RUNNING_PER_FREE * free_count).then_some(app_hash)
    }

    fn update_app<T>(&mut self, app_hash: u64, update: impl FnOnce(&mut AppChecks) -> T) -> T {
        // An app that becomes due goes behind those that are waiting.
        let create_app = || AppChecks { started_sequence: self.started_sequence, ..AppChecks::default() };
        let app = self.apps.entry(app_hash).or_insert_with(create_app);
        self.due_apps.remove(&(app.running_count, app.started_sequence, app_hash));
        let output = update(app);
        if !app.due.is_empty() {
            self.due_apps.insert((app.running_count, app.started_sequence, app_hash));
        } else if app.running_count == 0 {
            self.apps.remove(&app_hash);
        }
        output
    }
}

pub(super) struct ReadyQueue {
    classes: BTreeMap<ClassKey, Class>,
    max_running_count: usize,
    free_count: usize,
    /// Counts the started checks.
    sequence: u64,
    first_check_time: Instant,
}

impl ReadyQueue {
    pub(super) fn new(max_running_count: usize) -> Self {
        Self {
            classes: BTreeMap::new(),
            max_running_count,
            free_count: max_running_count,
            sequence: 0,
            first_check_time: Instant::now(),
        }
    }

    pub(super) fn push_check(&mut self, check: CheckState) {
        let Some(task) = check.task.upgrade() else { return };
        let key = ClassKey { is_first: !check.has_run, timeout: get_timeout(&task) };
        self.classes.entry(key).or_default().update_app(task.app_hash, |app| app.due.push_back(check));
    }

    /// Waits until a check may run, and removes it. [`Self::finish_check`] must follow. A cancelled call loses none.
    pub(super) async fn start_check(&mut self) -> (CheckPermit, CheckState) {
        loop {
            let next_class = (self.classes.iter_mut())
                .filter_map(|(key, class)| {
                    Some((key, class.find_next_app(self.free_count, self.max_running_count)?, class))
                })
                .min_by_key(|(key, _, class)| {
                    (key.is_first && Instant::now() < self.first_check_time, class.started_sequence)
                });
            let Some((&key, app_hash, class)) = next_class else { return std::future::pending().await };
            if key.is_first && Instant::now() < self.first_check_time {
                sleep_until(self.first_check_time).await;
            }
            let check = class.update_app(app_hash, |app| app.due.pop_front());
            let Some(check) = check.filter(|check| !check.has_ended()) else { continue };
            if key.is_first {
                self.first_check_time = self.first_check_time.max(Instant::now() - MAX_SPACING_CREDIT) + START_SPACING;
            }
            self.sequence += 1;
            self.free_count -= 1;
            (class.running_count, class.started_sequence) = (class.running_count + 1, self.sequence);
            class.update_app(app_hash, |app| {
                (app.running_count, app.started_sequence) = (app.running_count + 1, self.sequence)
            });
            return (CheckPermit { class: key, app_hash }, check);
        }
    }

    pub(super) fn finish_check(&mut self, permit: CheckPermit) {
        self.free_count += 1;
        let class = self.classes.entry(permit.class).or_default();
        class.running_count -= 1;
        class.update_app(permit.app_hash, |app| app.running_count -= 1);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures_util::FutureExt;
    use zroute_proto::CheckTask;

    use super::*;
    use crate::health::damping::Damper;

    /// Pushes `count` checks named `id`, which end when the returned task is dropped.
    fn push_checks(
        queue: &mut ReadyQueue,
        id: &str,
        count: usize,
        (app_hash, seconds, has_run): (u64, u64, bool),
    ) -> Arc<CheckTask> {
        let (address, interval) = (([127, 0, 0, 1], 80).into(), Duration::from_secs(seconds));
        let task =
            Arc::new(CheckTask { generation: 1, app_hash, address, http_path: None, interval, initial_failure: None });
        for _ in 0..count {
            queue.push_check(CheckState {
                id: id.into(),
                task: Arc::downgrade(&task),
                damper: Damper::new(None),
                has_run,
            });
        }
        task
    }

    #[tokio::test]
    async fn hanging_checks_leave_connections_to_other_intervals_and_other_apps() {
        for app_count in [1, 2, 40] {
            let mut queue = ReadyQueue::new(100);
            let _hanging =
                Vec::from_iter((0..app_count).map(|app| push_checks(&mut queue, "hanging", 1000, (app, 20, true))));
            let started_count = std::iter::from_fn(|| queue.start_check().now_or_never()).count();
            assert!((75..90).contains(&started_count), "{app_count} apps run {started_count} checks");
            for (id, app_hash, seconds) in [("other", app_count, 20), ("frequent", 0, 1)] {
                let _task = push_checks(&mut queue, id, 1, (app_hash, seconds, true));
                assert_eq!(&*queue.start_check().now_or_never().unwrap().1.id, id);
            }
        }
    }

    #[tokio::test]
    async fn each_of_250_apps_that_hang_in_turn_gets_a_connection() {
        let mut queue = ReadyQueue::new(4096);
        for app_hash in 0..250 {
            let _task = push_checks(&mut queue, "hanging", 4000 / (app_hash as usize + 1), (app_hash, 20, true));
            assert_ne!(std::iter::from_fn(|| queue.start_check().now_or_never()).count(), 0, "app {app_hash}");
        }
    }

    #[tokio::test]
    async fn first_check_waits_neither_for_ended_checks_nor_for_all_of_another_app() {
        let mut queue = ReadyQueue::new(100);
        drop(push_checks(&mut queue, "deleted", 100_000, (1, 1, false)));
        let _bulk = push_checks(&mut queue, "bulk", 1000, (1, 1, false));
        assert_eq!(&*queue.start_check().now_or_never().unwrap().1.id, "bulk");
        let _other = push_checks(&mut queue, "other", 1, (2, 1, false));
        assert_eq!(&*queue.start_check().await.1.id, "other");
    }
}
