//! Where the time goes: when the nodes finished each event, and what they and their hosts did until then.

use std::ops::Range;

use serde::Serialize;

use super::Run;
use super::faults::convert_delay_to_seconds;
use super::propagation::{NEVER, Propagation, PropagationAnalysis};
use crate::activity::{ActivitySample, HostTimes, ThreadTimes, compute_share};
use crate::history::WriteClass;
use crate::plan::phase::Kind;
use crate::time::Micros;

/// Shares in percent. The first four are of the `protocol` thread's time and sum to 100; the others are of its host's cores.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct TimeShares {
    pub(crate) computing: f64,
    /// System calls, which send and receive, and page faults.
    pub(crate) kernel: f64,
    pub(crate) waiting_for_core: f64,
    /// Asleep until a packet or a timer, or not yet started. The thread never waits for the disk.
    pub(crate) waiting_for_input: f64,
    pub(crate) host_busy: f64,
    pub(crate) host_agents: f64,
    pub(crate) host_lab: f64,
    pub(crate) host_steal: f64,
    pub(crate) host_disk_wait: f64,
}

/// Infinite values are `null` in JSON.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct CompletionFigures {
    pub(crate) label: String,
    pub(crate) node_count: usize,
    pub(crate) half_seconds: f64,
    pub(crate) p90_seconds: f64,
    pub(crate) last_seconds: f64,
    /// The mean of the first 90% of the nodes, each until it had finished.
    pub(crate) majority: TimeShares,
    /// The same for the last 1%.
    pub(crate) tail: TimeShares,
    pub(crate) tail_host_count: usize,
    pub(crate) last_node: String,
}

/// One node's part in an event.
struct Completion {
    node: usize,
    duration: Micros,
    /// The time whose activity explains `duration`, on host 0's clock.
    time: Range<Micros>,
}

impl Completion {
    fn create(node: usize, time: Range<Micros>) -> Self {
        Self { node, duration: time.end - time.start, time }
    }
}

pub(super) fn summarize_completions(
    run: &Run,
    analysis: &PropagationAnalysis<'_>,
    propagation: &[Propagation],
) -> Vec<CompletionFigures> {
    let schedule = &run.experiment.schedule;
    let mut events = vec![("cold start: ready".to_owned(), list_cold_starts(run))];
    for (index, window) in schedule.windows.iter().enumerate() {
        let (phase, mut add_event) = (&schedule.phases[window.phase], |name: &str, nodes| {
            events.push((format!("{}: {name}", window.label), nodes))
        });
        for group in propagation.iter().filter(|group| group.window == index) {
            let (delays, start) = (group.node_p99_delays.iter(), group.first_commit);
            match group.class {
                WriteClass::Ordinary => add_event(
                    "each node's p99",
                    delays.map(|&(node, duration)| Completion { node, duration, time: window.time.clone() }).collect(),
                ),
                WriteClass::Bulk => add_event(
                    "the bulk change",
                    delays.map(|&(node, delay)| Completion::create(node, start..start + delay)).collect(),
                ),
                _ => {}
            }
        }
        if window.time.start != phase.active.start {
            continue;
        }
        add_event("ready", list_restarts(run, window.phase));
        let list_catch_ups = |period: &Range<Micros>| {
            let times = analysis.list_catch_up_times(period).into_iter();
            times.map(|(node, time)| Completion::create(node, period.end..time.max(period.end))).collect::<Vec<_>>()
        };
        if let Some(cut) = schedule.faults.iter().find(|fault| fault.phase == window.phase && fault.kind == Kind::Cut) {
            let (inside, outside) = list_catch_ups(&cut.time).into_iter().partition(|entry| cut.contains(entry.node));
            add_event("healed inside", inside);
            add_event("healed outside", outside);
        } else if phase.phase.kind.may_overload() {
            add_event("drained", list_catch_ups(&phase.active));
        }
    }
    events.into_iter().filter_map(|(label, nodes)| summarize_event(run, label, nodes)).collect()
}

