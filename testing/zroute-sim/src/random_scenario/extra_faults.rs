//! Faults that some seeds add from a random stream of their own, without changing any other draw of the scenario.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use strum::VariantArray;
use zroute_table::State;

use super::faults::FaultKind;
use super::{KEYS_PER_OWNER, MEDIUM_KEY_COUNTS, RandomScenario, draw_skewed_index};
use crate::{Action, ClientWrite, DiskState, HostIndex, LinkEffect, LinkFault, Random, Topology};

/// Distinguishes the random stream of these faults from the scenario's other streams.
const STREAM_MASK: u64 = 0xc2b2_ae3d_27d4_eb4f;
/// Faults that end with a start, which reads the new settings.
const RESTARTS: [FaultKind; 4] = [FaultKind::Restart, FaultKind::Restart, FaultKind::Reboot, FaultKind::DiskLoss];
/// Faults after which a node has to catch up.
const ABSENCES: [FaultKind; 4] = [FaultKind::Restart, FaultKind::Pause, FaultKind::Partition, FaultKind::Loss];

/// A kind of fault that [`RandomScenario::generate_with_extra_faults`] can add to any seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::VariantArray)]
pub enum ExtraFaultKind {
    /// Some nodes mute an owner.
    Mute,
    /// An owner is drained, corrected and undrained.
    DrainWithCorrection,
    /// An agent restarts with another region.
    RegionChange,
    /// An agent restarts at another address.
    AddressChange,
    /// An agent is killed between two stores to its table.
    KillInsideStep,
    /// A second host starts with a member's name and disk.
    DuplicateName,
    /// A host whose clock has been stepped loses its disk.
    ClockStepWithDiskLoss,
    /// A host is suspended, often while another one dies.
    Suspension,
    /// A host's memory and disk return to a snapshot.
    Revert,
    /// A snapshot of a host's memory and disk runs beside the original, behind a cut.
    RunningCopy,
}

impl ExtraFaultKind {
    /// Returns the kinds from which the scenario of `seed` draws by default.
    pub(super) fn list_for_seed(seed: u64) -> &'static [Self] {
        if seed / 10 % 2 == 1 { Self::VARIANTS } else { &[] }
    }
}

/// The last host of a scenario with a clone.
#[derive(Clone, Copy, Debug)]
pub(super) struct SpareHost {
    region: usize,
    /// The host whose link faults it shares.
    neighbor: HostIndex,
}

impl RandomScenario {
    /// Adds up to six faults that begin within `fault_period`, most of them on the first hosts of `targets`.
    pub(super) fn add_extra_faults(&mut self, kinds: &[ExtraFaultKind], targets: &[HostIndex], fault_period: Duration) {
        let scenario_random =
            std::mem::replace(&mut self.random, Random::seed_from_u64(self.options.seed ^ STREAM_MASK));
        let kind_count = self.draw_item(&[1, 1, 2, 3, kinds.len()]);
        let kinds: Vec<_> = kinds.sample(&mut self.random, kind_count).copied().collect();
        // Two hosts that both move may have no address of each other, and host 0 may bootstrap a second fleet.
        let moved_host = targets.iter().copied().find(|&host| host != 0).unwrap_or(0);
        for _ in 0..1 + draw_skewed_index(&mut self.random, 6) {
            let kind = self.draw_item(&kinds);
            let [host, peer] = [(); 2].map(|()| targets[draw_skewed_index(&mut self.random, targets.len())]);
            let start = Duration::from_secs(1) + self.random.random_range(Duration::ZERO..fault_period);
            match kind {
                ExtraFaultKind::Mute => self.add_mute(host, peer, start),
                ExtraFaultKind::DrainWithCorrection => self.add_drain_with_correction(host, peer, start),
                ExtraFaultKind::RegionChange => {
                    let topology = &self.options.topology;
                    let peer_region = topology.get_region_name(topology.get_region(peer));
                    let regions = [peer_region, self.draw_item(&Topology::get_reference_region_names())];
                    let region = self.draw_item(&regions);
                    self.add_reconfiguration(host, start, Action::SetRegion(host, region));
                }
                ExtraFaultKind::AddressChange => {
                    self.add_reconfiguration(moved_host, start, Action::ChangeAddress(moved_host))
                }
                ExtraFaultKind::DuplicateName => self.add_clone(host, peer, start),
                ExtraFaultKind::KillInsideStep => self.add_kill_inside_step(host, peer, start),
                ExtraFaultKind::ClockStepWithDiskLoss => self.add_clock_step_with_disk_loss(host, start),
                ExtraFaultKind::Revert => self.add_revert(host, peer, start),
                ExtraFaultKind::RunningCopy => self.add_running_copy(host, peer, start),
                ExtraFaultKind::Suspension => self.add_suspension(host, peer, start),
            }
        }
        self.add_spare_host();
        self.options.has_vm_generation = self.random.random();
        self.random = scenario_random;
    }

