//! Applies an action to the fleet and records it as evidence.

use zroute_proto::{CheckFailure, PageLimits, Time, WriteId};

use super::Simulation;
use crate::faulty_owner::FaultyOwner;
use crate::health::{ProcessState, STABILITY_WINDOW};
use crate::history::{Boot, WriteOrigin, WriteOutcome};
use crate::workload::{format_node_name, parse_index};
use crate::{Action, ClientWrite, DiskMode, DiskState, HostIndex, Promise, Violation};

impl Simulation {
    /// Applies `action` now.
    pub fn apply_action(&mut self, action: Action) -> Result<(), Violation> {
        self.applied_actions.push((self.fleet.now, action.clone()));
        self.execute_action(action)
    }

    pub(super) fn execute_action(&mut self, action: Action) -> Result<(), Violation> {
        let now = self.fleet.now;
        if let Some(tracer) = &self.fleet.tracer {
            tracer.print_line(now, format_args!("action: {action:?}"));
        }
        self.last_action_time = now;
        let (hosts, network, health) = (&mut self.fleet.hosts, &mut self.fleet.network, &mut self.evidence.health);
        let changes_components = matches!(
            action,
            Action::RemoveLinkFault(_)
                | Action::AddLinkFault(..)
                | Action::RestoreSnapshot(..)
                | Action::Kill(_)
                | Action::Stop(_)
                | Action::Reboot(_)
        );
        match action {
            Action::Start(host, disk) => self.start_agent(host, disk)?,
            Action::Kill(host) => self.end_agent(host, false),
            Action::KillAfterStores(host, store_count) => {
                hosts[host].process.iter_mut().for_each(|process| process.remaining_store_count = Some(store_count));
            }
            Action::Stop(host) => self.end_agent(host, true),
            Action::Reboot(host) => {
                self.end_agent(host, false);
                // No later boot gets this id, also after the restore of a snapshot.
                self.fleet.hosts[host].boot_id = self.fleet.hosts[host].boot_id.wrapping_add(now.as_nanos() as u64);
                self.fleet.hosts[host].table = None;
                self.evidence.health.hosts[host].boot = Boot { host, time: now };
                self.evidence.health.record_long_outage(now, host);
            }
            Action::DeleteTable(host) => hosts[host].delete_replicas(),
            Action::DeleteOnlyTable(host) => hosts[host].table = None,
            Action::KeepTable(host) => hosts[host].keeps_table = true,
            Action::ForceNextStart(host) => hosts[host].forces_next_start = true,
            Action::SetTableFull(host, is_full) => {
                hosts[host].set_table_full(is_full);
                health.record_table_fault(now, host, is_full);
            }
            Action::Pause(host) => self.change_process_state(host, ProcessState::Running, ProcessState::Paused),
            Action::Suspend(host) if health.hosts[host].state == ProcessState::Running => {
                hosts[host].stop_clocks(now);
                health.hosts[host].suspensions.push(now..Time::MAX);
                self.change_process_state(host, ProcessState::Running, ProcessState::Paused);
            }
            Action::Suspend(_) => {}
            Action::Resume(host) => self.change_process_state(host, ProcessState::Paused, ProcessState::Running),
            Action::SetStarved(host, is_starved) => {
                hosts[host].is_starved = is_starved;
                health.record_starvation(now, host, is_starved);
            }
            Action::SetDiskMode(host, mode) => {
                hosts[host].disk.mode = mode;
                health.record_disk_fault(now, host, mode != DiskMode::Healthy);
                self.fleet.schedule_host(host);
            }
            Action::BackUpDisk(host) => {
                hosts[host].disk.create_backup();
                self.evidence.knowledge.hosts[host].record_backup();
            }
            Action::SnapshotDisk(host) => {
                hosts[host].disk.create_snapshot();
                self.evidence.knowledge.hosts[host].record_backup();
            }
            Action::SnapshotHost(host) => self.take_snapshot(host),
            Action::RestoreSnapshot(source, destination) => self.restore_snapshot(source, destination)?,
            Action::StepClock(host, seconds) => hosts[host].clock_offset_us += seconds * 1_000_000,
            Action::AddLinkFault(id, fault) => {
                network.faults.insert(id, fault, hosts.len());
                health.record_link_faults(now, &network.faults);
            }
            Action::RemoveLinkFault(id) => {
                network.faults.remove(id);
                health.record_link_faults(now, &network.faults);
            }
            Action::ResetConnections(host) if health.hosts[host].state == ProcessState::Running => {
                network.reset_connections(now, host);
                health.record_connection_reset(now);
            }
            Action::ResetConnections(_) => {}
            Action::InvalidateNextTransaction(host) => {
                hosts[host].faulty_owner = Some(FaultyOwner::new(&hosts[host].config.node));
                if hosts[host].config.page_limits.max_page_bytes < PageLimits::default().max_page_bytes {
                    health.hosts[host].slow_repair_time = now;
                }
            }
            Action::RemoveMember(host, member) => {
                if let Some(process) = hosts[host].process.as_mut().filter(|process| !process.is_paused) {
                    // A refusal is a valid outcome.
                    let result = process.node.remove_member(process.read_clock(now), &format_node_name(member));
                    process.wake_up(now);
                    if result.is_ok() {
                        self.evidence.owners[member].removal_time = Some(now);
                    }
                    if result.is_ok()
                        && !hosts[host].config.seeds.contains(&network.topology.get_current_address(member))
                    {
                        // A removal makes the fleet forget the address. A node that still lists the member counts as having it.
                        let healths = self.evidence.health.hosts.iter_mut();
                        healths.for_each(|health| health.known_hosts.retain(|&known| known != member));
                    }
                    self.fleet.schedule_host(host);
                }
            }
            Action::SetMuted(host, owner, is_muted) => {
                if self.evidence.get_owner(host) != owner {
                    self.push_write(host, &ClientWrite::Mute(owner, is_muted));
                }
            }
            Action::SetRegion(host, region) => hosts[host].config.region = region.to_owned(),
            Action::ChangeAddress(host) => hosts[host].changes_address = true,
            Action::CloneHost(original, clone) => {
                self.clone_host(original, clone);
                self.evidence.health.hosts[clone].is_waiting_clone = true;
                self.fleet.hosts[clone].disk.files = self.fleet.hosts[original].disk.files.create_copy();
            }
            Action::Write(host, write) => {
                self.push_write(host, &write);
                return Ok(());
            }
        }
        if changes_components {
            self.spread_writes();
        }
        self.evidence.update_stable_components();
        Ok(())
    }

