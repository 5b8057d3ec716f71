//! The event loop that runs the hosts on the virtual network. It checks nothing.

use std::time::Duration;

use rand::SeedableRng;
use rand::seq::index::sample;
use rayon::prelude::*;
use zroute_proto::{Config, FloodingTopology, PageLimits, UnknownVersion, WaitId, WaitRequest};

use crate::host::Host;
use crate::network::{Input, VirtualNetwork};
use crate::queue::EventQueue;
use crate::scale::traffic::TrafficMeter;
use crate::trace::Tracer;
use crate::workload::format_node_name;
use crate::{HostIndex, NetworkProfile, Random, Time, Topology};

/// The virtual time at which a simulation starts. It leaves room to subtract any interval that a checker uses.
pub(crate) const START_TIME: Time = Time::from_secs(1000);
/// Hosts run in parallel if at least this many are due. The result is the same either way.
const MIN_PARALLEL_HOSTS: usize = 8;

/// The fleet of a simulation.
#[derive(Clone, Debug)]
pub struct FleetOptions {
    /// Determines every random choice of the network, the disks and the nodes.
    pub seed: u64,
    /// The hosts.
    pub topology: Topology,
    /// The network's conditions without faults.
    pub profile: NetworkProfile,
    /// Overrides the time after which a dead owner is purged.
    pub retention: Option<Duration>,
    /// Sizes for snapshots in pages.
    pub page_limits: PageLimits,
    /// Which links carry every change.
    pub flooding_topology: FloodingTopology,
    /// Whether the hosts have a counter that each restore of a snapshot raises.
    pub has_vm_generation: bool,
    /// Whether to check healthy routes and P3.
    pub forbids_masking: bool,
    /// Whether healthy routes and P3 exempt an owner while any node loads its pages, which masks it.
    pub allows_loads: bool,
    /// Hosts run only at multiples of this interval, so that many run at once and can use several cores.
    /// It adds half its value to each hop's delay on average. With `None`, times are exact and one core is used.
    pub time_step: Option<Duration>,
    /// Whether to print each action, packet and table change to standard error.
    pub is_tracing: bool,
}

impl FleetOptions {
    /// Creates options for a network without loss and the default node configuration.
    pub fn new(seed: u64, topology: Topology) -> Self {
        Self {
            seed,
            topology,
            profile: NetworkProfile::default(),
            retention: None,
            page_limits: PageLimits::default(),
            flooding_topology: FloodingTopology::default(),
            has_vm_generation: false,
            forbids_masking: true,
            allows_loads: false,
            time_step: None,
            is_tracing: false,
        }
    }
}

pub(crate) struct Fleet {
    pub(crate) now: Time,
    pub(crate) hosts: Vec<Host>,
    pub(crate) network: VirtualNetwork,
    /// The hosts that ran in the last step, in ascending order.
    pub(crate) stepped_hosts: Vec<HostIndex>,
    /// A hash of when each host ran and of every byte that it received.
    pub(crate) fingerprint: u64,
    pub(crate) tracer: Option<Tracer>,
    pub(crate) meter: Option<TrafficMeter>,
    pub(crate) time_step: Option<Duration>,
    timers: EventQueue<HostIndex>,
}

impl Fleet {
    /// Creates stopped hosts. Host 0 bootstraps; it and two random hosts are the seeds of all.
    pub(crate) fn new(options: &FleetOptions) -> Self {
        let mut random = Random::seed_from_u64(options.seed);
        let topology = &options.topology;
        let host_count = topology.get_host_count();
        let mut seed_hosts = sample(&mut random, host_count, host_count.min(2)).into_vec();
        seed_hosts.push(0);
        seed_hosts.sort_unstable();
        seed_hosts.dedup();
        let mut create_host = |host: HostIndex| {
            let region = topology.get_region_name(topology.get_region(host));
            let mut config = Config::new(format_node_name(host), region.to_owned(), Topology::get_address(host));
            config.bootstrap = host == 0;
            config.seeds = seed_hosts.iter().map(|&seed| Topology::get_address(seed)).collect();
            config.tuning.topology = options.flooding_topology;
            config.page_limits = options.page_limits;
            config.retention = options.retention.unwrap_or(config.retention);
            let mut host = Host::new(host, config, Random::from_rng(&mut random));
            host.vm_generation = options.has_vm_generation.then_some(0);
            host
        };
        Self {
            now: START_TIME,
            hosts: (0..host_count).map(&mut create_host).collect(),
            network: VirtualNetwork::new(topology.clone(), options.profile.clone(), random),
            stepped_hosts: Vec::new(),
            fingerprint: 0,
            tracer: options.is_tracing.then(|| Tracer::new(host_count)),
            meter: None,
            time_step: options.time_step,
            timers: EventQueue::new(),
        }
    }

    pub(crate) fn start_process(&mut self, host: HostIndex) -> anyhow::Result<()> {
        self.hosts[host].start_process(self.now)?;
        self.network.bind(host, self.hosts[host].start_count);
        self.schedule_host(host);
        Ok(())
    }

    pub(crate) fn end_process(&mut self, host: HostIndex, is_graceful: bool) {
        self.hosts[host].resume_clocks(self.now);
        self.hosts[host].end_process(is_graceful);
        self.network.unbind(self.now, host, is_graceful);
    }

