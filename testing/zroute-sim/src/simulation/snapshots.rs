//! Snapshots of a host's memory and disk.
//!
//! A node cannot be cloned. The simulation is deterministic, so a snapshot is an offset in its actions, and a restore
//! takes the host from a second simulation that has replayed them.

use super::Simulation;
use crate::health::ProcessState;
use crate::history::WriteOutcome;
use crate::{HostIndex, Time, Violation};

#[derive(Clone, Copy, Debug)]
pub(super) struct Snapshot {
    time: Time,
    action_count: usize,
    fingerprint: u64,
}

impl Simulation {
    /// Takes a snapshot of `host` if its agent is ready and has answered all writes.
    pub(super) fn take_snapshot(&mut self, host: HostIndex) {
        let writes = &self.evidence.owners[self.evidence.get_owner(host)].writes;
        if self.evidence.health.hosts[host].state == ProcessState::Running
            && self.evidence.views[host].is_ready
            && writes.iter().all(|write| write.outcome != WriteOutcome::Pending)
        {
            let (time, fingerprint) = (self.fleet.now, self.fleet.fingerprint);
            self.snapshots.insert(host, Snapshot { time, action_count: self.applied_actions.len(), fingerprint });
        }
    }

    fn replay_until(&self, snapshot: Snapshot) -> Result<Self, Violation> {
        let mut replay = Self::new(&crate::FleetOptions { is_tracing: false, ..self.options.clone() });
        replay.checkers.clear();
        for (time, action) in &self.applied_actions[..snapshot.action_count] {
            replay.run_for(*time - replay.fleet.now)?;
            replay.apply_action(action.clone())?;
        }
        assert_eq!(replay.fleet.fingerprint, snapshot.fingerprint, "only actions may change a fleet before a snapshot");
        Ok(replay)
    }

    /// Replaces the memory and the disk of `destination` by the last snapshot of `source`, if there is one.
    pub(super) fn restore_snapshot(&mut self, source: HostIndex, destination: HostIndex) -> Result<(), Violation> {
        let Some(&snapshot) = self.snapshots.get(&source) else { return Ok(()) };
        let (mut replay, now, owner) = (self.replay_until(snapshot)?, self.fleet.now, self.evidence.get_owner(source));
        self.end_agent(destination, false);
        self.fleet.restore_host(destination, &mut replay.fleet, source);

        let evidence = &mut self.evidence;
        if evidence.health.hosts[source].boot != replay.evidence.health.hosts[source].boot {
            evidence.owners[owner].boot_restore_time = Some(now);
        }
        evidence.knowledge.hosts[destination].record_restore(now, &replay.evidence.knowledge.hosts[source]);
        evidence.health.record_restore(now, destination, &replay.evidence.health, source, snapshot.time);
        evidence.views[destination].owners.iter_mut().for_each(|view| view.generation += 1);
        evidence.views[destination].first_scan_time = snapshot.time;
        // The snapshot is an older copy of every name's rows, and may hold writes that their owners have lost since.
        self.checkers.iter_mut().for_each(|checker| checker.forget_views(&|observer, _| observer == destination));
        let history = &mut evidence.owners[owner];
        history.restored_periods.push(snapshot.time..now);
        history.has_clone |= source != destination;
        history.record_disk_loss(&evidence.knowledge.hosts[destination].disk.saved_writes);
        if !self.options.has_vm_generation {
            history.collision_periods.push(snapshot.time..Time::MAX);
        }
        Ok(())
    }
}