fn list_cold_starts(run: &Run) -> Vec<Completion> {
    let by_host = run.histories.iter().flat_map(|history| {
        let launch = run.clocks.correct_time(history.host, history.launch);
        let nodes = run.experiment.list_host_nodes(history.host).into_iter().zip(&history.first_ready_delays);
        nodes.map(move |(node, delay)| Completion::create(node, launch..launch + delay))
    });
    by_host.collect()
}

fn list_restarts(run: &Run, phase: usize) -> Vec<Completion> {
    let by_host = run.histories.iter().flat_map(|history| {
        let correct_time = |time| run.clocks.correct_time(history.host, time);
        let records =
            history.processes.iter().filter(move |record| run.experiment.schedule.faults[record.fault].phase == phase);
        records.map(move |record| {
            Completion::create(record.node, correct_time(record.started)..record.ready.map_or(NEVER, correct_time))
        })
    });
    by_host.collect()
}

fn summarize_event(run: &Run, label: String, mut nodes: Vec<Completion>) -> Option<CompletionFigures> {
    nodes.sort_by_key(|entry| entry.duration);
    let last = nodes.last()?;
    let get_count = |percent: usize| (nodes.len() * percent).div_ceil(100);
    let get_seconds = |percent| convert_delay_to_seconds(nodes[get_count(percent) - 1].duration);
    let tail = &nodes[nodes.len() - get_count(1)..];
    let tail_hosts = tail.iter().map(|entry| run.experiment.placements[entry.node].host);
    Some(CompletionFigures {
        label,
        node_count: nodes.len(),
        half_seconds: get_seconds(50),
        p90_seconds: get_seconds(90),
        last_seconds: get_seconds(100),
        majority: compute_mean_shares(run, &nodes[..get_count(90)]),
        tail: compute_mean_shares(run, tail),
        tail_host_count: tail_hosts.collect::<std::collections::BTreeSet<_>>().len(),
        last_node: format!(
            "{} on host {}",
            run.experiment.get_node_name(last.node),
            run.experiment.placements[last.node].host
        ),
    })
}

fn compute_mean_shares(run: &Run, nodes: &[Completion]) -> TimeShares {
    let (mut mean, weight) = (TimeShares::default(), 100.0 / nodes.len() as f64);
    for entry in nodes {
        let history = &run.histories[run.experiment.placements[entry.node].host];
        let offset = run.experiment.list_host_nodes(history.host).partition_point(|&node| node < entry.node);
        let clock_offset = run.clocks.correct_time(history.host, entry.time.start) - entry.time.start;
        let time = entry.time.start - clock_offset..entry.time.end - clock_offset;
        let get_percent =
            |select: &dyn Fn(&ActivitySample) -> u32| compute_share(&history.activity, &time, select) * weight;
        let get_thread_percent =
            |select: fn(ThreadTimes) -> u32| get_percent(&|sample| select(sample.protocol_threads[offset]));
        let get_host_percent = |select: fn(HostTimes) -> u32| {
            get_percent(&|sample| select(sample.host)) / history.usage.core_count.max(1) as f64
        };
        let (running, kernel) = (get_thread_percent(|times| times.running), get_thread_percent(|times| times.kernel));
        mean.computing += running - kernel;
        mean.kernel += kernel;
        mean.waiting_for_core += get_thread_percent(|times| times.runnable);
        mean.host_busy += get_host_percent(|times| times.busy);
        mean.host_agents += get_host_percent(|times| times.agents);
        mean.host_lab += get_host_percent(|times| times.lab);
        mean.host_steal += get_host_percent(|times| times.steal);
        mean.host_disk_wait += get_host_percent(|times| times.disk_wait);
    }
    mean.waiting_for_input = (100.0 - mean.computing - mean.kernel - mean.waiting_for_core).max(0.0);
    mean
}
