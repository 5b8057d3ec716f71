//! The commands that the user can try on the running fleet.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use zroute_fleet::Fleet;

use super::examples::{DEMO_APP, ExampleInstance};
use super::{OBSERVER, print_line};

const PROXY_ADDRESS: &str = "127.0.0.1:8080";

fn quote_for_shell(path: &std::path::Path) -> Result<String> {
    Ok(shlex::try_quote(&path.to_string_lossy())?.into_owned())
}

/// Prints the commands, with this run's addresses and paths, in a form that can be pasted into a shell.
pub(super) async fn print_guide(fleet: &Fleet, instances: &[ExampleInstance]) -> Result<()> {
    let observer = fleet.find_agent(OBSERVER)?;
    let dns_address = observer.client.get_status().await?.dns_address.context("the agent does not serve DNS")?;
    let dns_address: SocketAddr = dns_address.parse()?;
    let (dns_ip, dns_port) = (dns_address.ip(), dns_address.port());
    let binary_directory = quote_for_shell(std::env::current_exe()?.parent().context("the program has no directory")?)?;
    let (api_address, table_path) = (observer.api_address, quote_for_shell(&observer.table_path)?);
    let (id, address) = (&instances[0].row.id, instances[0].row.address);
    Ok(print_line!(
        "
The fleet keeps running. Status page: http://{api_address}/

Try these in another terminal:
  export ZROUTE_API_ADDR={api_address} PATH={binary_directory}:\"$PATH\"
  zroute members
  zroute explain {DEMO_APP}
  zroute put {id} --app {DEMO_APP} --address {address}
  zroute routes {DEMO_APP}
  zroute top
  zroute verify --allow-unreachable 1

Look up over HTTP or DNS:
  curl http://{api_address}/v1/routes/{DEMO_APP}
  dig @{dns_ip} -p {dns_port} +short SRV _http._tcp.{DEMO_APP}.zroute.internal

Send requests through the example proxy (from the source directory):
  cargo run --release -p zroute-example-proxy -- --table-path {table_path} --listen-addr {PROXY_ADDRESS}
  curl -H 'Host: {DEMO_APP}' http://{PROXY_ADDRESS}/

Press Ctrl-C to stop the fleet and remove its files."
    )?)
}
