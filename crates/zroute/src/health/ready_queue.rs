//! Chooses which due check runs next, so that neither hanging checks nor a bulk write delay those of other rows.
//!
//! Checks with the same timeout form a class, and first checks have classes of their own. No class takes all free connections,
//! and within a class the apps take turns.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::get_timeout;
use super::schedule::CheckState;

/// A class starts no check while it runs this many times as many as there are free connections.
const MAX_RUNNING_PER_FREE: usize = 3;
/// The time between two first checks, so that a bulk write or a restart causes no burst of connections.
const START_SPACING: Duration = Duration::from_micros(250);
/// How much of a late wakeup first checks make up for. Timers are coarser than [`START_SPACING`].
const MAX_SPACING_CREDIT: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ClassKey {
    is_first: bool,
    timeout: Duration,
}

#[derive(Default)]
struct Class {
    /// By the hash of their app, and then in the order in which they became due.
    checks: BTreeMap<(u64, u64), CheckState>,
    last_app_hash: u64,
    running_count: usize,
    /// The queue's `sequence` when it last started a check.
    started_sequence: u64,
}

impl Class {
    fn pop_check(&mut self) -> Option<CheckState> {
        let later_apps = self.checks.range((Excluded((self.last_app_hash, u64::MAX)), Unbounded));
        let key = *later_apps.chain(&self.checks).next()?.0;
        self.last_app_hash = key.0;
        self.checks.remove(&key)
    }
}

pub(super) struct ReadyQueue {
    classes: BTreeMap<ClassKey, Class>,
    free_count: usize,
    /// Counts the pushed and the started checks.
    sequence: u64,
    first_check_time: Instant,
}

impl ReadyQueue {
    pub(super) fn new(max_running_count: usize) -> Self {
        Self { classes: BTreeMap::new(), free_count: max_running_count, sequence: 0, first_check_time: Instant::now() }
    }

    pub(super) fn push_check(&mut self, check: CheckState) {
        let Some(task) = check.task.upgrade() else { return };
        let key = ClassKey { is_first: !check.has_run, timeout: get_timeout(&task) };
        self.sequence += 1;
        self.classes.entry(key).or_default().checks.insert((task.app_hash, self.sequence), check);
    }

    /// Waits until a check may run, and removes it. [`Self::finish_check`] must follow. A cancelled call loses none.
    pub(super) async fn start_check(&mut self) -> (ClassKey, CheckState) {
        loop {
            let max_running_count = MAX_RUNNING_PER_FREE * self.free_count;
            let next_class = (self.classes.iter_mut())
                .filter(|(_, class)| !class.checks.is_empty() && class.running_count < max_running_count)
                .min_by_key(|(key, class)| {
                    (key.is_first && Instant::now() < self.first_check_time, class.started_sequence)
                });
            let Some((&key, class)) = next_class else { return std::future::pending().await };
            if key.is_first && Instant::now() < self.first_check_time {
                sleep_until(self.first_check_time).await;
            }
            let Some(check) = class.pop_check().filter(|check| !check.has_ended()) else { continue };
            if key.is_first {
                self.first_check_time = self.first_check_time.max(Instant::now() - MAX_SPACING_CREDIT) + START_SPACING;
            }
            self.sequence += 1;
            self.free_count -= 1;
            (class.running_count, class.started_sequence) = (class.running_count + 1, self.sequence);
            return (key, check);
        }
    }

    pub(super) fn finish_check(&mut self, key: ClassKey) {
        self.free_count += 1;
        self.classes.entry(key).and_modify(|class| class.running_count -= 1);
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
    async fn hanging_checks_leave_connections_to_other_intervals_and_the_next_one_to_another_app() {
        let mut queue = ReadyQueue::new(100);
        let _hanging = push_checks(&mut queue, "hanging", 1000, (1, 20, true));
        let started = Vec::from_iter(std::iter::from_fn(|| queue.start_check().now_or_never()));
        assert_eq!(started.len(), 75);
        let _frequent = push_checks(&mut queue, "frequent", 1, (1, 1, true));
        assert_eq!(&*queue.start_check().now_or_never().unwrap().1.id, "frequent");

        let _other = push_checks(&mut queue, "other", 1, (2, 20, true));
        queue.finish_check(started[0].0);
        assert_eq!(&*queue.start_check().now_or_never().unwrap().1.id, "other");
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
