//! Steps and queries that the scenarios share.

use std::time::Duration;

use zroute_proto::{MemberView, NodeId};
use zroute_sim::{
    Action, ClientWrite, DiskState, FleetOptions, HostIndex, Key, LinkEffect, LinkFault, Simulation, Topology,
    Violation, WriteOutcome,
};
use zroute_table::{Row, State};

pub(crate) type TestResult = Result<(), Violation>;

/// Hosts 0 to 3 in Tokyo, 4 to 6 in Sydney, and 7 to 9 in Amsterdam.
pub(crate) const THREE_REGIONS: &[(&str, usize)] = &[("nrt", 4), ("syd", 3), ("ams", 3)];
/// The running rows that each host has once the fleet has formed.
pub(crate) const INITIAL_KEYS: [Key; 2] = [0, 1];
const SEEDS_PER_SCENARIO: u64 = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Returns the id of the node on `host`. Within a region, a lower id has a lower rank.
pub(crate) fn get_node_id(host: &HostIndex) -> NodeId {
    NodeId::from_name(&format!("n{host}"))
}

pub(crate) fn seconds(count: f64) -> Duration {
    Duration::from_secs_f64(count)
}

/// Runs `scenario` on a formed fleet, once for each of a few seeds.
///
/// An agent recovers its rows from a kept table, which would hide a defect in the log or in the recovery from peers.
/// So a run in which a start keeps a table is repeated with every start deleting it. A scenario that needs one outcome
/// applies [`Action::KeepTable`] or [`Action::DeleteTable`] before the start.
pub(crate) fn run_scenario(regions: &[(&str, usize)], scenario: impl Fn(&mut Simulation) -> TestResult) -> TestResult {
    run_configured_scenario(regions, SEEDS_PER_SCENARIO, |_| {}, scenario)
}

pub(crate) fn run_configured_scenario(
    regions: &[(&str, usize)],
    seed_count: u64,
    configure: impl Fn(&mut FleetOptions),
    scenario: impl Fn(&mut Simulation) -> TestResult,
) -> TestResult {
    (0..seed_count).try_for_each(|seed| {
        println!("seed {seed}");
        let mut options = FleetOptions::new(seed, Topology::new(regions));
        options.is_tracing = std::env::var("ZROUTE_SIM_TRACE_SEED").is_ok_and(|text| text == seed.to_string());
        configure(&mut options);
        let run = |simulation: &mut Simulation| {
            simulation.form_fleet(&simulation.list_hosts())?;
            scenario(simulation)
        };
        let mut simulation = Simulation::new(&options);
        run(&mut simulation)?;
        if simulation.has_resumed_table_by_default() {
            println!("seed {seed}, with deleted tables");
            simulation = Simulation::new(&options);
            simulation.delete_tables_at_starts();
            run(&mut simulation)?;
        }
        Ok(())
    })
}

