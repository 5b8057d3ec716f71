//! Changes of a server's region, and the order of the regions.

use zroute_proto::wire::RegionDistance;
use zroute_sim::{Action, ClientWrite, DiskState, HostIndex, Simulation};
use zroute_table::State;

use crate::support::{
    Scenario, THREE_REGIONS, TestResult, assert_no_flaps, run_configured_scenario, run_scenario, seconds,
};

const OWNER: HostIndex = 5;

/// Returns the region under which the table of `observer` routes the rows of [`OWNER`].
fn get_table_region(simulation: &Simulation, observer: HostIndex) -> &str {
    let index = simulation.find_member(observer, OWNER).unwrap().index;
    simulation.get_node(observer).unwrap().table().iter_owners().find(|owner| owner.index == index).unwrap().region_name
}

#[test]
fn restart_in_another_region_changes_no_route_and_leaves_no_empty_region() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        for (region, region_count) in [("gru", 4), ("ams", 3)] {
            simulation.get_config_mut(OWNER).region = region.into();
            simulation.restart_agent(OWNER, DiskState::Current)?;
            simulation.run_until_converged()?;
            for host in simulation.list_hosts() {
                assert_eq!(get_table_region(simulation, host), region);
                assert_eq!(simulation.get_node(host).unwrap().get_region_order().count(), region_count);
            }
        }
        simulation.run_for(seconds(15.0))?;
        assert_no_flaps(simulation, &[]);
        Ok(())
    })
}