    fn spread_writes(&mut self) {
        self.evidence.knowledge.spread_writes(self.evidence.health.find_reachable_components());
    }

    /// Submits `write` to the agent of `host`, if there is one. Returns its index for [`Self::get_write_outcome`].
    pub fn submit_write(&mut self, host: HostIndex, write: &ClientWrite) -> Option<usize> {
        self.applied_actions.push((self.fleet.now, Action::Write(host, write.clone())));
        self.push_write(host, write)
    }

    fn push_write(&mut self, host: HostIndex, write: &ClientWrite) -> Option<usize> {
        self.fleet.hosts[host].process.as_ref().filter(|_| !self.evidence.health.hosts[host].is_waiting_clone)?;
        let (now, knowledge) = (self.fleet.now, &self.evidence.knowledge.hosts[host]);
        let origin = WriteOrigin {
            time: now,
            host,
            boot: self.evidence.health.hosts[host].boot,
            history_start: knowledge.history_start,
            min_version: knowledge.disk.highest_version,
            certain_predecessors: knowledge.certain_writes.clone(),
        };
        let (index, write) = write.record(origin, knowledge.owner, &mut self.evidence.owners[knowledge.owner]);
        self.evidence.knowledge.record_submission(host, index);
        (self.evidence.last_write_time, self.last_action_time) = (now, now);
        self.fleet.hosts[host].push_write(WriteId(index as u64), write);
        self.fleet.schedule_host(host);
        Some(index)
    }

    /// Reports a check's result to the running agent of `host`. Its verdict has a write's time to reach the other nodes.
    pub fn report_check_result(&mut self, host: HostIndex, id: &str, generation: u64, failure: Option<CheckFailure>) {
        self.evidence.last_write_time = self.fleet.now;
        self.get_node_mut(host).expect("the agent runs").handle_check_result(Time::ZERO, id, generation, failure);
    }

