//! The kinds of fault in a random scenario, and the actions of each.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use zroute_table::State;

use super::{KEYS_PER_OWNER, RandomScenario};
use crate::{Action, ClientWrite, DiskMode, DiskState, HostIndex, LinkEffect, LinkFault};

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub(super) enum FaultKind {
    Restart,
    MassRestart,
    DiskLoss,
    Reboot,
    Death,
    Pause,
    Starvation,
    DiskFault,
    ClockStep,
    Partition,
    RegionPairCut,
    RegionSplit,
    FlappingUplink,
    Loss,
    Delay,
    Corruption,
    ConnectionReset,
    InvalidTransaction,
    Removal,
    StaleRecovery,
    OverlappingOutage,
    FullTable,
    FleetRestartWithDiskLoss,
}

impl FaultKind {
    pub(super) fn loses_disk(self) -> bool {
        matches!(self, Self::DiskLoss | Self::StaleRecovery | Self::FleetRestartWithDiskLoss)
    }
}

impl RandomScenario {
    /// Draws the duration of a fault: brief, near the dead interval, or long.
    pub(super) fn draw_fault_duration(&mut self) -> Duration {
        match self.random.random_range(0..10) {
            0..2 => self.draw_duration(0.001, 1.0),
            2..5 => self.draw_duration(1.0, 4.0),
            5..8 => self.draw_duration(4.0, 12.0),
            _ => self.draw_duration(12.0, 45.0),
        }
    }

    /// Draws `host` alone, its region, a part of its region or a random subset of the fleet.
    pub(super) fn draw_group(&mut self, host: HostIndex) -> Vec<HostIndex> {
        let topology = &self.options.topology;
        let region_hosts = topology.get_region_hosts(topology.get_region(host));
        let candidates = match self.random.random_range(0..4) {
            0 => return vec![host],
            1 => return region_hosts,
            2 => region_hosts,
            _ => topology.get_other_hosts(&[]),
        };
        candidates.into_iter().filter(|&candidate| candidate == host || self.random.random()).collect()
    }

    pub(super) fn add_pair(&mut self, start: Duration, duration: Duration, begin: Action, end: Action) {
        self.schedule.extend([(start, begin), (start + duration, end)]);
    }

    pub(super) fn add_link_fault(&mut self, start: Duration, duration: Duration, mut fault: LinkFault) {
        fault.is_bidirectional = self.random.random_bool(0.7);
        if self.random.random() {
            std::mem::swap(&mut fault.sources, &mut fault.destinations);
        }
        let id = self.link_fault_count;
        self.link_fault_count += 1;
        self.add_pair(start, duration, Action::AddLinkFault(id, fault), Action::RemoveLinkFault(id));
    }

    pub(super) fn add_restart(&mut self, host: HostIndex, start: Duration, duration: Duration) {
        let end = if self.random.random() { Action::Kill(host) } else { Action::Stop(host) };
        let disk = if self.random.random() { DiskState::Current } else { DiskState::Torn };
        self.add_pair(start, duration, end, Action::Start(host, disk));
        if self.random.random_bool(0.3) {
            self.schedule.push((start + duration / 2, Action::DeleteOnlyTable(host)));
        }
    }

    /// Draws a group around a random host, without `host`.
    fn draw_other_group(&mut self, host: HostIndex) -> Vec<HostIndex> {
        let center = self.random.random_range(0..self.options.topology.get_host_count());
        self.draw_group(center).into_iter().filter(|&member| member != host).collect()
    }

