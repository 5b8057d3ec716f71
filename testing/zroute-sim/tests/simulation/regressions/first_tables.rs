//! Starts that ended without a healthy owner, or never ended. The checker of healthy routes judges each first table.

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, LinkEffect, LinkFault, Simulation, Topology};
use zroute_table::State;

use crate::support::{INITIAL_KEYS, Scenario, TestResult, run_configured_scenario, run_scenario, seconds};

#[test]
fn start_waits_for_an_owner_that_has_answered_and_whose_fetch_takes_seconds() -> TestResult {
    let configure = |options: &mut FleetOptions| options.page_limits.max_page_bytes = 200;
    run_configured_scenario(&[("syd", 1), ("ams", 1)], 4, configure, |simulation| {
        simulation.commit_write(0, ClientWrite::set_state(0..50, State::Running))?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::Kill(1))?;
        // These transactions are live. A bulk one would be offered on the new link, and overtake the fetch.
        for first_key in (0..50).step_by(10) {
            simulation.commit_write(0, ClientWrite::set_state(first_key..first_key + 10, State::Running))?;
        }
        simulation.apply_action(Action::KeepTable(1))?;
        simulation.apply_action(Action::Start(1, DiskState::Current))?;
        let start_duration = simulation.wait_until(seconds(15.0), |simulation| simulation.is_fresh(1))?;
        assert_eq!(simulation.get_routed_keys(1, 0).len(), 50);
        assert!(start_duration > seconds(4.0), "the fetch must outlast the progress timeout: {start_duration:?}");
        Ok(())
    })
}

#[test]
fn first_table_has_a_missed_bulk_transaction_whose_fetch_would_take_seconds() -> TestResult {
    let configure = |options: &mut FleetOptions| options.page_limits.max_page_bytes = 200;
    run_configured_scenario(&[("syd", 1), ("ams", 1)], 4, configure, |simulation| {
        simulation.commit_write(0, ClientWrite::set_state(0..50, State::Running))?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::Kill(1))?;
        simulation.commit_write(0, ClientWrite::set_state(0..50, State::Running))?;
        simulation.apply_action(Action::KeepTable(1))?;
        simulation.apply_action(Action::Start(1, DiskState::Current))?;
        simulation.wait_until(seconds(15.0), |simulation| simulation.is_fresh(1))?;
        assert_eq!(simulation.get_routed_keys(1, 0).len(), 50);
        for key in 0..50 {
            let [expected, observed] = [0, 1].map(|host| simulation.find_row(host, 0, key).unwrap().version);
            assert_eq!(observed, expected, "the version of k{key}");
        }
        Ok(())
    })
}

#[test]
fn node_with_an_empty_disk_finds_the_members_of_its_table_while_the_seeds_are_down() -> TestResult {
    run_scenario(&[("nrt", 8)], |simulation| {
        let seed_addresses = simulation.get_config_mut(0).seeds.clone();
        let mut hosts = simulation.list_hosts();
        hosts.retain(|&host| !seed_addresses.contains(&simulation.get_config_mut(host).advertise_address));
        simulation.apply_to_hosts(&simulation.list_hosts(), Action::Kill)?;
        simulation.apply_action(Action::KeepTable(hosts[0]))?;
        simulation.apply_to_hosts(&hosts[..2], |host| Action::Start(host, DiskState::Empty))?;
        simulation.wait_until(seconds(20.0), |simulation| {
            simulation.is_fresh(hosts[0]) && simulation.get_neighbors(hosts[0]) == [hosts[1]]
        })?;
        // The start without a table needs most of the members that remain.
        let dead_hosts = simulation.get_topology().get_other_hosts(&hosts[..2]);
        simulation.apply_to_hosts(&dead_hosts, |host| Action::RemoveMember(hosts[0], host))?;
        simulation.wait_until(seconds(2.0), |simulation| {
            simulation.is_fresh(hosts[1]) && simulation.is_routed_everywhere(hosts[0], &INITIAL_KEYS)
        })?;
        Ok(())
    })
}

#[test]
fn member_that_is_alive_only_over_a_standby_link_gets_a_link() -> TestResult {
    run_configured_scenario(
        &[("cdg", 8), ("sin", 2)],
        16,
        |_| {},
        |simulation| {
            // Of the region cdg, host 8 first reaches only host 3, and then has no need for a second link.
            simulation.apply_action(Action::Reboot(3))?;
            simulation.isolate_hosts(0, &[1, 2, 3, 8])?;
            simulation.run_for(seconds(0.7))?;
            simulation.cut_paths(1, &[3, 8], &[1, 2])?;
            simulation.run_for(seconds(0.3))?;
            simulation.apply_action(Action::ForceNextStart(3))?;
            simulation.apply_action(Action::Start(3, DiskState::Empty))?;
            simulation.run_for(seconds(3.6))?;
            simulation.apply_action(Action::RemoveLinkFault(1))?;
            simulation.run_for(seconds(30.0))?;
            assert_eq!(simulation.get_routed_keys(3, 1), INITIAL_KEYS);
            Ok(())
        },
    )
}