    /// Moves the process and the disk of `source` in `snapshot` to the stopped host `destination`.
    pub(crate) fn restore_host(&mut self, destination: HostIndex, snapshot: &mut Self, source: HostIndex) {
        self.hosts[destination].restore_snapshot(self.now, &mut snapshot.hosts[source], snapshot.now);
        self.network.bind(destination, self.hosts[destination].start_count);
        for connection in snapshot.network.list_failing_connections(source) {
            self.hosts[destination].push_input(Input::Closed(connection));
        }
        self.schedule_host(destination);
    }

    pub(crate) fn start_wait(
        &mut self,
        host: HostIndex,
        id: WaitId,
        request: WaitRequest,
    ) -> Result<(), UnknownVersion> {
        let process = self.hosts[host].process.as_mut().expect("`host` must have a running process");
        process.node.start_wait(process.read_clock(self.now), id, request)?;
        process.wake_up(self.now);
        self.schedule_host(host);
        Ok(())
    }

    pub(crate) fn set_paused(&mut self, host: HostIndex, is_paused: bool) {
        let Some(process) = &mut self.hosts[host].process else { return };
        process.is_paused = is_paused;
        if is_paused {
            self.network.pause(host)
        } else {
            self.hosts[host].resume_clocks(self.now);
            self.network.resume(self.now, host)
        }
        self.schedule_host(host);
    }

    /// Makes sure that `host` runs at its wake time. Call it after any change that can advance that time.
    pub(crate) fn schedule_host(&mut self, host: HostIndex) {
        let wake_time = self.hosts[host].get_wake_time().max(self.now);
        if wake_time < self.hosts[host].timer_time {
            self.hosts[host].timer_time = wake_time;
            self.timers.push(wake_time, host);
        }
    }

    /// Advances to the next event and runs the hosts that are due. If there is none before `limit`, advances to `limit`
    /// and returns false.
    pub(crate) fn run_step(&mut self, limit: Time) -> bool {
        let mut next_time = self.timers.get_next_time().min(self.network.get_next_event_time());
        if !self.network.inputs.is_empty() {
            next_time = self.now;
        }
        if let Some(step) = self.time_step.filter(|_| next_time < limit) {
            next_time = Time::from_nanos((next_time.as_nanos() as u64).next_multiple_of(step.as_nanos() as u64));
        }
        self.stepped_hosts.clear();
        if next_time >= limit {
            self.now = limit.max(self.now);
            return false;
        }
        self.now = next_time.max(self.now);
        self.collect_due_hosts();

        let (now, network) = (self.now, &self.network);
        if self.time_step.is_some() && self.stepped_hosts.len() >= MIN_PARALLEL_HOSTS {
            let (mut hosts, mut next_index) = (self.hosts.iter_mut(), 0);
            let select_host = |&index: &HostIndex| hosts.nth(index - std::mem::replace(&mut next_index, index + 1));
            let due_hosts: Vec<&mut Host> = self.stepped_hosts.iter().filter_map(select_host).collect();
            due_hosts.into_par_iter().for_each(|host| host.run_step(now, network));
        } else {
            self.stepped_hosts.iter().for_each(|&host| self.hosts[host].run_step(now, network));
        }
        for index in 0..self.stepped_hosts.len() {
            let host = self.stepped_hosts[index];
            self.network.execute_commands(now, &mut self.hosts[host].outbox);
            self.schedule_host(host);
        }
        true
    }

    /// Delivers the due packets and fills `stepped_hosts`.
    fn collect_due_hosts(&mut self) {
        let mut candidates = std::mem::take(&mut self.stepped_hosts);
        self.network.advance(self.now);
        if self.tracer.is_some() || self.meter.is_some() {
            for (host, input) in &self.network.inputs {
                let peer = input.get_connection().and_then(|connection| self.network.get_peer_host(connection));
                if let Some(tracer) = &self.tracer {
                    tracer.print_input(self.now, *host, peer, input);
                }
                if let (Some(meter), Some(peer)) = (&mut self.meter, peer) {
                    let topology = &self.network.topology;
                    meter.record_input(topology.get_region(peer), topology.get_region(*host), input);
                }
            }
        }
        for (host, input) in self.network.inputs.drain(..) {
            let bytes = match &input {
                Input::Datagram(_, bytes) | Input::Message(_, _, bytes) => bytes.as_ref(),
                _ => &[],
            };
            // Every packet ends with its checksum, so the last bytes stand for all of them.
            let seed = self.fingerprint ^ (self.now.as_nanos() as u64).wrapping_add(host as u64);
            self.fingerprint = xxhash_rust::xxh3::xxh3_64_with_seed(&bytes[bytes.len().saturating_sub(8)..], seed);
            self.hosts[host].push_input(input);
            candidates.push(host);
        }
        while let Some((time, host)) = self.timers.pop_due(self.now) {
            if self.hosts[host].timer_time == time {
                self.hosts[host].timer_time = Time::MAX;
                candidates.push(host);
            }
        }
        candidates.sort_unstable();
        candidates.dedup();
        candidates.retain(|&host| {
            let is_due = self.hosts[host].get_wake_time() <= self.now;
            if !is_due {
                self.schedule_host(host);
            }
            is_due
        });
        self.stepped_hosts = candidates;
    }
}
