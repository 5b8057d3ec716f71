//! Which owners each table routes to: route flaps, stale tables, and the time until a dead server is unroutable.

use std::collections::BTreeSet;
use std::rc::Rc;

use zroute_table::{LookupError, Reader};

use super::Share;
use crate::history::{Clearance, FaultObservation, RoutabilityLog, Violations};
use crate::plan::phase::Kind;
use crate::plan::schedule::{CLOCK_MARGIN, Fault, UNROUTABLE_MARGIN};
use crate::time::{Clock, MILLISECOND, Micros, SECOND, convert_to_seconds};
use crate::workload::dataset::Dataset;
use crate::workload::malformed::CANARY_APP;

const POLL_INTERVAL: Micros = 20 * MILLISECOND;
/// The table's stamp shows when to read all sentinels. They are also read this often, in case it fails to.
const SWEEP_INTERVAL: Micros = 10 * SECOND;
/// How long a restarted node's table may be stale.
const RESTART_MARGIN: Micros = 15 * SECOND;

/// What a lookup of an owner's sentinel row returned, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Routing {
    Absent,
    /// A stale answer with the route.
    LastKnown,
    Live,
}

/// What one table showed at the last poll.
struct View {
    node: usize,
    is_fresh: bool,
    stamp: u64,
    next_sweep: Micros,
    /// The owners whose sentinels are read.
    owners: Rc<[usize]>,
    /// By owner.
    routings: Vec<Routing>,
    /// Whether a remote owner is live. A node that hears no peer cannot tell who is dead, and answers as stale.
    has_live_peer: bool,
}

/// Polls the tables until the last phase ends.
///
/// A pass over all owners of a large fleet takes many poll intervals. So a second thread, which reads only the owners
/// that the faults affect, times the outages.
pub(super) fn record_routability(share: &Share, clock: Clock, readers: &[Reader]) -> RoutabilityLog {
    let outages = share.experiment.schedule.faults.iter().filter(|fault| is_outage(fault));
    let list_owners =
        |fault| share.fleet.get_agents().iter().flat_map(move |agent| list_unreachable(share, fault, agent.index));
    let affected_owners = Vec::from_iter(outages.flat_map(list_owners).collect::<BTreeSet<_>>());
    std::thread::scope(|scope| {
        let outage_readers = readers.to_vec();
        let outage_log = scope.spawn(move || poll_routes(share, clock, &outage_readers, affected_owners.into()));
        let log = poll_routes(share, clock, readers, (0..share.dataset.node_names.len()).collect());
        RoutabilityLog { faults: outage_log.join().expect("polling does not panic").faults, ..log }
    })
}

fn is_outage(fault: &Fault) -> bool {
    matches!(fault.kind, Kind::Kill | Kind::Cut)
}

