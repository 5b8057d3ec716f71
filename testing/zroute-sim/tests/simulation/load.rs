//! Bulk writes, long cuts, and servers that are slow but healthy.

use std::time::Duration;

use clap::Parser;
use zroute_sim::scale::{HealOptions, ScaleOptions, measure_fleet, measure_heal};
use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, LinkEffect, LinkFault, Simulation};
use zroute_table::State;

use crate::support::{
    INITIAL_KEYS, Scenario, THREE_REGIONS, TestResult, assert_no_flaps, get_node_id, run_configured_scenario,
    run_scenario, seconds,
};

const BULK_ROW_COUNT: usize = 100_000;

fn cap_bandwidth(options: &mut FleetOptions) {
    options.profile.region_bits_per_second = Some(100_000_000);
}

/// Returns the direct one-way delay from `owner` to the farthest host.
fn get_floor(simulation: &Simulation, owner: HostIndex) -> Duration {
    simulation.list_hosts().into_iter().map(|host| simulation.get_topology().get_delay(owner, host)).max().unwrap()
}

/// Checks that a change of the first row of `owner` reaches every node within 1.5 times the floor.
#[track_caller]
fn check_change_is_prompt(simulation: &mut Simulation, owner: HostIndex) -> TestResult {
    let version = simulation.stop_instance(owner, 0)?;
    let hosts = simulation.list_hosts();
    let has_arrived = |simulation: &Simulation| {
        hosts.iter().all(|&host| simulation.find_row(host, owner, 0).is_some_and(|row| row.version >= version))
    };
    simulation.wait_until(get_floor(simulation, owner).mul_f64(1.5), has_arrived).map(drop)
}

fn has_row_count(simulation: &Simulation, row_count: usize) -> bool {
    let get_row_count = |host| simulation.get_node(host).unwrap().table().get_total_row_count();
    simulation.list_hosts().into_iter().all(|host| get_row_count(host) == row_count)
}

fn write_bulk_change(simulation: &mut Simulation, owners: &[HostIndex]) -> TestResult {
    let (start, first_key) = (simulation.get_elapsed(), INITIAL_KEYS.len());
    let keys = first_key..first_key + BULK_ROW_COUNT / owners.len();
    simulation
        .apply_to_hosts(owners, |host| Action::Write(host, ClientWrite::set_state(keys.clone(), State::Running)))?;
    let expected_count = BULK_ROW_COUNT + INITIAL_KEYS.len() * simulation.list_hosts().len();
    check_change_is_prompt(simulation, owners[0])?;
    assert!(!has_row_count(simulation, expected_count), "the stop was not concurrent with the bulk change");
    check_change_is_prompt(simulation, 8)?;
    let timeout = (start + seconds(2.0)).saturating_sub(simulation.get_elapsed());
    simulation.wait_until(timeout, |simulation| has_row_count(simulation, expected_count))?;
    simulation.run_until_converged()?;
    assert_no_flaps(simulation, &[]);
    Ok(())
}

#[test]
fn change_of_100_000_rows_on_one_owner_arrives_in_two_seconds_and_delays_no_stop() -> TestResult {
    run_configured_scenario(THREE_REGIONS, 1, cap_bandwidth, |simulation| write_bulk_change(simulation, &[1]))
}

#[test]
fn change_of_100_000_rows_across_all_owners_arrives_in_two_seconds_and_delays_no_stop() -> TestResult {
    run_configured_scenario(THREE_REGIONS, 1, cap_bandwidth, |simulation| {
        write_bulk_change(simulation, &simulation.list_hosts())
    })
}

#[test]
fn large_transaction_arrives_in_two_seconds_whichever_node_is_paused() -> TestResult {
    const ROW_COUNT: usize = 15_000;
    run_scenario(&[("ams", 5), ("syd", 3)], |simulation| {
        let hosts = simulation.list_hosts();
        for (&paused, state) in hosts[1..].iter().zip([State::Running, State::Stopped].into_iter().cycle()) {
            simulation.apply_action(Action::Pause(paused))?;
            let version = simulation.commit_write(0, ClientWrite::set_state(0..ROW_COUNT, state))?;
            simulation.wait_until(seconds(2.0), |simulation| {
                let has_row =
                    |host| simulation.find_row(host, 0, ROW_COUNT - 1).is_some_and(|row| row.version >= version);
                hosts.iter().all(|&host| host == paused || has_row(host))
            })?;
            simulation.apply_action(Action::Resume(paused))?;
            simulation.run_until_converged()?;
        }
        Ok(())
    })
}

