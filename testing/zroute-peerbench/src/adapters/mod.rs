//! One adapter for each system under test.

#[cfg(feature = "corrosion")]
mod corrosion;
#[cfg(feature = "etcd")]
mod etcd;
mod zroute;

use std::io::{self, BufRead, BufReader};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};

use crate::fleet::{Fleet, Node, wait_until};
use crate::observations::Observations;
use crate::workload::Row;

const START_TIMEOUT: Duration = Duration::from_secs(90);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, ValueEnum)]
enum System {
    #[cfg(feature = "corrosion")]
    Corrosion,
    #[cfg(feature = "etcd")]
    Etcd,
    Zroute,
}

#[derive(Args)]
pub(crate) struct AdapterOptions {
    /// The system under test; corrosion and etcd need the Cargo features of those names
    #[arg(long)]
    system: System,
    /// Its program
    #[arg(long, value_name = "FILE")]
    binary: PathBuf,
    /// Corrosion's database of the initial rows; it is created if it does not exist, and is valid for one value of --rows
    #[cfg(feature = "corrosion")]
    #[arg(long, value_name = "FILE", default_value = "corrosion-backup.db")]
    corrosion_backup: PathBuf,
    /// The regions of etcd's members; the first has the initial leader
    #[cfg(feature = "etcd")]
    #[arg(long, value_name = "REGIONS", value_delimiter = ',', default_value = "iad,ewr,ord")]
    etcd_members: Vec<String>,
    /// Further arguments for each process of that program
    #[arg(last = true)]
    arguments: Vec<String>,
}

pub(crate) struct Environment {
    pub(crate) fleet: Arc<Fleet>,
    pub(crate) observations: Arc<Observations>,
    pub(crate) options: AdapterOptions,
}

/// A session with one node.
pub(crate) trait Client: Send {
    /// Returns once the node has acknowledged `rows`. Must be idempotent, because the harness retries it.
    fn write_rows(&mut self, rows: &[Row]) -> Result<()>;

    fn look_up_app(&mut self, app: &str) -> Result<()>;
}

pub(crate) trait Adapter: Send + Sync {
    /// Starts every node and the threads that feed [`Observations`]. Returns true if the nodes already have `initial_rows`.
    fn start_nodes(&self, initial_rows: &[Row]) -> Result<bool>;

    fn create_client(&self, node: &Node) -> Result<Box<dyn Client>>;

    /// Returns the indexes of the nodes that `node` reports as live.
    fn list_live_members(&self, node: &Node) -> Result<Vec<usize>>;

    /// Returns the sum of the row versions on `node`. It equals the workload's only if every row has its newest version.
    fn get_version_sum(&self, node: &Node) -> Result<u64>;

    /// Returns the maximum number of changes per second whose visibility the adapter can observe.
    fn get_sample_rate(&self) -> usize {
        usize::MAX
    }

    /// Is called before each sampled change is submitted. Only an adapter that polls needs it.
    fn track_change(&self, _row: &Row) {}
}

pub(crate) fn create_adapter(environment: Environment) -> Box<dyn Adapter> {
    match environment.options.system {
        #[cfg(feature = "corrosion")]
        System::Corrosion => Box::new(corrosion::Corrosion::new(environment)),
        #[cfg(feature = "etcd")]
        System::Etcd => Box::new(etcd::Etcd(environment)),
        System::Zroute => Box::new(zroute::Zroute(environment)),
    }
}

/// Returns the row id and version in one line of a watch stream, or `None` for a line of another kind.
type LineParser = fn(&str) -> Result<Option<(u32, u32)>>;

impl Environment {
    fn send_get_request(&self, node: &Node, path: &str) -> Result<String> {
        self.fleet.connect_api(node, Some(REQUEST_TIMEOUT))?.send_request("GET", path, "")
    }

    /// Waits until `node` answers a request for `path` with a 2xx status.
    fn wait_for_api(&self, node: &Node, path: &str) -> Result<()> {
        let is_ready = wait_until(START_TIMEOUT, || self.send_get_request(node, path).is_ok());
        ensure!(
            is_ready,
            "{} did not answer {path} within {START_TIMEOUT:?}; see {}",
            node.name,
            node.directory.display()
        );
        Ok(())
    }

    /// Starts a thread that records each version in the JSON Lines stream at `path`.
    fn start_watcher(&self, node: &Node, path: &'static str, parse_line: LineParser) -> Result<()> {
        let mut connection = self.fleet.connect_api(node, None)?;
        let (node_index, observations) = (node.index, self.observations.clone());
        let mut read_stream = move || -> Result<()> {
            let mut reader = BufReader::with_capacity(1 << 16, connection.open_stream("GET", path, "")?);
            let mut line = String::new();
            while reader.read_line(&mut line)? > 0 {
                if let Some((row_id, version)) = parse_line(&line)? {
                    observations.record_version(node_index, row_id, version);
                }
                line.clear();
            }
            Ok(())
        };
        thread::spawn(move || {
            // SIGKILL, in the kill phase or at the end of the run, truncates the body.
            if let Err(error) = read_stream()
                && error.downcast_ref().map(io::Error::kind) != Some(io::ErrorKind::UnexpectedEof)
            {
                eprintln!("the watch stream of node {node_index} has failed: {error}");
            }
        });
        Ok(())
    }

    /// Returns the indexes of the nodes in `names`.
    fn find_nodes(&self, names: &[String]) -> Vec<usize> {
        self.fleet.nodes.iter().filter(|node| names.contains(&node.name)).map(|node| node.index).collect()
    }
}
