//! A host's agents and the emulated network between them.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tempfile::TempDir;
use zroute_client::Client;
use zroute_emulator::{Controller, CutId};
use zroute_transport::ClusterKey;

use crate::agent::Launch;
use crate::reaper::Reaper;
use crate::{Agent, Layout, PortReservation, Topology, get_bind_address};

/// Where a fleet's program and files are.
#[derive(Clone, Debug)]
pub struct FleetOptions {
    /// The `zroute` program.
    pub binary: PathBuf,
    /// The fleet makes a directory in this one for data directories, logs and the key.
    pub data_root: PathBuf,
    /// The fleet makes a directory in this one, which should be memory-backed, for tables and the emulation file.
    pub memory_root: PathBuf,
    /// The content of the key file. All hosts of a fleet need the same.
    pub key: String,
    /// Arguments appended to every agent's command line.
    pub arguments: Vec<OsString>,
}

impl FleetOptions {
    /// Uses the temporary directory, `/dev/shm` and a new key.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            data_root: std::env::temp_dir(),
            memory_root: "/dev/shm".into(),
            key: ClusterKey::generate().encode_secret(),
            arguments: Vec::new(),
        }
    }
}

/// Both directions of a cut, for [`Fleet::heal_cut`].
#[derive(Debug)]
#[must_use = "the cut lasts until it is passed to heal_cut"]
pub struct Cut([CutId; 2]);

/// The agents that this host runs. They are killed and their files are removed when it is dropped or this process
/// ends, even by SIGKILL. They are in their own process group, so Ctrl-C does not reach them.
pub struct Fleet {
    // Fields are dropped in this order.
    agents: Vec<Agent>,
    _reaper: Reaper,
    layout: Layout,
    network: Controller,
    data_directory: TempDir,
    memory_directory: TempDir,
    _ports: Vec<PortReservation>,
}

impl Fleet {
    /// Prepares a fleet on free loopback ports from pairs of reference region and node count. No agent is started.
    pub fn create_on_loopback(options: &FleetOptions, regions: &[(&str, usize)]) -> Result<Self> {
        let (names, node_counts): (Vec<_>, Vec<_>) = regions.iter().copied().unzip();
        let mut ports = Vec::new();
        let layout = Layout::build(Topology::load_reference().select_regions(&names)?, &node_counts, |index| {
            ports.push(PortReservation::reserve()?);
            Ok(ports[index].get_address())
        })?;
        let nodes: Vec<_> = (0..ports.len()).collect();
        Ok(Self { _ports: ports, ..Self::create_share(options, layout, &nodes)? })
    }

    /// Prepares the nodes of `layout` whose indexes are in `local_nodes`. No agent is started.
    pub fn create_share(options: &FleetOptions, layout: Layout, local_nodes: &[usize]) -> Result<Self> {
        let (data_directory, memory_directory) =
            (create_directory(&options.data_root)?, create_directory(&options.memory_root)?);
        let reaper = Reaper::spawn(&[data_directory.path(), memory_directory.path()])?;
        let network =
            Controller::create(&memory_directory.path().join("emulation"), layout.topology.get_regions().len())?;
        for source in 0..layout.topology.get_regions().len() {
            for destination in 0..layout.topology.get_regions().len() {
                network.set_delay(source, destination, layout.topology.get_one_way_delay(source, destination));
            }
        }
        for node in &layout.nodes {
            network.add_node(node.address, node.region)?;
        }
        let process_group = reaper.get_process_group();
        let mut fleet = Self {
            agents: Vec::new(),
            _reaper: reaper,
            layout,
            network,
            data_directory,
            memory_directory,
            _ports: Vec::new(),
        };
        writeln!(
            File::options().write(true).create_new(true).mode(0o600).open(fleet.get_key_path())?,
            "{}",
            options.key
        )?;
        for &index in local_nodes {
            fleet.agents.push(fleet.prepare_agent(options, index, process_group)?);
        }
        Ok(fleet)
    }

    /// Starts every agent that is not running, without waiting for them.
    pub fn start_all(&self) -> Result<()> {
        self.agents.iter().filter(|agent| agent.get_process_id().is_none()).try_for_each(Agent::start)
    }

