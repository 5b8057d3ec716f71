//! Lookups through shared memory: timed picks, whole apps, and the liveness of every owner.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::Result;
use nix::sys::resource::{Usage, UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rand::RngExt;
use zroute_client::{Route, State};
use zroute_table::{InstanceBuffer, LookupError, Query};

use super::node::Node;
use super::probes::ProbePoller;
use crate::faults::FaultKind;
use crate::history::{Event, LOOKUP_BOUND, Presence, Source};
use crate::plan::{MILLISECOND, SECOND, Time};
use crate::rows::{LIVENESS_APP, RowKey, SAMPLED_APP, Stamp};

const PICK_INTERVAL: Time = 20 * MILLISECOND;
const MAX_CONTROL_TIME: Time = MILLISECOND / 5;
const POLL_INTERVAL: Time = 100 * MILLISECOND;
/// The sampled app is looked up, and the answer counts are stored, once in this many polls.
const SAMPLED_LOOKUP_PERIOD: usize = 20;

/// Returns the answer of a fresh or stale table.
fn get_last_known<T>(node: &Node, result: Result<T, LookupError<T>>) -> Option<T> {
    let answer = result.or_else(LookupError::into_last_known).ok();
    if answer.is_none() {
        node.record_wrong_answer("a lookup returned Corrupt".to_owned());
    }
    answer
}

/// Records a read of a group's app unless it has all of the group's rows, from one write.
pub(super) fn verify_group(node: &Node, rows: &[(RowKey, Stamp)]) {
    if let Some(&(key, stamp)) = rows.first().filter(|(key, _)| node.host.model.is_in_group(*key))
        && (rows.len() != node.host.model.get_group_indexes(key.owner).len() || rows.iter().any(|row| row.1 != stamp))
    {
        node.record(Event::GroupRead { owner: key.owner, stamps: rows.iter().map(|row| row.1).collect() });
    }
}

/// Returns a limit that covers all rows of any app but the large one.
pub(super) fn get_limit(app: &str) -> usize {
    if app == "large" { 8 } else { 10_000 }
}

/// Looks up `app`, records the routes and returns them.
pub(super) fn look_up_app(node: &Node, app: &str) -> Vec<(RowKey, Stamp)> {
    let start = node.get_time();
    let answer = node.get_reader().and_then(|reader| get_last_known(node, reader.lookup(app, get_limit(app))));
    let instances = answer.unwrap_or_default();
    if !instances.is_sorted_by_key(|instance| instance.region_rank) {
        node.record_wrong_answer(format!("a lookup of {app} is not sorted by region"));
    }
    let observe_instance = |instance: &zroute_table::Instance| {
        let route = Route {
            id: instance.id().to_owned(),
            app: app.to_owned(),
            address: instance.address,
            state: State::Running,
            weight: instance.weight,
            metadata: instance.decode_metadata().into_iter().map(|(key, value)| (key.into(), value.into())).collect(),
            node: instance.node().to_owned(),
            region: instance.region().to_owned(),
            version: instance.version,
            hosts: Vec::new(),
            ports: Default::default(),
            ttl_seconds: None,
            check: None,
        };
        node.observe_route(&route, true, Source::SharedMemory, start)
    };
    let rows: Vec<_> = instances.iter().filter_map(observe_instance).collect();
    verify_group(node, &rows);
    rows
}

/// Records an answer that has only an address, and perhaps a version.
pub(super) fn observe_address(
    node: &Node,
    app: &str,
    (address, version): (std::net::IpAddr, Option<u64>),
    source: Source,
    start: Time,
) {
    let model = &node.host.model;
    match model.decode_address(address) {
        Some((key, stamp))
            if model.get_state(key, stamp) == Some(State::Running) && model.format_app(key, stamp) == app =>
        {
            node.observe((key, stamp, version), Presence::Routable, source, start);
        }
        _ => node.record_wrong_answer(format!("{source:?} returned {address}, which is no running instance of {app}")),
    }
}

fn get_cpu_time(usage: &Usage) -> Time {
    usage.user_time().num_microseconds() + usage.system_time().num_microseconds()
}

/// Spins for `duration` as a control for the timed lookups.
fn run_control(node: &Node, duration: Time) -> Result<()> {
    let usage_before = getrusage(UsageWho::RUSAGE_THREAD)?;
    let start = node.get_time();
    while node.get_time() < start + duration.min(MAX_CONTROL_TIME) {}
    if node.get_time() - start > LOOKUP_BOUND
        && get_cpu_time(&getrusage(UsageWho::RUSAGE_THREAD)?) - get_cpu_time(&usage_before) > LOOKUP_BOUND
    {
        node.record(Event::SlowControl);
    }
    Ok(())
}

/// Calls `pick` on every table at the plan's rate, until an error occurs.
pub(super) fn pick_routes(nodes: &[Arc<Node>]) -> Result<()> {
    let host = &nodes[0].host;
    let mut rng = nodes[0].create_rng(4);
    let pick_count = Time::from(host.plan.settings.lookup_rate) * PICK_INTERVAL / SECOND;
    loop {
        let tick_start = host.clock.get_time();
        let apps: Vec<String> = (0..pick_count).map(|_| nodes[0].draw_app(&mut rng)).collect();
        for (node, reader) in nodes.iter().filter_map(|node| Some((node, node.get_reader()?))) {
            // Nothing between the two readings of the usage takes a lock, so any sleep is the lookup's.
            let mut answers = Vec::with_capacity(apps.len());
            let usage_before = getrusage(UsageWho::RUSAGE_THREAD)?;
            for app in &apps {
                let start = node.get_time();
                let answer = reader.pick(app, rng.random());
                answers.push((start, node.get_time() - start, answer));
            }
            if let Some(duration) = answers.iter().map(|answer| answer.1).max().filter(|&time| time > LOOKUP_BOUND) {
                let usage = getrusage(UsageWho::RUSAGE_THREAD)?;
                let has_slept = usage.voluntary_context_switches() > usage_before.voluntary_context_switches();
                let cpu_time = get_cpu_time(&usage) - get_cpu_time(&usage_before);
                node.record(Event::SlowLookup { duration, cpu_time, has_slept });
            }
            run_control(node, answers.iter().map(|answer| answer.1).sum())?;
            let is_full = node.list_faults().any(|it| it.kind == FaultKind::FullTable && it.is_active(tick_start));
            for (app, (start, _, answer)) in apps.iter().zip(answers) {
                let is_fresh = answer.is_ok();
                if let Some(route) = get_last_known(node, answer).flatten() {
                    if is_full && let Some((key, stamp)) = host.model.decode_address(route.address.ip()) {
                        node.record(Event::RoutedWhileFull { key, stamp, is_fresh });
                    }
                    observe_address(node, app, (route.address.ip(), Some(route.version)), Source::SharedMemory, start);
                }
            }
        }
        host.clock.block_until(tick_start + PICK_INTERVAL);
    }
}

/// What the previous poll of one table showed.
struct TableState {
    is_fresh: bool,
    routable: Vec<bool>,
    previous_poll: Time,
    probes: ProbePoller,
}

fn poll_liveness(node: &Node, state: &mut TableState, buffer: &mut InstanceBuffer) {
    let start = node.get_time();
    let Some(table) = node.get_reader() else { return };
    // A stale answer from a renewed table has only last known routes, so no owner is routed.
    let was_renewed = table.is_fresh();
    let has_live_routes = table.lookup_into(LIVENESS_APP, Query::default(), buffer).is_ok();
    let is_fresh = has_live_routes || (was_renewed && table.is_fresh());
    if is_fresh {
        let mut current = vec![false; state.routable.len()];
        for instance in buffer.iter().filter(|_| has_live_routes) {
            match node.host.node_indexes.get(instance.node) {
                Some(&owner) => current[usize::from(owner)] = true,
                None => node.record_wrong_answer(format!("a lookup returned the unknown node {}", instance.node)),
            }
        }
        if current != state.routable {
            let changed = (0..current.len()).filter(|&owner| current[owner] != state.routable[owner]);
            let (routable, unroutable) =
                changed.map(|owner| owner as u16).partition(|&owner| current[usize::from(owner)]);
            node.record(Event::Liveness { previous_poll: state.previous_poll, routable, unroutable });
        }
        (state.routable, state.previous_poll) = (current, start);
    }
    if std::mem::replace(&mut state.is_fresh, is_fresh) != is_fresh {
        node.record(Event::Freshness(is_fresh));
    }
}

/// Polls every table for the routable owners, the probes and the sampled app. It does not return.
pub(super) fn poll_tables(nodes: &[Arc<Node>]) -> Result<()> {
    let host = &nodes[0].host;
    let create_state = |_| TableState {
        is_fresh: false,
        routable: vec![false; host.plan.nodes.len()],
        previous_poll: 0,
        probes: ProbePoller::new(&host.plan),
    };
    let mut states: Vec<TableState> = nodes.iter().map(create_state).collect();
    let mut buffer = InstanceBuffer::default();
    for poll_index in 0.. {
        let poll_start = host.clock.get_time();
        for (node, state) in nodes.iter().zip(&mut states) {
            poll_liveness(node, state, &mut buffer);
            state.probes.poll_table(node);
            if (poll_index + usize::from(node.index)).is_multiple_of(SAMPLED_LOOKUP_PERIOD) {
                look_up_app(node, SAMPLED_APP);
                node.record(Event::AnswerCounts(node.answer_counts.each_ref().map(|count| count.swap(0, SeqCst))));
            }
        }
        host.clock.block_until(poll_start + POLL_INTERVAL);
    }
    Ok(())
}
