//! Combined faults that still delay a change or unroute a healthy server. Each test is expected to fail.

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, LinkEffect, LinkFault, Simulation, Topology};
use zroute_table::State;

use crate::support::{Scenario, assert_no_flaps, list_ranked_hosts, run_configured_scenario, run_scenario, seconds};

#[test]
#[should_panic(expected = "considers n0 dead or unknown")]
fn three_consecutive_pauses_along_the_only_path_change_no_route() {
    let scenario = |simulation: &mut Simulation| {
        simulation.cut_paths(0, &[0], &[2, 3, 4])?;
        simulation.cut_paths(1, &[1], &[3, 4])?;
        simulation.run_for(seconds(30.0))?;
        assert!(simulation.get_route_withdrawals().is_empty(), "the cuts alone changed a route");
        for host in [0, 1, 2] {
            simulation.apply_action(Action::Pause(host))?;
            simulation.run_for(seconds(3.9))?;
            simulation.apply_action(Action::Resume(host))?;
        }
        assert_no_flaps(simulation, &[]);
        Ok(())
    };
    run_scenario(&[("nrt", 1), ("syd", 1), ("ams", 1), ("iad", 2)], scenario).unwrap();
}

#[test]
#[should_panic(expected = "the stop took")]
fn stop_that_is_lost_between_regions_arrives_in_two_seconds_if_its_owner_pauses_with_the_hubs() {
    let scenario = |simulation: &mut Simulation| {
        simulation.run_for(seconds(6.0))?;
        let (hosts, observers) = (list_ranked_hosts(simulation, 0), list_ranked_hosts(simulation, 2));
        simulation.cut_paths(0, &hosts, &observers)?;
        simulation.stop_instance(hosts[5], 0)?;
        simulation.run_for(seconds(0.1))?;
        simulation.apply_to_hosts(&hosts[..6], Action::Pause)?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        let has_arrived =
            |simulation: &Simulation| observers.iter().all(|&host| simulation.get_routed_keys(host, hosts[5]) == [1]);
        let delay = simulation.wait_until(seconds(6.0), has_arrived)?;
        assert!(delay < seconds(2.0), "the stop took {delay:?}");
        Ok(())
    };
    run_scenario(&[("iad", 7), ("fra", 3), ("syd", 3)], scenario).unwrap();
}

/// The staging limit is scaled down from 48 MiB.
#[test]
#[should_panic(expected = "the merge masked its owner")]
fn merge_above_the_staging_limit_masks_no_owner() {
    let configure = |options: &mut FleetOptions| {
        (options.page_limits.max_staged_bytes, options.forbids_masking) = (16 << 10, false);
    };
    let scenario = |simulation: &mut Simulation| {
        let (owner, observer) = (0, 1);
        simulation.cut_paths(0, &[owner], &[observer])?;
        simulation
            .commit_write(owner, ClientWrite::Padded { keys: 2..1002, state: State::Running, padding_bytes: 1000 })?;
        simulation.run_for(seconds(3.0))?;
        simulation.apply_to_hosts(&[owner, observer], Action::ResetConnections)?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        let has_merged = |simulation: &Simulation| {
            assert!(!simulation.find_member(observer, owner).unwrap().is_loading, "the merge masked its owner");
            simulation.get_routed_keys(observer, owner).len() == 1002
        };
        simulation.wait_until(seconds(20.0), has_merged).map(drop)
    };
    run_configured_scenario(&[("nrt", 1), ("syd", 1)], 2, configure, scenario).unwrap();
}

/// Every joiner dials the seed, whose uplink then has no capacity left for answers (K99). The fleet and the bandwidth are
/// scaled down from 87 hosts and 10 Mbit/s.
#[test]
#[should_panic(expected = "although both are healthy and connected")]
fn cold_start_over_slow_uplinks_masks_no_owner() {
    let configure = |options: &mut FleetOptions| options.profile.region_bits_per_second = Some(2_500_000);
    let regions = [("nrt", 14), ("jnb", 5), ("scl", 5), ("fra", 4), ("iad", 4), ("hkg", 4)];
    run_configured_scenario(&regions, 32, configure, |_| Ok(())).unwrap();
}

