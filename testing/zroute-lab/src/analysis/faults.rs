//! The outcome of each phase that has a fault.

use serde::Serialize;

use super::propagation::{NEVER, PropagationAnalysis, convert_delay};
use super::{Run, select_quantile};
use crate::history::{Clearance, FaultObservation};
use crate::plan::phase::Kind;
use crate::plan::schedule::Fault;
use crate::time::{Micros, SECOND, convert_to_seconds};

/// The reconciliation after a cut.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct HealFigures {
    /// From the heal until every running node had every sampled change from during the cut.
    pub(crate) caught_up_seconds: Option<f64>,
    /// From the heal until all running nodes had equal digests, if writes stopped at the heal.
    pub(crate) identical_seconds: Option<f64>,
    /// All bytes into and out of the region from the heal until the end of the second in which it caught up, fresh
    /// changes included.
    pub(crate) inbound_bytes: u64,
    pub(crate) outbound_bytes: u64,
    /// The size of the rows that the region missed.
    pub(crate) inbound_differing_bytes: u64,
    /// The size of the region's own changed rows, once for each other region.
    pub(crate) outbound_differing_bytes: u64,
    /// The most that the region sent in one second after the heal, over all hosts.
    pub(crate) peak_egress_megabits: f64,
}

/// A death or a cut. Infinite values are `null` in JSON.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct OutageFigures {
    pub(crate) is_cut: bool,
    pub(crate) node_count: usize,
    pub(crate) duration_seconds: f64,
    /// From the start until no node routed to a node that it could not reach.
    pub(crate) unroutable_seconds: f64,
    /// From the end until every node routed to the fault's nodes again.
    pub(crate) routable_seconds: f64,
    pub(crate) heal: Option<HealFigures>,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct FaultFigures {
    pub(crate) label: String,
    pub(crate) flap_count: u64,
    pub(crate) stale_count: u64,
    pub(crate) outages: Vec<OutageFigures>,
    pub(crate) restart_count: usize,
    /// From the start of a process until it was ready.
    pub(crate) ready_p50_seconds: Option<f64>,
    pub(crate) ready_max_seconds: Option<f64>,
}

pub(super) fn summarize_faults(run: &Run, propagation: &PropagationAnalysis<'_>) -> Vec<FaultFigures> {
    let schedule = &run.experiment.schedule;
    let phases = (0..schedule.phases.len()).filter(|&phase| schedule.faults.iter().any(|fault| fault.phase == phase));
    let summarize_phase = |phase: usize| {
        let records = run.histories.iter().flat_map(|history| &history.processes);
        let mut ready_times: Vec<_> = records
            .filter(|record| schedule.faults[record.fault].phase == phase)
            .map(|record| record.ready.unwrap_or(NEVER) - record.started)
            .collect();
        let outages = schedule.faults.iter().enumerate();
        let outages = outages.filter(|(_, fault)| fault.phase == phase && matches!(fault.kind, Kind::Kill | Kind::Cut));
        FaultFigures {
            label: format!("{} {}", phase + 1, schedule.phases[phase].phase.text),
            flap_count: run.count_violations(phase, |log| &log.flaps),
            stale_count: run.count_violations(phase, |log| &log.stale_tables),
            outages: outages.map(|(index, fault)| summarize_outage(run, propagation, index, fault)).collect(),
            restart_count: ready_times.len(),
            ready_p50_seconds: select_quantile(&mut ready_times, 0.5).map(convert_delay_to_seconds),
            ready_max_seconds: select_quantile(&mut ready_times, 1.0).map(convert_delay_to_seconds),
        }
    };
    phases.map(summarize_phase).collect()
}

/// Returns the time since which all digests recorded for `phase` have been equal, [`NEVER`] if they are not, or `None`
/// if there are none.
pub(super) fn find_identical_time(run: &Run, phase: Option<usize>) -> Option<Micros> {
    let records = run.histories.iter().flat_map(|history| history.digests.iter().map(|record| (history.host, record)));
    let records: Vec<_> = records.filter(|(_, record)| record.phase == phase).collect();
    let (_, first) = records.first()?;
    let get_time = |&(host, record): &(usize, &crate::history::DigestRecord)| {
        if record.digest.is_some() && record.digest == first.digest {
            run.clocks.correct_time(host, record.since)
        } else {
            NEVER
        }
    };
    records.iter().map(get_time).max()
}

pub(super) fn convert_delay_to_seconds(delay: Micros) -> f64 {
    convert_delay(delay.max(0)) / 1000.0
}

fn summarize_outage(run: &Run, propagation: &PropagationAnalysis<'_>, index: usize, fault: &Fault) -> OutageFigures {
    let find_clearance = |select: fn(&FaultObservation) -> Clearance| {
        let times = run.histories.iter().filter_map(|history| {
            let clearance = select(history.routability.faults.get(index)?);
            let time = clearance.time.map(|time| run.clocks.correct_time(history.host, time));
            if clearance.is_pending { Some(NEVER) } else { time }
        });
        times.max().unwrap_or(0)
    };
    let kill_times = run.histories.iter().flat_map(|history| {
        let records = history.processes.iter().filter(|record| record.fault == index);
        records.map(|record| run.clocks.correct_time(history.host, record.killed))
    });
    let start = kill_times.min().unwrap_or(fault.time.start);
    OutageFigures {
        is_cut: fault.kind == Kind::Cut,
        node_count: fault.nodes.len(),
        duration_seconds: convert_to_seconds(fault.time.end - fault.time.start),
        unroutable_seconds: convert_delay_to_seconds(find_clearance(|observation| observation.routable) - start),
        routable_seconds: convert_delay_to_seconds(
            find_clearance(|observation| observation.unroutable) - fault.time.end,
        ),
        heal: (fault.kind == Kind::Cut).then(|| summarize_heal(run, propagation, fault)),
    }
}

fn summarize_heal(run: &Run, propagation: &PropagationAnalysis<'_>, cut: &Fault) -> HealFigures {
    let schedule = &run.experiment.schedule;
    let region = run.experiment.placements[cut.nodes[0]].region;
    let caught_up = propagation.find_catch_up_time(&cut.time);
    let transfer = cut.time.end..caught_up.unwrap_or(NEVER).clamp(cut.time.end, schedule.end) + SECOND;
    let window = schedule.find_window(cut.time.start).expect("a cut fills a window");
    let changed_bytes = &run.writes.windows[window].changed_bytes;
    let get_egress = |time: Micros| run.sum_traffic(&(time..time + SECOND), |sample| sample.by_source[region]);
    HealFigures {
        caught_up_seconds: caught_up.map(|time| convert_delay_to_seconds(time - cut.time.end)),
        identical_seconds: find_identical_time(run, Some(cut.phase))
            .map(|time| convert_delay_to_seconds(time - cut.time.end)),
        inbound_bytes: run.sum_traffic(&transfer, |sample| sample.by_destination[region]),
        outbound_bytes: run.sum_traffic(&transfer, |sample| sample.by_source[region]),
        inbound_differing_bytes: changed_bytes.iter().sum::<u64>() - changed_bytes[region],
        outbound_differing_bytes: changed_bytes[region] * (changed_bytes.len() as u64 - 1),
        peak_egress_megabits: transfer.step_by(SECOND as usize).map(get_egress).max().unwrap_or(0) as f64 * 8.0 / 1e6,
    }
}
