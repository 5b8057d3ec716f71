//! Cases in which a real client must fail no request, because a healthy instance exists. Each has its own fleet.

mod balancing;
mod capacity;
mod incomplete;
mod restarts;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use tokio::runtime::Handle;
use tokio::task::{block_in_place, spawn_blocking};
use zroute_client::{Change, Row};

use crate::backend::start_backend;
use crate::clients::{Client, GRPC_APP, HTTP_APP, Proxy, start_grpc_backend};
use crate::process::Process;
use crate::testbed::{Testbed, wait_until};

/// Nearest first.
const REGIONS: [(&str, usize); 3] = [("nrt", 1), ("syd", 1), ("gru", 1)];

/// Only a failing request waits this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// The key of [`count_responses`] for requests that reached no instance.
const FAILED: &str = "failed";

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Case {
    /// 32 clients, while one of two instances refuses connections
    RefusingInstance,
    /// The nearest region's only instance refuses connections
    RefusingRegion,
    /// Two instances with the weights 99 and 1
    Weights,
    /// 1,500 requests in progress at once
    Concurrency,
    /// One process with 1,000 gRPC channels
    Channels,
    /// The SRV targets of an app of 5,000 instances resolve after a restart of the agent
    Targets,
    /// Instances stop while an owner's rows are missing, also across restarts of the DNS and xDS servers
    MissingRows,
    /// The agent hears no peer, and then the only local instance stops
    Isolation,
    /// The agent is killed and terminated under a service manager that keeps its sockets
    Restarts,
}

impl Case {
    fn get_clients(self) -> &'static [Client] {
        use Client::{Caddy, Dig, Envoy, Example, Grpc, Haproxy, Nginx};
        match self {
            Self::RefusingInstance | Self::RefusingRegion => &[Example, Haproxy, Nginx, Envoy],
            Self::Weights | Self::Concurrency => &[Example, Haproxy, Nginx, Envoy, Grpc],
            Self::Channels => &[Grpc],
            Self::Targets => &[Dig],
            Self::Restarts => &[Caddy],
            Self::MissingRows | Self::Isolation => &[Haproxy, Nginx, Envoy, Grpc],
        }
    }

    /// Returns a description of the result.
    async fn run(self, client: Client) -> Result<String> {
        let testbed = Testbed::start(&REGIONS, &[]).await?;
        match self {
            Self::RefusingInstance => balancing::check_refusing_instance(&testbed, client).await,
            Self::RefusingRegion => balancing::check_refusing_region(&testbed, client).await,
            Self::Weights => balancing::check_weights(&testbed, client).await,
            Self::Concurrency if client == Client::Grpc => capacity::check_concurrent_calls(&testbed).await,
            Self::Concurrency => capacity::check_concurrent_requests(&testbed, client).await,
            Self::Channels => capacity::check_channels(&testbed).await,
            Self::Targets => restarts::check_targets(&testbed).await,
            Self::Restarts => restarts::check_restarts(testbed, client).await,
            Self::Isolation => incomplete::check_isolation(&testbed, client).await,
            Self::MissingRows => incomplete::check_missing_rows(testbed, client).await,
        }
    }
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A case to run. The default is all
    #[arg(long = "case", value_enum)]
    cases: Vec<Case>,

    /// The clients to test, each in the cases that apply to it. Their programs must be on the PATH
    #[arg(value_enum, required = true)]
    clients: Vec<Client>,
}

/// Runs the cases in turn, and the clients of one case in parallel.
pub(crate) async fn run_cases(arguments: &Arguments) -> Result<()> {
    let cases = if arguments.cases.is_empty() { Case::value_variants() } else { &arguments.cases };
    let (mut run_count, mut failure_count) = (0, 0);
    for &case in cases {
        let clients = case.get_clients().iter().filter(|client| arguments.clients.contains(client));
        let tasks: Vec<_> = clients
            .map(|&client| (client, spawn_blocking(move || Handle::current().block_on(case.run(client)))))
            .collect();
        for (client, task) in tasks {
            run_count += 1;
            match task.await? {
                Ok(description) => println!("ok      {case:?}, {client:?}: {description}"),
                Err(error) => {
                    println!("FAILED  {case:?}, {client:?}: {error:#}");
                    failure_count += 1;
                }
            }
        }
    }
    ensure!(run_count > 0, "none of the cases {cases:?} applies to {:?}", arguments.clients);
    ensure!(failure_count == 0, "{failure_count} of {run_count} runs failed");
    Ok(())
}

/// Starts an instance that speaks the protocol of `client`, and returns its row. `processes` keeps it running.
async fn start_backend_for_client(client: Client, name: &str, processes: &mut Vec<Process>) -> Result<Row> {
    if client != Client::Grpc {
        return Ok(Row::new(name, HTTP_APP, start_backend(name.into()).await?));
    }
    let (process, address) = block_in_place(|| start_grpc_backend(name))?;
    processes.push(process);
    Ok(Row::new(name, GRPC_APP, address))
}

/// Commits `row` on `node` and waits until the local agent routes to it.
async fn start_instance(testbed: &Testbed, node: &str, row: Row) -> Result<()> {
    testbed.fleet.find_agent(node)?.client.commit_transaction(&[Change::Upsert(row.clone())]).await?;
    let has_route = async || list_addresses(testbed, &row.app).contains(&row.address);
    wait_until("the instance is routable", has_route).await
}

fn list_addresses(testbed: &Testbed, app: &str) -> Vec<SocketAddr> {
    testbed.table.lookup(app, usize::MAX).unwrap_or_default().iter().map(|instance| instance.address).collect()
}

/// Starts a proxy and waits until a request through it has reached an instance.
async fn start_ready_proxy(testbed: &Testbed, client: Client) -> Result<Proxy> {
    let proxy = client.start_proxy(testbed)?;
    let has_route = async || block_in_place(|| proxy.send_request(REQUEST_TIMEOUT)).is_ok_and(|name| name.is_some());
    wait_until("a request reaches an instance", has_route).await?;
    Ok(proxy)
}

/// Counts `responses` by the name of the instance that answered, or as [`FAILED`].
fn count_responses(responses: impl IntoIterator<Item = Result<Option<String>>>) -> Result<BTreeMap<String, usize>> {
    let mut counts = BTreeMap::new();
    for response in responses {
        *counts.entry(response?.unwrap_or(FAILED.to_owned())).or_default() += 1;
    }
    Ok(counts)
}

/// Checks that only `expected_name` answered, and describes `counts`.
fn ensure_only_instance(counts: &BTreeMap<String, usize>, expected_name: &str) -> Result<String> {
    ensure!(counts.keys().eq([expected_name]), "expected only {expected_name:?}, got {counts:?}");
    Ok(format!("{counts:?}"))
}
