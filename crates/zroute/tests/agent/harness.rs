//! Starts agent processes and sends them requests.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use zroute_client::{Change, Client, Error, InstanceFilter, Row, State, Status};
use zroute_fleet::TableState;

/// Only a failing test waits this long.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(90);
pub(crate) const KEY: &str = "6f1c0a4be2d3957788a1b2c3d4e5f60718293a4b5c6d7e8f9fa0b1c2d3e4f5a6";
pub(crate) const OTHER_KEY: &str = "a6f5e4d3c2b1a09f8f7e6d5c4b3a291807f6e5d4c3b2a1887795d3e24b0a1c6f";
pub(crate) const TOKEN: &str = "token-9f8e7d6c5b4a39281706";

/// Polls `probe` until it returns a value.
pub(crate) async fn wait_for<T>(description: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let probe = async || probe().await.with_context(|| format!("still waiting until {description}"));
    zroute_fleet::poll_until_ok(TIMEOUT, Duration::from_millis(20), probe).await.unwrap()
}

pub(crate) async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    wait_for(description, async || condition().await.then_some(())).await;
}

/// Returns the binary with none of the caller's `ZROUTE_*` variables.
pub(crate) fn create_command() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_zroute"));
    command.env_clear();
    command
}

pub(crate) fn create_row(id: &str, app: &str) -> Row {
    Row::new(id, app, "10.0.0.1:8080".parse().unwrap())
}

pub(crate) fn create_stopped_row(id: &str, app: &str) -> Row {
    Row { state: State::Stopped, ..create_row(id, app) }
}

/// Returns upserts of the rows `i0`, `i1` and so on.
pub(crate) fn create_upserts(row_count: usize, app: &str, weight: u16) -> Vec<Change> {
    (0..row_count).map(|index| Change::Upsert(Row { weight, ..create_row(&format!("i{index}"), app) })).collect()
}

/// Returns the status and code of a refused request.
pub(crate) fn get_refusal<T: std::fmt::Debug>(result: Result<T, Error>) -> (u16, String) {
    match result {
        Err(Error::Api { status, code, .. }) => (status, code),
        other => panic!("expected a refusal, got {other:?}"),
    }
}

/// An agent with its own directory and its own loopback address, so that no other test can take its ports.
pub(crate) struct TestAgent {
    directory: TempDir,
    /// Flags without their dashes.
    flags: Vec<(String, String)>,
    variables: Vec<(String, String)>,
    process: Option<Child>,
    pub(crate) client: Client,
    pub(crate) status: Status,
}

impl TestAgent {
    pub(crate) fn new(node: &str) -> Self {
        let directory = TempDir::new().unwrap();
        fs::write(directory.path().join("key"), KEY).unwrap();
        let address =
            format!("{}:0", Ipv4Addr::new(127, rand::random_range(1..64), rand::random(), rand::random_range(1..255)));
        let client = Client::new(&address.parse().unwrap(), None).unwrap();
        let agent = Self {
            directory,
            flags: Vec::new(),
            variables: Vec::new(),
            process: None,
            client,
            status: Status::default(),
        };
        let region = node.split('-').next().unwrap();
        let paths = ["data", "key", "table"].map(|name| agent.get_path(name).display().to_string());
        let flags = [("node", node), ("region", region), ("gossip-addr", &address), ("api-addr", &address)];
        let path_flags = ["data-dir", "key-file", "table-path"].into_iter().zip(paths.iter().map(String::as_str));
        flags.into_iter().chain(path_flags).fold(agent, |agent, (name, value)| agent.with_flag(name, value))
    }

    /// Starts a fleet of one.
    pub(crate) async fn start_single() -> Self {
        Self::new("nrt-1").with_flag("bootstrap", true).start().await
    }

    /// Starts `node` and joins it to this agent.
    pub(crate) async fn start_peer(&self, node: &str) -> Self {
        Self::new(node).with_flag("join", &self.status.gossip_address).start().await
    }