/// Pauses the nodes at `positions`, each a region and a rank. `lead_seconds` later the last rank of region 0 writes a
/// transaction that travels in parts, which every running node must have within 2 s.
fn check_large_transaction_after_pauses(positions: &[(usize, usize)], lead_seconds: f64) -> TestResult {
    run_configured_scenario(
        &[("ams", 5), ("iad", 5), ("lhr", 3)],
        2,
        |_| {},
        |simulation| {
            let mut regions = [0, 1, 2].map(|region| simulation.get_topology().get_region_hosts(region));
            regions.iter_mut().for_each(|hosts| hosts.sort_by_key(get_node_id));
            let (owner, paused) =
                (regions[0][4], Vec::from_iter(positions.iter().map(|&(region, rank)| regions[region][rank])));
            simulation.run_for(seconds(10.0))?;
            simulation.apply_to_hosts(&paused, Action::Pause)?;
            simulation.run_for(seconds(lead_seconds))?;
            simulation.commit_write(
                owner,
                ClientWrite::Padded { keys: 0..1000, state: State::Running, padding_bytes: 1000 },
            )?;
            let running = simulation.get_topology().get_other_hosts(&paused);
            let has_arrived =
                |simulation: &Simulation| running.iter().all(|&host| simulation.find_row(host, owner, 999).is_some());
            simulation.wait_until(seconds(2.0), has_arrived).map(drop)
        },
    )
}

#[test]
fn large_transaction_arrives_through_a_third_region_if_both_links_from_its_origin_fail() -> TestResult {
    let mut hub_ranks = [(0, 0), (0, 1), (1, 0), (1, 1)].into_iter();
    hub_ranks.try_for_each(|(near, far)| check_large_transaction_after_pauses(&[(0, near), (1, far)], 0.0))
}

#[test]
fn large_transaction_reaches_many_regions_without_a_copy_for_each_on_its_uplink() -> TestResult {
    let names = "ams fra lhr cdg mad waw iad ewr ord yyz dfw mia sjc lax sea gru scl jnb bom sin hkg nrt icn syd";
    let regions: Vec<_> = names.split(' ').map(|name| (name, 1)).collect();
    let cap_uplink = |options: &mut FleetOptions| options.profile.region_bits_per_second = Some(8_000_000);
    run_configured_scenario(&regions, 1, cap_uplink, |simulation| {
        // One copy takes 87 ms of the uplink, so direct copies to all regions would take 2 s.
        simulation.commit_write(0, ClientWrite::set_state(0..15_000, State::Running))?;
        let has_arrived = |simulation: &Simulation| {
            simulation.list_hosts().into_iter().all(|host| simulation.find_row(host, 0, 14_999).is_some())
        };
        simulation.wait_until(seconds(1.3), has_arrived).map(drop)
    })
}

#[test]
fn missed_rows_cross_into_a_region_about_once_after_a_ten_minute_cut() -> TestResult {
    const ROWS_PER_OWNER: usize = 8000;
    run_configured_scenario(&[("ams", 4), ("syd", 14), ("akl", 1)], 1, cap_bandwidth, |simulation| {
        let (owners, region, single_host) = ([0, 1, 2, 3], simulation.get_topology().get_region_hosts(1), 18);
        simulation.isolate_hosts(0, &region)?;
        simulation.isolate_hosts(1, &[single_host])?;
        // Each row changes three times, and a heal transfers only the last change.
        for state in [State::Starting, State::Running, State::Running] {
            simulation.apply_to_hosts(&owners, |host| {
                Action::Write(host, ClientWrite::set_state(0..ROWS_PER_OWNER, state))
            })?;
            simulation.commit_write(region[0], ClientWrite::set_state(0..50, state))?;
            simulation.run_for(seconds(200.0))?;
        }
        // Of all packets, and of the reliable channels.
        let count_bytes = |simulation: &Simulation, hosts: &[HostIndex], start: (u64, u64)| {
            let traffic = hosts.iter().map(|&host| simulation.get_traffic(host));
            let total: u64 = traffic.clone().map(|traffic| traffic.cross_region_byte_count).sum();
            (total - start.0, traffic.map(|traffic| traffic.cross_region_message_byte_count).sum::<u64>() - start.1)
        };
        let region_start = count_bytes(simulation, &region, (0, 0));
        let single_start = count_bytes(simulation, &[single_host], (0, 0));

        simulation.apply_action(Action::RemoveLinkFault(1))?;
        assert!(simulation.heal_paths(0)? < seconds(10.0));
        check_change_is_prompt(simulation, 0)?;
        // A region of one node needs one copy of each row.
        let (single_bytes, copy_bytes) = count_bytes(simulation, &[single_host], single_start);
        let (region_bytes, message_bytes) = count_bytes(simulation, &region, region_start);
        assert!(single_bytes < 30 * (owners.len() * ROWS_PER_OWNER) as u64, "one copy took {single_bytes} bytes");
        assert!(message_bytes < copy_bytes * 3 / 2, "{message_bytes} bytes crossed, and one copy has {copy_bytes}");
        let datagram_bytes = region_bytes - message_bytes;
        assert!(datagram_bytes < 25_000 * region.len() as u64, "handshakes and datagrams took {datagram_bytes} bytes");
        Ok(())
    })
}

