//! Corrosion. Writes use its HTTP API. Lookups and visibility read its SQLite file, because it buffers its streams.

use std::fs;
use std::io::{BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rusqlite::OpenFlags;
use serde_json::{Value, json};

use super::{Adapter, Client, Environment, REQUEST_TIMEOUT};
use crate::fleet::Node;
use crate::http::Connection;
use crate::observations::Observations;
use crate::workload::{LOOKUP_LIMIT, Row};

const SCHEMA: &str = "CREATE TABLE instances (
    id INTEGER NOT NULL PRIMARY KEY,
    app TEXT NOT NULL DEFAULT '',
    address TEXT NOT NULL DEFAULT '',
    port INTEGER NOT NULL DEFAULT 0,
    state TEXT NOT NULL DEFAULT '',
    version INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX instances_app ON instances (app);";
/// Against the defaults, these settings cut the p99 at 200 changes/s from 1,233 to 255 ms.
const TUNING: &str = "[gossip.broadcast.plumtree]\nbatch_gossip = true\n[perf]\nmax_sync_backoff = 3\n";
/// Corrosion replicates transactions of thousands of rows far more slowly, so a larger write is split.
const MAX_TRANSACTION_ROWS: usize = 50;
/// Without the parameter, a node that has not yet received a change answers 503.
const HEALTH_PATH: &str = "/v1/health?failure_status=200";
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const SAMPLE_RATE: usize = 25;

pub(super) struct Corrosion {
    environment: Environment,
    pollers: Mutex<Vec<Sender<PendingChange>>>,
}

#[derive(Clone, Copy)]
struct PendingChange {
    row_id: u32,
    version: u32,
    submit_time: Instant,
    next_poll_time: Instant,
    polled_data_version: Option<i64>,
}

struct CorrosionClient {
    api: Connection,
    database: Option<rusqlite::Connection>,
    directory: PathBuf,
}

fn open_database(directory: &Path) -> Result<rusqlite::Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let database = rusqlite::Connection::open_with_flags(directory.join("state.db"), flags)?;
    database.pragma_update(None, "cache_size", 64)?;
    Ok(database)
}

impl Client for CorrosionClient {
    fn write_rows(&mut self, rows: &[Row]) -> Result<()> {
        let create_statement = |row: &Row| match row.version {
            1 => json!([
                "INSERT INTO instances VALUES (?, ?, ?, ?, ?, 1)",
                [row.id, row.app, row.address, row.port, row.state]
            ]),
            _ => json!(["UPDATE instances SET state = ?, version = ? WHERE id = ?", [row.state, row.version, row.id]]),
        };
        for chunk in rows.chunks(MAX_TRANSACTION_ROWS) {
            let statements: Value = chunk.iter().map(create_statement).collect();
            let response = self.api.send_request("POST", "/v1/transactions", &statements.to_string())?;
            ensure!(!response.contains("\"error\""), "the transaction has failed: {response}");
        }
        Ok(())
    }

    fn look_up_app(&mut self, app: &str) -> Result<()> {
        let database = match &self.database {
            Some(database) => database,
            None => self.database.insert(open_database(&self.directory)?),
        };
        let mut statement = database
            .prepare_cached("SELECT address, port FROM instances WHERE app = ? AND state = 'running' LIMIT ?")?;
        let mut addresses = statement.query_map((app, LOOKUP_LIMIT as u32), |row| row.get::<_, String>(0))?;
        Ok(addresses.try_for_each(|address| address.map(drop))?)
    }
}

/// Polls each pending change every [`POLL_INTERVAL`] or 2% of its age, if the database has changed.
fn poll_changes(
    directory: &Path,
    node_index: usize,
    changes: &Receiver<PendingChange>,
    observations: &Observations,
) -> Result<()> {
    let database = open_database(directory)?;
    let mut statement = database.prepare("SELECT version FROM instances WHERE id = ?")?;
    let mut pending = Vec::new();
    loop {
        if pending.is_empty() {
            let Ok(change) = changes.recv() else { return Ok(()) };
            pending.push(change);
        }
        thread::sleep(POLL_INTERVAL);
        pending.extend(changes.try_iter());
        let now = Instant::now();
        let _transaction = database.unchecked_transaction()?;
        let data_version = database.pragma_query_value(None, "data_version", |row| row.get(0)).ok();
        pending.retain_mut(|change| {
            if now < change.next_poll_time || change.polled_data_version == data_version {
                return true;
            }
            change.next_poll_time = now + (now - change.submit_time) / 50;
            change.polled_data_version = data_version;
            let version = statement.query_row([change.row_id], |row| row.get(0)).unwrap_or(0);
            observations.record_version(node_index, change.row_id, version);
            version < change.version
        });
    }
}

impl Corrosion {
    /// Must be called before the first SQLite connection is opened.
    #[allow(unsafe_code)]
    pub(super) fn new(environment: Environment) -> Self {
        // Memory statistics would serialize every allocation of every poller on one mutex.
        // SAFETY: no other thread uses SQLite yet, and `SQLITE_CONFIG_MEMSTATUS` takes one int.
        unsafe { rusqlite::ffi::sqlite3_config(rusqlite::ffi::SQLITE_CONFIG_MEMSTATUS, 0) };
        Self { environment, pollers: Mutex::default() }
    }

