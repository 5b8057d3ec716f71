//! Periodic requests to one agent: its status, and routes over HTTP and DNS.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use rand::RngExt;
use zroute_client::Error;

use super::node::Node;
use super::{dns, lookups};
use crate::history::{Event, Source};
use crate::plan::{MILLISECOND, SECOND, Time};
use crate::probes::Probe;

/// After a restart, the reader may still map the previous process's deleted table, which is fresh for up to 5 s.
const TABLE_REPLACEMENT_TIME: Time = 6 * SECOND;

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

/// Requests routes over HTTP and DNS ten times a second. Half of the requests are for a probe.
pub(super) async fn request_routes(node: Arc<Node>) {
    let mut rng = node.create_rng(5);
    let (mut last_process_id, mut ready_time) = (None, 0);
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
        let process_id = node.get_ready_process();
        if std::mem::replace(&mut last_process_id, process_id) != process_id {
            ready_time = node.get_time();
        }
        if let Some(server) = server.filter(|_| process_id.is_some()) {
            let is_table_current = node.get_time() - ready_time > TABLE_REPLACEMENT_TIME;
            // An agent that is down or paused gives no answer.
            let _ = dns::query_dns(&node, &server, &app, probe_owner, is_table_current).await;
        }
        node.host.clock.sleep_for(100 * MILLISECOND).await;
    }
}
