//! Leases and checks. Every check goes to a server that the test has started on loopback.

mod backend;
mod checks;
mod faults;
mod input;
mod leases;

use std::time::Duration;

use zroute_client::{ExplainedInstance, Row, Verdict};

use crate::harness::{TestAgent, create_row, wait_for};

/// Long enough that a loaded machine still sends a renewal in time.
const TTL: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);

fn create_leased_row(id: &str, ttl: Duration) -> Row {
    Row { ttl_seconds: Some(ttl.as_secs() as u32), ..create_row(id, "web") }
}

async fn wait_for_verdict(agent: &TestAgent, id: &str, expected: Verdict) -> ExplainedInstance {
    wait_for(&format!("{id} is {expected:?}"), async || {
        agent.client.explain_instance(id).await.unwrap().instances.pop().filter(|instance| instance.verdict == expected)
    })
    .await
}

async fn get_verdict(agent: &TestAgent, id: &str) -> Verdict {
    agent.client.explain_instance(id).await.unwrap().instances[0].verdict
}

/// Returns the agent's highest version and its number of log writes.
async fn get_write_marks(agent: &TestAgent) -> (u64, f64) {
    (agent.client.get_status().await.unwrap().version, agent.get_metric("zroute_log_write_seconds_count").await)
}

async fn count_verdicts(agent: &TestAgent) -> u64 {
    agent.get_metric("zroute_health_verdicts_total").await as u64
}