    fn draw_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.random).expect("the list is not empty")
    }

    /// Adds a fault of one of `kinds`. A short retention period, which purges copies, permits no disk loss.
    fn add_any_fault(&mut self, kinds: &[FaultKind], host: HostIndex, start: Duration) {
        let kind = self.draw_item(kinds);
        let is_permitted = self.options.retention.is_none() || !kind.loses_disk();
        self.add_fault(if is_permitted { kind } else { FaultKind::Restart }, host, start);
    }

    /// Mutes `owner` on a group around `observer`. Some of the mutes never end.
    fn add_mute(&mut self, owner: HostIndex, observer: HostIndex, start: Duration) {
        for member in self.draw_group(observer) {
            self.schedule.push((start, Action::SetMuted(member, owner, true)));
            if self.random.random_bool(0.7) {
                let end = start + self.draw_fault_duration();
                self.schedule.push((end, Action::SetMuted(member, owner, false)));
            }
        }
    }

    /// Drains `owner`, stops or replaces its rows and undrains it, while `observer` may miss some of that.
    fn add_drain_with_correction(&mut self, owner: HostIndex, observer: HostIndex, start: Duration) {
        let key_count = if self.random.random() { KEYS_PER_OWNER } else { self.random.random_range(MEDIUM_KEY_COUNTS) };
        let correction = if self.random.random() {
            ClientWrite::set_state(1..key_count, State::Stopped)
        } else {
            ClientWrite::Replace((1..key_count).map(|key| (key, State::Running)).collect())
        };
        let correction_time = start + self.draw_duration(0.2, 3.0);
        let end = correction_time + self.draw_duration(0.005, 0.5);
        let writes =
            [(start, ClientWrite::Drain(true)), (correction_time, correction), (end, ClientWrite::Drain(false))];
        self.schedule.extend(writes.map(|(time, write)| (time, Action::Write(owner, write))));
        if self.random.random() {
            self.add_any_fault(&ABSENCES, observer, correction_time);
        }
    }

    /// Suspends `host`, which may then hold outdated heartbeats and rows of `peer`.
    fn add_suspension(&mut self, host: HostIndex, peer: HostIndex, start: Duration) {
        let duration = self.draw_fault_duration();
        self.add_pair(start, duration, Action::Suspend(host), Action::Resume(host));
        if self.random.random() {
            let fault_start = start + self.random.random_range(Duration::ZERO..duration);
            self.add_any_fault(&[FaultKind::Death, FaultKind::Reboot, FaultKind::Partition], peer, fault_start);
        }
    }

    fn add_reconfiguration(&mut self, host: HostIndex, start: Duration, change: Action) {
        self.schedule.push((start, change));
        self.add_any_fault(&RESTARTS, host, start);
    }

    /// Starts a spare host with the name and disk of `original` a few times, as a supervisor would. It shares the link
    /// faults of `neighbor`. A scenario has at most one.
    fn add_clone(&mut self, original: HostIndex, neighbor: HostIndex, start: Duration) {
        if self.spare_host.is_some() {
            return;
        }
        self.spare_host = Some(SpareHost { region: self.options.topology.get_region(original), neighbor });
        let clone = self.options.topology.get_host_count();
        self.schedule.push((self.random.random_range(Duration::ZERO..start), Action::CloneHost(original, clone)));
        let mut time = start;
        for _ in 0..self.random.random_range(1..4) {
            self.schedule.push((time, Action::Start(clone, DiskState::Current)));
            time += self.draw_duration(0.5, 20.0);
            self.schedule.push((time, Action::Write(clone, ClientWrite::draw(&mut self.random, KEYS_PER_OWNER))));
        }
    }

    /// Adds a few writes to `host` within `duration` of `start`.
    fn add_some_writes(&mut self, host: HostIndex, start: Duration, duration: Duration) {
        for _ in 0..self.random.random_range(0..6) {
            let time = start + self.random.random_range(Duration::ZERO..duration);
            self.schedule.push((time, Action::Write(host, ClientWrite::draw(&mut self.random, KEYS_PER_OWNER))));
        }
    }

    /// Reverts `host`, which often writes before it hears of its abandoned writes. `observer` may have missed those.
    fn add_revert(&mut self, host: HostIndex, observer: HostIndex, start: Duration) {
        let duration = self.draw_fault_duration();
        self.add_pair(start, duration, Action::SnapshotHost(host), Action::RestoreSnapshot(host, host));
        self.add_some_writes(host, start, duration);
        let write_period = self.draw_duration(0.001, 5.0);
        self.add_some_writes(host, start + duration, write_period);
        if self.random.random() {
            self.add_any_fault(&ABSENCES, observer, start);
        }
    }

    /// Lets a snapshot of `original` run on a spare host, which a cut puts on the side of `neighbor`.
    fn add_running_copy(&mut self, original: HostIndex, neighbor: HostIndex, start: Duration) {
        if self.spare_host.is_some() || neighbor == original {
            return;
        }
        self.spare_host = Some(SpareHost { region: self.options.topology.get_region(original), neighbor });
        let (copy, delay) = (self.options.topology.get_host_count(), self.draw_duration(0.001, 5.0));
        self.add_pair(start, delay, Action::SnapshotHost(original), Action::RestoreSnapshot(original, copy));
        let mut group = self.draw_group(neighbor);
        group.retain(|&host| host != original);
        let cut = LinkFault::new(&group, &self.options.topology.get_other_hosts(&group), LinkEffect::Cut);
        let duration = self.draw_fault_duration();
        self.add_link_fault(start, delay + duration, cut);
        [original, copy].into_iter().for_each(|host| self.add_some_writes(host, start + delay, duration));
    }

    /// Adds the host of [`Self::add_clone`] or [`Self::add_running_copy`] to the fleet, once no further fault can draw it as a target.
    fn add_spare_host(&mut self) {
        let Some(SpareHost { region, neighbor }) = self.spare_host else { return };
        let spare_host = self.options.topology.add_host(region);
        for (_, action) in &mut self.schedule {
            let Action::AddLinkFault(_, fault) = action else { continue };
            for hosts in [&mut fault.sources, &mut fault.destinations] {
                hosts.extend(hosts.contains(&neighbor).then_some(spare_host));
            }
        }
    }

    /// Kills `host` between two stores to its table, while it applies writes of `owner` or catches up with them.
    fn add_kill_inside_step(&mut self, host: HostIndex, owner: HostIndex, start: Duration) {
        let mut time = start;
        if self.random.random() {
            let downtime = self.draw_fault_duration();
            self.add_restart(host, start, downtime);
            time += downtime;
        }
        for _ in 0..8 {
            let write_time = start + self.draw_duration(0.0001, 2.0);
            self.schedule.push((write_time, Action::Write(owner, ClientWrite::draw(&mut self.random, KEYS_PER_OWNER))));
        }
        self.schedule.push((time, Action::KillAfterStores(host, draw_skewed_index(&mut self.random, 150) as u32)));
        let end = time + self.draw_duration(0.5, 6.0);
        self.add_pair(end, Duration::ZERO, Action::Kill(host), Action::Start(host, DiskState::Current));
    }

    /// Lets `host` lose its disk after a step of its clock, or after a run with a wrong clock and the correction.
    fn add_clock_step_with_disk_loss(&mut self, host: HostIndex, start: Duration) {
        let seconds = self.draw_duration(1.0, 30.0 * 86_400.0).as_secs() as i64 * self.draw_item(&[-1, 1]);
        self.schedule.push((start, Action::StepClock(host, seconds)));
        let mut loss_time = start;
        if self.random.random() {
            self.add_restart(host, start, Duration::from_millis(1));
            loss_time += self.draw_duration(0.5, 10.0);
            self.schedule.push((loss_time, Action::StepClock(host, -seconds)));
        }
        self.add_any_fault(&[FaultKind::DiskLoss, FaultKind::StaleRecovery], host, loss_time);
    }
}
