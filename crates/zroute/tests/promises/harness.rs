//! A fleet of six agents in three regions, under load.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tokio::sync::OwnedMutexGuard;
use tokio::task::JoinSet;
use zroute_client::{Row, State, Verdict};
use zroute_fleet::{Agent, Disk, Fleet, FleetOptions, TableState, poll_until_ok};
use zroute_table::Reader;

use crate::command::{BINARY, CommandResult, run_cli};
use crate::load::{LOAD_APP, NodeLoad, STEADY_APP, SharedState, list_app_instances};

pub(crate) const NODES: [&str; 6] = ["nrt-1", "nrt-2", "syd-1", "syd-2", "iad-1", "iad-2"];
const REGIONS: [(&str, usize); 3] = [("nrt", 2), ("syd", 2), ("iad", 2)];
/// The limit for steps that no promise limits.
pub(crate) const STEP_TIMEOUT: Duration = Duration::from_secs(60);
/// P3: every node sees a change within this time.
pub(crate) const PROPAGATION_LIMIT: Duration = Duration::from_secs(10);
/// P7: a dead server is unroutable everywhere within this time.
pub(crate) const DEATH_LIMIT: Duration = Duration::from_secs(15);
/// P8: tables are identical within this time after a heal.
pub(crate) const CONVERGENCE_LIMIT: Duration = Duration::from_secs(120);
/// Longer than the 6.9 s after which a silent node is dead, so that a delayed flap is seen.
pub(crate) const FLAP_OBSERVATION_TIME: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_REPORTED_VIOLATIONS: usize = 10;

/// Repeats `check` until it succeeds, and returns its last error after `timeout`.
pub(crate) async fn wait_until(timeout: Duration, check: impl AsyncFnMut() -> Result<()>) -> Result<()> {
    poll_until_ok(timeout, POLL_INTERVAL, check).await
}

/// Returns all nodes but those in `excluded`.
pub(crate) fn list_other_nodes(excluded: &[&str]) -> Vec<&'static str> {
    NODES.into_iter().filter(|node| !excluded.contains(node)).collect()
}

/// Returns an instance of the app `web` whose address is not used by the load.
pub(crate) fn create_row(id: &str, state: State) -> Row {
    Row { state, ..Row::new(id, "web", ([192, 0, 2, 1], 8080).into()) }
}

pub(crate) struct Harness {
    tasks: JoinSet<()>,
    loads: Vec<NodeLoad>,
    state: Arc<Mutex<SharedState>>,
    has_passed: bool,
    pub(crate) fleet: Fleet,
}

impl Harness {
    /// Starts the fleet and the load. From then on it is a violation if a node that is not affected loses a route.
    pub(crate) async fn start() -> Result<Self> {
        Self::start_with_arguments(&[]).await
    }

    /// Like [`Self::start`], with `arguments` for every agent.
    pub(crate) async fn start_with_arguments(arguments: &[&str]) -> Result<Self> {
        let options =
            FleetOptions { arguments: arguments.iter().map(Into::into).collect(), ..FleetOptions::new(BINARY) };
        let fleet = Fleet::create_on_loopback(&options, &REGIONS)?;
        fleet.start_all()?;
        fleet.wait_until_ready(STEP_TIMEOUT).await?;
        let mut harness =
            Self { tasks: JoinSet::new(), loads: Vec::new(), state: Arc::default(), has_passed: false, fleet };
        for agent in harness.fleet.get_agents() {
            agent
                .client
                .put_instance(&Row::new(format!("steady-{}", agent.name), STEADY_APP, agent.api_address))
                .await?;
            harness.loads.push(NodeLoad {
                node: agent.name.clone(),
                client: agent.client.clone(),
                table: Arc::new(Reader::open(&agent.table_path)?),
                write_lock: Arc::default(),
                state: harness.state.clone(),
            });
        }
        harness.wait_for_routable_nodes(&NODES, &NODES, STEP_TIMEOUT).await?;
        for (seed, load) in (0..).zip(&harness.loads) {
            harness.tasks.spawn(load.clone().run_writer(seed));
            harness.tasks.spawn(load.clone().run_reader(NODES.map(String::from).into()));
        }
        harness.wait_for_writes().await?;
        Ok(harness)
    }

    pub(crate) fn get_agent(&self, node: &str) -> &Agent {
        self.fleet.find_agent(node).unwrap()
    }

    fn get_load(&self, node: &str) -> &NodeLoad {
        &self.loads[self.get_agent(node).index]
    }

    pub(crate) fn run_cli(&self, node: &str, arguments: &str) -> CommandResult {
        run_cli(self.get_agent(node).api_address, arguments)
    }

    pub(crate) async fn put_row(&self, node: &str, id: &str, state: State) -> Result<u64> {
        Ok(self.get_agent(node).client.put_instance(&create_row(id, state)).await?)
    }

    pub(crate) async fn restart_agent(&self, node: &str, disk: Disk) -> Result<()> {
        self.restart_agent_with_table(node, disk, disk.get_default_table()).await
    }

    pub(crate) async fn restart_agent_with_table(&self, node: &str, disk: Disk, table: TableState) -> Result<()> {
        self.get_agent(node).restart_with_table(disk, table)?;
        self.get_agent(node).wait_until_ready(STEP_TIMEOUT).await
    }

    /// Declares the nodes that the test is about to make unroutable, replacing any declared before.
    pub(crate) fn set_affected_nodes(&self, nodes: &[&str]) {
        self.state.lock().unwrap().affected_nodes = nodes.iter().map(|&node| node.to_owned()).collect();
    }