    /// Gives the stopped host `clone` the name of `original` and a copy of its disk.
    pub fn clone_host(&mut self, original: HostIndex, clone: HostIndex) {
        let hosts = &mut self.fleet.hosts;
        hosts[clone].config.node = hosts[original].config.node.clone();
        hosts[clone].disk.files = hosts[original].disk.files.clone();
        let knowledge = self.evidence.knowledge.hosts[original].clone();
        self.evidence.knowledge.hosts[clone].record_cloning(self.fleet.now, &knowledge);
        self.evidence.owners[knowledge.owner].has_clone = true;
    }

    /// Makes every later start delete the host's table, except after [`Action::KeepTable`].
    pub fn delete_tables_at_starts(&mut self) {
        self.fleet.hosts.iter_mut().for_each(|host| host.deletes_table = true);
    }

    /// Returns whether a start has kept a table that [`Self::delete_tables_at_starts`] would have deleted.
    pub fn has_resumed_table_by_default(&self) -> bool {
        self.fleet.hosts.iter().any(|host| host.has_resumed_by_default)
    }

    fn change_address(&mut self, host: HostIndex) {
        let address = self.fleet.network.topology.change_address(host);
        let previous = std::mem::replace(&mut self.fleet.hosts[host].config.advertise_address, address);
        let seeds = self.fleet.hosts.iter_mut().flat_map(|other| &mut other.config.seeds);
        seeds.filter(|seed| **seed == previous).for_each(|seed| *seed = address);
        self.evidence.health.hosts.iter_mut().for_each(|health| health.known_hosts.retain(|&known| known != host));
        self.evidence.health.hosts[host].changed_address = Some(address);
    }

    /// Records that the waiting clone of `original`, if there is one, has passed its name check. It must not do so beside
    /// an original that has long been healthy.
    pub(super) fn admit_clone(&mut self, original: HostIndex) -> Result<(), Violation> {
        let Some(clone) = self.find_waiting_clone(original) else { return Ok(()) };
        let (evidence, start) = (&mut self.evidence, self.fleet.now - STABILITY_WINDOW);
        let mut other_hosts = (0..evidence.views.len()).filter(|&host| host != clone);
        if evidence.has_clear_start(clone, start) && other_hosts.all(|host| evidence.has_run_since(host, start)) {
            let detail = format!("host {clone} has joined under the name of the healthy n{original}");
            return Err(self.create_violation(Promise::HealthyRoutes, detail));
        }
        evidence.health.hosts[clone].is_waiting_clone = false;
        evidence.health.last_change_time = self.fleet.now;
        Ok(())
    }

    pub(super) fn find_waiting_clone(&self, original: HostIndex) -> Option<HostIndex> {
        let mut hosts = self.evidence.health.hosts.iter().zip(&self.evidence.knowledge.hosts);
        hosts.position(|(health, knowledge)| health.is_waiting_clone && knowledge.owner == original)
    }

