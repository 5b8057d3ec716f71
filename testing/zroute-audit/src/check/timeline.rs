//! When each node and the network were faulty, from the recorded process events and the planned faults.

use super::intervals::Intervals;
use crate::faults::{Direction, Disk, Fault, FaultKind, SUSTAINED_RATE, Table};
use crate::history::{Event, Record};
use crate::plan::{Plan, SECOND, Time};

/// The end of an interval that lasts beyond the run.
pub(super) const NEVER: Time = Time::MAX / 2;

#[derive(Debug, Default)]
pub(super) struct NodeTimeline {
    /// From the end of a process until the next one starts, and pauses.
    pub dead: Intervals,
    /// From the end of a process until the next one is ready.
    pub down: Intervals,
    /// `down`, pauses and starvation.
    pub impaired: Intervals,
    pub starved: Intervals,
    /// Loss, and outages within the node's region.
    pub lossy: Intervals,
    /// The node is on the smaller side of a cut.
    pub cut_off: Intervals,
    /// An outage within the node's region coincides with a cut of that region, so the node has no path at all.
    pub isolated: Intervals,
    pub disk_faults: Intervals,
    /// From SIGTERM until the planned restart.
    pub terminations: Intervals,
    /// A host that runs a part of the node's region had almost no idle CPU time.
    pub saturated: Intervals,
    /// The starts without the previous table.
    pub table_losses: Vec<Time>,
    /// The starts at which neither the disk nor the table had the node's latest rows.
    pub copy_losses: Vec<Time>,
    /// The starts with another disk than the current one.
    pub disk_losses: Vec<Time>,
    pub reboots: Vec<Time>,
    pub full_tables: Intervals,
    pub instance_failures: Intervals,
    probe_writes: Vec<Time>,
}

impl NodeTimeline {
    pub(super) fn has_lost_table(&self, start: Time, end: Time) -> bool {
        self.table_losses.iter().any(|loss| (start..=end).contains(loss))
    }

    /// Returns the start of the restart that covers `time`, or else `time`. Until the agent is ready, a reader answers
    /// from the previous table, even if that has been deleted.
    pub(super) fn find_table_time(&self, time: Time) -> Time {
        self.down.list_overlapping(time, time).next().map_or(time, |down| down.0)
    }

    /// Returns the end of the restart that covers `time`, or else `time`.
    pub(super) fn find_ready_time(&self, time: Time) -> Time {
        self.down.list_overlapping(time, time).last().map_or(time, |down| down.1)
    }

    /// Returns the first time after `start` at which the liveness row and the probes were written.
    pub(super) fn find_probe_write(&self, start: Time) -> Time {
        self.probe_writes.iter().copied().find(|&write| write > start).unwrap_or(NEVER)
    }
}

#[derive(Debug)]
pub(super) struct Cut {
    pub start: Time,
    pub end: Time,
    /// Whether the cut drops both directions for exactly this interval.
    pub is_complete: bool,
    /// The node that hears no other during the cut.
    pub isolated_node: Option<u16>,
    is_inside: Vec<bool>,
}

impl Cut {
    pub(super) fn separates(&self, first: u16, second: u16) -> bool {
        self.is_inside[usize::from(first)] != self.is_inside[usize::from(second)]
    }
}

#[derive(Debug)]
pub(super) struct Timeline {
    nodes: Vec<NodeTimeline>,
    pub cuts: Vec<Cut>,
    /// Any cut, outage or cap, and any loss above 1%.
    pub network_faults: Intervals,
    /// Loads above the rate that a fleet must sustain.
    pub peak_loads: Intervals,
    pub slow_links: Intervals,
}

/// Returns the intervals from an event that `is_start` accepts to the next one that `is_end` accepts.
fn collect_intervals(
    records: &[&Record],
    is_start: fn(&Event) -> bool,
    is_end: fn(&Event) -> bool,
) -> Vec<(Time, Time)> {
    let mut intervals = Vec::new();
    let mut open_since = None;
    for record in records {
        if is_start(&record.event) {
            open_since.get_or_insert(record.time);
        } else if is_end(&record.event) {
            intervals.extend(open_since.take().map(|start| (start, record.time)));
        }
    }
    intervals.extend(open_since.map(|start| (start, NEVER)));
    intervals
}

fn is_process_end(event: &Event) -> bool {
    matches!(event, Event::Killed | Event::Exited(_) | Event::RecorderEnded)
}

fn find_saturation(plan: &Plan, region: &str, saturated_seconds: &[&Record]) -> Intervals {
    let hosts: Vec<usize> = plan.nodes.iter().filter(|node| node.region == region).map(|node| node.host).collect();
    let seconds = saturated_seconds.iter().filter(|record| hosts.contains(&plan.nodes[usize::from(record.node)].host));
    seconds.map(|record| (record.time - SECOND, record.time)).collect()
}

/// Returns the starts without a table at which the disk was lost too, or had been lost since the node was last ready.
fn find_copy_losses(records: &[&Record]) -> Vec<Time> {
    let mut is_disk_lost = false;
    let mut losses = Vec::new();
    for record in records {
        match record.event {
            Event::Ready => is_disk_lost = false,
            Event::Started { disk, table, .. } => {
                is_disk_lost |= disk != Disk::Current;
                losses.extend((is_disk_lost && table == Table::Deleted).then_some(record.time));
            }
            _ => {}
        }
    }
    losses
}

