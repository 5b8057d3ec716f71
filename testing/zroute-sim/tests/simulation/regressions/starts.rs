//! First tables that were incomplete or late.

use zroute_sim::{
    Action, ClientWrite, DiskState, FleetOptions, HostIndex, LinkEffect, LinkFault, Simulation, Topology, Violation,
};
use zroute_table::State;

use crate::support::{INITIAL_KEYS, Scenario, TestResult, get_node_id, run_configured_scenario, run_scenario, seconds};

#[test]
fn restarted_hubs_publish_the_regions_to_which_only_their_own_links_lead() -> TestResult {
    run_scenario(&[("jnb", 5), ("icn", 3), ("yyz", 2)], |simulation| {
        let hubs: Vec<_> = (0..5).filter(|&host| simulation.get_node(host).unwrap().get_status().is_hub).collect();
        simulation.apply_to_hosts(&hubs, Action::Kill)?;
        for hub in hubs {
            simulation.run_for(seconds(0.03))?;
            simulation.apply_action(Action::Start(hub, DiskState::Current))?;
        }
        // The checker of healthy routes judges each first table.
        simulation.run_until_converged().map(drop)
    })
}

#[test]
fn restarted_node_confirms_every_owner_although_many_messages_are_corrupted() -> TestResult {
    run_configured_scenario(
        &[("nrt", 16)],
        12,
        |_| {},
        |simulation| {
            let hosts = simulation.list_hosts();
            simulation
                .apply_action(Action::AddLinkFault(0, LinkFault::new(&hosts, &hosts, LinkEffect::Corruption(0.15))))?;
            simulation.restart_agent(9, DiskState::Current)?;
            let routes_to_all = |simulation: &Simulation| {
                hosts.iter().all(|&owner| simulation.get_routed_keys(9, owner) == INITIAL_KEYS)
            };
            simulation.wait_until(seconds(8.0), routes_to_all).map(drop)
        },
    )
}

#[test]
fn node_that_is_paused_during_its_start_confirms_the_owners_again() -> TestResult {
    run_scenario(&[("nrt", 5)], |simulation| {
        // With an empty disk and a dead member, the first phase of the start takes 5 s.
        simulation.apply_action(Action::Kill(4))?;
        simulation.run_for(seconds(8.0))?;
        simulation.restart_agent(3, DiskState::Empty)?;
        simulation.run_for(seconds(1.0))?;
        simulation.apply_action(Action::Pause(3))?;
        simulation.apply_action(Action::Kill(2))?;
        simulation.run_for(seconds(16.0))?;
        simulation.apply_action(Action::Resume(3))?;
        simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(3))?;
        assert_eq!(simulation.get_routed_keys(3, 2), []);
        Ok(())
    })
}

#[test]
fn restarted_nodes_find_a_member_with_an_empty_disk_while_the_seeds_are_down() -> TestResult {
    run_scenario(&[("nrt", 8)], |simulation| {
        let seed_addresses = simulation.get_config_mut(0).seeds.clone();
        let mut hosts = simulation.list_hosts();
        hosts.retain(|&host| !seed_addresses.contains(&simulation.get_config_mut(host).advertise_address));
        // With the joiner they are most of the fleet.
        let (survivors, joiner) = (&hosts[..4], hosts[4]);
        simulation.apply_action(Action::Kill(joiner))?;
        simulation.run_for(seconds(10.0))?;
        simulation.apply_to_hosts(&simulation.list_hosts(), Action::Kill)?;
        simulation.apply_to_hosts(survivors, |host| Action::Start(host, DiskState::Current))?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::Start(joiner, DiskState::Empty))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(joiner)).map(drop)
    })
}

