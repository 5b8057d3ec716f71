//! Periodic requests to one agent: its status, and routes over HTTP and DNS.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Result;
use hickory_proto::op::{Message, Query, ResponseCode};
use hickory_proto::rr::{Name, RecordType};
use rand::RngExt;
use tokio::net::UdpSocket;
use zroute_client::Error;

use super::lookups;
use super::node::Node;
use crate::history::{Event, Source};
use crate::plan::MILLISECOND;
use crate::probes::Probe;

const DNS_TIMEOUT: Duration = Duration::from_secs(1);

/// Records when each process becomes ready, and the digests after the last write.
pub(super) async fn poll_status(node: Arc<Node>) {
    let mut last_digest = None;
    loop {
        let is_settling = node.get_time() >= node.host.plan.get_faults_end();
        if (is_settling || node.get_ready_process().is_none())
            && let Ok(status) = node.client.get_status().await
        {
            if status.ready && node.ready_process_id.load(SeqCst) != status.process_id {
                *node.dns_address.lock() = status.dns_address;
                node.record(Event::Ready);
                node.ready_process_id.store(status.process_id, SeqCst);
            }
            let digest = Event::Digest { digest: status.digest, row_count: status.row_count };
            if is_settling && last_digest.as_ref() != Some(&digest) {
                node.record(last_digest.insert(digest).clone());
            }
        }
        node.host.clock.sleep_for(if is_settling { 250 } else { 50 } * MILLISECOND).await;
    }
}

/// Queries `app`, which is the plain probe of `probe_owner` if that is given.
async fn query_dns(node: &Node, server: &str, app: &str, probe_owner: Option<u16>) -> Result<()> {
    let mut query = Message::query();
    query.add_query(Query::query(Name::from_ascii(format!("all.{app}.zroute.internal."))?, RecordType::AAAA));
    let socket = UdpSocket::bind("127.0.0.1:0").await?;
    socket.connect(server).await?;
    let start = node.get_time();
    socket.send(&query.to_vec()?).await?;
    let mut buffer = [0; 4096];
    let byte_count = tokio::time::timeout(DNS_TIMEOUT, socket.recv(&mut buffer)).await??;
    let response = Message::from_vec(&buffer[..byte_count])?;
    // After a restart, another agent may have taken the port; the process check below excludes its answers.
    if response.id == query.id
        && node.dns_address.lock().as_deref() == Some(server)
        && node.get_ready_process().is_some()
    {
        if let Some(owner) = probe_owner.filter(|_| response.response_code == ResponseCode::NXDomain) {
            node.record(Event::EmptyAnswer { owner, source: Source::Dns });
        }
        for address in response.answers.iter().filter_map(|record| record.data.ip_addr()) {
            lookups::observe_address(node, app, (address, None), Source::Dns, start);
        }
    }
    Ok(())
}

/// Requests routes over HTTP and DNS ten times a second. Half of the requests are for a probe.
pub(super) async fn request_routes(node: Arc<Node>) {
    let mut rng = node.create_rng(5);
    loop {
        let probe_owner = rng.random_bool(0.5).then(|| rng.random_range(0..node.host.plan.settings.nodes));
        let app = probe_owner.map_or_else(|| node.draw_app(&mut rng), |owner| Probe::Plain.format_app(owner));
        let start = node.get_time();
        match node.client.get_routes(&app, lookups::get_limit(&app).min(64), true).await {
            Ok(answer) => {
                if let Some(owner) = probe_owner.filter(|_| !answer.stale && answer.routes.is_empty()) {
                    node.record(Event::EmptyAnswer { owner, source: Source::Routes });
                }
                let observe_route = |route| node.observe_route(route, true, Source::Routes, start);
                lookups::verify_group(&node, &answer.routes.iter().filter_map(observe_route).collect::<Vec<_>>());
            }
            Err(Error::Api { status: 503, .. } | Error::Connect { .. } | Error::Transport { .. }) => {}
            Err(error) => node.record_wrong_answer(format!("routes of {app}: {error}")),
        }
        let server = node.dns_address.lock().clone();
        if let Some(server) = server.filter(|_| node.get_ready_process().is_some()) {
            // An agent that is down or paused gives no answer.
            let _ = query_dns(&node, &server, &app, probe_owner).await;
        }
        node.host.clock.sleep_for(100 * MILLISECOND).await;
    }
}