    /// Waits until every agent is ready.
    pub async fn wait_until_ready(&self, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        for agent in &self.agents {
            agent.wait_until_ready(deadline.saturating_duration_since(Instant::now())).await?;
        }
        Ok(())
    }

    /// Returns this host's agents, in the order of their node indexes.
    pub fn get_agents(&self) -> &[Agent] {
        &self.agents
    }

    /// Returns the agent called `name`, such as `nrt-1`.
    pub fn find_agent(&self, name: &str) -> Result<&Agent> {
        self.agents.iter().find(|agent| agent.name == name).with_context(|| format!("this host has no node {name:?}"))
    }

    /// Returns the description of all nodes.
    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    /// Returns the control of loss, caps and cuts. Its node and region indexes are the layout's.
    pub fn get_network(&self) -> &Controller {
        &self.network
    }

    /// Returns the directory that holds data directories and logs.
    pub fn get_directory(&self) -> &Path {
        self.data_directory.path()
    }

    /// Returns the key file that all agents use.
    pub fn get_key_path(&self) -> PathBuf {
        self.get_directory().join("cluster.key")
    }

    /// Drops all packets between the nodes with indexes in `nodes` and all other nodes.
    pub fn cut_off_nodes(&self, nodes: &[usize]) -> Result<Cut> {
        let others: Vec<_> = (0..self.layout.nodes.len()).filter(|node| !nodes.contains(node)).collect();
        Ok(Cut([self.network.add_cut(nodes, &others)?, self.network.add_cut(&others, nodes)?]))
    }

    /// Drops all packets between the region called `name` and all other regions.
    pub fn cut_off_region(&self, name: &str) -> Result<Cut> {
        self.cut_off_nodes(&self.layout.list_region_nodes(self.layout.topology.find_region(name)?))
    }

    /// Ends `cut`.
    pub fn heal_cut(&self, cut: Cut) {
        cut.0.into_iter().for_each(|direction| self.network.remove_cut(direction));
    }

    fn prepare_agent(&self, options: &FleetOptions, index: usize, process_group: i32) -> Result<Agent> {
        let node = &self.layout.nodes[index];
        let region = self.layout.get_region_name(index).to_owned();
        let api_address = SocketAddr::from((Ipv4Addr::LOCALHOST, node.address.port()));
        let data_directory = self.get_directory().join(&node.name);
        let table_path = self.memory_directory.path().join(format!("{}.table", node.name));
        let mut flags: Vec<(&str, OsString)> = vec![
            ("--node", node.name.as_str().into()),
            ("--region", region.as_str().into()),
            ("--data-dir", data_directory.as_path().into()),
            ("--key-file", self.get_key_path().into()),
            ("--gossip-addr", get_bind_address(node.address).to_string().into()),
            ("--advertise-addr", node.address.to_string().into()),
            ("--api-addr", api_address.to_string().into()),
            ("--table-path", table_path.as_path().into()),
            ("--emulation-file", self.memory_directory.path().join("emulation").into()),
        ];
        let seeds = self.layout.list_seeds(index).into_iter();
        flags.extend(seeds.map(|seed| ("--join", self.layout.nodes[seed].address.to_string().into())));
        let mut arguments = vec![OsString::from("agent")];
        arguments.extend(flags.into_iter().flat_map(|(name, value)| [name.into(), value]));
        arguments.extend_from_slice(&options.arguments);
        let binary = options.binary.clone();
        Ok(Agent {
            index,
            name: node.name.clone(),
            region,
            gossip_address: node.address,
            api_address,
            client: Client::new(&api_address.into(), None)?,
            log_path: data_directory.with_extension("log"),
            data_directory,
            table_path,
            launch: Mutex::new(Launch {
                binary,
                arguments,
                extra_arguments: Vec::new(),
                bootstrap: index == 0,
                process_group,
                child: None,
            }),
        })
    }
}

fn create_directory(root: &Path) -> Result<TempDir> {
    let directory = fs::create_dir_all(root).and_then(|()| TempDir::with_prefix_in("zroute-fleet-", root));
    directory.with_context(|| format!("cannot create a directory in {}", root.display()))
}
