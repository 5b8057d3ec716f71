//! Writes an owner's probes, plays the instance behind its check and its lease, and polls tables for all probes.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;

use anyhow::Result;
use zroute_client::{Change, Check, Error, Row};

use super::node::Node;
use crate::faults::FaultKind;
use crate::history::Event;
use crate::plan::{Plan, SECOND, Time};
use crate::probes::{Answer, LEASE_SECONDS, Probe, has_health_probes, list_probes};
use crate::rows::LIVENESS_APP;

fn create_row(name: &str) -> Row {
    Row::new(name, name, ([10, 0, 0, 1], 80).into())
}

fn is_instance_failed(node: &Node) -> bool {
    node.list_faults().any(|fault| fault.kind == FaultKind::InstanceFailure && fault.is_active(node.get_time()))
}

/// Writes the rows that never change. Repeating them must make them routable after a reboot.
pub(super) async fn write_probes(node: &Node, instance_address: SocketAddr) -> Result<u64, Error> {
    let mut rows = vec![create_row(LIVENESS_APP), create_row(&Probe::Plain.format_app(node.index))];
    if has_health_probes(&node.host.plan, node.index) {
        let check = Some(Check::Http { path: "/".to_owned(), interval_seconds: 1 });
        rows.push(Row { address: instance_address, check, ..create_row(&Probe::Checked.format_app(node.index)) });
    }
    node.client.commit_transaction(&rows.into_iter().map(Change::Upsert).collect::<Vec<_>>()).await
}

fn answer_check(node: &Node, mut stream: &TcpStream) -> std::io::Result<()> {
    stream.set_read_timeout(Some(std::time::Duration::from_millis(200)))?;
    let mut lines = BufReader::new(stream).lines();
    while lines.next().transpose()?.is_some_and(|line| !line.is_empty()) {}
    let status = if is_instance_failed(node) { "503 Service Unavailable" } else { "200 OK" };
    stream.write_all(format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n").as_bytes())
}

/// Answers the agent's checks until an error occurs. It has a thread of its own, so that no other task delays it.
pub(super) fn answer_checks(node: &Node, listener: &TcpListener) -> Result<()> {
    loop {
        // The agent may be killed or paused during a request.
        let _ = answer_check(node, &listener.accept()?.0);
    }
}

pub(super) async fn renew_lease(node: Arc<Node>) {
    let row = Row { ttl_seconds: Some(LEASE_SECONDS), ..create_row(&Probe::Leased.format_app(node.index)) };
    loop {
        node.wait_until_ready().await;
        if !is_instance_failed(&node) {
            // A renewal that fails is repeated by the next one.
            let _ = node.client.put_instance(&row).await;
        }
        node.host.clock.sleep_for(SECOND).await;
    }
}

/// One table's last answer for each probe.
pub(super) struct ProbePoller {
    probes: Vec<(Probe, u16, String, Answer)>,
    previous_poll: Time,
}

impl ProbePoller {
    pub(super) fn new(plan: &Plan) -> Self {
        let create_state = |(probe, owner): (Probe, u16)| (probe, owner, probe.format_app(owner), Answer::Stale);
        Self { probes: list_probes(plan).into_iter().map(create_state).collect(), previous_poll: 0 }
    }

    pub(super) fn poll_table(&mut self, node: &Node) {
        let Some(reader) = node.get_reader() else { return };
        let mut changes = Vec::new();
        let poll = node.get_time();
        for (probe, owner, app, last_answer) in &mut self.probes {
            let answer = match reader.pick(app, 0) {
                Ok(Some(_)) => Answer::FreshRoute,
                Ok(None) => Answer::FreshEmpty,
                Err(_) => Answer::Stale,
            };
            if std::mem::replace(last_answer, answer) != answer {
                changes.push((*probe, *owner, answer));
            }
        }
        let previous_poll = std::mem::replace(&mut self.previous_poll, poll);
        if !changes.is_empty() {
            node.record(Event::ProbeAnswers { previous_poll, changes });
        }
    }
}
