//! Propagation times, from the writes and the arrivals of all hosts.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::{Run, select_quantile};
use crate::arrivals::{Arrivals, get_sample_range};
use crate::history::{WriteClass, WriteRecord};
use crate::plan::phase::Kind;
use crate::plan::schedule::{CLOCK_MARGIN, Fault};
use crate::time::{Micros, SECOND, convert_to_milliseconds};

/// The time of a change that never arrived.
pub(crate) const NEVER: Micros = Micros::MAX / 2;
const NODE_FRACTION: f64 = 0.99;
/// A fault that starts this soon after a commit may catch the change in flight.
const IN_FLIGHT_MARGIN: Micros = SECOND;

/// The propagation of one class of writes in one window. Infinite values are `null` in JSON.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Propagation {
    #[serde(skip)]
    pub(crate) window: usize,
    pub(crate) class: WriteClass,
    pub(crate) sample_count: usize,
    /// From the commit until 99% of the nodes route by the change: quantiles over changes.
    pub(crate) p50_ms: f64,
    pub(crate) p99_ms: f64,
    pub(crate) p100_ms: f64,
    /// `p99_ms` if every node got each change directly.
    pub(crate) floor_ms: f64,
    /// `p99_ms` from the scheduled time of the request.
    pub(crate) p99_from_schedule_ms: f64,
    /// The longest time of any change to any node.
    pub(crate) max_ms: f64,
    pub(crate) slowest: String,
    pub(crate) worst_region: String,
    /// `p99_ms` for the nodes of `worst_region` alone.
    pub(crate) worst_region_p99_ms: f64,
    /// Changes that some node never got.
    pub(crate) missing_count: usize,
    /// Each node that counted, with the 99th percentile of its own delays.
    #[serde(skip)]
    pub(crate) node_p99_delays: Vec<(usize, Micros)>,
    #[serde(skip)]
    pub(crate) first_commit: Micros,
}

/// A write with its times on host 0's clock.
struct Trace {
    owner: usize,
    scheduled: Micros,
    committed: Micros,
    /// By node.
    arrivals: Vec<Micros>,
}

#[derive(Default)]
struct Samples {
    from_commit: Vec<Micros>,
    from_schedule: Vec<Micros>,
    floors: Vec<Micros>,
    by_region: BTreeMap<usize, Vec<Micros>>,
    by_node: Vec<Vec<Micros>>,
    first_commit: Option<Micros>,
    /// The time, owner, node and commit time of the slowest arrival.
    slowest: (Micros, usize, usize, Micros),
    missing_count: usize,
}

pub(super) struct PropagationAnalysis<'a> {
    run: &'a Run,
    /// By host: its nodes and their arrivals.
    hosts: Vec<(Vec<usize>, Arrivals)>,
    /// By node: when it was down, paused, starved or lossy, and not expected to keep up.
    outages: Vec<Vec<Range<Micros>>>,
}

impl<'a> PropagationAnalysis<'a> {
    pub(super) fn new(run: &'a Run) -> Self {
        let (experiment, node_count) = (&run.experiment, run.experiment.placements.len());
        let mut outages = vec![Vec::new(); node_count];
        for fault in &experiment.schedule.faults {
            if matches!(fault.kind, Kind::Pause | Kind::Starve | Kind::NodeLoss) {
                fault
                    .nodes
                    .iter()
                    .for_each(|&node| outages[node].push(fault.time.start..fault.time.end + CLOCK_MARGIN));
            }
        }
        let mut hosts = Vec::new();
        for history in &run.histories {
            let correct_time = |time| run.clocks.correct_time(history.host, time);
            for record in &history.processes {
                outages[record.node].push(correct_time(record.killed)..record.ready.map_or(NEVER, correct_time));
            }
            let nodes = experiment.list_host_nodes(history.host);
            if history.is_missing {
                nodes.iter().for_each(|&node| outages[node].push(-NEVER..NEVER));
            }
            let arrivals = Arrivals::decode_segments(node_count, nodes.len(), &history.arrivals);
            hosts.push((nodes, arrivals));
        }
        Self { run, hosts, outages }
    }

