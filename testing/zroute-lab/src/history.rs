//! What one host's clients sent and got back, and the result file that holds it.
//!
//! Times are on the recording host's clock. Lookups are far too many to keep, so they are checked as they happen and
//! only their violations are kept.

use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};
use zroute_statistics::Distribution;

use crate::activity::ActivitySample;
use crate::arrivals::Segment;
use crate::plan::{Experiment, Plan};
use crate::sections::SectionStatistics;
use crate::time::Micros;

/// Names the format and its version.
const FILE_HEADER: &[u8] = b"zroute-lab result 6\n";
const MAX_EXAMPLE_COUNT: usize = 5;

/// A count of violations, with the first few described.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Violations {
    pub(crate) count: u64,
    pub(crate) examples: Vec<String>,
}

impl Violations {
    pub(crate) fn record(&mut self, describe: impl FnOnce() -> String) {
        self.count += 1;
        if self.examples.len() < MAX_EXAMPLE_COUNT {
            self.examples.push(describe());
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.examples
            .extend(other.examples.iter().take(MAX_EXAMPLE_COUNT.saturating_sub(self.examples.len())).cloned());
    }
}

/// Writes whose propagation is reported together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum WriteClass {
    Ordinary,
    Bulk,
    StopAfterBulk,
    Burst,
    Flood,
    /// Only in reports: ordinary writes after a heal, counted for the nodes on the owner's side of the former cut.
    SameSide,
    /// Only in reports: the ordinary writes that stop an instance, during and after an overload.
    Stop,
}

/// An acknowledged write that has a sampled version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WriteRecord {
    pub(crate) owner: usize,
    pub(crate) class: WriteClass,
    /// An ordinary change that deletes its row or makes it draining or stopped.
    pub(crate) is_stop: bool,
    pub(crate) first_version: u64,
    pub(crate) last_version: u64,
    pub(crate) scheduled: Micros,
    pub(crate) acknowledged: Micros,
}

/// All writes scheduled in one window.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WriteStatistics {
    pub(crate) change_count: u64,
    /// Requests that failed and were sent again.
    pub(crate) retry_count: u64,
    /// The changes of the requests that the owner's admission limit refused, counted for each attempt.
    pub(crate) refused_change_count: u64,
    /// Microseconds from sending a request to its acknowledgement.
    pub(crate) service_time: Distribution,
    /// Microseconds from the later of a write's scheduled time and its owner's previous answer to its request.
    pub(crate) generator_lateness: Distribution,
    /// The size of the distinct rows that were changed, by the owner's region.
    pub(crate) changed_bytes: Vec<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WriteLog {
    pub(crate) records: Vec<WriteRecord>,
    pub(crate) windows: Vec<WriteStatistics>,
    pub(crate) unacknowledged: Violations,
    pub(crate) malformed_count: u64,
    /// Malformed writes that were accepted, applied in part or not quarantined.
    pub(crate) mishandled: Violations,
    pub(crate) repeat_count: u64,
    /// Repeated writes that took a version although the agent had already made the same write.
    pub(crate) versioned_repeats: Violations,
    /// Restarted owners' own rows.
    pub(crate) audits: Vec<TableAudit>,
}

impl WriteLog {
    pub(crate) fn create(experiment: &Experiment) -> Self {
        let window = WriteStatistics { changed_bytes: vec![0; experiment.node_counts.len()], ..Default::default() };
        Self { windows: vec![window; experiment.schedule.windows.len()], ..Self::default() }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.records.extend_from_slice(&other.records);
        for (window, other) in self.windows.iter_mut().zip(&other.windows) {
            window.change_count += other.change_count;
            window.retry_count += other.retry_count;
            window.refused_change_count += other.refused_change_count;
            window.service_time.merge(&other.service_time);
            window.generator_lateness.merge(&other.generator_lateness);
            window.changed_bytes.iter_mut().zip(&other.changed_bytes).for_each(|(sum, bytes)| *sum += bytes);
        }
        self.unacknowledged.merge(&other.unacknowledged);
        self.malformed_count += other.malformed_count;
        self.mishandled.merge(&other.mishandled);
        self.repeat_count += other.repeat_count;
        self.versioned_repeats.merge(&other.versioned_repeats);
        self.audits.extend_from_slice(&other.audits);
    }
}

/// All lookups scheduled in one window. Times are in nanoseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LookupStatistics {
    /// From the scheduled time to the answer.
    pub(crate) latency: Distribution,
    /// From the call to the answer.
    pub(crate) service_time: Distribution,
    /// From a tick's scheduled time to the start of its first lookup.
    pub(crate) generator_lateness: Distribution,
    /// Answers over 5 ms after their scheduled time.
    pub(crate) late_count: u64,
    pub(crate) calls: SectionStatistics,
    /// One section for each call, on the same thread, that uses no code or memory of the route table.
    pub(crate) control: SectionStatistics,
    /// Lookups that the generator left out because it was over a second behind.
    pub(crate) skipped_count: u64,
}