/// The valid rows travel by a fetch. The hub dies after it has announced them, and before the request arrives (K393).
#[test]
#[should_panic(expected = "within 2s")]
fn repair_of_an_invalid_transaction_takes_two_seconds_although_a_hub_dies() {
    let scenario = |simulation: &mut Simulation| {
        simulation.run_for(seconds(6.0))?;
        let region = list_ranked_hosts(simulation, 0);
        let (hub, owner) = (region[1], region[5]);
        simulation.apply_action(Action::InvalidateNextTransaction(owner))?;
        simulation.stop_instance(owner, 0)?;
        simulation.run_for(seconds(0.2))?;
        simulation.apply_action(Action::Kill(hub))?;
        simulation.run_for(seconds(1.8))?;
        assert!(simulation.is_routed_everywhere(owner, &[1]), "the stop does not arrive within 2s");
        Ok(())
    };
    run_scenario(&[("sea", 6), ("syd", 4), ("jnb", 4)], scenario).unwrap();
}

/// The resumed original dials all peers of the clone.
#[test]
fn clone_shows_a_stop_or_is_fenced_within_two_seconds_after_the_original_resumes() {
    let (original, clone) = (4, 5);
    let scenario = |simulation: &mut Simulation| {
        simulation.form_fleet(&[0, 1, 2, 3, original])?;
        // Without this delay, the clone's reconnection after the window of 2 s races with the limit of 2 s.
        let delay = LinkFault::new(&[clone], &simulation.list_hosts(), LinkEffect::Delay(seconds(0.1)));
        simulation.apply_action(Action::AddLinkFault(0, delay))?;
        simulation.run_for(seconds(2.0))?;
        simulation.clone_host(original, clone);
        simulation.apply_action(Action::Start(clone, DiskState::Current))?;
        simulation.run_for(seconds(1.4))?;
        simulation.apply_action(Action::Pause(original))?;
        simulation.run_for(seconds(40.0))?;
        assert!(simulation.is_fresh(clone), "the clone has not joined during the pause");
        simulation.apply_action(Action::Resume(original))?;
        simulation.run_for(seconds(0.005))?;
        simulation.stop_instance(0, 0)?;
        simulation.run_for(seconds(2.0))
    };
    let simulation = &mut Simulation::new(&FleetOptions::new(0, Topology::new(&[("nrt", 6)])));
    scenario(simulation).unwrap();
    let is_serving = simulation.get_node(clone).is_some_and(|node| !node.is_fenced()) && simulation.is_fresh(clone);
    let is_routed = simulation.get_routed_keys(clone, 0).contains(&0);
    assert!(!(is_serving && is_routed), "the clone has a fresh route 2 s after the stop");
}

/// The purge changes the region's roster, while heartbeats by the previous one are in flight to each relay (K521).
#[test]
fn purge_of_a_member_changes_no_route_over_two_delayed_hops() {
    let scenario = |simulation: &mut Simulation| {
        let region = list_ranked_hosts(simulation, 0);
        let (delayed_hosts, dead_host) = (&region[..3], region[3]);
        simulation.apply_action(Action::Kill(dead_host))?;
        simulation.run_for(seconds(25.0))?;
        let delay = LinkFault::new(delayed_hosts, &simulation.list_hosts(), LinkEffect::Delay(seconds(2.8)));
        simulation.apply_action(Action::AddLinkFault(0, delay))?;
        assert!(simulation.run_for(seconds(40.0)).is_ok(), "the delay alone caused a violation");
        simulation.apply_action(Action::RemoveMember(region[0], dead_host))?;
        simulation.run_for(seconds(30.0))
    };
    run_scenario(&[("cdg", 5), ("akl", 3), ("bom", 2)], scenario).unwrap();
}