fn find_isolations(node: usize, faults: &[&Fault]) -> Intervals {
    let outages = faults.iter().filter(|fault| fault.kind == FaultKind::InternalOutage);
    let cuts = faults.iter().filter(|fault| matches!(fault.kind, FaultKind::Cut(_)) && fault.nodes.contains(&node));
    let pairs = outages.flat_map(|outage| cuts.clone().map(move |cut| (outage, cut)));
    let pairs = pairs.filter(|(outage, cut)| cut.nodes.iter().all(|node| outage.nodes.contains(node)));
    let overlaps = pairs.map(|(outage, cut)| (outage.start.max(cut.start), outage.end.min(cut.end)));
    overlaps.filter(|(start, end)| start < end).collect()
}

fn build_node_timeline(node: usize, faults: &[&Fault], records: &[&Record], saturated: Intervals) -> NodeTimeline {
    let select_faults = |is_selected: fn(FaultKind) -> bool| -> Intervals {
        let selected = faults.iter().filter(|fault| is_selected(fault.kind) && fault.nodes.contains(&node));
        selected.map(|fault| (fault.start, fault.end)).collect()
    };
    let select_times = |is_selected: fn(&Event) -> bool| {
        records.iter().filter(|record| is_selected(&record.event)).map(|record| record.time).collect::<Vec<_>>()
    };
    let dead: Intervals = Intervals::from_iter(collect_intervals(
        records,
        |event| is_process_end(event) || *event == Event::Paused,
        |event| matches!(event, Event::Started { .. } | Event::Resumed),
    ));
    let mut down = collect_intervals(records, is_process_end, |event| *event == Event::Ready);
    down.push((0, select_times(|event| *event == Event::Ready).first().copied().unwrap_or(NEVER)));
    let starved = select_faults(|kind| kind == FaultKind::Starve);
    NodeTimeline {
        impaired: dead.iter().chain(down.iter().copied()).chain(starved.iter()).collect(),
        down: down.into_iter().collect(),
        dead,
        starved,
        saturated,
        lossy: select_faults(|kind| matches!(kind, FaultKind::Loss(_) | FaultKind::InternalOutage)),
        cut_off: select_faults(|kind| matches!(kind, FaultKind::Cut(_))),
        isolated: find_isolations(node, faults),
        disk_faults: select_faults(|kind| matches!(kind, FaultKind::SlowDisk | FaultKind::FullDisk)),
        terminations: select_faults(|kind| kind == FaultKind::Terminate),
        table_losses: select_times(|event| matches!(event, Event::Started { table: Table::Deleted, .. })),
        disk_losses: select_times(|event| matches!(event, Event::Started { disk, .. } if *disk != Disk::Current)),
        copy_losses: find_copy_losses(records),
        full_tables: select_faults(|kind| kind == FaultKind::FullTable),
        instance_failures: select_faults(|kind| kind == FaultKind::InstanceFailure),
        probe_writes: select_times(|event| *event == Event::LivenessRowWritten),
        reboots: select_times(|event| matches!(event, Event::Started { is_reboot: true, .. })),
    }
}

impl Timeline {
    pub(super) fn build(plan: &Plan, external_faults: &[Fault], records: &[Record]) -> Self {
        let faults: Vec<&Fault> = plan.faults.iter().chain(external_faults).collect();
        let mut node_records = vec![Vec::new(); plan.nodes.len()];
        for record in records {
            node_records[usize::from(record.node)].push(record);
        }
        let cuts = faults.iter().enumerate().filter(|(_, fault)| matches!(fault.kind, FaultKind::Cut(_)));
        let build_cut = |(index, fault): (usize, &&Fault)| Cut {
            start: fault.start,
            end: fault.end,
            is_complete: index < plan.faults.len() && fault.kind == FaultKind::Cut(Direction::Both),
            isolated_node: match (fault.kind, &fault.nodes[..]) {
                (FaultKind::Cut(Direction::Both | Direction::Inbound), &[node]) => Some(node as u16),
                _ => None,
            },
            is_inside: (0..plan.nodes.len()).map(|node| fault.nodes.contains(&node)).collect(),
        };
        let network_faults = faults.iter().filter(|fault| {
            matches!(
                fault.kind,
                FaultKind::Cut(_) | FaultKind::InternalOutage | FaultKind::Loss(2..) | FaultKind::SlowLinks { .. }
            )
        });
        let select_faults = |is_selected: fn(FaultKind) -> bool| {
            faults.iter().filter(|fault| is_selected(fault.kind)).map(|fault| (fault.start, fault.end)).collect()
        };
        let saturated_seconds: Vec<&Record> =
            records.iter().filter(|record| matches!(record.event, Event::HostLoad(95..))).collect();
        let build_node = |node: usize| {
            let saturated = find_saturation(plan, &plan.nodes[node].region, &saturated_seconds);
            build_node_timeline(node, &faults, &node_records[node], saturated)
        };
        Self {
            nodes: (0..plan.nodes.len()).map(build_node).collect(),
            peak_loads: select_faults(|kind| matches!(kind, FaultKind::Overload(rate) if rate > SUSTAINED_RATE)),
            slow_links: select_faults(|kind| matches!(kind, FaultKind::SlowLinks { .. })),
            cuts: cuts.map(build_cut).collect(),
            network_faults: network_faults.map(|fault| (fault.start, fault.end)).collect(),
        }
    }

    pub(super) fn get_node(&self, node: u16) -> &NodeTimeline {
        &self.nodes[usize::from(node)]
    }

    pub(super) fn are_all_tables_lost(&self, start: Time, end: Time) -> bool {
        self.nodes.iter().all(|node| node.has_lost_table(start, end))
    }

    pub(super) fn list_cuts(&self, start: Time, end: Time) -> impl Iterator<Item = &Cut> {
        self.cuts.iter().filter(move |cut| cut.start <= end && start <= cut.end)
    }

    pub(super) fn is_separated(&self, first: u16, second: u16, start: Time, end: Time) -> bool {
        self.list_cuts(start, end).any(|cut| cut.separates(first, second))
    }
}
