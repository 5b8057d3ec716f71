//! Deaths that were late or false.

use zroute_sim::{Action, DiskState, FleetOptions, LinkEffect, LinkFault, Simulation};

use crate::support::{
    Scenario, THREE_REGIONS, TestResult, assert_no_flaps, run_configured_scenario, run_scenario, seconds,
};

#[test]
fn witnesses_that_fail_one_after_another_do_not_delay_a_death() -> TestResult {
    run_scenario(&[("nrt", 1), ("syd", 1), ("ams", 1), ("gru", 1)], |simulation| {
        // The remaining paths form the chain 0, 1, 2, 3.
        simulation.cut_paths(0, &[0], &[2, 3])?;
        simulation.cut_paths(1, &[1], &[3])?;
        simulation.run_for(seconds(15.0))?;
        for host in [3, 2, 1] {
            simulation.apply_action(Action::Kill(host))?;
            simulation.run_for(seconds(4.0))?;
        }
        assert_eq!(simulation.get_routed_keys(0, 3), []);
        Ok(())
    })
}

#[test]
fn hello_that_waited_for_a_paused_witness_does_not_delay_a_death() -> TestResult {
    run_scenario(&[("nrt", 1), ("syd", 1), ("ams", 1)], |simulation| {
        simulation.cut_paths(0, &[0], &[2])?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::Pause(1))?;
        simulation.run_for(seconds(0.6))?;
        simulation.apply_action(Action::Kill(2))?;
        simulation.run_for(seconds(3.4))?;
        simulation.apply_action(Action::Resume(1))?;
        simulation.run_for(seconds(3.6))?;
        assert_eq!(simulation.get_routed_keys(0, 2), []);
        Ok(())
    })
}

#[test]
fn uplink_that_passes_only_single_hellos_does_not_keep_a_dead_server_routed() -> TestResult {
    run_scenario(&[("nrt", 1), ("ams", 3)], |simulation| {
        simulation.isolate_hosts(0, &[0])?;
        simulation.apply_action(Action::Kill(3))?;
        // A hello and its reply cross in this time, and a comparison of link maps that follows them does not.
        let open_time = simulation.get_topology().get_delay(0, 1) * 2 + seconds(0.02);
        for _ in 0..4 {
            simulation.run_for(seconds(3.0))?;
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            simulation.run_for(open_time)?;
            simulation.isolate_hosts(0, &[0])?;
        }
        assert_eq!(simulation.get_routed_keys(0, 3), []);
        Ok(())
    })
}

#[test]
fn nodes_agree_on_a_removed_member_that_lived_on_across_a_partition() -> TestResult {
    run_scenario(&[("nrt", 2), ("syd", 3)], |simulation| {
        // No record that the removing side holds lists the member, so it does not look alive there even for a moment.
        simulation.apply_action(Action::Kill(4))?;
        simulation.run_for(seconds(8.0))?;
        simulation.isolate_hosts(0, &[0, 1])?;
        simulation.apply_action(Action::RemoveMember(0, 4))?;
        simulation.apply_action(Action::Start(4, DiskState::Current))?;
        simulation.run_for(seconds(8.0))?;
        assert_eq!(simulation.get_held_keys(1, 4), []);
        simulation.apply_action(Action::Kill(4))?;
        simulation.run_for(seconds(8.0))?;
        assert!(simulation.heal_paths(0)? < seconds(10.0));
        Ok(())
    })
}

#[test]
fn one_way_cut_of_four_seconds_withdraws_nobody() -> TestResult {
    run_scenario(&[("ord", 12)], |simulation| {
        for host in simulation.list_hosts() {
            let inbound_cut = LinkFault::new(&simulation.list_hosts(), &[host], LinkEffect::Cut);
            simulation.apply_action(Action::AddLinkFault(0, LinkFault { is_bidirectional: false, ..inbound_cut }))?;
            simulation.run_for(seconds(4.0))?;
            simulation.heal_paths(0)?;
        }
        assert_eq!(simulation.get_route_withdrawals(), []);
        Ok(())
    })
}