    /// Waits until the load has made about a second's worth of further changes.
    pub(crate) async fn wait_for_writes(&self) -> Result<()> {
        let get_count = || self.state.lock().unwrap().history.acknowledged_count;
        let expected_count = get_count() + 2000;
        wait_until(STEP_TIMEOUT, async || (get_count() >= expected_count).then_some(()).context("the load is stalled"))
            .await
    }

    /// Suspends the load's writes to `node` until the guard is dropped, and waits until all nodes hold its rows.
    /// A test calls this before it destroys a disk, since a write that no peer holds yet would be lost with it.
    pub(crate) async fn replicate_writes(&self, node: &str) -> Result<OwnedMutexGuard<()>> {
        let guard = self.get_load(node).write_lock.clone().lock_owned().await;
        let marker = format!("marker-{}", rand::random::<u64>());
        self.get_agent(node)
            .client
            .put_instance(&Row { app: "marker".into(), ..create_row(&marker, State::Running) })
            .await?;
        self.wait_for_verdict(&NODES, &marker, Some(Verdict::Routable)).await?;
        wait_until(PROPAGATION_LIMIT, async || self.check_tables(&NODES, &[node]).await).await?;
        Ok(guard)
    }

    /// Returns the ids that a proxy on `observer` can route to for `app`. A stale table is an error.
    pub(crate) fn lookup_ids(&self, observer: &str, app: &str) -> Result<BTreeSet<String>> {
        let routes = self.get_load(observer).table.lookup(app, 1000).map_err(|error| anyhow!("{observer}: {error}"))?;
        Ok(routes.iter().map(|instance| instance.route.id().to_owned()).collect())
    }

    /// Waits until proxies on each of `observers` route `app` to exactly `ids`.
    pub(crate) async fn wait_for_routes(
        &self,
        observers: &[&str],
        app: &str,
        ids: &[impl ToString],
        timeout: Duration,
    ) -> Result<()> {
        let expected: BTreeSet<_> = ids.iter().map(ToString::to_string).collect();
        wait_until(timeout, async || {
            for observer in observers {
                let actual = self.lookup_ids(observer, app)?;
                ensure!(actual == expected, "{observer} routes {app} to {actual:?}, expected {expected:?}");
            }
            Ok(())
        })
        .await
    }

    /// Waits until proxies on each of `observers` route to exactly the nodes in `expected`.
    pub(crate) async fn wait_for_routable_nodes(
        &self,
        observers: &[&str],
        expected: &[&str],
        timeout: Duration,
    ) -> Result<()> {
        let ids: Vec<_> = expected.iter().map(|node| format!("steady-{node}")).collect();
        self.wait_for_routes(observers, STEADY_APP, &ids, timeout).await
    }

    /// Waits until each of `observers` explains the instance `id` with `expected`, or holds no such row for `None`.
    pub(crate) async fn wait_for_verdict(&self, observers: &[&str], id: &str, expected: Option<Verdict>) -> Result<()> {
        wait_until(PROPAGATION_LIMIT, async || {
            for observer in observers {
                let explanation = self.get_agent(observer).client.explain_instance(id).await?;
                let actual = explanation.instances.first().map(|instance| instance.verdict);
                ensure!(actual == expected, "{observer} explains {id} as {actual:?}, expected {expected:?}");
            }
            Ok(())
        })
        .await
    }

    /// Checks that each of `observers` holds the acknowledged writes of `owners`.
    async fn check_tables(&self, observers: &[&str], owners: &[&str]) -> Result<()> {
        for observer in observers {
            let instances = list_app_instances(&self.get_agent(observer).client, LOAD_APP).await?;
            let rows = instances.into_iter().map(|instance| instance.row);
            let table = rows.map(|row| ((row.node, row.id), (row.address, row.state))).collect();
            let result = self.state.lock().unwrap().history.check_table(&table, |owner| owners.contains(&owner));
            result.map_err(|error| anyhow!("on {observer}, {error}"))?;
        }
        Ok(())
    }

    /// Stops the load. Checks that the running nodes converge on the acknowledged writes and that no read was wrong.
    pub(crate) async fn finish(mut self) -> Result<()> {
        let nodes: Vec<_> = NODES.into_iter().filter(|node| self.get_agent(node).get_process_id().is_some()).collect();
        let mut guards = Vec::new();
        for load in &self.loads {
            guards.push(load.write_lock.clone().lock_owned().await);
        }
        wait_until(CONVERGENCE_LIMIT, async || {
            let mut digests = Vec::new();
            for node in &nodes {
                digests.push(self.get_agent(node).client.get_status().await?.digest);
            }
            ensure!(digests.iter().all(|digest| *digest == digests[0]), "the digests of {nodes:?} are {digests:?}");
            self.check_tables(&nodes, &nodes).await
        })
        .await?;
        self.wait_for_routable_nodes(&nodes, &nodes, DEATH_LIMIT).await?;
        ensure!(self.tasks.try_join_next().is_none(), "a task of the load panicked");
        self.tasks.shutdown().await;
        let history = &self.state.lock().unwrap().history;
        let first_violations = &history.violations[..history.violations.len().min(MAX_REPORTED_VIOLATIONS)];
        ensure!(first_violations.is_empty(), "{} violations: {first_violations:#?}", history.violations.len());
        ensure!(history.lookup_count > 0, "the load made no lookup");
        println!("{} acknowledged changes, {} lookups", history.acknowledged_count, history.lookup_count);
        self.has_passed = true;
        Ok(())
    }
}

impl Drop for Harness {
    fn drop(&mut self) {
        for agent in self.fleet.get_agents().iter().filter(|_| !self.has_passed) {
            println!("--- log of {}\n{}", agent.name, agent.read_log_tail());
        }
    }
}
