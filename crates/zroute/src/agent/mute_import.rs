//! Moves the mutes of releases 0.1.0 to 0.3.0 from their file into the log, and then deletes the file.
//!
//! They apply from the start. A name that has a mute entry keeps it. The file is ignored if the node has had a writer that
//! its log lacks, since it then comes from a backup.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use zroute_proto::log::Replay;
use zroute_proto::{Node, NodeId, Write, parse_label};

use super::data_directory::is_file_damaged;
use super::{Agent, DataDirectory, Driver};

const MUTED_FILE: &str = "muted.json";
/// Release 0.3.0 has ordered the copies of [`MUTED_FILE`] by this file.
const MUTE_SEQUENCE_FILE: &str = "mute-sequence.json";
/// Time between two attempts, while the agent is starting or the disk fails.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct MuteImport {
    nodes: Vec<String>,
    logged_writer_count: usize,
}

impl MuteImport {
    /// Returns `None` if `directory` has no mutes of an earlier release.
    pub(super) fn load(directory: &DataDirectory, replay: Option<&Replay>) -> anyhow::Result<Option<Self>> {
        let nodes = match directory.load_state::<Vec<String>>(MUTED_FILE) {
            Err(error) if is_file_damaged(&error) => {
                tracing::warn!(error = ?format!("{error:#}"), "the mutes of the earlier release are lost");
                Some(Vec::new())
            }
            result => result?,
        };
        let logged_writer_count = replay.map_or(0, Replay::count_writers);
        let parse_names = |nodes: Vec<String>| nodes.iter().filter_map(|node| parse_label(node).ok()).collect();
        Ok(nodes.map(|nodes| Self { nodes: parse_names(nodes), logged_writer_count }))
    }

    /// Makes `node` treat the file's names as muted, unless the file is outdated. Returns those that have no entry yet.
    pub(super) fn apply_mutes(&self, node: &mut Node) -> Vec<String> {
        let status = node.get_status();
        let is_outdated = status.writer_count > self.logged_writer_count + status.created_writer_count;
        let nodes = if is_outdated { Vec::new() } else { self.nodes.clone() };
        node.set_imported_mutes(nodes.clone());
        nodes
    }

    /// Submits the mutes that the log lacks. Returns whether there are none.
    fn write_mutes(&self, driver: &mut Driver) -> bool {
        let (mut nodes, own_name) = (self.apply_mutes(&mut driver.node), driver.agent.get_node_name());
        let Some(own) = driver.node.get_member(NodeId::from_name(own_name)) else { return false };
        nodes.retain(|node| node != own_name && !own.has_mute_entry(node));
        let is_complete = nodes.is_empty();
        // A pending write may be a client's unmute, which must not precede the import.
        if !driver.has_pending_writes() {
            nodes
                .into_iter()
                .for_each(|node| driver.submit_write(Write::Mute { node, is_muted: true }, Box::new(drop)));
        }
        is_complete
    }

    pub(super) async fn run(self, agent: Arc<Agent>) -> anyhow::Result<()> {
        let import = Arc::new(self);
        loop {
            let import = import.clone();
            if agent.is_ready() {
                match agent.protocol.run_query(move |driver| import.write_mutes(driver)).await {
                    Ok(false) => {}
                    Ok(true) => break,
                    Err(_) => return Ok(()),
                }
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        spawn_blocking(move || delete_files(&agent.directory)).await?;
        Ok(())
    }
}

/// A file that remains is imported again by the next start, which changes nothing.
fn delete_files(directory: &DataDirectory) {
    for file_name in [MUTE_SEQUENCE_FILE, MUTED_FILE] {
        if let Some(error) = directory.remove_state(file_name).err().filter(|error| error.kind() != ErrorKind::NotFound)
        {
            tracing::warn!(%error, "cannot delete {file_name}");
        }
    }
}