#[test]
fn start_waits_only_once_for_an_owner_that_answers_no_query_in_time() -> TestResult {
    run_scenario(&[("waw", 5)], |simulation| {
        // The only path to host 4 leads through hosts 2 and 3, and has a round trip of 13.6 s.
        for host in [3, 4] {
            simulation.cut_paths(host as u32, &[host], &Vec::from_iter(0..host - 1))?;
            simulation.run_until_converged()?;
        }
        let delay = LinkFault::new(&[3], &[2, 4], LinkEffect::Delay(seconds(3.4)));
        simulation.apply_action(Action::AddLinkFault(0, delay))?;
        simulation.run_for(seconds(15.0))?;
        simulation.restart_agent(1, DiskState::Empty)?;
        let start_duration = simulation.wait_until(seconds(12.0), |simulation| simulation.is_fresh(1))?;
        assert!(start_duration > seconds(10.0), "the holder query to host 4 must time out: {start_duration:?}");
        assert_eq!(simulation.get_routed_keys(1, 2), INITIAL_KEYS);
        Ok(())
    })
}

#[test]
fn only_two_running_nodes_converge_although_both_have_lost_their_disks() -> TestResult {
    run_scenario(&[("nrt", 8)], |simulation| {
        let hosts = simulation.restart_only_pair_with_lost_disks()?;
        simulation.run_until_converged()?;
        assert_eq!(hosts.map(|host| simulation.is_fresh(host)), [true, true]);
        Ok(())
    })
}

/// Host 0 founds another fleet behind a cut. At the heal, host 2 starts with an empty disk and the seeds 0 and 1.
fn start_beside_second_fleet(simulation: &mut Simulation) -> TestResult {
    let seeds = [0, 1].map(|host| simulation.get_config_mut(host).advertise_address);
    simulation.get_config_mut(2).seeds = seeds.to_vec();
    simulation.isolate_hosts(0, &[0])?;
    simulation.restart_agent(0, DiskState::Empty)?;
    simulation.run_for(seconds(40.0))?;
    simulation.apply_action(Action::Kill(2))?;
    simulation.apply_action(Action::RemoveLinkFault(0))?;
    simulation.apply_action(Action::Start(2, DiskState::Empty))?;
    simulation.run_for(seconds(5.0))
}

#[test]
fn empty_disk_recovers_from_its_second_seed_although_the_first_has_founded_another_fleet() -> TestResult {
    for regions in [&[("ewr", 1), ("dfw", 2)][..], &[("dfw", 3)], &[("ewr", 1), ("dfw", 1), ("iad", 1)]] {
        run_configured_scenario(regions, 32, |_| {}, start_beside_second_fleet)?;
    }
    Ok(())
}

/// K272: until its handshake ends, the distant seed does not differ from a dead one.
#[test]
fn empty_disk_recovers_from_a_seed_that_connects_after_the_first_seed_has_answered() -> TestResult {
    for region in ["syd", "ams", "jnb"] {
        run_configured_scenario(&[("ewr", 1), (region, 1), ("iad", 1)], 32, |_| {}, start_beside_second_fleet)?;
    }
    Ok(())
}

#[test]
fn only_a_silent_seed_delays_a_new_server_and_by_one_second() -> TestResult {
    for (seed, (second_seed_host, start_seconds)) in (0..8).flat_map(|seed| [(seed, (2, 0.2)), (seed, (1, 1.2))]) {
        let simulation = &mut Simulation::new(&FleetOptions::new(seed, Topology::new(&[("ewr", 4)])));
        simulation.form_fleet(&[0, 2])?;
        let seeds = [0, second_seed_host].map(|host| simulation.get_config_mut(host).advertise_address);
        simulation.get_config_mut(3).seeds = seeds.to_vec();
        simulation.apply_action(Action::Start(3, DiskState::Empty))?;
        simulation.run_for(seconds(start_seconds))?;
        assert!(simulation.is_fresh(3), "seed {seed}, with host {second_seed_host} in `seeds`");
    }
    Ok(())
}
