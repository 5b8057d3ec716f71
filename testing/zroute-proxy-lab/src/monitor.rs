//! Sends requests through one client continuously, and judges where they went.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, Receiver};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::clients::Probe;

const PROBE_INTERVAL: Duration = Duration::from_millis(5);

/// A client has settled after this long without a wrong answer. It exceeds the longest polling interval.
const SETTLE_DURATION: Duration = Duration::from_millis(2500);

/// The probe thread blocks when this many samples are unread.
const MAX_QUEUED_SAMPLES: usize = 100_000;

struct Sample {
    start_time: Instant,
    instances: Result<Vec<String>, String>,
}

pub(crate) struct Monitor {
    running: Option<(Receiver<Sample>, JoinHandle<()>)>,
}

impl Monitor {
    pub(crate) fn start(mut probe: Probe) -> Self {
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_SAMPLES);
        let mut take_sample =
            move || Sample { start_time: Instant::now(), instances: probe().map_err(|error| format!("{error:#}")) };
        let thread = thread::spawn(move || {
            while sender.send(take_sample()).is_ok() {
                thread::sleep(PROBE_INTERVAL);
            }
        });
        Self { running: Some((receiver, thread)) }
    }

    /// Passes the new samples to `transition`.
    pub(crate) fn drain_samples(&self, transition: &mut Transition) {
        self.running
            .iter()
            .flat_map(|(receiver, _)| receiver.try_iter())
            .for_each(|sample| transition.add_sample(sample));
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        if let Some((receiver, thread)) = self.running.take() {
            drop(receiver);
            let _ = thread.join();
        }
    }
}

/// One client's move to the instances that the table has shown since `table_time`.
pub(crate) struct Transition {
    expected_instances: &'static [&'static str],
    table_time: Instant,
    last_sample_time: Instant,
    /// The instances reached since the last wrong answer.
    reached_instances: BTreeSet<String>,
    /// The time from `table_time` to the start of the last request with a wrong answer, and that answer.
    pub(crate) last_wrong_answer: Option<(Duration, String)>,
    /// Requests that reached no instance although the app should have one.
    pub(crate) failure_count: usize,
}

impl Transition {
    pub(crate) fn new(expected_instances: &'static [&'static str], table_time: Instant) -> Self {
        let reached_instances = BTreeSet::new();
        Self {
            expected_instances,
            table_time,
            last_sample_time: table_time,
            reached_instances,
            last_wrong_answer: None,
            failure_count: 0,
        }
    }

    pub(crate) fn get_delay(&self) -> Duration {
        self.last_wrong_answer.as_ref().map_or(Duration::ZERO, |(delay, _)| *delay)
    }

    /// Whether requests have reached every expected instance and nothing else for [`SETTLE_DURATION`].
    pub(crate) fn is_settled(&self) -> bool {
        self.reached_instances.len() == self.expected_instances.len()
            && self.last_sample_time >= self.table_time + self.get_delay() + SETTLE_DURATION
    }

    fn add_sample(&mut self, Sample { start_time, instances }: Sample) {
        let has_failed = !instances.as_ref().is_ok_and(|names| !names.is_empty() || self.expected_instances.is_empty());
        self.failure_count += usize::from(has_failed);
        let Some(delay) = start_time.checked_duration_since(self.table_time) else { return };
        self.last_sample_time = start_time;
        match instances {
            Ok(names) if !has_failed && names.iter().all(|name| self.expected_instances.contains(&name.as_str())) => {
                self.reached_instances.extend(names);
            }
            answer => {
                self.reached_instances.clear();
                self.last_wrong_answer = Some((delay, format!("{answer:?}")));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_settles_only_after_it_has_used_all_expected_instances_and_no_other() {
        let table_time = Instant::now();
        let mut transition = Transition::new(&["a", "b"], table_time);
        let mut add_sample = |seconds, names: &[&str]| {
            let instances = Ok(names.iter().map(ToString::to_string).collect());
            transition.add_sample(Sample { start_time: table_time + Duration::from_secs(seconds), instances });
            (transition.is_settled(), transition.get_delay().as_secs())
        };
        assert_eq!(add_sample(1, &["a", "b"]), (false, 0));
        assert_eq!(add_sample(3, &["stopped"]), (false, 3));
        assert_eq!(add_sample(4, &[]), (false, 4));
        assert_eq!(add_sample(8, &["a"]), (false, 4));
        assert_eq!(add_sample(9, &["b"]), (true, 4));
    }
}