/// Cuts every path but those between consecutive hosts, and waits for the links to follow.
fn form_chain(simulation: &mut Simulation) -> TestResult {
    let hosts = simulation.list_hosts();
    for host in 0..hosts.len() - 2 {
        simulation.cut_paths(host as u32, &[host], &hosts[host + 2..])?;
    }
    simulation.run_for(seconds(15.0))
}

#[test]
fn old_records_of_witnesses_that_return_one_after_another_do_not_delay_a_death() -> TestResult {
    run_scenario(&[("ams", 1), ("fra", 1), ("cdg", 1), ("lhr", 1), ("waw", 1), ("arn", 1)], |simulation| {
        form_chain(simulation)?;
        simulation.apply_action(Action::Kill(5))?;
        // Each host stops before it has noticed the next one's silence, and returns before the death is decided.
        for (host, pause_time, resume_time) in [(4, 0.9, 13.5), (3, 1.8, 12.0), (2, 2.7, 10.5), (1, 3.6, 9.0)] {
            simulation.schedule(seconds(pause_time), Action::Pause(host));
            simulation.schedule(seconds(resume_time), Action::Resume(host));
        }
        simulation.run_for(seconds(14.7))?;
        assert_eq!(simulation.get_routed_keys(0, 5), []);
        Ok(())
    })
}

