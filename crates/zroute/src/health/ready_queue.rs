//! Chooses which due check runs next, so that neither hanging checks nor a bulk write delay those of other rows.
//!
//! Checks with the same timeout form a class, and first checks have classes of their own. Classes get equal shares of the
//! connections, and so do the apps of a class. What one does not use goes to the others. When none is free, a check below its share
//! preempts the latest check of the largest holder, so the earlier ones of that still finish.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::schedule::CheckState;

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
    sequence: u64,
}

#[derive(Default)]
struct AppChecks {
    /// In the order in which they became due.
    due: VecDeque<CheckState>,
    /// By the queue's `sequence` at their start. Dropping a sender preempts its check.
    running: BTreeMap<u64, oneshot::Sender<()>>,
    /// The queue's `sequence` when it last started a check.
    started_sequence: u64,
}

#[derive(Default)]
struct Class {
    apps: HashMap<u64, AppChecks>,
    /// The number of running checks, `started_sequence` and hash of each app with due checks.
    due_apps: BTreeSet<(usize, u64, u64)>,
    /// The same of each app with running checks.
    running_apps: BTreeSet<(usize, u64, u64)>,
    running_count: usize,
    /// The queue's `sequence` when it last started a check.
    started_sequence: u64,
}

impl Class {
    fn update_app<T>(&mut self, app_hash: u64, update: impl FnOnce(&mut AppChecks) -> T) -> T {
        // An app that becomes due goes behind those that are waiting.
        let create_app = || AppChecks { started_sequence: self.started_sequence, ..AppChecks::default() };
        let app = self.apps.entry(app_hash).or_insert_with(create_app);
        let get_rank = |app: &AppChecks| (app.running.len(), app.started_sequence, app_hash);
        self.due_apps.remove(&get_rank(app));
        self.running_apps.remove(&get_rank(app));
        self.running_count -= app.running.len();
        let output = update(app);
        self.running_count += app.running.len();
        self.due_apps.extend((!app.due.is_empty()).then(|| get_rank(app)));
        self.running_apps.extend((!app.running.is_empty()).then(|| get_rank(app)));
        if app.due.is_empty() && app.running.is_empty() {
            self.apps.remove(&app_hash);
        }
        output
    }
}

pub(super) struct ReadyQueue {
    classes: BTreeMap<ClassKey, Class>,
    free_count: usize,
    /// Counts the started checks.
    sequence: u64,
    first_check_time: Instant,
}

impl ReadyQueue {
    pub(super) fn new(max_running_count: usize) -> Self {
        Self { classes: BTreeMap::new(), free_count: max_running_count, sequence: 0, first_check_time: Instant::now() }
    }

    pub(super) fn push_check(&mut self, check: CheckState) {
        self.insert_check(check, VecDeque::push_back);
    }

    /// Makes `check` the next one of its app, so that preemptions cannot keep it from finishing.
    pub(super) fn push_preempted_check(&mut self, check: CheckState) {
        self.insert_check(check, VecDeque::push_front);
    }

    fn insert_check(&mut self, check: CheckState, push: fn(&mut VecDeque<CheckState>, CheckState)) {
        let Some(task) = check.task.upgrade() else { return };
        let key = ClassKey { is_first: !check.has_run && !task.is_resumed, timeout: task.get_timeout() };
        self.classes.entry(key).or_default().update_app(task.app_hash, |app| push(&mut app.due, check));
    }

    /// Returns the running check that the next one of the class `key` may preempt.
    fn find_preemptible_check(&self, key: ClassKey) -> Option<CheckPermit> {
        let class = &self.classes[&key];
        let (&largest_key, largest_class) = self.classes.iter().max_by_key(|(_, class)| class.running_count)?;
        let victim_key = if largest_class.running_count > class.running_count + 1 {
            largest_key
        } else {
            (class.running_apps.last()?.0 > class.due_apps.first()?.0 + 1).then_some(key)?
        };
        let victim_class = &self.classes[&victim_key];
        let &(_, _, app_hash) = victim_class.running_apps.last()?;
        let (&sequence, _) = victim_class.apps[&app_hash].running.last_key_value()?;
        Some(CheckPermit { class: victim_key, app_hash, sequence })
    }