#[test]
fn lost_disk_in_another_region_recovers_all_rows_and_stops() -> TestResult {
    for disk in [DiskState::Empty, DiskState::Old] {
        run_scenario(THREE_REGIONS, |simulation| {
            simulation.apply_action(Action::BackUpDisk(OWNER))?;
            // The recovery takes several pages, so the new link record reaches every holder before it ends.
            simulation.commit_write(OWNER, ClientWrite::set_state(2..3000, State::Running))?;
            simulation.stop_instance(OWNER, 0)?;
            simulation.run_until_converged()?;
            simulation.get_config_mut(OWNER).region = "gru".into();
            simulation.restart_agent(OWNER, disk)?;
            simulation.run_until_converged()?;
            assert!(simulation.is_routed_everywhere(OWNER, &Vec::from_iter(1..3000)));
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn start_in_another_region_recovers_the_writes_that_only_its_table_holds() -> TestResult {
    for region in ["gru", "ams"] {
        run_scenario(THREE_REGIONS, |simulation| {
            simulation.apply_action(Action::BackUpDisk(OWNER))?;
            simulation.isolate_hosts(0, &[OWNER])?;
            simulation.stop_instance(OWNER, 0)?;
            simulation.start_instance(OWNER, 2)?;
            simulation.get_config_mut(OWNER).region = region.into();
            simulation.apply_action(Action::KeepTable(OWNER))?;
            simulation.restart_agent(OWNER, DiskState::Old)?;
            simulation.heal_paths(0)?;
            assert!(simulation.is_routed_everywhere(OWNER, &[1, 2]));
            assert_eq!(get_table_region(simulation, OWNER), region);
            assert_eq!(simulation.get_node(OWNER).unwrap().table().iter_regions().next().unwrap().1, region);
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn full_table_keeps_the_rows_of_a_moved_owner_and_masks_it_until_it_has_space() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        simulation.commit_write(OWNER, ClientWrite::set_state(0..20_000, State::Running))?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::SetTableFull(0, true))?;
        simulation.get_config_mut(OWNER).region = "ams".into();
        simulation.restart_agent(OWNER, DiskState::Current)?;
        simulation.run_for(seconds(15.0))?;
        assert_eq!((get_table_region(simulation, 0), simulation.get_held_keys(0, OWNER).len()), ("syd", 20_000));
        assert!(simulation.find_member(0, OWNER).unwrap().is_last_known);

        simulation.apply_action(Action::SetTableFull(0, false))?;
        simulation.run_until_converged()?;
        assert_eq!(get_table_region(simulation, 0), "ams");
        assert!(simulation.find_member(0, OWNER).unwrap().is_routable);
        Ok(())
    })
}

#[test]
fn node_that_hears_no_peer_keeps_the_order_of_the_regions() -> TestResult {
    run_scenario(&[("nrt", 1), ("sin", 1), ("syd", 1), ("iad", 1), ("ams", 1)], |simulation| {
        let list_regions = |simulation: &Simulation| {
            Vec::from_iter(simulation.get_node(0).unwrap().table().iter_regions().map(|(_, name)| name.to_owned()))
        };
        simulation.run_for(seconds(10.0))?;
        let expected = list_regions(simulation);
        simulation.isolate_hosts(0, &[0])?;
        for _ in 0..300 {
            simulation.run_for(seconds(0.1))?;
            assert_eq!(list_regions(simulation), expected);
        }
        Ok(())
    })
}

fn list_region_names(simulation: &Simulation, host: HostIndex) -> Vec<String> {
    simulation.get_node(host).unwrap().table().iter_regions().map(|(_, name)| name.to_owned()).collect()
}

/// Restarts `host` under `region`, and asserts that no other node changes its order of regions.
fn mislabel_host(simulation: &mut Simulation, host: HostIndex, region: &'static str) -> TestResult {
    simulation.run_for(seconds(10.0))?;
    let others = simulation.get_topology().get_other_hosts(&[host]);
    let list_orders =
        |simulation: &Simulation| Vec::from_iter(others.iter().map(|&other| list_region_names(simulation, other)));
    let expected = list_orders(simulation);
    simulation.apply_action(Action::SetRegion(host, region))?;
    simulation.restart_agent(host, DiskState::Current)?;
    for _ in 0..400 {
        simulation.run_for(seconds(0.05))?;
        assert_eq!(list_orders(simulation), expected, "with n{host} in {region}");
    }
    Ok(())
}

fn list_far_hosts(simulation: &Simulation, observer: HostIndex) -> Vec<HostIndex> {
    let is_far = |host: &HostIndex| {
        matches!(simulation.find_member(observer, *host).unwrap().region_distance, RegionDistance::Far { .. })
    };
    simulation.list_hosts().into_iter().filter(is_far).collect()
}

#[test]
fn no_server_changes_the_order_of_the_regions_by_a_wrong_region_name() -> TestResult {
    // Every host is tried, so the server has each rank in its new region.
    for (hosts, region) in [(0..4, "ams"), (4..7, "nrt"), (7..10, "syd")] {
        for host in hosts {
            run_configured_scenario(
                THREE_REGIONS,
                1,
                |_| {},
                |simulation| {
                    mislabel_host(simulation, host, region)?;
                    let observer = (host + 1) % 10;
                    assert_eq!(list_far_hosts(simulation, observer), [host]);
                    let expected = list_region_names(simulation, observer);
                    simulation.restart_agent(observer, DiskState::Empty)?;
                    simulation.run_until_converged()?;
                    assert_eq!(list_region_names(simulation, observer), expected, "after a start without a table");
                    Ok(())
                },
            )?;
        }
    }
    Ok(())
}

#[test]
fn wrong_region_name_changes_no_order_if_that_region_has_only_one_other_server() -> TestResult {
    for host in 0..4 {
        run_configured_scenario(
            &[("nrt", 4), ("syd", 2), ("ams", 1)],
            1,
            |_| {},
            |simulation| {
                mislabel_host(simulation, host, "ams")?;
                assert_eq!(list_far_hosts(simulation, 4), [host, 6]);
                simulation.apply_action(Action::SetRegion(host, "nrt"))?;
                simulation.restart_agent(host, DiskState::Current)?;
                simulation.wait_until(seconds(20.0), |simulation| list_far_hosts(simulation, 4).is_empty())?;
                Ok(())
            },
        )?;
    }
    Ok(())
}