#[test]
fn witness_that_runs_only_briefly_does_not_keep_a_dead_server_routed() -> TestResult {
    for pause_seconds in [1.3, 3.0] {
        run_scenario(&[("ams", 1), ("fra", 1), ("cdg", 1)], |simulation| {
            form_chain(simulation)?;
            simulation.apply_action(Action::Kill(2))?;
            let start = simulation.get_elapsed();
            while simulation.get_elapsed() < start + seconds(11.0) {
                simulation.apply_action(Action::Pause(1))?;
                simulation.run_for(seconds(pause_seconds))?;
                simulation.apply_action(Action::Resume(1))?;
                simulation.run_for(seconds(0.3))?;
            }
            assert_eq!(simulation.get_routed_keys(0, 2), []);
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn observer_that_was_paused_and_then_has_a_flapping_uplink_does_not_delay_a_death() -> TestResult {
    run_scenario(&[("nrt", 1), ("ams", 3)], |simulation| {
        simulation.apply_action(Action::Kill(3))?;
        simulation.run_for(seconds(0.8))?;
        simulation.isolate_hosts(0, &[0])?;
        simulation.run_for(seconds(0.9))?;
        simulation.apply_action(Action::Pause(0))?;
        simulation.run_for(seconds(3.9))?;
        simulation.apply_action(Action::Resume(0))?;
        let open_time = simulation.get_topology().get_delay(0, 1) * 2 + seconds(0.02);
        for _ in 0..2 {
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            simulation.run_for(open_time)?;
            simulation.isolate_hosts(0, &[0])?;
            simulation.run_for(seconds(3.0))?;
        }
        simulation.run_for(seconds(2.0))?;
        assert_eq!(simulation.get_routed_keys(0, 3), []);
        Ok(())
    })
}

#[test]
fn path_that_opens_for_a_moment_before_a_one_way_cut_does_not_keep_a_dead_server_routed() -> TestResult {
    run_scenario(&[("nrt", 1), ("ams", 3)], |simulation| {
        let outbound_cut = LinkFault { is_bidirectional: false, ..LinkFault::new(&[0], &[1, 2, 3], LinkEffect::Cut) };
        simulation.apply_action(Action::AddLinkFault(1, outbound_cut.clone()))?;
        simulation.isolate_hosts(0, &[0])?;
        simulation.apply_action(Action::Kill(3))?;
        simulation.run_for(seconds(4.0))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        for _ in 0..2 {
            simulation.apply_action(Action::RemoveLinkFault(1))?;
            simulation.run_for(seconds(0.12))?;
            simulation.apply_action(Action::AddLinkFault(1, outbound_cut.clone()))?;
            simulation.run_for(seconds(5.0))?;
        }
        assert_eq!(simulation.get_routed_keys(0, 3), []);
        Ok(())
    })
}

#[test]
fn repeated_pauses_change_no_route_however_briefly_the_node_runs_between_them() -> TestResult {
    for (pause_seconds, run_seconds) in [(0.18, 0.02), (1.6, 0.002), (2.4, 0.02), (4.0, 0.02), (4.0, 2.0)] {
        for host in [1, 3, 5] {
            run_scenario(THREE_REGIONS, |simulation| {
                let start = simulation.get_elapsed();
                while simulation.get_elapsed() < start + seconds(30.0) {
                    simulation.apply_action(Action::Pause(host))?;
                    simulation.run_for(seconds(pause_seconds))?;
                    assert!(simulation.is_fresh(host));
                    simulation.apply_action(Action::Resume(host))?;
                    simulation.run_for(seconds(run_seconds))?;
                    assert!(simulation.is_fresh(host));
                }
                assert_no_flaps(simulation, &[]);
                Ok(())
            })?;
        }
    }
    Ok(())
}

#[test]
fn observer_that_misses_the_withdrawals_unroutes_a_dead_server_within_ten_seconds() -> TestResult {
    run_scenario(&[("dfw", 3), ("phx", 2)], |simulation| {
        simulation.apply_action(Action::Kill(4))?;
        // The cut comes just before the withdrawals. An agent that hung after 9.7 s would have a fresh table until 14.7 s.
        simulation.run_for(seconds(4.4))?;
        simulation.isolate_hosts(0, &[0])?;
        simulation.run_for(seconds(5.3))?;
        assert_eq!(simulation.get_routed_keys(0, 4), []);
        Ok(())
    })
}

#[test]
fn observer_that_hangs_while_old_records_lead_to_a_dead_server_has_no_fresh_route_after_fifteen_seconds() -> TestResult
{
    for hang_seconds in [8.0, 9.0, 9.6, 9.9, 10.8] {
        run_scenario(&[("ams", 1), ("fra", 1), ("cdg", 1), ("lhr", 1), ("waw", 1), ("arn", 1)], |simulation| {
            form_chain(simulation)?;
            // Each witness dies before it has noticed the next one's silence, and the observer misses the withdrawal.
            for host in [5, 4, 3, 2] {
                simulation.apply_action(Action::Kill(host))?;
                simulation.run_for(seconds(0.9))?;
            }
            simulation.run_for(seconds(3.0))?;
            simulation.isolate_hosts(9, &[0])?;
            simulation.run_for(seconds(hang_seconds - 6.6))?;
            simulation.apply_action(Action::Pause(0))?;
            simulation.run_for(seconds(14.8 - hang_seconds))?;
            assert!(!simulation.is_fresh(0) || simulation.get_routed_keys(0, 5).is_empty(), "hung at {hang_seconds} s");
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn pause_of_four_seconds_during_any_death_leaves_the_table_fresh_and_changes_no_other_route() -> TestResult {
    // A graceful stop closes the connections, so its neighbors notice it sooner than a crash.
    for end_process in [Action::Kill, Action::Stop] {
        for delay_seconds in [4.0, 5.0, 5.5, 6.0, 6.3, 6.6] {
            run_scenario(THREE_REGIONS, |simulation| {
                simulation.apply_action(end_process(9))?;
                simulation.run_for(seconds(delay_seconds))?;
                simulation.apply_action(Action::Pause(0))?;
                simulation.run_for(seconds(4.0))?;
                assert!(simulation.is_fresh(0), "the pause began {delay_seconds} s after the death");
                simulation.apply_action(Action::Resume(0))?;
                simulation.run_for(seconds(8.0))?;
                assert_no_flaps(simulation, &[9]);
                Ok(())
            })?;
        }
    }
    Ok(())
}

#[test]
fn pauses_of_the_witness_and_then_of_the_observer_do_not_delay_a_death_beyond_fifteen_seconds() -> TestResult {
    run_scenario(&[("ams", 1), ("fra", 1), ("cdg", 1)], |simulation| {
        form_chain(simulation)?;
        // Host 2 hears nothing, and its hellos keep the witness's link working for up to 3 s.
        let inbound_cut = LinkFault { is_bidirectional: false, ..LinkFault::new(&[0, 1], &[2], LinkEffect::Cut) };
        simulation.apply_action(Action::AddLinkFault(9, inbound_cut))?;
        simulation.run_for(seconds(2.0))?;
        for (hosts, gap_seconds) in [(&[0, 1, 2][..], 0.5), (&[0], 3.2)] {
            simulation.apply_to_hosts(hosts, Action::Pause)?;
            simulation.run_for(seconds(4.5))?;
            simulation.apply_to_hosts(hosts, Action::Resume)?;
            simulation.run_for(seconds(gap_seconds))?;
        }
        assert_eq!(simulation.get_routed_keys(0, 2), []);
        Ok(())
    })
}

#[test]
fn pause_of_the_observer_and_then_of_its_only_relay_changes_no_route() -> TestResult {
    // Without a gap, hosts 0 and 1 could exchange no hello for 8 s, which no node can tell from a death.
    for gap_seconds in [0.5, 1.0, 1.5, 2.0] {
        println!("gap of {gap_seconds} s");
        run_scenario(&[("syd", 1), ("ams", 1), ("gru", 1)], |simulation| {
            form_chain(simulation)?;
            for host in [0, 1] {
                simulation.apply_action(Action::Pause(host))?;
                simulation.run_for(seconds(4.0))?;
                simulation.apply_action(Action::Resume(host))?;
                simulation.run_for(seconds(gap_seconds))?;
            }
            simulation.run_for(seconds(10.0))?;
            assert_no_flaps(simulation, &[]);
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn record_that_drops_a_working_link_may_be_seconds_ahead_of_the_one_that_restores_the_chain() -> TestResult {
    run_scenario(&[("ams", 1), ("fra", 1), ("cdg", 1)], |simulation| {
        form_chain(simulation)?;
        // The first record of the new process lacks host 2.
        simulation.cut_paths(9, &[1], &[2])?;
        simulation.restart_agent(1, DiskState::Current)?;
        simulation.run_for(seconds(2.5))?;
        simulation.apply_action(Action::RemoveLinkFault(9))?;
        simulation.run_for(seconds(15.0))?;
        assert_no_flaps(simulation, &[]);
        Ok(())
    })
}

#[test]
fn server_whose_only_chain_keeps_breaking_stays_routed_while_it_answers() -> TestResult {
    run_scenario(&[("ams", 1), ("fra", 1), ("cdg", 1)], |simulation| {
        form_chain(simulation)?;
        for _ in 0..15 {
            simulation.apply_action(Action::Pause(2))?;
            simulation.run_for(seconds(2.0))?;
            simulation.apply_action(Action::Resume(2))?;
            simulation.run_for(seconds(0.2))?;
        }
        assert_no_flaps(simulation, &[]);
        Ok(())
    })
}

#[test]
fn three_consecutive_pauses_along_the_only_path_keep_the_last_known_routes() -> TestResult {
    let regions = [("ams", 1), ("fra", 1), ("cdg", 1), ("lhr", 1)];
    let configure = |options: &mut FleetOptions| options.forbids_masking = false;
    run_configured_scenario(&regions, 4, configure, |simulation| {
        form_chain(simulation)?;
        for host in [3, 2, 1] {
            simulation.apply_action(Action::Pause(host))?;
            simulation.run_for(seconds(3.9))?;
            let member = simulation.find_member(0, 3).unwrap();
            assert!(member.is_routable || member.is_last_known, "after the pause of n{host}: {member:?}");
            simulation.apply_action(Action::Resume(host))?;
        }
        simulation.wait_until(seconds(3.0), |simulation| simulation.get_routed_keys(0, 3) == [0, 1]).map(drop)
    })
}

#[test]
fn old_records_keep_no_last_known_route_to_a_dead_server_for_fourteen_seconds() -> TestResult {
    let regions = [("ams", 1), ("fra", 1), ("cdg", 1), ("lhr", 1), ("waw", 1), ("arn", 1)];
    run_scenario(&regions, |simulation| {
        form_chain(simulation)?;
        for host in [5, 4, 3] {
            simulation.apply_action(Action::Kill(host))?;
            simulation.run_for(seconds(4.4))?;
        }
        let member = simulation.find_member(0, 5).unwrap();
        assert!(!member.is_routable && !member.is_last_known, "{member:?}");
        Ok(())
    })
}
