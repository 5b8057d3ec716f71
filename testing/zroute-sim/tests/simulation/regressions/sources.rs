//! Nodes that kept asking a neighbor which refused, or which was behind a slow link.

use std::ops::Range;

use zroute_sim::{Action, ClientWrite, FleetOptions, HostIndex, Key, LinkEffect, LinkFault, Simulation};
use zroute_table::State;

use crate::support::{
    INITIAL_KEYS, Scenario, TestResult, list_ranked_hosts, run_configured_scenario, run_scenario, seconds,
};

fn create_padded_write(keys: Range<Key>) -> ClientWrite {
    ClientWrite::Padded { keys, state: State::Running, padding_bytes: 1000 }
}

/// Leaves no space for the table of `host`, and waits until its node has measured that.
fn fill_table(simulation: &mut Simulation, host: HostIndex) -> TestResult {
    simulation.apply_action(Action::SetTableFull(host, true))?;
    simulation.run_for(seconds(3.0))
}

/// The hubs have the first transaction and have staged the second, so anti-entropy shows them as ahead while they serve
/// nothing. Only one gets table space.
#[test]
fn fetch_leaves_a_neighbor_that_lists_versions_and_does_not_serve_them() -> TestResult {
    let run = |simulation: &mut Simulation, serving_rank: usize| {
        let (hosts, owner) = (list_ranked_hosts(simulation, 0), 5);
        let (hubs, observer) = (&hosts[..2], hosts[2]);
        fill_table(simulation, observer)?;
        simulation.commit_write(owner, create_padded_write(2..110))?;
        simulation.run_for(seconds(0.5))?;
        simulation.apply_to_hosts(hubs, |host| Action::SetTableFull(host, true))?;
        simulation.commit_write(owner, ClientWrite::set_state(110..310, State::Running))?;
        simulation.run_for(seconds(2.0))?;
        simulation.apply_action(Action::SetTableFull(observer, false))?;
        simulation.run_for(seconds(8.0))?;
        assert_eq!(simulation.get_routed_keys(observer, owner), []);
        simulation.apply_action(Action::SetTableFull(hubs[serving_rank], false))?;
        // Two requests to an unasked neighbor, of which the first may end a pass.
        simulation.wait_until(seconds(8.5), |simulation| simulation.get_routed_keys(observer, owner).len() == 310)
    };
    (0..2).try_for_each(|serving_rank| {
        run_configured_scenario(
            &[("bom", 3), ("los", 3)],
            16,
            |_| {},
            |simulation| run(simulation, serving_rank).map(drop),
        )
    })
}

#[test]
fn node_receives_changes_from_an_uplink_without_delay_if_it_has_one() -> TestResult {
    for slow_rank in 0..2 {
        run_scenario(&[("sin", 4), ("cdg", 3)], |simulation| {
            let (hosts, owner) = (list_ranked_hosts(simulation, 0), list_ranked_hosts(simulation, 1)[2]);
            let slow_hub = hosts[slow_rank];
            let delay = LinkFault::new(&[slow_hub], &hosts, LinkEffect::Delay(seconds(0.6)));
            simulation.apply_action(Action::AddLinkFault(0, delay))?;
            simulation.run_for(seconds(8.0))?;
            simulation.stop_instance(owner, 0)?;
            simulation.run_for(seconds(0.4))?;
            for &observer in &hosts[2..] {
                assert_eq!(simulation.get_routed_keys(observer, owner), [1], "n{observer} waits for n{slow_hub}");
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// Adds `delay_seconds` in each direction to all paths of both hubs of the first region.
fn delay_hubs(simulation: &mut Simulation, delay_seconds: f64) -> TestResult {
    let hubs = &list_ranked_hosts(simulation, 0)[..2];
    let peers = simulation.get_topology().get_other_hosts(hubs);
    let delay = LinkFault::new(hubs, &peers, LinkEffect::Delay(seconds(delay_seconds)));
    simulation.apply_action(Action::AddLinkFault(0, delay))?;
    simulation.run_for(seconds(5.0))
}

/// The owner's rows take 20 pages, which is 40 s through an uplink.
#[test]
fn node_whose_uplinks_are_all_slow_fetches_a_masked_owner_from_that_owner() -> TestResult {
    let configure = |options: &mut FleetOptions| options.page_limits.max_page_bytes = 10_000;
    run_configured_scenario(&[("cdg", 3), ("syd", 3)], 4, configure, |simulation| {
        let (observer, owner) = (list_ranked_hosts(simulation, 0)[2], list_ranked_hosts(simulation, 1)[2]);
        fill_table(simulation, observer)?;
        simulation.commit_write(owner, create_padded_write(2..200))?;
        simulation.run_for(seconds(5.0))?;
        delay_hubs(simulation, 1.0)?;
        simulation.apply_action(Action::SetTableFull(observer, false))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.get_routed_keys(observer, owner).len() == 200)?;
        Ok(())
    })
}

/// The round trip to a hub alone takes 2 s.
#[test]
fn node_whose_uplinks_are_all_slow_asks_a_returned_owner_directly() -> TestResult {
    run_scenario(&[("cdg", 3), ("ams", 3)], |simulation| {
        let (observer, owner) = (list_ranked_hosts(simulation, 0)[2], list_ranked_hosts(simulation, 1)[2]);
        simulation.apply_action(Action::Pause(owner))?;
        simulation.run_for(seconds(8.0))?;
        delay_hubs(simulation, 1.0)?;
        simulation.apply_action(Action::Resume(owner))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.find_member(observer, owner).unwrap().is_alive)?;
        simulation
            .wait_until(seconds(1.5), |simulation| simulation.get_routed_keys(observer, owner) == INITIAL_KEYS)?;
        Ok(())
    })
}

/// Lossy paths to the hubs stall the reliable channels for seconds, while the round trip of hellos stays below 1 s.
#[test]
fn node_whose_uplinks_answer_no_fetch_fetches_a_masked_owner_from_that_owner() -> TestResult {
    let configure = |options: &mut FleetOptions| options.page_limits.max_page_bytes = 10_000;
    run_configured_scenario(&[("cdg", 3), ("ams", 3)], 8, configure, |simulation| {
        let (hosts, owner) = (list_ranked_hosts(simulation, 0), list_ranked_hosts(simulation, 1)[2]);
        let observer = hosts[2];
        simulation.isolate_hosts(0, &[owner])?;
        simulation.run_for(seconds(10.0))?;
        simulation.commit_write(owner, create_padded_write(2..200))?;
        simulation.run_for(seconds(5.0))?;
        for (id, effect) in (1..).zip([LinkEffect::Delay(seconds(0.9)), LinkEffect::Loss(0.6)]) {
            let fault = LinkFault { is_bidirectional: false, ..LinkFault::new(&[observer], &hosts[..2], effect) };
            simulation.apply_action(Action::AddLinkFault(id, fault))?;
        }
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        let is_routed = |simulation: &Simulation| simulation.get_routed_keys(observer, owner).len() == 200;
        simulation.wait_until(seconds(15.0), is_routed).map(drop)
    })
}
