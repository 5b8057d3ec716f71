//! The example apps. Each instance is a real HTTP server, so that a proxy in front of them has something to reach.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use tokio::net::TcpListener;
use zroute_client::{Row, State};
use zroute_fleet::Fleet;

/// The app of the demonstration.
pub(super) const DEMO_APP: &str = "checkout";
/// Each app and the servers that run one instance of it. [`DEMO_APP`] comes first, with its nearest instance first.
const PLACEMENTS: [(&str, &[&str]); 3] = [
    (DEMO_APP, &["nrt-1", "syd-1", "fra-1"]),
    ("search", &["nrt-2", "sin-1", "syd-2", "sjc-1", "iad-1", "fra-2"]),
    ("billing", &["iad-2"]),
];
/// The servers that keep starting and stopping instances. `sjc-2` is listed twice, so it makes twice as many changes.
const BUSY_SERVERS: [&str; 3] = ["sjc-2", "sin-2", "sjc-2"];
const BUSY_APP: &str = "ci-runner";
const BUSY_INSTANCE_COUNT: usize = 6;
const BACKGROUND_WRITE_INTERVAL: Duration = Duration::from_millis(200);

/// An instance of an example app.
pub(super) struct ExampleInstance {
    pub(super) row: Row,
    pub(super) node: &'static str,
    pub(super) city: String,
}

/// Starts an HTTP server that answers every request with `body`. It runs as long as the runtime.
async fn start_backend(body: String) -> Result<SocketAddr> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.context("cannot listen on 127.0.0.1")?;
    let address = listener.local_addr()?;
    tokio::spawn(axum::serve(listener, Router::new().fallback(body)).into_future());
    Ok(address)
}

/// Starts every example instance and commits its row on its server.
pub(super) async fn load_instances(fleet: &Fleet) -> Result<Vec<ExampleInstance>> {
    let topology = &fleet.get_layout().topology;
    let mut instances = Vec::new();
    for (app, nodes) in PLACEMENTS {
        for &node in nodes {
            let agent = fleet.find_agent(node)?;
            let city = topology.get_regions()[topology.find_region(&agent.region)?].city.clone();
            let id = format!("{app}-{}", agent.region);
            let address = start_backend(format!("Hello from {id} in {city}\n")).await?;
            let row = Row { metadata: [("release".into(), "v42".into())].into(), ..Row::new(id, app, address) };
            agent.client.put_instance(&row).await.with_context(|| format!("cannot write {} on {node}", row.id))?;
            instances.push(ExampleInstance { row, node, city });
        }
    }
    Ok(instances)
}

/// Keeps changing a few rows, so that `zroute top` and the status page have changes to show. Never returns `Ok`.
pub(super) async fn run_background_writes(fleet: &Fleet) -> Result<()> {
    let address = start_backend(format!("Hello from {BUSY_APP}\n")).await?;
    loop {
        for state in [State::Starting, State::Running, State::Draining, State::Stopped] {
            for (index, node) in BUSY_SERVERS.iter().cycle().take(BUSY_INSTANCE_COUNT).enumerate() {
                let row = Row { state, ..Row::new(format!("{BUSY_APP}-{index}"), BUSY_APP, address) };
                // The user may have killed or paused this agent.
                let _ = fleet.find_agent(node)?.client.put_instance(&row).await;
                tokio::time::sleep(BACKGROUND_WRITE_INTERVAL).await;
            }
        }
    }
}
