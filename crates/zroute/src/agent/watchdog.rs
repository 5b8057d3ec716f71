//! Detects a loop that hangs.
//!
//! Elapsed time proves nothing, because the process may have been stopped or starved. A loop hangs only if, without
//! completing an iteration, its thread was seen sleeping or has used CPU time for the whole timeout.

use std::sync::Arc;
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering};
use std::time::Duration;

use tokio::runtime::Runtime;

/// The time between two calls of [`Watchdog::check_progress`]. Every watched loop must iterate more often.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The progress of one loop.
#[derive(Default)]
pub(crate) struct Heartbeat {
    iteration_count: AtomicU64,
    thread_id: AtomicI32,
}

impl Heartbeat {
    /// Records that the calling thread runs the loop.
    pub(crate) fn register_thread(&self) {
        self.thread_id.store(rustix::thread::gettid().as_raw_pid(), Ordering::Relaxed);
    }

    pub(crate) fn record_iteration(&self) {
        self.iteration_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Records an iteration once a worker of `runtime` can run a task. A parked one can, so it is not woken to prove it.
    pub(crate) fn probe_runtime(self: &Arc<Self>, runtime: &Runtime) {
        let metrics = runtime.metrics();
        let is_parked = |worker| metrics.worker_park_unpark_count(worker) % 2 == 1;
        if self.thread_id.load(Ordering::Relaxed) != 0 && (0..metrics.num_workers()).any(is_parked) {
            return self.record_iteration();
        }
        let heartbeat = self.clone();
        runtime.spawn(async move {
            heartbeat.register_thread();
            heartbeat.record_iteration();
        });
    }
}

/// The kernel's view of a thread.
#[derive(Clone, Copy)]
struct ThreadSample {
    /// In an interruptible sleep, as on a lock. Waiting for a CPU or for the disk is a different state.
    is_sleeping: bool,
    cpu_time: Duration,
}

fn sample_thread(thread_id: i32) -> Option<ThreadSample> {
    let stat = std::fs::read_to_string(format!("/proc/self/task/{thread_id}/stat")).ok()?;
    // See proc_pid_stat(5): the state follows the parenthesized name, and utime and stime are 11 and 12 fields later.
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let clock_ticks = fields.get(11)?.parse::<u64>().ok()? + fields.get(12)?.parse::<u64>().ok()?;
    let cpu_time = Duration::from_millis(clock_ticks * 1000 / rustix::param::clock_ticks_per_second());
    Some(ThreadSample { is_sleeping: fields[0] == "S", cpu_time })
}

/// The result of one check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    Advanced,
    Delayed,
    Hung,
}

/// Watches one loop.
pub(crate) struct Watchdog {
    heartbeat: Arc<Heartbeat>,
    timeout: Duration,
    iteration_count: u64,
    previous_sample: Option<ThreadSample>,
    hang_duration: Duration,
}

impl Watchdog {
    pub(crate) fn new(heartbeat: Arc<Heartbeat>, timeout: Duration) -> Self {
        Self { heartbeat, timeout, iteration_count: 0, previous_sample: None, hang_duration: Duration::ZERO }
    }

    pub(crate) fn check_progress(&mut self) -> Progress {
        let iteration_count = self.heartbeat.iteration_count.load(Ordering::Relaxed);
        if std::mem::replace(&mut self.iteration_count, iteration_count) != iteration_count {
            (self.previous_sample, self.hang_duration) = (None, Duration::ZERO);
            return Progress::Advanced;
        }
        sample_thread(self.heartbeat.thread_id.load(Ordering::Relaxed))
            .map_or(Progress::Delayed, |sample| self.add_sample(sample))
    }

    fn add_sample(&mut self, sample: ThreadSample) -> Progress {
        self.hang_duration += match self.previous_sample.replace(sample) {
            Some(previous) if previous.is_sleeping && sample.is_sleeping => CHECK_INTERVAL,
            Some(previous) => sample.cpu_time.saturating_sub(previous.cpu_time),
            None => Duration::ZERO,
        };
        if self.hang_duration >= self.timeout { Progress::Hung } else { Progress::Delayed }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use super::*;

    /// Runs `wait` on a watched thread until the watchdog reports a hang.
    fn assert_hang_is_detected(timeout: Duration, wait: fn()) {
        let (heartbeat, is_done) = (Arc::new(Heartbeat::default()), AtomicBool::new(false));
        let mut watchdog = Watchdog::new(heartbeat.clone(), timeout);
        std::thread::scope(|scope| {
            let hung_thread = scope.spawn(|| {
                heartbeat.register_thread();
                while !is_done.load(Ordering::Relaxed) {
                    wait();
                }
            });
            let is_detected = (0..6000).any(|_| {
                std::thread::sleep(Duration::from_millis(10));
                watchdog.check_progress() == Progress::Hung
            });
            is_done.store(true, Ordering::Relaxed);
            hung_thread.thread().unpark();
            assert!(is_detected);
        });
        heartbeat.record_iteration();
        assert_eq!(watchdog.check_progress(), Progress::Advanced);
    }

    #[test]
    fn blocked_thread_is_hung() {
        assert_hang_is_detected(3 * CHECK_INTERVAL, std::thread::park);
    }

    #[test]
    fn spinning_thread_is_hung() {
        assert_hang_is_detected(Duration::from_millis(100), std::hint::spin_loop);
    }

    #[test]
    fn probe_detects_a_blocked_worker_and_does_not_wake_a_parked_one() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).build().unwrap();
        let heartbeat = Arc::<Heartbeat>::default();
        let get_iteration_count = || heartbeat.iteration_count.load(Ordering::Relaxed);
        let get_park_count = || runtime.metrics().worker_park_unpark_count(0);
        heartbeat.probe_runtime(&runtime);
        while get_iteration_count() == 0 || get_park_count() % 2 == 0 {
            std::thread::yield_now();
        }
        heartbeat.probe_runtime(&runtime);
        assert_eq!((get_iteration_count(), runtime.metrics().num_alive_tasks()), (2, 0));

        let barrier = Arc::new(std::sync::Barrier::new(2));
        let worker_barrier = barrier.clone();
        runtime.spawn(async move { (0..2).for_each(|_| _ = worker_barrier.wait()) });
        barrier.wait();
        heartbeat.probe_runtime(&runtime);
        let blocked_count = get_iteration_count();
        barrier.wait();
        assert_eq!(blocked_count, 2);
    }

    #[test]
    fn thread_that_waits_for_a_cpu_or_the_disk_is_not_hung() {
        let mut watchdog = Watchdog::new(Arc::default(), 3 * CHECK_INTERVAL);
        for index in 0..1000 {
            let sample = ThreadSample { is_sleeping: false, cpu_time: Duration::from_millis(index) };
            assert_eq!(watchdog.add_sample(sample), Progress::Delayed);
        }
    }
}