pub(crate) trait Scenario {
    fn list_hosts(&self) -> Vec<HostIndex>;
    /// Starts `hosts`, gives each the rows of [`INITIAL_KEYS`], and runs until they agree.
    fn form_fleet(&mut self, hosts: &[HostIndex]) -> TestResult;
    fn apply_to_hosts(&mut self, hosts: &[HostIndex], create_action: impl Fn(HostIndex) -> Action) -> TestResult;
    fn restart_agent(&mut self, host: HostIndex, disk: DiskState) -> TestResult;
    /// Kills all agents, forces a start of host 1 with an old disk, and starts a neighbor with an empty one. Returns both.
    fn restart_only_pair_with_lost_disks(&mut self) -> Result<[HostIndex; 2], Violation>;
    fn cut_paths(&mut self, id: u32, left: &[HostIndex], right: &[HostIndex]) -> TestResult;
    /// Cuts `hosts` off from all others.
    fn isolate_hosts(&mut self, id: u32, hosts: &[HostIndex]) -> TestResult;
    /// Removes a link fault, and returns the time until the nodes agree.
    fn heal_paths(&mut self, id: u32) -> Result<Duration, Violation>;
    /// Runs until `condition` holds and returns the time that took. Panics after `timeout`.
    fn wait_until(&mut self, timeout: Duration, condition: impl Fn(&Simulation) -> bool)
    -> Result<Duration, Violation>;
    /// Submits `write` and waits for its outcome.
    fn send_write(&mut self, host: HostIndex, write: ClientWrite) -> Result<WriteOutcome, Violation>;
    /// Submits `write`, and returns the version of its acknowledgment. Panics on any other outcome.
    fn commit_write(&mut self, host: HostIndex, write: ClientWrite) -> Result<u64, Violation>;
    fn start_instance(&mut self, host: HostIndex, key: Key) -> Result<u64, Violation>;
    fn stop_instance(&mut self, host: HostIndex, key: Key) -> Result<u64, Violation>;
    fn list_running_hosts(&self) -> Vec<HostIndex>;
    /// Returns whether every running node routes to exactly `keys` of `owner`.
    fn is_routed_everywhere(&self, owner: HostIndex, keys: &[Key]) -> bool;
    fn find_member(&self, observer: HostIndex, owner: HostIndex) -> Option<MemberView<'_>>;
    /// Reads a row from the table itself, which is current even where the checkers scan only periodically.
    fn find_row(&self, observer: HostIndex, owner: HostIndex, key: Key) -> Option<Row<'_>>;
}

impl Scenario for Simulation {
    fn list_hosts(&self) -> Vec<HostIndex> {
        self.get_topology().get_other_hosts(&[])
    }

    fn form_fleet(&mut self, hosts: &[HostIndex]) -> TestResult {
        self.apply_to_hosts(hosts, |host| Action::Start(host, DiskState::Empty))?;
        self.run_until_converged()?;
        self.apply_to_hosts(hosts, |host| Action::Write(host, ClientWrite::set_state(INITIAL_KEYS, State::Running)))?;
        self.run_until_converged().map(drop)
    }

    fn apply_to_hosts(&mut self, hosts: &[HostIndex], create_action: impl Fn(HostIndex) -> Action) -> TestResult {
        hosts.iter().try_for_each(|&host| self.apply_action(create_action(host)))
    }

    fn restart_agent(&mut self, host: HostIndex, disk: DiskState) -> TestResult {
        self.apply_action(Action::Kill(host))?;
        self.apply_action(Action::Start(host, disk))
    }

    fn restart_only_pair_with_lost_disks(&mut self) -> Result<[HostIndex; 2], Violation> {
        // Host 0 would bootstrap a new fleet.
        let neighbor = self.get_neighbors(1).into_iter().find(|&host| host != 0).expect("host 1 has two neighbors");
        self.apply_action(Action::BackUpDisk(1))?;
        self.start_instance(1, 2)?;
        self.apply_to_hosts(&self.list_hosts(), Action::Kill)?;
        self.get_config_mut(1).seeds = vec![self.get_config_mut(neighbor).advertise_address];
        self.apply_action(Action::ForceNextStart(1))?;
        self.apply_action(Action::Start(1, DiskState::Old))?;
        self.apply_action(Action::Start(neighbor, DiskState::Empty))?;
        Ok([1, neighbor])
    }

    fn cut_paths(&mut self, id: u32, left: &[HostIndex], right: &[HostIndex]) -> TestResult {
        self.apply_action(Action::AddLinkFault(id, LinkFault::new(left, right, LinkEffect::Cut)))
    }

    fn isolate_hosts(&mut self, id: u32, hosts: &[HostIndex]) -> TestResult {
        self.cut_paths(id, hosts, &self.get_topology().get_other_hosts(hosts))
    }

    fn heal_paths(&mut self, id: u32) -> Result<Duration, Violation> {
        self.apply_action(Action::RemoveLinkFault(id))?;
        self.run_until_converged()
    }