/// The violations among the answers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AnswerLog {
    pub(crate) answer_count: u64,
    /// Scheduled picks without a route, and those among them that were stale.
    #[serde(default)]
    pub(crate) empty_count: u64,
    #[serde(default)]
    pub(crate) stale_empty_count: u64,
    /// Reads that showed a node to have seen a stop, after which its lookups are checked against that stop.
    pub(crate) observed_stop_count: u64,
    /// Routes that no write produced, and lookups that failed.
    pub(crate) corrupt: Violations,
    pub(crate) regressions: Violations,
    pub(crate) stopped_routes: Violations,
    /// Answers that lacked a route, or passed over the node's own region, although a healthy instance was there.
    pub(crate) missing_routes: Violations,
}

impl AnswerLog {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.answer_count += other.answer_count;
        self.empty_count += other.empty_count;
        self.stale_empty_count += other.stale_empty_count;
        self.observed_stop_count += other.observed_stop_count;
        self.corrupt.merge(&other.corrupt);
        self.regressions.merge(&other.regressions);
        self.stopped_routes.merge(&other.stopped_routes);
        self.missing_routes.merge(&other.missing_routes);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LookupLog {
    pub(crate) windows: Vec<LookupStatistics>,
    pub(crate) answers: AnswerLog,
    /// Microseconds from a trace record to the first poll that returned its version.
    pub(crate) probe_delay: Distribution,
    /// Trace records that precede a poll which did not return their version.
    pub(crate) early_traces: Violations,
}

impl LookupLog {
    pub(crate) fn create(experiment: &Experiment) -> Self {
        Self { windows: vec![Default::default(); experiment.schedule.windows.len()], ..Self::default() }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (window, other) in self.windows.iter_mut().zip(&other.windows) {
            window.latency.merge(&other.latency);
            window.service_time.merge(&other.service_time);
            window.generator_lateness.merge(&other.generator_lateness);
            window.late_count += other.late_count;
            window.calls.merge(&other.calls);
            window.control.merge(&other.control);
            window.skipped_count += other.skipped_count;
        }
        self.answers.merge(&other.answers);
        self.probe_delay.merge(&other.probe_delay);
        self.early_traces.merge(&other.early_traces);
    }
}

/// When a condition last held on any of a host's tables during a period of polling.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Clearance {
    /// The end of the first poll after the last one that saw the condition.
    pub(crate) time: Option<Micros>,
    /// The latest poll saw the condition.
    pub(crate) is_pending: bool,
}

/// How the routes to a fault's nodes changed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FaultObservation {
    /// Until the fault's end: one of its nodes was routable from a node that cannot reach it.
    pub(crate) routable: Clearance,
    /// After the fault's end: one of its nodes was unroutable.
    pub(crate) unroutable: Clearance,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RoutabilityLog {
    /// By fault.
    pub(crate) faults: Vec<FaultObservation>,
    /// By phase: a healthy owner became unroutable on a node.
    pub(crate) flaps: Vec<Violations>,
    /// By phase: a running node's table, or its answer for a healthy owner, became stale.
    pub(crate) stale_tables: Vec<Violations>,
    pub(crate) canary_routes: Violations,
}

/// A fault's effect on one local process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ProcessRecord {
    pub(crate) fault: usize,
    pub(crate) node: usize,
    pub(crate) killed: Micros,
    pub(crate) started: Micros,
    pub(crate) ready: Option<Micros>,
}

/// A node's digest at the end of a period without writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DigestRecord {
    /// The phase whose recovery was quiet, or `None` for the end of the run.
    pub(crate) phase: Option<usize>,
    pub(crate) node: usize,
    /// `None` if the node did not answer.
    pub(crate) digest: Option<String>,
    /// The first poll that returned this digest.
    pub(crate) since: Micros,
}

/// A full listing of a node's rows, compared with the acknowledged writes of the host's owners.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TableAudit {
    pub(crate) node: usize,
    pub(crate) row_count: u64,
    /// Covers each row's content and version. Equal hashes extend each host's comparison to all listings.
    pub(crate) content_hash: u64,
    pub(crate) canary_count: u64,
    pub(crate) mismatches: Violations,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeUsage {
    pub(crate) node: usize,
    pub(crate) cpu_seconds: f32,
    /// The part of `cpu_seconds` that the `emulator` thread used.
    pub(crate) emulator_seconds: f32,
    pub(crate) peak_resident_kib: u64,
    pub(crate) last_resident_kib: u64,
}

