//! Reads through the HTTP API: digests, full listings, and single stopped rows.

use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::mpsc::{Sender, channel};
use tokio::task::JoinSet;
use zroute_client::InstanceFilter;
use zroute_fleet::Agent;

use super::Share;
use super::answers::ListedRow;
use crate::history::{DigestRecord, History, TableAudit};
use crate::time::{Clock, MILLISECOND, Micros};
use crate::workload::dataset::{Dataset, mix_bits};
use crate::workload::model::{OwnerModel, TableAuditor};

const DIGEST_POLL_INTERVAL: Micros = 100 * MILLISECOND;
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// The host reads one stopped row this often.
const STOP_INTERVAL: Duration = Duration::from_millis(20);
/// About the longest one-way delay, so that the read and the following lookup race with the stop's arrival.
const MAX_STOP_READ_DELAY_MS: u64 = 250;
/// A pick from a larger app would rarely return the stopped instance.
const MAX_STOPPED_APP_SIZE: usize = 2;

/// Compares the rows of `agent` that match `filter` with `models`.
pub(super) async fn audit_table<'a>(
    dataset: &Dataset,
    agent: &Agent,
    filter: &InstanceFilter,
    models: impl IntoIterator<Item = &'a OwnerModel>,
) -> Result<TableAudit> {
    let mut auditor = TableAuditor::new(dataset, agent.index);
    let mut instances = agent.client.list_instances(filter).await?;
    while let Some(instance) = instances.next().await? {
        auditor.add_row(instance.row);
    }
    Ok(auditor.finish(models))
}

/// Lists every row of the host's first and last node.
pub(super) async fn audit_final_tables(share: &Arc<Share>, models: Arc<[OwnerModel]>, history: &mut History) {
    let agent_count = share.fleet.get_agents().len();
    let audit_agent = |offset: usize| {
        let (share, models) = (share.clone(), models.clone());
        async move {
            let agent = &share.fleet.get_agents()[offset];
            let result = audit_table(&share.dataset, agent, &InstanceFilter::default(), &*models).await;
            result.with_context(|| format!("cannot list the rows of {}", agent.name))
        }
    };
    let audits: JoinSet<_> = (0..agent_count).step_by((agent_count - 1).max(1)).map(audit_agent).collect();
    for result in audits.join_all().await {
        match result {
            Ok(audit) => history.audits.push(audit),
            Err(error) => history.errors.record(|| format!("{error:#}")),
        }
    }
}

/// Polls the digests during each recovery in which there are no writes.
pub(super) async fn poll_quiet_phases(share: &Arc<Share>, clock: Clock) -> Vec<DigestRecord> {
    let schedule = &share.experiment.schedule;
    let mut records = Vec::new();
    for (index, entry) in schedule.phases.iter().enumerate().filter(|(_, entry)| entry.phase.quiet) {
        clock.sleep_until(entry.active.end).await;
        let is_running = |record: &DigestRecord| {
            !schedule
                .faults
                .iter()
                .any(|fault| fault.phase == index && fault.ends_process() && fault.contains(record.node))
        };
        // The next phase's writes, on a host with an earlier clock, must not change the digests.
        let end = entry.end - 5 * DIGEST_POLL_INTERVAL;
        records.extend(poll_digests(share, clock, Some(index), end).await.into_iter().filter(is_running));
    }
    records
}

/// Polls all of the host's digests until `end`, or until they are equal if there is no other host.
pub(super) async fn poll_digests(
    share: &Arc<Share>,
    clock: Clock,
    phase: Option<usize>,
    end: Micros,
) -> Vec<DigestRecord> {
    let agents = share.fleet.get_agents();
    let create_record = |agent: &Agent| DigestRecord { phase, node: agent.index, digest: None, since: 0 };
    let mut records: Vec<_> = agents.iter().map(create_record).collect();
    loop {
        let start = clock.get_time();
        let read_digest = |(offset, agent): (usize, &Agent)| {
            let client = agent.client.clone().with_timeout(READ_TIMEOUT);
            async move {
                let status = client.get_status().await.ok().filter(|status| status.ready);
                (offset, status.map(|status| status.digest), clock.get_time())
            }
        };
        for (offset, digest, time) in
            agents.iter().enumerate().map(read_digest).collect::<JoinSet<_>>().join_all().await
        {
            if digest != records[offset].digest {
                (records[offset].digest, records[offset].since) = (digest, time);
            }
        }
        let are_equal = records.iter().all(|record| record.digest.is_some() && record.digest == records[0].digest);
        if clock.get_time() >= end || (are_equal && share.experiment.plan.hosts.len() == 1) {
            return records;
        }
        clock.sleep_until(start + DIGEST_POLL_INTERVAL).await;
    }
}

/// Starts a task that reads each stopped row sent to it on one node, and tells that node's lookup thread what it saw.
/// The shared table cannot show this, since it hides stopped rows from readers.
pub(super) fn start_stop_observer(share: &Arc<Share>, row_senders: Vec<SyncSender<ListedRow>>) -> Sender<u32> {
    let (sender, mut receiver) = channel(1);
    let share = share.clone();
    tokio::spawn(async move {
        let mut random = 0;
        while let Some(row) = receiver.recv().await {
            if share.dataset.find_app(row).rows.len() > MAX_STOPPED_APP_SIZE {
                continue;
            }
            random = mix_bits(random);
            let offset = (random >> 32) as usize % row_senders.len();
            let client = share.fleet.get_agents()[offset].client.clone().with_timeout(READ_TIMEOUT);
            let filter = InstanceFilter {
                id: Some(String::from_utf8_lossy(&share.dataset.format_id(row, 1)).into_owned()),
                node: Some(share.dataset.node_names[share.dataset.get_owner(row)].clone()),
                ..Default::default()
            };
            let row_sender = row_senders[offset].clone();
            // The node may be down or the queue full; either only costs a sample.
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(random % MAX_STOP_READ_DELAY_MS)).await;
                let instance = client.list_instances(&filter).await.ok()?.collect().await.ok()?.pop()?;
                row_sender
                    .try_send(ListedRow { address: instance.address, state: instance.state, version: instance.version })
                    .ok()
            });
            tokio::time::sleep(STOP_INTERVAL).await;
        }
    });
    sender
}