    fn create_command(&self, node: &Node) -> Command {
        let mut command = Command::new(&self.environment.options.binary);
        command.arg("--config").arg(node.directory.join("config.toml")).env("TMPDIR", &node.directory);
        command
    }

    fn start_node(&self, node: &Node, seeds: &[String]) -> Result<()> {
        let Environment { fleet, options, .. } = &self.environment;
        let config = format!(
            "[db]\npath = {:?}\nschema_paths = [{:?}]\n[api]\naddr = \"{}\"\n[admin]\npath = {:?}\n[log]\ncolors = false\n\
             [gossip]\naddr = \"{}\"\nclient_addr = \"{}:0\"\nbootstrap = {seeds:?}\nplaintext = true\n{TUNING}",
            node.directory.join("state.db"),
            fleet.run_directory.join("schema"),
            node.get_api_address(),
            node.directory.join("admin.sock"),
            node.get_peer_address(),
            node.address,
        );
        fs::write(node.directory.join("config.toml"), config)?;
        let mut command = self.create_command(node);
        command.arg("agent").args(&options.arguments);
        fleet.spawn_node(command, node)
    }

    /// Inserts `rows` on one isolated node, and exports them with `corrosion backup`.
    fn create_backup(&self, rows: &[Row], backup_path: &Path) -> Result<()> {
        let fleet = &self.environment.fleet;
        let node = &fleet.nodes[0];
        self.start_node(node, &[])?;
        self.environment.wait_for_api(node, HEALTH_PATH)?;
        self.create_client(node)?.write_rows(rows)?;
        let output = self.create_command(node).arg("backup").arg(backup_path).output()?;
        ensure!(output.status.success(), "the backup has failed: {}", String::from_utf8_lossy(&output.stderr));
        fleet.kill_processes(|_| true)?;
        fs::remove_dir_all(&node.directory)?;
        Ok(fs::create_dir(&node.directory)?)
    }

    fn start_poller(&self, node: &Node) {
        let (node_index, directory) = (node.index, node.directory.clone());
        let observations = self.environment.observations.clone();
        let (sender, receiver) = mpsc::channel();
        self.pollers.lock().push(sender);
        thread::spawn(move || {
            if let Err(error) = poll_changes(&directory, node_index, &receiver, &observations) {
                eprintln!("the poller of node {node_index} has failed: {error}");
            }
        });
    }
}

impl Adapter for Corrosion {
    fn start_nodes(&self, initial_rows: &[Row]) -> Result<bool> {
        let Environment { fleet, options, .. } = &self.environment;
        fs::create_dir(fleet.run_directory.join("schema"))?;
        fs::write(fleet.run_directory.join("schema/instances.sql"), SCHEMA)?;
        let backup_path = std::path::absolute(&options.corrosion_backup)?;
        if !backup_path.exists() {
            self.create_backup(initial_rows, &backup_path)?;
        }
        let copy_results = fleet.map_nodes(|node| fs::copy(&backup_path, node.directory.join("state.db")));
        copy_results.into_iter().try_for_each(|result| result.map(drop))?;
        fleet.nodes.iter().try_for_each(|node| self.start_node(node, &fleet.list_seed_addresses(node)))?;
        for node in &fleet.nodes {
            self.environment.wait_for_api(node, HEALTH_PATH)?;
            self.start_poller(node);
        }
        Ok(true)
    }

    fn create_client(&self, node: &Node) -> Result<Box<dyn Client>> {
        let api = self.environment.fleet.connect_api(node, Some(REQUEST_TIMEOUT))?;
        Ok(Box::new(CorrosionClient { api, database: None, directory: node.directory.clone() }))
    }

    /// Sends the request of `corrosion cluster members`: JSON frames with a 32-bit length prefix.
    fn list_live_members(&self, node: &Node) -> Result<Vec<usize>> {
        let request = br#"{"Cluster":"Members"}"#;
        let mut stream = UnixStream::connect(node.directory.join("admin.sock"))?;
        stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
        stream.write_all(&[&(request.len() as u32).to_be_bytes()[..], request].concat())?;
        let mut reader = BufReader::new(stream);
        let mut members = Vec::new();
        loop {
            let mut length = [0; 4];
            reader.read_exact(&mut length)?;
            let mut frame = vec![0; u32::from_be_bytes(length) as usize];
            reader.read_exact(&mut frame)?;
            let response: Value = serde_json::from_slice(&frame)?;
            if response == "Success" {
                return Ok(members);
            }
            if let Some(address) = response["Json"]["state"]["addr"].as_str() {
                let (address, mut nodes) = (address.parse()?, self.environment.fleet.nodes.iter());
                members.extend(nodes.position(|member| member.get_peer_address() == address));
            }
        }
    }

    fn get_version_sum(&self, node: &Node) -> Result<u64> {
        let query = "SELECT coalesce(sum(version), 0) FROM instances";
        Ok(open_database(&node.directory)?.query_row(query, [], |row| row.get::<_, i64>(0))?.try_into()?)
    }

    fn get_sample_rate(&self) -> usize {
        SAMPLE_RATE
    }

    fn track_change(&self, row: &Row) {
        let (now, row_id, version) = (Instant::now(), row.id, row.version);
        let change =
            PendingChange { row_id, version, submit_time: now, next_poll_time: now, polled_data_version: None };
        for poller in self.pollers.lock().iter() {
            // A poller that has failed has reported it, and its node's changes stay unseen.
            _ = poller.send(change);
        }
    }
}