/// The resources that one window used on one host.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WindowUsage {
    pub(crate) nodes: Vec<NodeUsage>,
    pub(crate) busy_seconds: f64,
    pub(crate) steal_seconds: f64,
    pub(crate) lab_seconds: f64,
    pub(crate) udp_drop_count: u64,
    pub(crate) emulator_packet_count: u64,
    pub(crate) emulator_late_count: u64,
}

/// The cross-region bytes that a host's nodes sent in one second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TrafficSample {
    pub(crate) by_source: Vec<u64>,
    pub(crate) by_destination: Vec<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct UsageLog {
    pub(crate) core_count: usize,
    pub(crate) processor: String,
    pub(crate) windows: Vec<WindowUsage>,
    /// By second.
    pub(crate) traffic: Vec<TrafficSample>,
}

/// The fastest echo to another host in an interval.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ClockSample {
    pub(crate) peer: usize,
    pub(crate) time: Micros,
    /// The peer's clock minus this host's, if both directions take equally long.
    pub(crate) offset: Micros,
    pub(crate) round_trip: Micros,
    /// The mean round trip of all echoes in the interval.
    pub(crate) mean_round_trip: Micros,
}

/// The record of one host's share of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    pub(crate) plan: Plan,
    pub(crate) host: usize,
    /// The start that all hosts were given, or 0.
    pub(crate) start_unix_seconds: i64,
    /// When the first agent was started.
    pub(crate) launch: Micros,
    /// From the launch until each of the host's agents was ready.
    pub(crate) first_ready_delays: Vec<Micros>,
    /// From the launch until all of the host's tables held all rows.
    pub(crate) loaded: Micros,
    pub(crate) writes: WriteLog,
    pub(crate) arrivals: Vec<Segment>,
    pub(crate) lookups: LookupLog,
    pub(crate) routability: RoutabilityLog,
    pub(crate) processes: Vec<ProcessRecord>,
    pub(crate) digests: Vec<DigestRecord>,
    pub(crate) audits: Vec<TableAudit>,
    pub(crate) usage: UsageLog,
    pub(crate) activity: Vec<ActivitySample>,
    pub(crate) clock_samples: Vec<ClockSample>,
    /// Agents that exited by themselves, and steps of the run that failed.
    pub(crate) errors: Violations,
    /// The host left no result file, so nothing is known of its nodes.
    #[serde(skip)]
    pub(crate) is_missing: bool,
}

impl History {
    pub(crate) fn create(experiment: &Experiment, host: usize) -> Self {
        Self {
            plan: experiment.plan.clone(),
            host,
            start_unix_seconds: 0,
            launch: 0,
            first_ready_delays: Vec::new(),
            loaded: 0,
            writes: WriteLog::create(experiment),
            arrivals: Vec::new(),
            lookups: LookupLog::create(experiment),
            routability: RoutabilityLog::default(),
            processes: Vec::new(),
            digests: Vec::new(),
            audits: Vec::new(),
            usage: UsageLog::default(),
            activity: Vec::new(),
            clock_samples: Vec::new(),
            errors: Violations::default(),
            is_missing: false,
        }
    }

    /// Returns the time from the launch until all of the host's agents were ready.
    pub(crate) fn get_cold_start(&self) -> Micros {
        self.first_ready_delays.iter().copied().max().unwrap_or(0)
    }

    /// Adds an empty history with an error for each host of the plan that has none in `histories`.
    pub fn add_missing_hosts(histories: &mut Vec<Self>) -> Result<()> {
        let first = histories.first().context("there is no result file")?;
        let (experiment, start_unix_seconds) = (first.plan.clone().expand()?, first.start_unix_seconds);
        for host in 0..experiment.plan.hosts.len() {
            if histories.iter().all(|history| history.host != host) {
                let mut history = Self { start_unix_seconds, is_missing: true, ..Self::create(&experiment, host) };
                history.errors.record(|| format!("the result file of host {host} is missing"));
                histories.push(history);
            }
        }
        Ok(())
    }

    /// Writes a result file.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        let mut encoder = GzEncoder::new(FILE_HEADER.to_vec(), Compression::best());
        encoder.write_all(&postcard::to_stdvec(self)?)?;
        std::fs::write(path, encoder.finish()?).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads a result file.
    pub fn read_file(path: &Path) -> Result<Self> {
        let read = || -> Result<Self> {
            let file = std::fs::read(path)?;
            ensure!(file.starts_with(FILE_HEADER), "it is not a result file of this version of zroute-lab");
            let mut bytes = Vec::new();
            GzDecoder::new(&file[FILE_HEADER.len()..]).read_to_end(&mut bytes)?;
            Ok(postcard::from_bytes(&bytes)?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }
}
