//! The write load of one owner. Small and bulk writes use disjoint rows, and each has one request in flight, so the
//! order of a row's stamps is the order of its writes.

use std::net::SocketAddr;
use std::sync::Arc;

use rand::RngExt;
use rand::rngs::StdRng;
use rand_distr::{Distribution, Exp1};
use zroute_client::{Change, Error};

use super::node::Node;
use super::{listings, lookups, malformed, probes};
use crate::faults::FaultKind;
use crate::history::{Event, Indexes, Outcome};
use crate::plan::{MILLISECOND, SECOND, Time};
use crate::rows::{FIRST_BULK_INDEX, RowKey, SAMPLED_APP, Stamp};

/// The mean of [`draw_indexes`], without the groups.
const MEAN_DRAWN_CHANGES: f64 = 3.0;
/// Changes that have been due for longer than this, because the agent was down or slow, are not sent.
const MAX_BACKLOG: Time = 500 * MILLISECOND;
const OVERLOAD_WRITES_PER_SECOND: u32 = 4;

pub(super) fn convert_result(result: Result<u64, Error>) -> Outcome {
    match result {
        Ok(version) | Err(Error::MetadataDropped { version, .. }) => Outcome::Acknowledged { version },
        Err(Error::Api { status, code, message, .. }) => {
            Outcome::Refused { status, message: format!("{code}: {message}") }
        }
        Err(_) => Outcome::Unknown,
    }
}

/// Stores the intent to write, and returns the write's stamp and changes.
pub(super) async fn prepare_write(node: &Node, indexes: Indexes, is_malformed: bool) -> (Stamp, Vec<Change>) {
    let stamp = node.take_stamp(is_malformed);
    let build_change = |index| node.host.model.build_change(RowKey { owner: node.index, index }, stamp);
    let changes = indexes.to_vec().into_iter().map(build_change).collect();
    node.record(Event::WriteSent { stamp, indexes });
    // An error means that the history cannot be written, which ends the run.
    let _ = node.host.sink.request_flush().await;
    (stamp, changes)
}

async fn send_changes(node: &Node, changes: &[Change]) -> Outcome {
    convert_result(match changes {
        [Change::Upsert(row)] => node.client.put_instance(row).await,
        [Change::Delete { id }] => node.client.delete_instance(id).await,
        _ => node.client.commit_transaction(changes).await,
    })
}

/// Writes the rows, and looks up the sampled ones right after the acknowledgement. Half of the writes that get no reply
/// are repeated once.
async fn write_rows(node: &Node, indexes: Indexes, rng: &mut StdRng) {
    let is_sampled = |&index: &u32| node.host.model.is_sampled(RowKey { owner: node.index, index });
    let has_sampled_row = indexes.to_vec().iter().any(is_sampled);
    let (stamp, changes) = prepare_write(node, indexes, false).await;
    let mut outcome = send_changes(node, &changes).await;
    if outcome == Outcome::Unknown && rng.random_bool(0.5) {
        node.host.clock.sleep_for(100 * MILLISECOND).await;
        node.wait_until_ready().await;
        if let repeated @ Outcome::Acknowledged { .. } = send_changes(node, &changes).await {
            outcome = repeated;
        }
    }
    let is_acknowledged = matches!(outcome, Outcome::Acknowledged { .. });
    node.record(Event::WriteFinished { stamp, outcome });
    if !is_acknowledged {
        node.host.clock.sleep_for(100 * MILLISECOND).await;
    } else if has_sampled_row {
        lookups::look_up_app(node, SAMPLED_APP);
    }
}

fn draw_indexes(node: &Node, rng: &mut StdRng, indexes: &mut Vec<u32>) {
    let group = node.host.model.get_group_indexes(node.index);
    if rng.random_ratio(1, 4 * group.end) {
        indexes.extend(group);
    }
    let count = if rng.random_bool(0.5) { 1 } else { rng.random_range(2..=8) };
    indexes.extend((0..count).map(|_| node.host.model.draw_index(node.index, rng)));
}

/// After each start of the agent: records its rows before new writes can hide a loss, and writes the probes.
async fn verify_start(node: &Node, instance_address: SocketAddr) -> Result<(), Error> {
    listings::list_own_rows(node).await?;
    probes::write_probes(node, instance_address).await?;
    node.record(Event::LivenessRowWritten);
    Ok(())
}

/// Sends a Poisson process of small transactions, and the plan's malformed ones.
pub(super) async fn write_changes(node: Arc<Node>, instance_address: SocketAddr) {
    let (plan, clock) = (&node.host.plan, &node.host.clock);
    let mut rng = node.create_rng(1);
    let rate = f64::from(plan.settings.rate) * plan.nodes[usize::from(node.index)].write_share / MEAN_DRAWN_CHANGES;
    let malformed_faults: Vec<_> = node.list_faults().filter(|fault| fault.kind == FaultKind::Malformed).collect();
    let mut malformed_faults = malformed_faults.into_iter().peekable();
    let mut needs_initial_rows = node.get_time() < plan.get_faults_start();
    let (mut verified_process, mut due_time) = (0, 0);
    loop {
        let process_id = node.wait_until_ready().await;
        let now = node.get_time();
        if process_id != verified_process {
            match verify_start(&node, instance_address).await {
                Ok(()) => verified_process = process_id,
                Err(_) => clock.sleep_for(200 * MILLISECOND).await,
            }
        } else if std::mem::take(&mut needs_initial_rows) {
            write_rows(&node, Indexes::Range(node.host.model.get_initial_indexes(node.index)), &mut rng).await;
        } else if let Some(fault) = malformed_faults.next_if(|fault| fault.start <= now) {
            tokio::spawn(malformed::send_malformed_input(node.clone(), fault.end));
        } else if now < due_time || now >= plan.get_faults_end() {
            let timeout = now + 100 * MILLISECOND;
            clock.sleep_until(if now < due_time { due_time.min(timeout) } else { timeout }).await;
        } else {
            let mut indexes = Vec::new();
            due_time = due_time.max(now - MAX_BACKLOG);
            while due_time <= now {
                draw_indexes(&node, &mut rng, &mut indexes);
                let gap: f64 = Exp1.sample(&mut rng);
                due_time += (gap / rate * SECOND as f64) as Time;
            }
            indexes.sort_unstable();
            indexes.dedup();
            write_rows(&node, Indexes::List(indexes), &mut rng).await;
        }
    }
}

pub(super) async fn write_bulk_changes(node: Arc<Node>) {
    let mut rng = node.create_rng(2);
    for fault in node.list_faults() {
        let (row_count, interval) = match fault.kind {
            FaultKind::BulkWrite(row_count) => (row_count, fault.end - fault.start),
            FaultKind::Overload(rate) => {
                let write_rate = OVERLOAD_WRITES_PER_SECOND * fault.nodes.len() as u32;
                (rate.div_ceil(write_rate).max(1), SECOND / Time::from(OVERLOAD_WRITES_PER_SECOND))
            }
            _ => continue,
        };
        let phase = if let FaultKind::Overload(_) = fault.kind { rng.random_range(0..interval) } else { 0 };
        for due_time in (fault.start + phase..fault.end).step_by(interval as usize) {
            node.host.clock.sleep_until(due_time).await;
            if node.get_time() < fault.end && node.get_ready_process().is_some() {
                write_rows(&node, Indexes::Range(FIRST_BULK_INDEX..FIRST_BULK_INDEX + row_count), &mut rng).await;
            }
        }
    }
}