#[test]
fn pause_during_a_start_does_not_count_as_waiting_for_the_fleet() -> TestResult {
    run_scenario(&[("phx", 3), ("cdg", 4)], |simulation| {
        let (others, paused_hosts) = ([0, 1, 2], [3, 4, 5, 6]);
        simulation.apply_to_hosts(&simulation.list_hosts(), Action::Kill)?;
        simulation.apply_to_hosts(&paused_hosts, |host| Action::Start(host, DiskState::Current))?;
        simulation.run_for(seconds(0.09))?;
        simulation.apply_to_hosts(&paused_hosts, Action::Pause)?;
        simulation.apply_to_hosts(&others, |host| Action::Start(host, DiskState::Current))?;
        simulation.run_for(seconds(35.0))?;
        simulation.apply_to_hosts(&paused_hosts, Action::Resume)?;
        // The checker of healthy routes judges each first table.
        simulation.run_until_converged().map(drop)
    })
}

#[test]
fn new_node_waits_for_an_owner_that_it_finds_during_its_catch_up() -> TestResult {
    for delay_index in 0..60 {
        let mut simulation =
            Simulation::new(&FleetOptions::new(0, Topology::new(&[("syd", 1), ("ams", 1), ("gru", 1)])));
        simulation.form_fleet(&[0, 1])?;
        simulation.isolate_hosts(0, &[1])?;
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.schedule(seconds(0.05) * delay_index, Action::Start(2, DiskState::Empty));
        simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(2))?;
        let member = simulation.find_member(2, 1);
        assert!(member.is_none_or(|member| member.is_readable || !member.is_alive), "{member:?}");
    }
    Ok(())
}

#[test]
fn start_beside_a_ready_neighbor_ends_in_time_although_all_other_paths_take_seconds() -> TestResult {
    let scenario = |simulation: &mut Simulation| {
        let delay = LinkFault::new(&[0, 1, 2, 4, 5], &simulation.list_hosts(), LinkEffect::Delay(seconds(2.98)));
        simulation.apply_action(Action::AddLinkFault(0, delay))?;
        for key in 2..40 {
            let write = Action::Write(key % 6, ClientWrite::set_state([key], State::Running));
            simulation.schedule(seconds(0.5) * key as u32, write);
        }
        simulation.run_for(seconds(0.5))?;
        simulation.restart_agent(6, DiskState::Old)?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(6)).map(drop)
    };
    run_configured_scenario(&[("los", 3), ("mad", 4)], 12, |_| {}, scenario)
}

#[test]
fn owners_that_answer_one_after_another_do_not_keep_a_resumed_node_stale() -> TestResult {
    run_scenario(&[("ams", 8), ("syd", 8)], |simulation| {
        let is_hub = |host: &usize| simulation.get_node(*host).unwrap().get_status().is_hub;
        let (hosts, owners): (_, Vec<_>) = (simulation.list_hosts(), (8..16).filter(|host| !is_hub(host)).collect());
        // The delays rise in steps that keep the links working, to 2.5, 5, 7.5 and 10 s.
        for step in 0..20 {
            let fault =
                LinkFault::new(&owners[step / 5..4], &hosts, LinkEffect::Delay(seconds(0.5) * (step as u32 + 1)));
            simulation.apply_action(Action::AddLinkFault(step as u32, fault))?;
            simulation.run_for(seconds(1.0))?;
        }
        simulation.apply_action(Action::Pause(0))?;
        simulation.run_for(seconds(6.0))?;
        simulation.apply_action(Action::Resume(0))?;
        simulation.run_for(seconds(0.1))?;
        let stale_time =
            simulation.wait_until(seconds(8.5), |simulation| simulation.get_node(0).unwrap().is_fresh())?;
        assert!(stale_time > seconds(5.0), "the owners delayed the node by only {stale_time:?}");
        (0..20).try_for_each(|id| simulation.apply_action(Action::RemoveLinkFault(id)))
    })
}