    /// Waits until a check may run, and removes it. [`Self::finish_check`] must follow. A cancelled call loses none.
    ///
    /// Once the returned receiver completes, the check must close its connection and go to [`Self::push_preempted_check`].
    pub(super) async fn start_check(&mut self) -> (CheckPermit, CheckState, oneshot::Receiver<()>) {
        loop {
            let next = (self.classes.iter())
                .filter_map(|(&key, class)| {
                    let &(_, _, app_hash) = class.due_apps.first()?;
                    let preempted = if self.free_count > 0 { None } else { Some(self.find_preemptible_check(key)?) };
                    let is_early = key.is_first && Instant::now() < self.first_check_time;
                    Some(((is_early, class.running_count, class.started_sequence), key, app_hash, preempted))
                })
                .min_by_key(|(rank, ..)| *rank);
            let Some(((is_early, ..), key, app_hash, preempted)) = next else { return std::future::pending().await };
            if is_early {
                sleep_until(self.first_check_time).await;
            }
            let check = self.classes.entry(key).or_default().update_app(app_hash, |app| app.due.pop_front());
            let Some(check) = check.filter(|check| !check.has_ended()) else { continue };
            if key.is_first {
                self.first_check_time = self.first_check_time.max(Instant::now() - MAX_SPACING_CREDIT) + START_SPACING;
            }
            preempted.into_iter().for_each(|permit| self.finish_check(permit));
            self.sequence += 1;
            self.free_count -= 1;
            let (class, sequence) = (self.classes.entry(key).or_default(), self.sequence);
            let (sender, preemption) = oneshot::channel();
            class.started_sequence = sequence;
            class.update_app(app_hash, |app| {
                app.started_sequence = sequence;
                app.running.insert(sequence, sender);
            });
            return (CheckPermit { class: key, app_hash, sequence }, check, preemption);
        }
    }

    /// Frees the connection of `permit`, unless its preemption has done so.
    pub(super) fn finish_check(&mut self, permit: CheckPermit) {
        let class = self.classes.entry(permit.class).or_default();
        let sender = class.update_app(permit.app_hash, |app| app.running.remove(&permit.sequence));
        self.free_count += usize::from(sender.is_some());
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
        let task = Arc::new(CheckTask {
            generation: 1,
            app_hash,
            address,
            http_path: None,
            interval,
            initial_failure: None,
            is_resumed: false,
        });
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
            assert_eq!(started_count, 100, "{app_count} apps");
            for (id, app_hash, seconds) in [("other", app_count, 20), ("frequent", 0, 1)] {
                let _task = push_checks(&mut queue, id, 1, (app_hash, seconds, true));
                assert_eq!(&*queue.start_check().now_or_never().unwrap().1.id, id);
            }
        }
    }

    #[tokio::test]
    async fn app_gets_its_share_by_preempting_the_latest_checks_of_larger_holders() {
        for seconds in [1, 20] {
            let (mut queue, mut started) = (ReadyQueue::new(120), Vec::new());
            let _tasks = [("first", 0, 20), ("second", 1, 18), ("web", 2, seconds)].map(|(id, app_hash, seconds)| {
                let task = push_checks(&mut queue, id, 1000, (app_hash, seconds, true));
                started.extend(std::iter::from_fn(|| queue.start_check().now_or_never()));
                task
            });
            let mut running_ids = Vec::new();
            for (index, (permit, check, mut preemption)) in started.into_iter().enumerate() {
                if preemption.try_recv() == Err(oneshot::error::TryRecvError::Empty) {
                    running_ids.push(check.id);
                } else {
                    assert!(index >= 30, "the early check {index} is preempted");
                    queue.finish_check(permit);
                }
            }
            assert_eq!((running_ids.len(), queue.free_count), (120, 0));
            let web_count = running_ids.iter().filter(|id| &***id == "web").count();
            assert_eq!(web_count, if seconds == 1 { 40 } else { 30 });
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