    /// Makes some nodes miss writes of `host`, and possibly its reboot. It loses its disk near the time of their return.
    fn add_stale_recovery(&mut self, host: HostIndex, start: Duration, duration: Duration) {
        self.schedule.push((start, Action::BackUpDisk(host)));
        let mut write_time = start + self.draw_duration(0.001, 1.0);
        if self.random.random() {
            self.add_pair(write_time, Duration::ZERO, Action::Reboot(host), Action::Start(host, DiskState::Current));
            write_time += self.draw_duration(1.0, 6.0);
        }
        // Hardly any other write touches this key and hides its loss.
        let key = KEYS_PER_OWNER + self.random.random_range(0..8);
        self.schedule.push((write_time, Action::Write(host, ClientWrite::set_state([key], State::Running))));
        let loss_time = write_time + duration;
        let disk = if self.random.random() { DiskState::Old } else { DiskState::Empty };
        let downtime = self.draw_duration(0.001, 8.0);
        self.add_pair(loss_time, downtime, Action::Kill(host), Action::Start(host, disk));

        let mut stale_hosts = self.draw_other_group(host);
        let isolate = |scenario: &Self, hosts: &[HostIndex]| {
            LinkFault::new(hosts, &scenario.options.topology.get_other_hosts(hosts), LinkEffect::Cut)
        };
        let absence = loss_time - start + self.random.random_range(Duration::ZERO..=downtime);
        if self.random.random() {
            self.add_link_fault(start, absence, isolate(self, &stale_hosts));
        } else {
            stale_hosts
                .iter()
                .for_each(|&other| self.add_pair(start, absence, Action::Pause(other), Action::Resume(other)));
        }
        if self.random.random() {
            // The host starts among the nodes that have missed its writes.
            stale_hosts.push(host);
            let separation = downtime + self.draw_duration(0.01, 15.0);
            self.add_link_fault(loss_time, separation, isolate(self, &stale_hosts));
        }
    }

