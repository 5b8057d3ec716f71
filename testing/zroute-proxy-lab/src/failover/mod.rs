//! Real proxies in Tokyo follow an app through stops, a server's death and a restart of their agent.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use zroute_client::{Change, Row, State};
use zroute_fleet::Disk;
use zroute_table::{InstanceBuffer, Query, Reader, Scope};

use crate::backend::start_backend;
use crate::clients::{Client, GRPC_APP, HTTP_APP, start_grpc_backend};
use crate::monitor::{Monitor, Transition};
use crate::process::Process;
use crate::testbed::{SETUP_TIMEOUT, Testbed, wait_until};

/// Nearest first.
const REGIONS: [(&str, usize); 3] = [("nrt", 2), ("syd", 1), ("gru", 1)];

/// P7: the time from a server's death until no client routes to it.
const DEATH_LIMIT: Duration = Duration::from_secs(15);

/// Time for a client to start, and in which it must have settled after any step.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(30);

/// Each node runs one instance of each app, which has the node's name.
enum Action {
    StartAll,
    Stop(&'static str),
    Kill(&'static str),
    RestartLocalAgent,
}

/// The name of each step, its action, and the instances that every client must then use.
const STEPS: [(&str, Action, &[&str]); 8] = [
    ("start, nearest first", Action::StartAll, &["nrt-1", "nrt-2"]),
    ("stop of one of two", Action::Stop("nrt-1"), &["nrt-2"]),
    ("stop, next region", Action::Stop("nrt-2"), &["syd-1"]),
    ("death, next region", Action::Kill("syd-1"), &["gru-1"]),
    ("stop of the last", Action::Stop("gru-1"), &[]),
    ("start after none", Action::StartAll, &["nrt-1", "nrt-2"]),
    ("agent restart", Action::RestartLocalAgent, &["nrt-1", "nrt-2"]),
    ("stop after the restart", Action::Stop("nrt-2"), &["nrt-1"]),
];

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// How often to repeat the steps. The table shows the worst round
    #[arg(long, default_value_t = 1)]
    rounds: usize,

    /// The clients to test. Their programs must be on the PATH
    #[arg(value_enum, required = true)]
    clients: Vec<Client>,
}

struct Scenario {
    // The clients stop before the fleet's directory is removed.
    monitors: Vec<(Client, Monitor)>,
    testbed: Testbed,
    rows_by_node: BTreeMap<String, Vec<Row>>,
    _grpc_backends: Vec<Process>,
}

pub(crate) async fn run_test(arguments: &Arguments) -> Result<()> {
    let scenario = Scenario::start(&arguments.clients).await?;
    let mut worst_table_delays = [Duration::ZERO; STEPS.len()];
    let mut worst_results = STEPS.each_ref().map(|_| vec![(Duration::ZERO, 0); arguments.clients.len()]);
    for round in 1..=arguments.rounds {
        for (index, (name, action, expected_instances)) in STEPS.iter().enumerate() {
            eprintln!("round {round}: {name}");
            // The first step of the first round includes the start of the programs.
            let is_startup = (round, index) == (1, 0);
            let (table_delay, transitions) = scenario.run_step(action, expected_instances, is_startup).await?;
            worst_table_delays[index] = worst_table_delays[index].max(table_delay);
            for (worst, transition) in worst_results[index].iter_mut().zip(&transitions).filter(|_| !is_startup) {
                *worst = (worst.0.max(transition.get_delay()), worst.1.max(transition.failure_count));
            }
        }
    }

    println!("Milliseconds from the step to the table, and from the table to each client (failed requests):");
    println!("| step | table |{}", arguments.clients.iter().map(|client| format!(" {client:?} |")).collect::<String>());
    for (((name, ..), table_delay), results) in STEPS.iter().zip(worst_table_delays).zip(worst_results) {
        let cells: String = results
            .iter()
            .map(|(delay, failure_count)| format!(" {} ({failure_count}) |", delay.as_millis()))
            .collect();
        println!("| {name} | {} |{cells}", table_delay.as_millis());
    }
    Ok(())
}

impl Scenario {
    async fn start(clients: &[Client]) -> Result<Self> {
        let testbed = Testbed::start(&REGIONS, &[]).await?;
        let (mut rows_by_node, mut names_by_port, mut grpc_backends) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for name in testbed.fleet.get_agents().iter().map(|agent| &agent.name) {
            let address = start_backend(name.clone()).await?;
            names_by_port.insert(address.port(), name.clone());
            let mut rows = vec![Row::new("http", HTTP_APP, address)];
            if clients.contains(&Client::Grpc) {
                let (process, address) = start_grpc_backend(name)?;
                grpc_backends.push(process);
                rows.push(Row::new("grpc", GRPC_APP, address));
            }
            rows_by_node.insert(name.clone(), rows);
        }
        let start_monitor = |&client: &Client| Ok((client, Monitor::start(client.start(&testbed, &names_by_port)?)));
        let monitors = clients.iter().map(start_monitor).collect::<Result<_>>()?;
        Ok(Self { monitors, testbed, rows_by_node, _grpc_backends: grpc_backends })
    }