    fn start_agent(&mut self, host: HostIndex, disk: DiskState) -> Result<(), Violation> {
        if self.fleet.hosts[host].process.is_some() {
            return Ok(());
        }
        if std::mem::take(&mut self.fleet.hosts[host].changes_address) {
            self.change_address(host);
        }
        let (now, simulated_host) = (self.fleet.now, &mut self.fleet.hosts[host]);
        let has_lost_disk = simulated_host.disk.prepare_start(disk) && simulated_host.start_count > 0;
        if has_lost_disk || simulated_host.config.lock_id.is_none() {
            // Each data directory has its own lock file.
            simulated_host.config.lock_id = Some((host as u64) << 32 | simulated_host.start_count as u64);
        }
        let loses_table = has_lost_disk || simulated_host.deletes_table;
        if loses_table && !std::mem::take(&mut simulated_host.keeps_table) {
            if simulated_host.table.is_some() && !has_lost_disk {
                simulated_host.delete_replicas();
            }
            simulated_host.table = None;
        }
        simulated_host.has_resumed_by_default |=
            !loses_table && !simulated_host.keeps_table && simulated_host.table.is_some();
        if has_lost_disk {
            self.evidence.health.record_long_outage(now, host);
        }
        self.evidence.health.hosts[host].regions.insert(simulated_host.config.region.clone());
        self.evidence.health.hosts[host].has_stored_members = simulated_host.disk.files.contacts.is_some();
        let contacts = simulated_host.disk.files.contacts.iter();
        let addresses = contacts.flat_map(|contacts| contacts.neighbors.iter().chain(&contacts.others));
        self.evidence.health.hosts[host].known_hosts = (addresses.chain(&simulated_host.config.seeds))
            .filter_map(|address| self.fleet.network.topology.find_host(*address))
            .collect();
        let has_restored_contacts = simulated_host.start_count > 0
            && (simulated_host.forces_next_start
                || simulated_host.disk.files.contacts.as_ref().is_none_or(|contacts| contacts.is_copy));
        let result = self.fleet.start_process(host);
        result
            .map_err(|error| self.create_violation(Promise::NoCrash, format!("n{host} does not start: {error:#}")))?;
        let node = self.get_node_mut(host).expect("the process has started");
        node.set_change_capture(true);
        // Without a table, a node knows only itself, and that only from the log.
        let kept_owners: Vec<_> = node.iter_members().filter_map(|member| parse_index(member.node)).collect();
        let has_resumed_table =
            self.fleet.hosts[host].process.as_ref().is_some_and(|process| process.has_resumed_table);
        for (owner, view) in self.evidence.views[host].owners.iter_mut().enumerate() {
            view.generation += u32::from(!has_resumed_table || !kept_owners.contains(&owner));
        }
        if !has_resumed_table {
            self.evidence.health.hosts[host].has_lost_table =
                self.fleet.hosts[host].start_count > 1 || self.evidence.get_owner(host) != host;
        }
        self.evidence.health.record_process_state(now, host, ProcessState::Running);
        let knowledge = &mut self.evidence.knowledge.hosts[host];
        knowledge.record_start(now, disk, has_resumed_table);
        if has_lost_disk {
            self.evidence.owners[knowledge.owner].record_disk_loss(&knowledge.disk.saved_writes);
        }
        self.evidence.owners[knowledge.owner].has_new_directory |=
            (has_lost_disk || knowledge.owner != host) && knowledge.disk.saved_writes.is_clear();
        if !has_resumed_table {
            let health = &self.evidence.health.hosts[host];
            let may_lack_writes = health.disk_fault_end > health.last_ready_time.saturating_sub(STABILITY_WINDOW);
            self.evidence.owners[knowledge.owner].table_loss_time = now;
            self.evidence.owners[knowledge.owner].table_loss_host = Some(host);
            self.evidence.owners[knowledge.owner].has_distrusted_disk |= has_restored_contacts || may_lack_writes;
        }
        self.spread_writes();
        self.scan_table(host, true)
    }

    pub(super) fn end_agent(&mut self, host: HostIndex, is_graceful: bool) {
        let Some(process) = &self.fleet.hosts[host].process else { return };
        let owner = self.evidence.get_owner(host);
        if process.is_ready {
            self.evidence.health.hosts[host].last_ready_time = self.fleet.now;
        }
        if process.renewal_time.is_none() {
            // The start did not finish, so this outage continues the previous one.
            self.evidence.health.record_long_outage(self.fleet.now, host);
        }
        if matches!(self.fleet.hosts[host].disk.mode, DiskMode::Stalled | DiskMode::Failing | DiskMode::Full) {
            let period = self.evidence.health.hosts[host].disk_fault_start..self.fleet.now;
            self.evidence.owners[owner].unwritable_periods.push(period);
        }
        self.final_counters.extend(process.node.get_counters());
        let (mut pending_writes, is_paused) = (process.submitted_writes.clone(), process.is_paused);
        pending_writes.retain(|&write| self.evidence.owners[owner].writes[write].outcome == WriteOutcome::Pending);
        for write in pending_writes {
            self.record_outcome(host, write, WriteOutcome::Interrupted(self.fleet.now));
        }
        self.fleet.end_process(host, is_graceful && !is_paused);
        self.evidence.health.record_process_state(self.fleet.now, host, ProcessState::Stopped);
        self.evidence.views[host].reset();
    }

    fn change_process_state(&mut self, host: HostIndex, expected: ProcessState, state: ProcessState) {
        if self.evidence.health.hosts[host].state == expected {
            self.fleet.set_paused(host, state == ProcessState::Paused);
            self.evidence.health.record_process_state(self.fleet.now, host, state);
        }
    }
}
