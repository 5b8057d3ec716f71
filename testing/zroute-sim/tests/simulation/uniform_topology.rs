//! Flooding to random peers: `topology=uniform`.

use rayon::prelude::*;
use zroute_proto::FloodingTopology;
use zroute_sim::{Action, FleetOptions, RandomScenario, Topology, run_random_scenario};

use crate::support::{INITIAL_KEYS, Scenario, TestResult, get_node_id, run_configured_scenario, seconds};

const REGIONS: &[(&str, usize)] = &[("los", 11), ("sjc", 4), ("scl", 7), ("lhr", 4), ("den", 2)];

fn use_uniform_topology(options: &mut FleetOptions) {
    options.flooding_topology = FloodingTopology::Uniform;
}

#[test]
fn fixed_seeds_violate_no_promise() {
    let describe_failure = |seed| {
        let mut scenario = RandomScenario::generate(seed);
        scenario.use_uniform_topology();
        run_random_scenario(scenario, false).err().map(|violation| format!("seed {seed}: {violation}"))
    };
    let failures: Vec<_> = (0..200).into_par_iter().filter_map(describe_failure).collect();
    assert!(failures.is_empty(), "inspect with `zroute-sim replay SEED --uniform --trace`:\n{}", failures.join("\n"));
}

#[test]
fn every_node_keeps_six_neighbors_including_one_in_another_region() -> TestResult {
    run_configured_scenario(REGIONS, 2, use_uniform_topology, |simulation| {
        simulation.run_for(seconds(10.0))?;
        let topology: &Topology = simulation.get_topology();
        for host in simulation.list_hosts() {
            let neighbors = simulation.get_neighbors(host);
            let is_remote = |&neighbor: &usize| topology.get_region(neighbor) != topology.get_region(host);
            assert!(neighbors.len() >= 6 && neighbors.iter().any(is_remote), "n{host} has the neighbors {neighbors:?}");
        }
        Ok(())
    })
}

/// The tree needs a failover of 60 ms for this.
#[test]
fn paused_neighbors_delay_no_stop() -> TestResult {
    run_configured_scenario(&[("nrt", 16)], 4, use_uniform_topology, |simulation| {
        simulation.run_for(seconds(10.0))?;
        let mut hosts = simulation.list_hosts();
        hosts.sort_by_key(get_node_id);
        let (lowest_ranks, others) = hosts.split_at(3);
        simulation.apply_to_hosts(lowest_ranks, Action::Pause)?;
        let owner = others[others.len() - 1];
        simulation.stop_instance(owner, INITIAL_KEYS[0])?;
        simulation.run_for(seconds(0.03))?;
        for &observer in others {
            assert_eq!(simulation.get_routed_keys(observer, owner), INITIAL_KEYS[1..], "on n{observer}");
        }
        Ok(())
    })
}

/// With link records on every link, queueing changed the RTTs in the records, and the resulting records kept the queues full.
#[test]
fn cold_start_settles_on_10_megabits_for_each_region() -> TestResult {
    let configure = |options: &mut FleetOptions| {
        use_uniform_topology(options);
        options.profile.region_bits_per_second = Some(10_000_000);
    };
    run_configured_scenario(REGIONS, 4, configure, |simulation| {
        simulation.run_for(seconds(25.0))?;
        assert!(simulation.list_hosts().into_iter().all(|owner| simulation.is_routed_everywhere(owner, &INITIAL_KEYS)));
        Ok(())
    })
}