    pub(crate) fn with_flag(mut self, name: &str, value: impl ToString) -> Self {
        self.set_flag(name, value);
        self
    }

    pub(crate) fn without_flag(mut self, name: &str) -> Self {
        self.flags.retain(|(flag, _)| flag != name);
        self
    }

    /// Writes `content` to a file and passes that file as the flag `name`.
    pub(crate) fn with_file(self, name: &str, content: impl AsRef<[u8]>) -> Self {
        let path = self.get_path(name);
        fs::write(&path, content).unwrap();
        self.with_flag(name, path.display())
    }

    pub(crate) fn with_variable(mut self, name: &str, value: impl ToString) -> Self {
        self.variables.push((name.to_owned(), value.to_string()));
        self
    }

    pub(crate) fn set_flag(&mut self, name: &str, value: impl ToString) {
        self.flags.retain(|(flag, _)| flag != name);
        self.flags.push((name.to_owned(), value.to_string()));
    }

    pub(crate) fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.path().join(name)
    }

    pub(crate) fn create_command(&self) -> Command {
        let mut command = create_command();
        command.arg("agent").args(self.flags.iter().map(|(name, value)| format!("--{name}={value}")));
        command.envs(self.variables.iter().cloned());
        command.stderr(File::options().create(true).append(true).open(self.get_path("stderr")).unwrap());
        command
    }

    /// Starts the process and waits until it listens. Later starts use the same ports.
    pub(crate) async fn spawn_command(&mut self, mut command: Command) {
        let process_id = self.process.insert(command.spawn().unwrap()).id();
        self.status = wait_for("the agent listens", async || {
            assert_eq!(self.process.as_mut()?.try_wait().unwrap(), None, "the agent exited");
            let status: Status = serde_json::from_slice(&fs::read(self.get_path("data/agent.json")).ok()?).unwrap();
            (status.process_id == process_id).then_some(status)
        })
        .await;
        let token = fs::read_to_string(self.get_path("api-token-file")).ok();
        let api_address = self.status.api_address.replace("0.0.0.0", "127.0.0.1");
        self.client = Client::new(&api_address.parse().unwrap(), token.as_deref().map(str::trim)).unwrap();
        self.set_flag("gossip-addr", self.status.gossip_address.clone());
        self.set_flag("api-addr", self.status.api_address.clone());
    }

    pub(crate) async fn spawn(mut self) -> Self {
        self.spawn_command(self.create_command()).await;
        self
    }

    pub(crate) async fn start(self) -> Self {
        let agent = self.spawn().await;
        agent.wait_until_ready().await;
        agent
    }

    pub(crate) async fn wait_until_ready(&self) {
        wait_until("the agent is ready", async || self.client.check_ready().await.is_ok()).await;
    }

    /// Runs an agent that must refuse to start, and returns its only line of output.
    pub(crate) async fn get_startup_error(mut self) -> String {
        self.process = Some(self.create_command().spawn().unwrap());
        assert_eq!(self.wait_for_exit().await.code(), Some(1));
        let log = self.read_log();
        assert_eq!(log.lines().count(), 1, "expected one line: {log}");
        log
    }

    pub(crate) fn get_process_id(&self) -> u32 {
        self.process.as_ref().unwrap().id()
    }

    pub(crate) fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.process.as_ref().unwrap()), signal).unwrap();
    }

    pub(crate) async fn wait_for_exit(&mut self) -> ExitStatus {
        let status = wait_for("the agent exits", async || self.process.as_mut()?.try_wait().unwrap()).await;
        self.process = None;
        status
    }

    pub(crate) async fn stop(&mut self, signal: Signal) -> ExitStatus {
        self.send_signal(signal);
        self.wait_for_exit().await
    }

    /// Restarts the agent with its table, as a service manager does.
    pub(crate) async fn restart(self, signal: Signal) -> Self {
        self.restart_with_table(signal, TableState::Kept).await
    }

    pub(crate) async fn restart_with_table(mut self, signal: Signal, table: TableState) -> Self {
        self.stop(signal).await;
        self.start_with_table(table).await
    }

    /// Starts a stopped agent.
    pub(crate) async fn start_with_table(self, table: TableState) -> Self {
        if table == TableState::Deleted {
            fs::remove_file(&self.status.table_path).unwrap();
        }
        self.start().await
    }

    /// Returns whether the command with the space-separated `arguments` succeeded, and its output.
    pub(crate) fn run_cli(&self, arguments: &str) -> (bool, String) {
        let mut command = create_command();
        let output =
            command.args(arguments.split(' ')).env("ZROUTE_API_ADDR", &self.status.api_address).output().unwrap();
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    pub(crate) fn read_log(&self) -> String {
        fs::read_to_string(self.get_path("stderr")).unwrap_or_default()
    }

    pub(crate) fn build_request(&self, method: &str, path: &str) -> reqwest::RequestBuilder {
        let client = reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap();
        client.request(method.parse().unwrap(), format!("http://{}{path}", self.client.get_address()))
    }

    pub(crate) async fn send_request(&self, method: &str, path: &str, body: impl Into<reqwest::Body>) -> (u16, Value) {
        let response = self.build_request(method, path).body(body).send().await.unwrap();
        (response.status().as_u16(), response.json().await.unwrap())
    }

    /// Returns whether the answer for the app is stale, and the sorted ids of its routes.
    pub(crate) async fn get_answer(&self, app: &str) -> (bool, Vec<String>) {
        let answer = self.client.get_routes(app, 1_000_000, true).await.unwrap();
        let mut ids: Vec<_> = answer.routes.into_iter().map(|route| route.id).collect();
        ids.sort();
        (answer.stale, ids)
    }

    /// Returns the sorted ids of the app's routes, which must be fresh.
    pub(crate) async fn get_route_ids(&self, app: &str) -> Vec<String> {
        let (is_stale, ids) = self.get_answer(app).await;
        assert!(!is_stale, "the answer for {app} is stale: {ids:?}");
        ids
    }

    /// Waits for a fresh answer with exactly `expected`.
    pub(crate) async fn wait_for_routes(&self, app: &str, expected: &[&str]) {
        let is_expected = async || matches!(self.get_answer(app).await, (false, ids) if ids == expected);
        wait_until(&format!("{app} routes to {expected:?}"), is_expected).await;
    }

    /// Like [`Self::wait_for_routes`], and panics at a stale answer.
    pub(crate) async fn wait_for_routes_while_fresh(&self, app: &str, expected: &[&str]) {
        wait_until(&format!("{app} routes to {expected:?}"), async || self.get_route_ids(app).await == expected).await;
    }

    /// Returns the sorted ids of the matching rows.
    pub(crate) async fn list_ids(&self, filter: InstanceFilter) -> Vec<String> {
        let instances = self.client.list_instances(&filter).await.unwrap().collect().await.unwrap();
        let mut ids: Vec<_> = instances.into_iter().map(|instance| instance.row.id).collect();
        ids.sort();
        ids
    }

    /// Waits until the status has a warning that contains `text`.
    pub(crate) async fn wait_for_warning(&self, text: &str) {
        wait_until(&format!("the status warns of {text:?}"), async || {
            self.client.get_status().await.unwrap().warnings.iter().any(|warning| warning.contains(text))
        })
        .await;
    }

    pub(crate) async fn get_metric(&self, series: &str) -> f64 {
        let text = self.client.get_metrics().await.unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("no series {series} in {text}")).parse().unwrap()
    }
}

impl Drop for TestAgent {
    fn drop(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill().and_then(|()| process.wait());
        }
        if self.status.table_path.starts_with("/dev/shm/") {
            let _ = fs::remove_file(&self.status.table_path);
        }
        if std::thread::panicking() {
            eprintln!("standard error of {}:\n{}", self.status.node, self.read_log());
        }
    }
}
