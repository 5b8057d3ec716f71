//! A multi-region fleet whose first agent, in Tokyo, serves DNS and xDS to the proxies under test.

use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use zroute_fleet::{Agent, Fleet, FleetOptions, PortReservation};
use zroute_table::Reader;

use crate::process::{Process, find_sibling_program};

/// Only a failing run waits this long.
pub(crate) const SETUP_TIMEOUT: Duration = Duration::from_secs(120);

/// Lets one owner take bulk writes back to back, and the table exceed 4 million rows.
const LIMIT_ARGUMENTS: [&str; 3] =
    ["--max-changes-per-second=1000000", "--max-burst-changes=1000000", "--max-table-rows=8000000"];

pub(crate) struct Testbed {
    pub(crate) fleet: Fleet,
    /// The local agent's table.
    pub(crate) table: Reader,
    pub(crate) dns_address: SocketAddr,
    pub(crate) xds_address: SocketAddr,
    _ports: [PortReservation; 2],
}

impl Testbed {
    /// Starts `regions`, pairs of name and node count, and waits until every agent is ready. `local_arguments`
    /// are added to the local agent's.
    pub(crate) async fn start(regions: &[(&str, usize)], local_arguments: &[String]) -> Result<Self> {
        let mut options = FleetOptions::new(find_sibling_program("zroute")?);
        options.arguments.extend(LIMIT_ARGUMENTS.map(Into::into));
        let fleet = Fleet::create_on_loopback(&options, regions)?;
        let ports = [PortReservation::reserve()?, PortReservation::reserve()?];
        let [dns_address, xds_address] = ports.each_ref().map(PortReservation::get_address);
        let local_agent = &fleet.get_agents()[0];
        let server_arguments = [format!("--dns-addr={dns_address}"), format!("--xds-addr={xds_address}")];
        local_agent.set_extra_arguments(server_arguments.iter().chain(local_arguments));
        fleet.start_all()?;
        fleet.wait_until_ready(SETUP_TIMEOUT).await?;
        let table = Reader::open(&local_agent.table_path)?;
        Ok(Self { fleet, table, dns_address, xds_address, _ports: ports })
    }

    pub(crate) fn get_local_agent(&self) -> &Agent {
        &self.fleet.get_agents()[0]
    }

    /// Starts the example proxy on the local agent's table, and returns it with its address.
    pub(crate) fn start_example_proxy(&self, thread_count: usize) -> Result<(Process, SocketAddr)> {
        let mut command = Command::new(find_sibling_program("zroute-example-proxy")?);
        command.args(["--listen-addr=127.0.0.1:0", &format!("--threads={thread_count}"), "--table-path"]);
        let mut process = Process::spawn(command.arg(&self.get_local_agent().table_path))?;
        let line = process.read_line()?;
        let address = line.strip_prefix("listening on ").with_context(|| format!("unexpected output {line:?}"))?;
        Ok((process, address.parse()?))
    }
}

/// Polls `condition` every millisecond for at most [`SETUP_TIMEOUT`].
pub(crate) async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) -> Result<()> {
    let probe = async || condition().await.then_some(()).with_context(|| format!("still waiting until {description}"));
    zroute_fleet::poll_until_ok(SETUP_TIMEOUT, Duration::from_millis(1), probe).await
}