/// Kills `dead_count` hosts, and restarts one with an empty disk and a dead seed. Returns it once a probe has found it.
fn wait_for_probe_of_empty_disk(simulation: &mut Simulation, dead_count: usize) -> Result<HostIndex, Violation> {
    let (dead_hosts, owner) = (Vec::from_iter(0..dead_count), 5);
    simulation.get_config_mut(owner).seeds = vec![simulation.get_config_mut(0).advertise_address];
    simulation.apply_to_hosts(&dead_hosts, Action::Kill)?;
    simulation.run_for(seconds(15.0))?;
    simulation.apply_action(Action::Start(owner, DiskState::Empty))?;
    simulation.wait_until(seconds(15.0), |simulation| !simulation.get_neighbors(owner).is_empty())?;
    Ok(owner)
}

#[test]
fn hubs_find_a_member_with_an_empty_disk_within_one_probe_of_each_dead_member() -> TestResult {
    let scenario = |simulation: &mut Simulation| {
        let owner = wait_for_probe_of_empty_disk(simulation, 14)?;
        // The start needs most of the members that remain.
        simulation.apply_to_hosts(&Vec::from_iter((0..14).filter(|&host| host != owner)), |host| {
            Action::RemoveMember(14, host)
        })?;
        simulation.wait_until(seconds(6.0), |simulation| simulation.is_fresh(owner)).map(drop)
    };
    run_configured_scenario(&[("nrt", 16)], 40, |_| {}, scenario)
}

#[test]
fn restarted_node_confirms_an_owner_whose_answers_take_more_than_ten_seconds() -> TestResult {
    run_scenario(&[("nrt", 4), ("syd", 4)], |simulation| {
        let (hubs, leaves): (Vec<_>, Vec<_>) =
            (0..8).partition(|&host| simulation.get_node(host).unwrap().get_status().is_hub);
        let (observer, owner) = (leaves[0], leaves[3]);
        // A query and its answer each enter and leave a hub of the owner's region, which takes 16 s in total.
        // The delay rises in steps, so that no link turns silent and is replaced.
        for step in 1..=10 {
            let delay = LinkEffect::Delay(seconds(0.4) * step);
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            simulation
                .apply_action(Action::AddLinkFault(0, LinkFault::new(&hubs[2..], &simulation.list_hosts(), delay)))?;
            simulation.run_for(seconds(2.0))?;
        }
        simulation.restart_agent(observer, DiskState::Current)?;
        simulation
            .wait_until(seconds(22.0), |simulation| simulation.get_routed_keys(observer, owner) == INITIAL_KEYS)
            .map(drop)
    })
}

#[test]
fn node_that_resumes_its_start_among_purged_members_dials_the_rest_of_the_fleet() -> TestResult {
    let scenario = |simulation: &mut Simulation| {
        let restart_agents = |simulation: &mut Simulation, hosts: &[usize]| {
            simulation.apply_to_hosts(hosts, Action::Kill)?;
            simulation.apply_to_hosts(hosts, |host| Action::Start(host, DiskState::Current))
        };
        // Hosts 2 and 6 are paused during their start, and the running hosts purge them and host 5.
        simulation.apply_to_hosts(&[4, 5], Action::Pause)?;
        restart_agents(simulation, &[0, 1, 2, 3, 6])?;
        simulation.run_for(seconds(2.1))?;
        simulation.apply_to_hosts(&[2, 6], Action::Pause)?;
        restart_agents(simulation, &[0, 1, 3, 4])?;
        simulation.run_for(seconds(36.0))?;
        simulation.apply_to_hosts(&[2, 5, 6], Action::Resume)?;
        simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(6))?;
        assert_eq!(simulation.get_routed_keys(6, 0), INITIAL_KEYS);
        Ok(())
    };
    run_configured_scenario(&[("eze", 7)], 16, |options| options.retention = Some(seconds(25.0)), scenario)
}

