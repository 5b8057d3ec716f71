//! What a scripted scenario can read, and the means to plant a fault of which the checkers are not told.

use std::collections::BTreeMap;
use std::time::Duration;

use zroute_proto::{Config, Node, Rejection, Write, WriteId};

use super::Simulation;
use crate::fleet::START_TIME;
use crate::{DiskState, HostIndex, Key, LinkFault, Topology, Traffic, WriteOutcome};

pub(super) const PLANTED_WRITE_ID: WriteId = WriteId(u64::MAX);

impl Simulation {
    /// Returns the virtual time since the start.
    pub fn get_elapsed(&self) -> Duration {
        self.fleet.now - START_TIME
    }

    /// Returns a hash of every packet's content and arrival time so far.
    pub fn get_fingerprint(&self) -> u64 {
        self.fleet.fingerprint
    }

    /// Returns the placement of the hosts.
    pub fn get_topology(&self) -> &Topology {
        &self.fleet.network.topology
    }

    /// Returns the node of `host`, if its process exists.
    pub fn get_node(&self, host: HostIndex) -> Option<&Node> {
        self.fleet.hosts[host].process.as_ref().map(|process| &process.node)
    }

    /// Returns the node of `host` for an operator's command or a planted fault.
    pub fn get_node_mut(&mut self, host: HostIndex) -> Option<&mut Node> {
        self.evidence.views[host].mutation_count = None;
        self.fleet.hosts[host].process.as_mut().map(|process| &mut process.node)
    }

    /// Returns the settings with which `host` next starts.
    pub fn get_config_mut(&mut self, host: HostIndex) -> &mut Config {
        &mut self.fleet.hosts[host].config
    }

    /// Returns the log file of `host`, if it exists.
    pub fn get_log_mut(&mut self, host: HostIndex) -> Option<&mut Vec<u8>> {
        self.fleet.hosts[host].disk.files.log.as_mut()
    }

    /// Returns whether `host` has published its table and lookups there are not stale.
    pub fn is_fresh(&self, host: HostIndex) -> bool {
        self.evidence.is_fresh(host)
    }

    /// Returns whether an app without a route gets a fresh empty answer on `host`.
    pub fn is_complete(&self, host: HostIndex) -> bool {
        self.is_fresh(host) && !self.evidence.views[host].is_incomplete
    }

    /// Returns the keys of `owner` that lookups on `observer` return, fresh or stale.
    pub fn get_routed_keys(&self, observer: HostIndex, owner: HostIndex) -> Vec<Key> {
        let rows = self.evidence.views[observer].owners[owner].iter_rows();
        rows.filter(|(_, row)| row.is_routed).map(|(key, _)| key).collect()
    }

    /// Returns the keys of `owner` that have the verdict `conflict` on `observer`.
    pub fn get_conflicting_keys(&self, observer: HostIndex, owner: HostIndex) -> Vec<Key> {
        let rows = self.evidence.views[observer].owners[owner].iter_rows();
        rows.filter(|(_, row)| row.is_in_conflict).map(|(key, _)| key).collect()
    }

    /// Returns the keys of `owner` that `observer` holds, routed or not.
    pub fn get_held_keys(&self, observer: HostIndex, owner: HostIndex) -> Vec<Key> {
        self.evidence.views[observer].owners[owner].iter_rows().map(|(key, _)| key).collect()
    }

    /// Returns the observer and the owner for each time that a node stopped routing to all of an owner's rows.
    pub fn get_route_withdrawals(&self) -> &[(HostIndex, HostIndex)] {
        &self.route_withdrawals
    }

    /// Returns the outcome of a write that [`Self::submit_write`] sent to `host`.
    pub fn get_write_outcome(&self, host: HostIndex, write: usize) -> &WriteOutcome {
        &self.evidence.owners[self.evidence.get_owner(host)].writes[write].outcome
    }

    /// Returns every input that a node has quarantined, with the node's host.
    pub fn get_rejections(&self) -> &[(HostIndex, Rejection)] {
        &self.rejections
    }

    /// Returns the hosts that have exited because of a duplicate name, with their messages.
    pub fn get_fence_messages(&self) -> &[(HostIndex, String)] {
        &self.fence_messages
    }

    /// Returns the hosts to which `host` has an open connection.
    pub fn get_neighbors(&self, host: HostIndex) -> Vec<HostIndex> {
        let mut hosts = self.list_connection_peers(host);
        hosts.dedup();
        hosts
    }

    /// Returns the peer of each open connection of `host`. A standby link and an ordinary one can have the same.
    pub fn list_connection_peers(&self, host: HostIndex) -> Vec<HostIndex> {
        self.fleet.network.get_connected_hosts(host)
    }

    /// Returns the traffic of `host` since the start.
    pub fn get_traffic(&self, host: HostIndex) -> Traffic {
        self.fleet.network.get_traffic(host)
    }

    /// Returns the protocol's counters by name, summed over all current and ended processes.
    pub fn sum_counters(&self) -> BTreeMap<&'static str, u64> {
        let nodes = (0..self.fleet.hosts.len()).filter_map(|host| self.get_node(host));
        let mut totals = BTreeMap::new();
        for counter in nodes.flat_map(Node::get_counters).chain(self.final_counters.iter().copied()) {
            *totals.entry(counter.name).or_default() += counter.value;
        }
        totals
    }

    /// Adds a link fault of which the checkers know nothing until the next action on a link fault.
    pub fn plant_link_fault(&mut self, fault: LinkFault) {
        self.fleet.network.faults.insert(u32::MAX, fault, self.fleet.hosts.len());
    }

    /// Submits `write` to the running agent of `host`, without recording it.
    pub fn plant_write(&mut self, host: HostIndex, write: Write) {
        let process = self.fleet.hosts[host].process.as_mut().expect("`host` must have a running process");
        process.node.submit_write(process.read_clock(self.fleet.now), PLANTED_WRITE_ID, write);
        process.wake_up(self.fleet.now);
        self.fleet.schedule_host(host);
    }

    /// Deletes the log of the stopped `host` and its interrupted write, without recording a disk loss.
    pub fn plant_log_loss(&mut self, host: HostIndex) {
        let disk = &mut self.fleet.hosts[host].disk;
        disk.prepare_start(DiskState::Current);
        disk.files.log = None;
    }

    /// Makes the driver of `host` stop renewing its table's freshness, as if the protocol loop were stuck.
    pub fn plant_stale_table(&mut self, host: HostIndex) {
        self.evidence.views[host].is_renewal_ignored = true;
    }

    /// Makes the driver of the running `host` renew its table's freshness once, regardless of `Node::is_fresh`.
    pub fn plant_table_renewal(&mut self, host: HostIndex) {
        let process = self.fleet.hosts[host].process.as_mut().expect("`host` must have a running process");
        process.renewal_time = Some(self.evidence.now);
    }
}
