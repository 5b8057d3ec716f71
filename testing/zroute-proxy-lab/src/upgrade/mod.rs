//! The runbook's upgrade from an earlier release, under requests and writes.

mod requests;
mod targets;
mod writes;

use std::cell::Cell;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{try_join_all, try_join3};
use tokio::time::sleep;
use zroute_client::Row;
use zroute_fleet::{Agent, Fleet, FleetOptions, PortReservation};

use self::requests::LoadedProxy;
use crate::backend::start_backend;
use crate::process::find_sibling_program;
use crate::testbed::{SETUP_TIMEOUT, wait_until};

const REGIONS: [(&str, usize); 4] = [("nrt", 3), ("syd", 3), ("iad", 3), ("gru", 3)];
/// Longer than the time after which a fleet treats a server as dead, and than the 10 s for which a start waits for its peers.
const OBSERVATION_TIME: Duration = Duration::from_secs(12);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A directory with zroute, zroute-example-proxy and haproxy.cfg of the earlier release
    released_directory: PathBuf,

    /// The time from the first server's restart to the last one's
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 3000)]
    window: u64,
}

/// Returns the app whose only instance is on `agent`.
fn get_app(agent: &Agent) -> String {
    format!("app-{}", agent.name)
}

pub(crate) async fn run_test(arguments: &Arguments) -> Result<()> {
    let released_directory = std::path::absolute(&arguments.released_directory)?;
    let fleet = Fleet::create_on_loopback(&FleetOptions::new(released_directory.join("zroute")), &REGIONS)?;
    let agents = fleet.get_agents();
    // The first and the last server to restart have the proxies, and each HAProxy routes to the other one's instance.
    let (first, last) = (&agents[0], &agents[agents.len() - 1]);
    let proxy_hosts = [(first, last, PortReservation::reserve()?), (last, first, PortReservation::reserve()?)];
    for (host, _, dns_port) in &proxy_hosts {
        host.set_extra_arguments([format!("--dns-addr={}", dns_port.get_address())]);
    }
    fleet.start_all()?;
    fleet.wait_until_ready(SETUP_TIMEOUT).await?;
    let mut expected_rows = Vec::new();
    for agent in agents {
        let row = Row::new("backend", get_app(agent), start_backend(get_app(agent)).await?);
        expected_rows.push(writes::load_rows(agent, row).await?);
    }
    wait_for_equal_tables(agents).await?;

    let apps = Vec::from_iter(agents.iter().map(get_app));
    let mut proxies = Vec::new();
    for (host, remote, dns_port) in &proxy_hosts {
        let program = released_directory.join("zroute-example-proxy");
        proxies.push(LoadedProxy::start_example("released example proxy", &program, host, &apps).await?);
        let config = std::fs::read_to_string(released_directory.join("haproxy.cfg"))?;
        proxies.push(LoadedProxy::start_haproxy(&config, host, dns_port.get_address(), &get_app(remote)).await?);
    }

    let is_done = Cell::new(false);
    let upgrade = async {
        sleep(Duration::from_secs(2)).await;
        let interval = Duration::from_millis(arguments.window) / (agents.len() as u32 - 1);
        try_join_all(agents.iter().map(|agent| upgrade_agent(agent, interval * agent.index as u32))).await?;
        fleet.wait_until_ready(SETUP_TIMEOUT).await?;
        let program = find_sibling_program("zroute-example-proxy")?;
        for (host, ..) in &proxy_hosts {
            proxies.push(LoadedProxy::start_example("new example proxy", &program, host, &apps).await?);
        }
        sleep(OBSERVATION_TIME).await;
        is_done.set(true);
        Ok(())
    };
    let writers = agents.iter().zip(&mut expected_rows).map(|(agent, rows)| writes::write_rows(agent, rows, &is_done));
    let target_checks = (proxy_hosts.iter())
        .map(|(_, remote, dns_port)| targets::check_targets(dns_port.get_address(), get_app(remote), &is_done));
    let ((), write_counts, _) = try_join3(upgrade, try_join_all(writers), try_join_all(target_checks)).await?;
    let results = Vec::from_iter(proxies.into_iter().map(LoadedProxy::stop));

    wait_for_equal_tables(agents).await?;
    for (owner, rows) in agents.iter().zip(&expected_rows) {
        writes::check_rows(first, owner, rows).await?;
    }
    println!("{} acknowledged transactions, and no lost row", write_counts.iter().sum::<usize>());
    results.into_iter().collect()
}

async fn upgrade_agent(agent: &Agent, delay: Duration) -> Result<()> {
    sleep(delay).await;
    let status = agent.terminate(SETUP_TIMEOUT).await?;
    ensure!(status.success(), "{} ended with {status}", agent.name);
    agent.set_binary(find_sibling_program("zroute")?);
    agent.start()
}

async fn wait_for_equal_tables(agents: &[Agent]) -> Result<()> {
    let has_equal_tables = async || {
        let statuses = try_join_all(agents.iter().map(|agent| agent.client.get_status())).await;
        statuses.is_ok_and(|statuses| statuses.iter().all(|status| status.fresh && status.digest == statuses[0].digest))
    };
    wait_until("all tables are equal", has_equal_tables).await
}