    /// Returns the time until the table showed the step, and each client's transition.
    async fn run_step(
        &self,
        action: &Action,
        expected_instances: &'static [&str],
        is_startup: bool,
    ) -> Result<(Duration, Vec<Transition>)> {
        // Otherwise each step would start at the same phase of the clients' polling intervals.
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..1000))).await;
        let action_time = Instant::now();
        let observe_table = async {
            wait_until("the table shows the step", async || has_nearest_nodes(&self.testbed.table, expected_instances))
                .await?;
            anyhow::Ok(Instant::now())
        };
        let table_time = if let Action::RestartLocalAgent = action {
            self.apply_action(action).await?;
            observe_table.await?
        } else {
            tokio::try_join!(self.apply_action(action), observe_table)?.1
        };

        let mut transitions = Vec::new();
        for (client, monitor) in &self.monitors {
            let mut transition = Transition::new(expected_instances, table_time);
            while !transition.is_settled() && table_time.elapsed() < SETTLE_TIMEOUT {
                tokio::time::sleep(Duration::from_millis(10)).await;
                monitor.drain_samples(&mut transition);
            }
            if !transition.is_settled() || (!is_startup && transition.get_delay() > client.get_delay_limit()) {
                bail!(
                    "{client:?} did not move to {expected_instances:?} within {:?}; its last wrong answer was {:?}\n{}",
                    client.get_delay_limit(),
                    transition.last_wrong_answer,
                    fs::read_to_string(client.get_log_path(&self.testbed)).unwrap_or_default()
                );
            }
            let total_delay = table_time - action_time + transition.get_delay();
            ensure!(
                !matches!(action, Action::Kill(_)) || total_delay <= DEATH_LIMIT,
                "{client:?} used a dead server for {total_delay:?}"
            );
            // dig reports the agent's outage itself; a proxy must keep serving.
            let must_keep_serving = matches!(action, Action::RestartLocalAgent) && *client != Client::Dig;
            ensure!(
                !must_keep_serving || transition.failure_count == 0,
                "{client:?} failed requests while the agent restarted"
            );
            transitions.push(transition);
        }
        Ok((table_time - action_time, transitions))
    }

    async fn apply_action(&self, action: &Action) -> Result<()> {
        let fleet = &self.testbed.fleet;
        match action {
            Action::StartAll => {
                // Nearest first, so that no client has to use a farther instance meanwhile.
                for node in ["nrt-1", "nrt-2", "gru-1"] {
                    self.write_state(node, State::Running).await?;
                }
                fleet.start_all()?;
                fleet.wait_until_ready(SETUP_TIMEOUT).await?;
                self.write_state("syd-1", State::Running).await?;
                let has_every_node = async || {
                    self.testbed
                        .table
                        .lookup(HTTP_APP, usize::MAX)
                        .is_ok_and(|routes| routes.len() == self.rows_by_node.len())
                };
                wait_until("every instance is routable", has_every_node).await
            }
            Action::Stop(node) => self.write_state(node, State::Stopped).await,
            Action::Kill(node) => fleet.find_agent(node)?.kill(),
            Action::RestartLocalAgent => {
                self.testbed.get_local_agent().restart(Disk::Current)?;
                self.testbed.get_local_agent().wait_until_ready(SETUP_TIMEOUT).await
            }
        }
    }

    async fn write_state(&self, node: &str, state: State) -> Result<()> {
        let changes: Vec<_> =
            self.rows_by_node[node].iter().map(|row| Change::Upsert(Row { state, ..row.clone() })).collect();
        self.testbed.fleet.find_agent(node)?.client.commit_transaction(&changes).await?;
        Ok(())
    }
}

/// Whether the table is fresh and the app's nearest region has instances on exactly `nodes`.
fn has_nearest_nodes(table: &Reader, nodes: &[&str]) -> bool {
    let mut instances = InstanceBuffer::default();
    table.lookup_into(HTTP_APP, Query { scope: Scope::Nearest, ..Query::default() }, &mut instances).is_ok()
        && instances.len() == nodes.len()
        && instances.iter().all(|instance| nodes.contains(&instance.node))
}
