//! A central store: an etcd cluster, and on each node a [cache](crate::etcd_agent) that uses the nearest member.

use std::process::Command;

use anyhow::{Context, Result};

use super::{Adapter, Client, Environment, REQUEST_TIMEOUT};
use crate::etcd_agent::WatchEvent;
use crate::fleet::Node;
use crate::http::Connection;
use crate::network::build_address;
use crate::workload::Row;

const MEMBER_HOST_NUMBER: u16 = 2;
const CLIENT_PORT: u16 = 2379;
const PEER_PORT: u16 = 2380;

pub(super) struct Etcd(pub(super) Environment);

struct EtcdClient(Connection);

impl Client for EtcdClient {
    fn write_rows(&mut self, rows: &[Row]) -> Result<()> {
        self.0.send_request("POST", "/write", &serde_json::to_string(rows)?).map(drop)
    }

    fn look_up_app(&mut self, app: &str) -> Result<()> {
        self.0.send_request("GET", &format!("/lookup?app={app}"), "").map(drop)
    }
}

fn format_url(region_index: usize, port: u16) -> String {
    format!("http://{}:{port}", build_address(region_index, MEMBER_HOST_NUMBER))
}

fn parse_watch_line(line: &str) -> Result<Option<(u32, u32)>> {
    let event: WatchEvent = serde_json::from_str(line)?;
    Ok(Some((event.id, event.version)))
}

impl Etcd {
    fn start_members(&self, regions: &[usize]) -> Result<()> {
        let Environment { fleet, options, .. } = &self.0;
        let format_member =
            |&index: &usize| format!("{}={}", fleet.get_region_name(index), format_url(index, PEER_PORT));
        let cluster = regions.iter().map(format_member).collect::<Vec<_>>().join(",");
        for &region_index in regions {
            let (name, is_first) = (fleet.get_region_name(region_index), region_index == regions[0]);
            let (peer_url, client_url) = (format_url(region_index, PEER_PORT), format_url(region_index, CLIENT_PORT));
            let mut command = Command::new(&options.binary);
            command.args(["--name", name, "--initial-cluster", &cluster]);
            command.args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url]);
            command.args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url]);
            // The shorter election timeout makes the first member the leader.
            command.args(["--election-timeout", if is_first { "1000" } else { "2000" }]);
            command.arg(format!("--initial-election-tick-advance={is_first}"));
            // This is the default from etcd 3.5.
            command.arg("--pre-vote=true");
            command.arg("--data-dir").arg(fleet.run_directory.join(format!("etcd-{name}")));
            command.args(&options.arguments);
            fleet.spawn_process(command, region_index, &fleet.run_directory.join(format!("etcd-{name}.log")), None)?;
        }
        Ok(())
    }
}

impl Adapter for Etcd {
    fn start_nodes(&self, _initial_rows: &[Row]) -> Result<bool> {
        let Environment { fleet, options, .. } = &self.0;
        let topology = &fleet.network.topology;
        let regions = options.etcd_members.iter().map(|name| topology.find_region(name)).collect::<Result<Vec<_>>>()?;
        self.start_members(&regions)?;
        for node in &fleet.nodes {
            let nearest = regions.iter().min_by_key(|&&region| topology.get_one_way_delay(node.region_index, region));
            let endpoint = format_url(*nearest.context("--etcd-members is empty")?, CLIENT_PORT);
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["etcd-agent", &node.name, &node.get_api_address().to_string(), &endpoint]);
            fleet.spawn_node(command, node)?;
        }
        for node in &fleet.nodes {
            self.0.wait_for_api(node, "/members")?;
            self.0.start_watcher(node, "/watch", parse_watch_line)?;
        }
        Ok(false)
    }

    fn create_client(&self, node: &Node) -> Result<Box<dyn Client>> {
        Ok(Box::new(EtcdClient(self.0.fleet.connect_api(node, Some(REQUEST_TIMEOUT))?)))
    }

    fn list_live_members(&self, node: &Node) -> Result<Vec<usize>> {
        Ok(self.0.find_nodes(&serde_json::from_str::<Vec<String>>(&self.0.send_get_request(node, "/members")?)?))
    }

    fn get_version_sum(&self, node: &Node) -> Result<u64> {
        Ok(self.0.observations.get_version_sum(node.index))
    }
}