/// Applies a fault to each host in turn, and checks that no route changes.
fn check_fault_is_tolerated(duration: Duration, create_actions: impl Fn(HostIndex) -> [Action; 2]) -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        for host in simulation.list_hosts() {
            let [begin, end] = create_actions(host);
            simulation.apply_action(begin)?;
            simulation.run_for(duration)?;
            simulation.apply_action(end)?;
            simulation.run_for(seconds(2.1))?;
        }
        simulation.run_until_converged()?;
        assert_no_flaps(simulation, &[]);
        Ok(())
    })
}

#[test]
fn pause_of_four_seconds_changes_no_route() -> TestResult {
    check_fault_is_tolerated(seconds(4.0), |host| [Action::Pause(host), Action::Resume(host)])
}

#[test]
fn cpu_starvation_changes_no_route() -> TestResult {
    check_fault_is_tolerated(seconds(15.0), |host| [Action::SetStarved(host, true), Action::SetStarved(host, false)])
}

#[test]
fn rolling_restart_changes_no_route() -> TestResult {
    check_fault_is_tolerated(seconds(3.0), |host| [Action::Kill(host), Action::Start(host, DiskState::Current)])
}

#[test]
fn loss_of_20_percent_on_every_path_changes_no_route() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        let hosts = simulation.list_hosts();
        simulation.apply_action(Action::AddLinkFault(0, LinkFault::new(&hosts, &hosts, LinkEffect::Loss(0.2))))?;
        for key in 2..30 {
            simulation.start_instance(key % hosts.len(), key)?;
            simulation.run_for(seconds(10.0))?;
        }
        simulation.run_until_converged()?;
        assert_no_flaps(simulation, &[]);
        Ok(())
    })
}

#[test]
fn loss_of_1_percent_delays_few_changes_between_regions_of_one_server() -> TestResult {
    const CHANGE_COUNT: usize = 300;
    run_scenario(&["ams", "fra", "lhr", "cdg", "iad", "ewr", "ord", "atl"].map(|region| (region, 1)), |simulation| {
        let hosts = simulation.list_hosts();
        simulation.apply_action(Action::AddLinkFault(0, LinkFault::new(&hosts, &hosts, LinkEffect::Loss(0.01))))?;
        simulation.run_for(seconds(10.0))?;
        let floor = hosts.iter().map(|&host| simulation.get_topology().get_delay(0, host)).max().unwrap();
        let mut late_count = 0;
        for key in 100..100 + CHANGE_COUNT {
            simulation.commit_write(0, ClientWrite::set_state(key..key + 1, State::Running))?;
            simulation.run_for(floor + seconds(0.015))?;
            late_count += usize::from(hosts.iter().any(|&host| simulation.find_row(host, 0, key).is_none()));
        }
        assert!(late_count <= CHANGE_COUNT / 100, "{late_count} of {CHANGE_COUNT} changes waited for a repair");
        Ok(())
    })
}

#[test]
fn fleet_on_the_reference_topology_meets_the_targets_in_virtual_time() {
    let options = ScaleOptions::parse_from("scale --nodes 100 --owners 50 --rate 500 --seconds 1".split(' '));
    let report = measure_fleet(&options, |line| println!("{line}")).unwrap();
    assert!(report.propagation.p99 <= report.propagation.floor.mul_f64(1.25));
    assert!(report.propagation.maximum <= seconds(1.0));
    assert!(report.server_death_time.max(report.region_death_time).max(report.mass_death_time) <= seconds(7.0));
    assert!(report.heal_time <= seconds(10.0));
}

#[test]
fn heal_on_the_reference_topology_forms_few_links_and_copies_rows_once() {
    let options =
        HealOptions::parse_from("heal --nodes 150 --rows 30000 --rate 100 --seconds 5 --restarts 10".split(' '));
    let report = measure_heal(&options, |line| println!("{line}")).unwrap();
    assert!(report.heal_time <= seconds(10.0));
    assert!(report.propagation.side_p99 <= report.propagation.floor.mul_f64(1.5));
    assert!(report.row_copies.iter().all(|copies| *copies <= 1.2));
    // Each of 68 hubs gains one link.
    assert!(report.record_count <= 3 * 68);
    assert!(report.restart_times.iter().all(|time| *time <= seconds(2.0)));
}
