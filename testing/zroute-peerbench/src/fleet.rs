//! The nodes and their processes.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use zroute_topology::Topology;

use crate::http::Connection;
use crate::network::{Network, build_address};

const API_PORT: u16 = 8080;
const PEER_PORT: u16 = 8787;
/// Lower host numbers are for the TUN device and for servers that are not nodes.
const FIRST_HOST_NUMBER: u16 = 257;
const SEED_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Node {
    pub(crate) index: usize,
    pub(crate) name: String,
    pub(crate) region_index: usize,
    pub(crate) address: Ipv4Addr,
    pub(crate) directory: PathBuf,
}

impl Node {
    /// Returns a loopback address that is unique within the node's region.
    pub(crate) fn get_api_address(&self) -> SocketAddr {
        let [_, _, high, low] = self.address.octets();
        (Ipv4Addr::new(127, 0, high, low), API_PORT).into()
    }

    pub(crate) fn get_peer_address(&self) -> SocketAddr {
        (self.address, PEER_PORT).into()
    }
}

pub(crate) struct Process {
    /// `None` for a process that is not a node, such as an etcd member.
    pub(crate) node_index: Option<usize>,
    pub(crate) child: Child,
}

pub(crate) struct Fleet {
    pub(crate) network: Arc<Network>,
    pub(crate) nodes: Vec<Node>,
    pub(crate) run_directory: PathBuf,
    pub(crate) processes: Mutex<Vec<Process>>,
}

/// Returns false if `predicate` does not hold within `timeout`.
pub(crate) fn wait_until(timeout: Duration, mut predicate: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !predicate() {
        if Instant::now() >= deadline {
            return false;
        }
        thread::sleep(POLL_INTERVAL);
    }
    true
}

impl Fleet {
    /// Starts the network and creates a directory for each node.
    pub(crate) fn create(topology: Topology, run_directory: PathBuf, node_count: usize) -> Result<Self> {
        let mut nodes = Vec::new();
        for (region_index, count) in topology.distribute_nodes(node_count)?.into_iter().enumerate() {
            for offset in 0..u16::try_from(count)? {
                let name = format!("{}-{}", topology.get_regions()[region_index].name, offset + 1);
                let directory = run_directory.join(&name);
                fs::create_dir(&directory)?;
                let address = build_address(region_index, FIRST_HOST_NUMBER + offset);
                nodes.push(Node { index: nodes.len(), name, region_index, address, directory });
            }
        }
        Ok(Self { network: Network::start(topology)?, nodes, run_directory, processes: Mutex::default() })
    }

    pub(crate) fn get_region_name(&self, region_index: usize) -> &str {
        &self.network.topology.get_regions()[region_index].name
    }

    pub(crate) fn get_owner(&self, row_id: u32) -> &Node {
        &self.nodes[row_id as usize % self.nodes.len()]
    }

    /// Returns the peer addresses of [`SEED_COUNT`] evenly spaced nodes, without `node`.
    pub(crate) fn list_seed_addresses(&self, node: &Node) -> Vec<String> {
        let seeds = (0..SEED_COUNT).map(|index| &self.nodes[index * self.nodes.len() / SEED_COUNT]);
        seeds.filter(|seed| seed.index != node.index).map(|seed| seed.get_peer_address().to_string()).collect()
    }

    /// Runs `function` for all nodes concurrently.
    pub(crate) fn map_nodes<T: Send>(&self, function: impl Fn(&Node) -> T + Sync) -> Vec<T> {
        thread::scope(|scope| {
            let threads: Vec<_> = self.nodes.iter().map(|node| scope.spawn(|| function(node))).collect();
            threads.into_iter().map(|thread| thread.join().expect("a node's thread has panicked")).collect()
        })
    }

    /// Starts `command` in a region. Must run on the main thread, because the process dies with the spawning thread.
    pub(crate) fn spawn_process(
        &self,
        mut command: Command,
        region_index: usize,
        log_path: &Path,
        node_index: Option<usize>,
    ) -> Result<()> {
        let log = File::create(log_path)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.network.namespaces[region_index].confine_command(&mut command)?;
        let child = command.spawn().with_context(|| format!("cannot start {}", command.get_program().display()))?;
        self.processes.lock().push(Process { node_index, child });
        Ok(())
    }

    pub(crate) fn spawn_node(&self, command: Command, node: &Node) -> Result<()> {
        self.spawn_process(command, node.region_index, &node.directory.join("node.log"), Some(node.index))
    }

    /// Sends SIGKILL to the processes that `is_target` selects, and waits for their exit.
    pub(crate) fn kill_processes(&self, is_target: impl Fn(&Process) -> bool) -> Result<()> {
        let mut targets: Vec<_> = self.processes.lock().extract_if(.., |process| is_target(process)).collect();
        targets.iter_mut().try_for_each(|process| process.child.kill())?;
        Ok(targets.iter_mut().try_for_each(|process| process.child.wait().map(drop))?)
    }

    /// Connects to the API of `node` from inside its region, so that requests do not cross the emulator.
    pub(crate) fn connect_api(&self, node: &Node, read_timeout: Option<Duration>) -> Result<Connection> {
        let stream = self.network.namespaces[node.region_index].connect_tcp(node.get_api_address())?;
        stream.set_read_timeout(read_timeout)?;
        Connection::new(stream)
    }
}