    /// Returns the figures of each window and class that has samples.
    pub(super) fn summarize(&self) -> Vec<Propagation> {
        let mut groups = BTreeMap::<_, Samples>::new();
        let mut bulk_changes = BTreeMap::<_, Trace>::new();
        let schedule = &self.run.experiment.schedule;
        for record in &self.run.writes.records {
            let Some(window) = schedule.find_window(record.scheduled) else { continue };
            let trace = self.build_trace(record);
            if record.class != WriteClass::Bulk {
                self.add_sample(groups.entry((window, record.class)).or_default(), &trace, None);
                if record.is_stop && schedule.phases[schedule.windows[window].phase].phase.kind.may_overload() {
                    self.add_sample(groups.entry((window, WriteClass::Stop)).or_default(), &trace, None);
                }
                if let Some(cut) = self.find_healed_cut(window) {
                    self.add_sample(groups.entry((window, WriteClass::SameSide)).or_default(), &trace, Some(cut));
                }
            } else if let Some(whole) = bulk_changes.get_mut(&window) {
                // A bulk change over many owners lasts from the first commit until all parts have arrived.
                whole.committed = whole.committed.min(trace.committed);
                whole.arrivals.iter_mut().zip(trace.arrivals).for_each(|(time, part)| *time = part.max(*time));
            } else {
                bulk_changes.insert(window, trace);
            }
        }
        for (window, trace) in bulk_changes {
            self.add_sample(groups.entry((window, WriteClass::Bulk)).or_default(), &trace, None);
        }
        let groups = groups.into_iter().filter(|(_, samples)| !samples.from_commit.is_empty());
        groups.map(|((window, class), samples)| self.summarize_group(window, class, samples)).collect()
    }

    /// Returns the time by which every running node had every sampled change that was committed during `cut`,
    /// which is the period of a cut or an overload.
    pub(super) fn find_catch_up_time(&self, cut: &Range<Micros>) -> Option<Micros> {
        self.list_catch_up_times(cut).into_iter().map(|(_, time)| time).max()
    }

    /// Returns that time for each running node.
    pub(super) fn list_catch_up_times(&self, cut: &Range<Micros>) -> Vec<(usize, Micros)> {
        let records = self.run.writes.records.iter();
        let during_cut =
            records.filter(|record| (cut.start - IN_FLIGHT_MARGIN..cut.end).contains(&record.acknowledged));
        let traces = during_cut.map(|record| self.build_trace(record)).filter(|trace| !self.is_owner_faulty(trace));
        let keep_later =
            |first: Vec<_>, second| std::iter::zip(first, second).map(|(a, b)| Micros::max(a, b)).collect();
        let last_arrivals = traces.map(|trace| trace.arrivals).reduce(keep_later).unwrap_or_default();
        last_arrivals
            .into_iter()
            .enumerate()
            .filter(|&(node, _)| !self.has_outage(node, cut.end..cut.end + 1))
            .collect()
    }

    /// Returns the time from which, until `time.end`, the ordinary changes of each second had a p99 of at most
    /// `floor_ratio` times its floor. It is [`NEVER`] if those of the last second had not, and `None` without samples.
    pub(super) fn find_recovery_time(&self, time: &Range<Micros>, floor_ratio: f64) -> Option<Micros> {
        let mut seconds = BTreeMap::<_, Samples>::new();
        let records = self.run.writes.records.iter();
        for record in records.filter(|record| record.class == WriteClass::Ordinary && time.contains(&record.scheduled))
        {
            self.add_sample(seconds.entry(record.scheduled / SECOND).or_default(), &self.build_trace(record), None);
        }
        let last_second = *seconds.last_key_value()?.0;
        let last_slow_second = seconds.into_iter().rev().find_map(|(second, mut samples)| {
            let (p99, floor) = (select_quantile(&mut samples.from_commit, 0.99)?, samples.floors.iter().max()?);
            (p99 as f64 > floor_ratio * *floor as f64).then_some(second)
        });
        Some(
            last_slow_second
                .map_or(time.start, |second| if second == last_second { NEVER } else { (second + 1) * SECOND }),
        )
    }

    fn build_trace(&self, record: &WriteRecord) -> Trace {
        let (experiment, clocks) = (&self.run.experiment, &self.run.clocks);
        let stride = experiment.schedule.get_stride(record.owner);
        let samples = get_sample_range(record.first_version, record.last_version, stride);
        let mut arrivals = vec![NEVER; experiment.placements.len()];
        for (host, (nodes, host_arrivals)) in self.hosts.iter().enumerate() {
            for (&node, time) in nodes.iter().zip(host_arrivals.get_times(record.owner, samples.clone())) {
                arrivals[node] = time.map_or(NEVER, |time| clocks.correct_time(host, time));
            }
        }
        let correct_time = |time| clocks.correct_time(experiment.placements[record.owner].host, time);
        // The earliest evidence of the commit: a peer may apply a large transaction before its owner has.
        let committed = arrivals.iter().copied().fold(correct_time(record.acknowledged), Micros::min);
        Trace { owner: record.owner, scheduled: correct_time(record.scheduled), committed, arrivals }
    }

    fn has_outage(&self, node: usize, time: Range<Micros>) -> bool {
        self.outages[node].iter().any(|outage| has_overlap(outage, &time))
    }

    fn is_owner_faulty(&self, trace: &Trace) -> bool {
        self.has_outage(trace.owner, trace.scheduled..trace.committed + IN_FLIGHT_MARGIN)
    }