fn poll_routes(share: &Share, clock: Clock, readers: &[Reader], owners: Rc<[usize]>) -> RoutabilityLog {
    let schedule = &share.experiment.schedule;
    let mut log = RoutabilityLog {
        faults: vec![FaultObservation::default(); schedule.faults.len()],
        flaps: vec![Violations::default(); schedule.phases.len()],
        stale_tables: vec![Violations::default(); schedule.phases.len()],
        canary_routes: Violations::default(),
    };
    let agents = share.fleet.get_agents();
    let mut views: Vec<_> = agents.iter().map(|agent| View::new(agent.index, &share.dataset, owners.clone())).collect();
    clock.block_until(0);
    while let start = clock.get_time()
        && start < schedule.end
    {
        let phase = schedule.phases.partition_point(|phase| phase.end <= start);
        for (view, reader) in views.iter_mut().zip(readers) {
            let (flaps, stale_tables) = (&mut log.flaps[phase], &mut log.stale_tables[phase]);
            view.update(&share.dataset, &schedule.faults, reader, clock.get_time(), flaps, stale_tables);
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
        let outages = schedule.faults.iter().zip(&mut log.faults).filter(|(fault, _)| is_outage(fault));
        for (fault, observation) in outages {
            let mut running_views = views.iter().filter(is_running);
            // Another host may end the fault a little earlier.
            if (fault.time.start..fault.time.end - CLOCK_MARGIN).contains(&end) {
                let is_routed = running_views
                    .any(|view| list_unreachable(share, fault, view.node).any(|owner| view.is_routed(owner)));
                update_clearance(&mut observation.routable, is_routed, end);
            } else if (fault.time.end..fault.time.end + UNROUTABLE_MARGIN).contains(&end)
                && observation.unroutable.time.is_none()
            {
                let others =
                    schedule.faults.iter().filter(|other| other.time != fault.time && other.kind == Kind::Kill);
                let others: Vec<_> = others.filter(|other| other.may_unroute(end)).collect();
                let is_expected = |&owner: &usize| !others.iter().any(|other| other.contains(owner));
                let lacks_route = |view: &View| {
                    list_unreachable(share, fault, view.node)
                        .filter(is_expected)
                        .any(|owner| view.routings[owner] != Routing::Live)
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
    fn new(node: usize, dataset: &Dataset, owners: Rc<[usize]>) -> Self {
        let routings = vec![Routing::Live; dataset.node_names.len()];
        Self { node, is_fresh: true, stamp: 0, next_sweep: 0, owners, routings, has_live_peer: true }
    }

    /// Returns whether P7 counts `owner` as routed.
    fn is_routed(&self, owner: usize) -> bool {
        self.has_live_peer && self.routings[owner] != Routing::Absent
    }

    fn update(
        &mut self,
        dataset: &Dataset,
        faults: &[Fault],
        reader: &Reader,
        time: Micros,
        flaps: &mut Violations,
        stale_tables: &mut Violations,
    ) {
        let (node, name, seconds) = (self.node, &dataset.node_names[self.node], convert_to_seconds(time));
        let is_down = |fault: &Fault| {
            fault.contains(node)
                && (fault.ends_process() || fault.may_unroute(time))
                && (fault.time.start..fault.time.end + RESTART_MARGIN).contains(&time)
        };
        if std::mem::replace(&mut self.is_fresh, reader.is_fresh()) && !self.is_fresh && !faults.iter().any(is_down) {
            stale_tables.record(|| format!("the table of {name} became stale at {seconds:.2} s"));
        }
        // A routed app's stamp changes with any owner's routability, and a sentinel's row never changes.
        let stamp = reader.get_app_stamp(dataset.apps[node].get_name()).or_else(LookupError::into_last_known);
        let (true, Ok(stamp)) = (self.is_fresh, stamp) else { return };
        if stamp == self.stamp && self.routings[node] != Routing::Absent && time < self.next_sweep {
            return;
        }
        (self.stamp, self.next_sweep) = (stamp, time + SWEEP_INTERVAL);
        let causes: Vec<_> = faults.iter().filter(|fault| fault.may_unroute(time)).collect();
        let (is_down, mut stale_owner) = (faults.iter().any(is_down), None);
        let read_routing = |owner: usize| match reader.pick(dataset.apps[owner].get_name(), 0) {
            Ok(Some(_)) => Routing::Live,
            Err(LookupError::Stale(Some(_))) => Routing::LastKnown,
            _ => Routing::Absent,
        };
        for &owner in self.owners.iter() {
            let (previous, routing) = (&mut self.routings[owner], read_routing(owner));
            let explains = |fault: &&Fault| {
                if fault.kind == Kind::Cut { fault.separates(node, owner) } else { fault.contains(owner) }
            };
            if std::mem::replace(previous, routing) <= routing || causes.iter().any(explains) {
                continue;
            }
            if routing == Routing::Absent {
                flaps.record(|| format!("{name} stopped routing to {} at {seconds:.2} s", dataset.node_names[owner]));
            } else if !is_down {
                stale_owner = Some(&dataset.node_names[owner]);
            }
        }
        if let Some(owner) = stale_owner {
            stale_tables.record(|| format!("the route of {name} to {owner} became stale at {seconds:.2} s"));
        }
        self.has_live_peer =
            (0..self.routings.len()).any(|owner| owner != node && read_routing(owner) == Routing::Live);
    }
}

#[cfg(test)]
mod tests {
    use zroute_table::{OwnerIndex, OwnerVisibility, Row, State, Writer};

    use super::*;
    use crate::plan::Experiment;

    /// Node 0's view of a table in which every owner has its sentinel row.
    struct Fixture {
        experiment: Experiment,
        dataset: Dataset,
        writer: Writer,
        view: View,
    }

    impl Fixture {
        fn new(phase: &str) -> Self {
            let experiment = Experiment::create_for_test(&[phase]);
            let (dataset, mut writer) = (Dataset::generate(&experiment), Writer::create_anonymous().unwrap());
            let region = writer.add_region("iad").unwrap();
            for (app, name) in dataset.apps.iter().zip(&dataset.node_names) {
                let owner = writer.add_owner(name, region).unwrap();
                writer.reserve(1, 1000).unwrap();
                let (address, state) = (dataset.build_address(0, 1), State::Running);
                let row = Row {
                    id: "sentinel",
                    app: app.get_name(),
                    address,
                    state,
                    weight: 1,
                    version: 1,
                    writer_id: 0,
                    standing: zroute_table::Standing::Current,
                    checksum: 0,
                    health: Default::default(),
                    metadata: &[],
                };
                writer.upsert_row(owner, &row);
                writer.set_owner_visibility(owner, OwnerVisibility::Routable);
            }
            Self { view: View::new(0, &dataset, (0..12).collect()), experiment, dataset, writer }
        }

        /// Sets the visibility of `owners`, polls at 2 s, and returns the counts of flaps and stale tables.
        fn poll_after(&mut self, owners: std::ops::Range<u16>, visibility: OwnerVisibility) -> (u64, u64) {
            owners.for_each(|owner| self.writer.set_owner_visibility(OwnerIndex(owner), visibility));
            self.writer.commit();
            self.writer.renew_freshness();
            let (reader, faults) = (self.writer.create_reader().unwrap(), &self.experiment.schedule.faults);
            let (mut flaps, mut stale_tables) = (Violations::default(), Violations::default());
            self.view.update(&self.dataset, faults, &reader, 2 * SECOND, &mut flaps, &mut stale_tables);
            (flaps.count, stale_tables.count)
        }
    }

    #[test]
    fn a_last_known_route_to_a_healthy_owner_is_a_stale_table_and_none_is_a_flap() {
        let mut fixture = Fixture::new("steady");
        assert_eq!(fixture.poll_after(0..12, OwnerVisibility::Routable), (0, 0));
        assert_eq!(fixture.poll_after(5..6, OwnerVisibility::LastKnown), (0, 1));
        assert!(fixture.view.is_routed(5), "P7 applies to last known routes while a peer is live");
        assert_eq!(fixture.poll_after(5..7, OwnerVisibility::Hidden), (2, 0));
    }

    #[test]
    fn a_restart_explains_last_known_routes_but_no_lost_route() {
        let mut fixture = Fixture::new("restart:region=iad");
        assert_eq!(fixture.poll_after(0..12, OwnerVisibility::LastKnown), (0, 0));
        assert!(!fixture.view.is_routed(11));
        assert_eq!(fixture.poll_after(11..12, OwnerVisibility::Hidden), (1, 0));
    }
}
