//! Which owners each table routes to: route flaps, and the time until a dead server is unroutable.

use zroute_table::{LookupError, Reader};

use super::Share;
use crate::history::{Clearance, FaultObservation, RoutabilityLog, Violations};
use crate::plan::phase::Kind;
use crate::plan::schedule::{CLOCK_MARGIN, Fault, UNROUTABLE_MARGIN};
use crate::time::{Clock, MILLISECOND, Micros, SECOND, convert_to_seconds};
use crate::workload::malformed::CANARY_APP;

const POLL_INTERVAL: Micros = 20 * MILLISECOND;
/// The table's stamp shows when to read all sentinels. They are also read this often, in case it fails to.
const SWEEP_INTERVAL: Micros = 10 * SECOND;
/// How long a restarted node's table may be stale.
const RESTART_MARGIN: Micros = 15 * SECOND;

/// What one table showed at the last poll.
struct View {
    node: usize,
    is_fresh: bool,
    stamp: u64,
    next_sweep: Micros,
    /// By owner.
    routable: Vec<bool>,
}

pub(super) fn poll_routes(share: &Share, clock: Clock, readers: &[Reader]) -> RoutabilityLog {
    let schedule = &share.experiment.schedule;
    let mut log = RoutabilityLog {
        faults: vec![FaultObservation::default(); schedule.faults.len()],
        flaps: vec![Violations::default(); schedule.phases.len()],
        canary_routes: Violations::default(),
    };
    let agents = share.fleet.get_agents();
    let routable = vec![true; share.experiment.placements.len()];
    let create_view = |node| View { node, is_fresh: true, stamp: 0, next_sweep: 0, routable: routable.clone() };
    let mut views: Vec<_> = agents.iter().map(|agent| create_view(agent.index)).collect();
    clock.block_until(0);
    while let start = clock.get_time()
        && start < schedule.end
    {
        let flaps = &mut log.flaps[schedule.phases.partition_point(|phase| phase.end <= start)];
        for (view, reader) in views.iter_mut().zip(readers) {
            view.update(share, reader, clock.get_time(), flaps);
            if let Ok(Some(route)) = reader.pick(CANARY_APP, 0).or_else(LookupError::into_last_known) {
                log.canary_routes.record(|| format!("{} routed to {route:?}", share.dataset.node_names[view.node]));
            }
        }
        let end = clock.get_time();
        let is_running = |view: &&View| {
            let mut faults =
                schedule.faults.iter().filter(|fault| fault.kind == Kind::Kill && fault.contains(view.node));
            view.is_fresh && !faults.any(|fault| (fault.time.start..fault.time.end + CLOCK_MARGIN).contains(&end))
        };
        let outages = schedule
            .faults
            .iter()
            .zip(&mut log.faults)
            .filter(|(fault, _)| matches!(fault.kind, Kind::Kill | Kind::Cut));
        for (fault, observation) in outages {
            let mut running_views = views.iter().filter(is_running);
            // Another host may end the fault a little earlier.
            if (fault.time.start..fault.time.end - CLOCK_MARGIN).contains(&end) {
                let is_routed = running_views
                    .any(|view| list_unreachable(share, fault, view.node).any(|owner| view.routable[owner]));
                update_clearance(&mut observation.routable, is_routed, end);
            } else if (fault.time.end..fault.time.end + UNROUTABLE_MARGIN).contains(&end)
                && observation.unroutable.time.is_none()
            {
                let others =
                    schedule.faults.iter().filter(|other| other.time != fault.time && other.kind == Kind::Kill);
                let others: Vec<_> = others.filter(|other| other.may_unroute(end)).collect();
                let is_expected = |&owner: &usize| !others.iter().any(|other| other.contains(owner));
                let lacks_route = |view: &View| {
                    list_unreachable(share, fault, view.node).filter(is_expected).any(|owner| !view.routable[owner])
                };
                update_clearance(&mut observation.unroutable, running_views.any(lacks_route), end);
            }
        }
        clock.block_until(start + POLL_INTERVAL);
    }
    log
}

/// Returns the nodes that `fault` makes unreachable from `observer`.
fn list_unreachable<'a>(share: &Share, fault: &'a Fault, observer: usize) -> impl Iterator<Item = usize> + use<'a> {
    let is_inside_cut = fault.kind == Kind::Cut && fault.contains(observer);
    let outside =
        (0..if is_inside_cut { share.experiment.placements.len() } else { 0 }).filter(|&node| !fault.contains(node));
    outside.chain(fault.nodes.iter().copied().filter(move |_| !is_inside_cut))
}

fn update_clearance(clearance: &mut Clearance, holds: bool, time: Micros) {
    if std::mem::replace(&mut clearance.is_pending, holds) && !holds {
        clearance.time = Some(time);
    }
}

impl View {
    fn update(&mut self, share: &Share, reader: &Reader, time: Micros, flaps: &mut Violations) {
        let (dataset, faults) = (&share.dataset, &share.experiment.schedule.faults);
        let (name, seconds) = (&dataset.node_names[self.node], convert_to_seconds(time));
        // Any app's stamp changes with any owner's routability, and a sentinel's row never changes.
        let stamp = reader.get_app_stamp(dataset.apps[self.node].get_name());
        if std::mem::replace(&mut self.is_fresh, stamp.is_ok()) && !self.is_fresh {
            let is_down = |fault: &Fault| {
                fault.contains(self.node)
                    && (fault.ends_process() || fault.may_unroute(time))
                    && (fault.time.start..fault.time.end + RESTART_MARGIN).contains(&time)
            };
            if !faults.iter().any(is_down) {
                flaps.record(|| format!("the table of {name} became stale at {seconds:.2} s"));
            }
        }
        let Ok(stamp) = stamp else { return };
        if stamp == self.stamp && stamp != 0 && time < self.next_sweep {
            return;
        }
        (self.stamp, self.next_sweep) = (stamp, time + SWEEP_INTERVAL);
        let causes: Vec<_> = faults.iter().filter(|fault| fault.may_unroute(time)).collect();
        for (owner, was_routable) in self.routable.iter_mut().enumerate() {
            let route = reader.pick(dataset.apps[owner].get_name(), 0).or_else(LookupError::into_last_known);
            let is_routable = matches!(route, Ok(Some(_)));
            let explains = |fault: &&Fault| {
                if fault.kind == Kind::Cut { fault.separates(self.node, owner) } else { fault.contains(owner) }
            };
            if std::mem::replace(was_routable, is_routable) && !is_routable && !causes.iter().any(explains) {
                flaps.record(|| format!("{name} stopped routing to {} at {seconds:.2} s", dataset.node_names[owner]));
            }
        }
    }
}