    #[track_caller]
    fn wait_until(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&Simulation) -> bool,
    ) -> Result<Duration, Violation> {
        let start = self.get_elapsed();
        while !condition(self) {
            assert!(self.get_elapsed() < start + timeout, "the condition does not hold after {timeout:?}");
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(self.get_elapsed() - start)
    }

    #[track_caller]
    fn send_write(&mut self, host: HostIndex, write: ClientWrite) -> Result<WriteOutcome, Violation> {
        let write = self.submit_write(host, &write).expect("the agent runs");
        self.wait_until(seconds(5.0), |simulation| {
            *simulation.get_write_outcome(host, write) != WriteOutcome::Pending
        })?;
        Ok(self.get_write_outcome(host, write).clone())
    }

    #[track_caller]
    fn commit_write(&mut self, host: HostIndex, write: ClientWrite) -> Result<u64, Violation> {
        match self.send_write(host, write)? {
            WriteOutcome::Acknowledged(version) => Ok(version),
            outcome => panic!("n{host} answered a write with {outcome:?}"),
        }
    }

    #[track_caller]
    fn start_instance(&mut self, host: HostIndex, key: Key) -> Result<u64, Violation> {
        self.commit_write(host, ClientWrite::set_state([key], State::Running))
    }

    #[track_caller]
    fn stop_instance(&mut self, host: HostIndex, key: Key) -> Result<u64, Violation> {
        self.commit_write(host, ClientWrite::set_state([key], State::Stopped))
    }

    fn list_running_hosts(&self) -> Vec<HostIndex> {
        self.list_hosts().into_iter().filter(|&host| self.get_node(host).is_some()).collect()
    }

    fn is_routed_everywhere(&self, owner: HostIndex, keys: &[Key]) -> bool {
        self.list_running_hosts().into_iter().all(|observer| self.get_routed_keys(observer, owner) == keys)
    }

    fn find_member(&self, observer: HostIndex, owner: HostIndex) -> Option<MemberView<'_>> {
        self.get_node(observer)?.get_member(get_node_id(&owner))
    }

    fn find_row(&self, observer: HostIndex, owner: HostIndex, key: Key) -> Option<Row<'_>> {
        self.get_node(observer)?.table().get_row(self.find_member(observer, owner)?.index, &format!("k{key}"))
    }
}

/// Asserts that no node has stopped routing to any owner, apart from those in `excepted_owners`.
#[track_caller]
pub(crate) fn assert_no_flaps(simulation: &Simulation, excepted_owners: &[HostIndex]) {
    let withdrawals = simulation.get_route_withdrawals().iter();
    let flaps: Vec<_> = withdrawals.filter(|(_, owner)| !excepted_owners.contains(owner)).collect();
    assert!(flaps.is_empty(), "these observers stopped routing to these owners: {flaps:?}");
}

/// Returns the hosts of a region in the order of their ranks, hubs first.
pub(crate) fn list_ranked_hosts(simulation: &Simulation, region: usize) -> Vec<HostIndex> {
    let mut hosts = simulation.get_topology().get_region_hosts(region);
    hosts.sort_by_key(get_node_id);
    hosts
}

/// Asserts that every running node lists exactly the rows of `owner` in `routed_keys`, `conflicting_keys` and
/// `other_keys`, and routes to the first and shows the second as conflicts.
#[track_caller]
pub(crate) fn assert_rows(
    simulation: &Simulation,
    owner: HostIndex,
    [routed_keys, conflicting_keys, other_keys]: [&[Key]; 3],
) {
    let mut held_keys = [routed_keys, conflicting_keys, other_keys].concat();
    held_keys.sort_unstable();
    for host in simulation.list_running_hosts() {
        assert_eq!(simulation.get_routed_keys(host, owner), routed_keys, "the routed keys differ on n{host}");
        assert_eq!(simulation.get_conflicting_keys(host, owner), conflicting_keys, "the conflicts differ on n{host}");
        assert_eq!(simulation.get_held_keys(host, owner), held_keys, "the held keys differ on n{host}");
    }
}