    pub(super) fn add_fault(&mut self, kind: FaultKind, host: HostIndex, start: Duration) {
        let duration = self.draw_fault_duration();
        let group = self.draw_group(host);
        let topology = self.options.topology.clone();
        let (region_hosts, all_hosts) =
            (topology.get_region_hosts(topology.get_region(host)), topology.get_other_hosts(&[]));
        // Writes just before a fault and just after it are the ones most likely to be lost or reordered.
        for time in [start - self.draw_duration(0.0001, 0.3), start + duration + self.draw_duration(0.0001, 1.0)] {
            self.schedule.push((time, Action::Write(host, ClientWrite::draw(&mut self.random, KEYS_PER_OWNER))));
        }
        let cut = |left: &[HostIndex], right: &[HostIndex]| LinkFault::new(left, right, LinkEffect::Cut);
        match kind {
            FaultKind::Restart => self.add_restart(host, start, duration),
            FaultKind::MassRestart => {
                for member in if self.random.random() { group } else { all_hosts } {
                    let stagger = self.draw_duration(0.001, 2.0);
                    self.add_restart(member, start, duration + stagger);
                }
            }
            FaultKind::DiskLoss => {
                self.schedule.push((self.random.random_range(Duration::ZERO..start), Action::BackUpDisk(host)));
                if self.random.random_bool(0.3) {
                    self.schedule.push((start, Action::KeepTable(host)));
                }
                let states = [DiskState::Old, DiskState::Old, DiskState::Empty, DiskState::Corrupt];
                let state = *states.choose(&mut self.random).expect("the list is not empty");
                let end = if self.random.random_bool(0.2) { Action::Reboot(host) } else { Action::Kill(host) };
                self.add_pair(start, duration, end, Action::Start(host, state));
            }
            FaultKind::FleetRestartWithDiskLoss => {
                self.schedule.push((self.random.random_range(Duration::ZERO..start), Action::BackUpDisk(host)));
                if self.random.random() {
                    self.schedule.push((start, Action::KeepTable(host)));
                }
                for member in all_hosts {
                    let lost_state = if self.random.random() { DiskState::Old } else { DiskState::Empty };
                    let state = if member == host { lost_state } else { DiskState::Current };
                    let downtime = duration + self.draw_duration(0.001, 3.0);
                    self.add_pair(start, downtime, Action::Kill(member), Action::Start(member, state));
                }
            }
            FaultKind::FullTable => {
                self.add_pair(start, duration, Action::SetTableFull(host, true), Action::SetTableFull(host, false));
            }
            FaultKind::Reboot => {
                self.add_pair(start, duration, Action::Reboot(host), Action::Start(host, DiskState::Torn))
            }
            FaultKind::Death => {
                self.schedule.extend(group.iter().map(|&member| (start, Action::Kill(member))));
            }
            FaultKind::Pause => {
                for member in if self.random.random_bool(0.7) { vec![host] } else { group } {
                    self.add_pair(start, duration, Action::Pause(member), Action::Resume(member));
                }
            }
            FaultKind::Starvation => {
                self.add_pair(start, duration, Action::SetStarved(host, true), Action::SetStarved(host, false));
            }
            FaultKind::DiskFault => {
                let mode = *[DiskMode::Stalled, DiskMode::Failing, DiskMode::Full]
                    .choose(&mut self.random)
                    .expect("not empty");
                self.add_pair(
                    start,
                    duration,
                    Action::SetDiskMode(host, mode),
                    Action::SetDiskMode(host, DiskMode::Healthy),
                );
            }
            FaultKind::ClockStep => {
                self.schedule.push((start, Action::StepClock(host, self.random.random_range(-30..30) * 86_400)));
                self.add_restart(host, start + duration, duration);
            }
            FaultKind::Partition => {
                self.add_link_fault(start, duration, cut(&group, &topology.get_other_hosts(&group)))
            }
            FaultKind::RegionPairCut => {
                let other_hosts = topology.get_region_hosts(self.random.random_range(0..topology.get_region_count()));
                if other_hosts != region_hosts {
                    self.add_link_fault(start, duration, cut(&region_hosts, &other_hosts));
                }
            }
            FaultKind::RegionSplit => {
                let (left, right): (Vec<_>, Vec<_>) = region_hosts.iter().partition(|_| self.random.random());
                self.add_link_fault(start, duration, cut(&left, &right));
            }
            FaultKind::FlappingUplink => {
                let mut time = start;
                for _ in 0..self.random.random_range(2..5) {
                    let down_duration = self.draw_duration(0.3, 9.0);
                    self.add_link_fault(time, down_duration, cut(&[host], &all_hosts));
                    time += down_duration + self.draw_duration(0.05, 3.0);
                }
            }
            FaultKind::Loss => {
                let loss = *[0.05, 0.2, 0.2, 0.5].choose(&mut self.random).expect("the list is not empty");
                self.add_link_fault(start, duration, LinkFault::new(&group, &all_hosts, LinkEffect::Loss(loss)));
            }
            FaultKind::Delay => {
                let effect = LinkEffect::Delay(self.draw_duration(0.02, 3.0));
                self.add_link_fault(start, duration, LinkFault::new(&group, &all_hosts, effect));
            }
            FaultKind::Corruption => {
                let effect = LinkEffect::Corruption(self.random.random_range(0.01..0.15));
                self.add_link_fault(start, duration, LinkFault::new(&group, &all_hosts, effect));
            }
            FaultKind::ConnectionReset => {
                self.schedule.extend(group.iter().map(|&member| (start, Action::ResetConnections(member))));
            }
            FaultKind::StaleRecovery => self.add_stale_recovery(host, start, duration),
            FaultKind::OverlappingOutage => {
                let restart_time = start + self.draw_duration(0.001, 6.0);
                let others = self.draw_other_group(host);
                others
                    .into_iter()
                    .for_each(|other| self.add_pair(start, duration, Action::Pause(other), Action::Resume(other)));
                let downtime = self.draw_duration(0.001, 3.0);
                group.into_iter().for_each(|member| self.add_restart(member, restart_time, downtime));
            }
            FaultKind::Removal => {
                // The host is dead for the node that removes it, and returns afterwards.
                let (absence, remover) = (self.draw_duration(7.0, 15.0), self.random.random_range(0..all_hosts.len()));
                if self.random.random() {
                    self.add_restart(host, start, absence + duration);
                } else {
                    self.add_link_fault(start, absence + duration, cut(&group, &topology.get_other_hosts(&group)));
                }
                self.schedule.push((start + absence, Action::RemoveMember(remover, host)));
            }
            FaultKind::InvalidTransaction => {
                let write = ClientWrite::draw(&mut self.random, KEYS_PER_OWNER);
                self.schedule
                    .extend([(start, Action::InvalidateNextTransaction(host)), (start, Action::Write(host, write))]);
            }
        }
    }
}