    /// Returns the cut whose recovery is `window`.
    fn find_healed_cut(&self, window: usize) -> Option<&Fault> {
        let schedule = &self.run.experiment.schedule;
        schedule
            .faults
            .iter()
            .find(|fault| fault.kind == Kind::Cut && fault.time.end == schedule.windows[window].time.start)
    }

    /// Nodes across `healed_cut` from the owner do not count.
    fn add_sample(&self, samples: &mut Samples, trace: &Trace, healed_cut: Option<&Fault>) {
        if self.is_owner_faulty(trace) {
            return;
        }
        let experiment = &self.run.experiment;
        let in_flight = trace.committed..trace.committed + IN_FLIGHT_MARGIN;
        let mut faults = experiment.schedule.faults.iter();
        let cut = faults.find(|fault| fault.kind == Kind::Cut && has_overlap(&fault.time, &in_flight)).or(healed_cut);
        samples.by_node.resize(trace.arrivals.len(), Vec::new());
        samples.first_commit = Some(samples.first_commit.map_or(trace.committed, |time| time.min(trace.committed)));
        let mut delays = vec![Vec::new(); experiment.node_counts.len()];
        for (node, &arrival) in trace.arrivals.iter().enumerate() {
            if !self.has_outage(node, in_flight.clone()) && !cut.is_some_and(|cut| cut.separates(trace.owner, node)) {
                // A node that fails first counts until then. A kill also loses its last traces, and its successor keeps
                // the rows without tracing them again.
                let outage_starts = self.outages[node].iter().map(|outage| outage.start);
                let arrival = outage_starts.filter(|&start| start > trace.committed).fold(arrival, Micros::min);
                let delay = if arrival == NEVER { NEVER } else { arrival - trace.committed };
                delays[experiment.placements[node].region].push(delay);
                samples.by_node[node].push(delay);
                samples.slowest = samples.slowest.max((delay, trace.owner, node, trace.committed));
            }
        }
        let mut all_delays = delays.concat();
        let Some(delay) = select_quantile(&mut all_delays, NODE_FRACTION) else { return };
        samples.from_commit.push(delay);
        samples.from_schedule.push(delay + (trace.committed - trace.scheduled).max(0));
        samples.missing_count += usize::from(all_delays.contains(&NEVER));
        let node_counts: Vec<_> = delays.iter().map(Vec::len).collect();
        let origin = experiment.placements[trace.owner].region;
        samples
            .floors
            .push(experiment.topology.compute_floor(origin, &node_counts, NODE_FRACTION).as_micros() as Micros);
        for (region, delays) in delays.iter_mut().enumerate() {
            samples.by_region.entry(region).or_default().extend(select_quantile(delays, NODE_FRACTION));
        }
    }

    fn summarize_group(&self, window: usize, class: WriteClass, mut samples: Samples) -> Propagation {
        let experiment = &self.run.experiment;
        let get_quantile =
            |values: &mut [Micros], quantile| convert_delay(select_quantile(values, quantile).unwrap_or(0));
        let regions = samples.by_region.iter_mut().map(|(&region, delays)| (region, get_quantile(delays, 0.99)));
        let (worst_region, worst_region_p99_ms) = regions.max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default();
        let (max_delay, owner, node, committed) = samples.slowest;
        let (owner, node) = (experiment.get_node_name(owner), experiment.get_node_name(node));
        Propagation {
            window,
            class,
            sample_count: samples.from_commit.len(),
            p50_ms: get_quantile(&mut samples.from_commit, 0.5),
            p99_ms: get_quantile(&mut samples.from_commit, 0.99),
            p100_ms: get_quantile(&mut samples.from_commit, 1.0),
            floor_ms: get_quantile(&mut samples.floors, 0.99),
            p99_from_schedule_ms: get_quantile(&mut samples.from_schedule, 0.99),
            max_ms: convert_delay(max_delay),
            slowest: format!("from {owner} to {node}, committed at {:.3} s", committed as f64 / SECOND as f64),
            worst_region: experiment.topology.get_regions()[worst_region].name.clone(),
            worst_region_p99_ms,
            missing_count: samples.missing_count,
            node_p99_delays: (samples.by_node.iter_mut().enumerate())
                .filter_map(|(node, delays)| Some((node, select_quantile(delays, 0.99)?)))
                .collect(),
            first_commit: samples.first_commit.unwrap_or(0),
        }
    }
}

fn has_overlap(first: &Range<Micros>, second: &Range<Micros>) -> bool {
    first.start < second.end && second.start < first.end
}

/// Converts a delay to milliseconds, and one derived from [`NEVER`] to infinity.
pub(super) fn convert_delay(delay: Micros) -> f64 {
    if delay > NEVER / 2 { f64::INFINITY } else { convert_to_milliseconds(delay) }
}