#[test]
fn start_ends_in_time_on_slow_paths_although_every_neighbor_is_starting_too() -> TestResult {
    for delay_seconds in [1.5, 2.0, 2.5, 3.0, 3.5] {
        println!("delay: {delay_seconds} s");
        run_scenario(&[("akl", 7), ("iad", 7)], |simulation| {
            let (region, hosts) = (Vec::from_iter(0..7), simulation.list_hosts());
            let delay = LinkFault::new(&[7, 8, 9, 10, 11], &hosts, LinkEffect::Delay(seconds(delay_seconds)));
            simulation.apply_action(Action::AddLinkFault(0, delay))?;
            simulation
                .apply_action(Action::AddLinkFault(1, LinkFault::new(&hosts[7..12], &hosts, LinkEffect::Loss(0.2))))?;
            simulation.apply_to_hosts(&region, Action::Kill)?;
            simulation.apply_to_hosts(&region, |host| Action::Start(host, DiskState::Current))?;
            // The checker of availability allows each start 20 s.
            simulation.run_for(seconds(25.0))
        })?;
    }
    Ok(())
}

#[test]
fn few_survivors_find_a_member_with_an_empty_disk_among_many_dead_ones() -> TestResult {
    // Independent random probes would miss one of 49 members for 15 s in only some of the seeds.
    let scenario = |simulation: &mut Simulation| wait_for_probe_of_empty_disk(simulation, 49).map(drop);
    run_configured_scenario(&[("nrt", 50)], 24, |_| {}, scenario)
}

#[test]
fn hubs_of_many_survivors_share_the_probes_of_the_dead_members() -> TestResult {
    // Of four regions, each hub dials only 15 of the 60 dead members within the timeout.
    let scenario = |simulation: &mut Simulation| wait_for_probe_of_empty_disk(simulation, 60).map(drop);
    run_configured_scenario(&[("bog", 72)], 6, |_| {}, scenario)?;
    run_configured_scenario(&[("bog", 60), ("nrt", 3), ("syd", 3), ("ams", 3), ("iad", 3)], 6, |_| {}, scenario)
}

#[test]
fn node_that_resumes_from_a_long_pause_finds_its_neighbors_of_higher_rank_at_once() -> TestResult {
    run_scenario(&[("nrt", 24)], |simulation| {
        let mut hosts = simulation.list_hosts();
        hosts.sort_by_key(get_node_id);
        let survivor = Vec::from_iter(hosts.drain(2..12))[0];
        simulation.apply_to_hosts(&hosts, Action::Pause)?;
        simulation.run_for(seconds(12.0))?;
        // The cut discards the probes that would wait in the paused node's socket.
        simulation.isolate_hosts(0, &hosts[..1])?;
        simulation.run_for(seconds(3.0))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.apply_action(Action::Resume(hosts[0]))?;
        // The search of a node without links begins later, and any one link prevents it.
        simulation.run_for(seconds(0.25))?;
        assert!(simulation.find_member(survivor, hosts[0]).unwrap().is_alive);
        Ok(())
    })
}

#[test]
fn starting_node_stops_routing_to_an_owner_that_has_lost_its_disk() -> TestResult {
    for kill_delay_ms in (100..3000).step_by(400) {
        println!("kill_delay_ms: {kill_delay_ms}");
        run_scenario(&[("gru", 1), ("sea", 1), ("icn", 2), ("yyz", 1)], |simulation| {
            // Only host 1 holds the write that host 0 loses.
            simulation.isolate_hosts(0, &[0, 1])?;
            simulation.start_instance(0, 20)?;
            simulation.run_for(seconds(1.0))?;
            simulation.apply_action(Action::KeepTable(1))?;
            simulation.apply_to_hosts(&[0, 1], Action::Kill)?;
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            simulation.apply_action(Action::DeleteTable(0))?;
            simulation.apply_action(Action::Start(0, DiskState::Empty))?;
            simulation.run_for(seconds(15.0))?;
            simulation.apply_action(Action::Kill(0))?;
            simulation.apply_action(Action::Start(1, DiskState::Current))?;
            simulation.run_for(seconds(f64::from(kill_delay_ms) / 1000.0))?;
            // The checker of stops sees the table of the interrupted start when the next one resumes it.
            simulation.apply_action(Action::KeepTable(1))?;
            simulation.restart_agent(1, DiskState::Current)?;
            simulation.run_for(seconds(1.0))
        })?;
    }
    Ok(())
}
