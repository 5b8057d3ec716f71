//! zroute with its default settings. Writes, lookups, visibility and membership all use its HTTP API.
//!
//! The `version` of a zroute row is a counter of its owner, so [`Row::version`] is stored in the row's metadata.

use std::fs::OpenOptions;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Adapter, Client, Environment, REQUEST_TIMEOUT};
use crate::fleet::Node;
use crate::http::Connection;
use crate::workload::{LOOKUP_LIMIT, Row};

pub(super) struct Zroute(pub(super) Environment);

struct ZrouteClient(Connection);

/// One line of `/v1/watch`. Only an `upsert` has `metadata`.
#[derive(Deserialize)]
struct WatchLine<'a> {
    r#type: &'a str,
    id: Option<&'a str>,
    #[serde(borrow)]
    metadata: Option<Metadata<'a>>,
}

#[derive(Deserialize)]
struct Metadata<'a> {
    version: &'a str,
}

#[derive(Deserialize)]
struct MemberList {
    members: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    node: String,
    status: String,
}

impl Client for ZrouteClient {
    fn write_rows(&mut self, rows: &[Row]) -> Result<()> {
        let create_change = |row: &Row| {
            json!({
                "op": "upsert",
                "id": row.id.to_string(),
                "app": row.app,
                "address": format!("[{}]:{}", row.address, row.port),
                "state": row.state,
                "metadata": {"version": row.version.to_string()},
            })
        };
        let changes: Value = rows.iter().map(create_change).collect();
        self.0.send_request("POST", "/v1/transactions", &format!(r#"{{"changes":{changes}}}"#)).map(drop)
    }

    fn look_up_app(&mut self, app: &str) -> Result<()> {
        self.0.send_request("GET", &format!("/v1/routes/{app}?limit={LOOKUP_LIMIT}"), "").map(drop)
    }
}

fn parse_watch_line(line: &str) -> Result<Option<(u32, u32)>> {
    let event: WatchLine = serde_json::from_str(line)?;
    if event.r#type == "reset" {
        // The snapshot that follows has the dropped changes, so they count as late and not as unseen.
        eprintln!("a watch stream was reset");
    }
    if event.r#type != "upsert" {
        return Ok(None);
    }
    let (id, metadata) = event.id.zip(event.metadata).context("an upsert has no id or no metadata")?;
    Ok(Some((id.parse()?, metadata.version.parse()?)))
}

impl Zroute {
    fn start_node(&self, node: &Node, key_path: &Path) -> Result<()> {
        let Environment { fleet, options, .. } = &self.0;
        let mut command = Command::new(&options.binary);
        command.args(["agent", "--node", &node.name, "--region", fleet.get_region_name(node.region_index)]);
        command.args(["--gossip-addr", &node.get_peer_address().to_string()]);
        command.args(["--api-addr", &node.get_api_address().to_string()]);
        command.arg("--key-file").arg(key_path).arg("--data-dir").arg(node.directory.join("data"));
        // At the default path, the table would remain in /dev/shm after the run directory is deleted.
        command.arg("--table-path").arg(node.directory.join("routes.table"));
        command.args((node.index == 0).then_some("--bootstrap"));
        for seed in fleet.list_seed_addresses(node) {
            command.args(["--join", &seed]);
        }
        command.args(&options.arguments);
        fleet.spawn_node(command, node)
    }
}

impl Adapter for Zroute {
    fn start_nodes(&self, _initial_rows: &[Row]) -> Result<bool> {
        let Environment { fleet, options, .. } = &self.0;
        let key_path = fleet.run_directory.join("cluster.key");
        let key_file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&key_path)?;
        let status = Command::new(&options.binary).arg("keygen").stdout(key_file).status();
        ensure!(
            status.with_context(|| format!("cannot start {}", options.binary.display()))?.success(),
            "keygen failed"
        );
        fleet.nodes.iter().try_for_each(|node| self.start_node(node, &key_path))?;
        for node in &fleet.nodes {
            self.0.wait_for_api(node, "/v1/ready")?;
            self.0.start_watcher(node, "/v1/watch", parse_watch_line)?;
        }
        Ok(false)
    }

    fn create_client(&self, node: &Node) -> Result<Box<dyn Client>> {
        Ok(Box::new(ZrouteClient(self.0.fleet.connect_api(node, Some(REQUEST_TIMEOUT))?)))
    }

    fn list_live_members(&self, node: &Node) -> Result<Vec<usize>> {
        let list: MemberList = serde_json::from_str(&self.0.send_get_request(node, "/v1/members")?)?;
        let live_members = list.members.into_iter().filter(|member| member.status == "alive");
        Ok(self.0.find_nodes(&live_members.map(|member| member.node).collect::<Vec<_>>()))
    }

    fn get_version_sum(&self, node: &Node) -> Result<u64> {
        Ok(self.0.observations.get_version_sum(node.index))
    }
}
