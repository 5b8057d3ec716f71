//! Moves the mutes of releases 0.1.0 to 0.3.0 from their file into the log, and then deletes the file.
//!
//! They apply from the start, and a name that has a mute entry keeps it. An entry for the node's own name marks the import
//! as complete. Peers replicate that, so the file of a later restored backup is ignored. If that entry arrives only
//! after the backup's import, it ends the backup's mutes.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use zroute_proto::{Contacts, Node, NodeId, Write, parse_label};

use super::data_directory::is_file_damaged;
use super::{Agent, DataDirectory, Driver};

const MUTED_FILE: &str = "muted.json";
/// Release 0.3.0 has ordered the copies of [`MUTED_FILE`] by this file.
const MUTE_SEQUENCE_FILE: &str = "mute-sequence.json";
/// Time between two attempts, while the agent is starting or the disk fails.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct MuteImport {
    nodes: Vec<String>,
    is_backup: bool,
}

impl MuteImport {
    /// Returns `None` if `directory` has no mutes of an earlier release. `contacts` are those that it has stored.
    pub(super) fn load(directory: &DataDirectory, contacts: Option<&Contacts>) -> anyhow::Result<Option<Self>> {
        let nodes = match directory.load_state::<Vec<String>>(MUTED_FILE) {
            Err(error) if is_file_damaged(&error) => {
                tracing::warn!(error = ?format!("{error:#}"), "the mutes of the earlier release are lost");
                Some(Vec::new())
            }
            result => result?,
        };
        let parse_names = |nodes: Vec<String>| nodes.iter().filter_map(|node| parse_label(node).ok()).collect();
        let is_backup = contacts.is_none_or(|contacts| contacts.is_copy);
        Ok(nodes.map(|nodes| Self { nodes: parse_names(nodes), is_backup }))
    }

    pub(super) fn apply_mutes(&self, node: &mut Node) {
        node.set_imported_mutes(self.nodes.clone());
    }

    /// Submits the mutes that the log lacks, or else the mark. Returns whether the import is complete.
    fn write_mutes(&self, driver: &mut Driver) -> bool {
        let own_name = driver.agent.get_node_name().to_owned();
        let Some(own) = driver.node.get_member(NodeId::from_name(&own_name)) else { return false };
        let is_complete = own.has_mute_entry(&own_name);
        // A pending write may be a client's unmute, which must not precede the import.
        if is_complete || driver.has_pending_writes() {
            return is_complete;
        }
        let nodes = self.nodes.iter().filter(|node| **node != own_name && !own.has_mute_entry(node));
        let create_write =
            |node, is_muted| if self.is_backup { Write::BackupMute(node) } else { Write::Mute { node, is_muted } };
        let mut writes = Vec::from_iter(nodes.map(|node| create_write(node.clone(), true)));
        if writes.is_empty() {
            writes.push(create_write(own_name, false));
        }
        writes.into_iter().for_each(|write| driver.submit_write(write, Box::new(drop)));
        false
    }

    pub(super) async fn run(self, agent: Arc<Agent>) -> anyhow::Result<()> {
        let import = Arc::new(self);
        loop {
            let import = import.clone();
            if agent.is_published() {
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

/// The next start ignores a file that remains, and deletes it.
fn delete_files(directory: &DataDirectory) {
    for file_name in [MUTE_SEQUENCE_FILE, MUTED_FILE] {
        if let Some(error) = directory.remove_state(file_name).err().filter(|error| error.kind() != ErrorKind::NotFound)
        {
            tracing::warn!(%error, "cannot delete {file_name}");
        }
    }
}
