//! Proof that each checker can fail: each test plants the fault that one of them looks for.

use zroute_proto::{Health, Node};
use zroute_sim::{
    Action, ClientWrite, DiskMode, DiskState, FleetOptions, HostIndex, Key, LinkEffect, LinkFault, Promise, Simulation,
    Topology,
};
use zroute_table::{OwnerVisibility, Row, State, Writer};

use crate::support::{Scenario, THREE_REGIONS, TestResult, run_configured_scenario, seconds};

pub(crate) const OWNER: HostIndex = 1;
pub(crate) const OBSERVER: HostIndex = 8;

/// Asserts that `plant_fault` leads to a violation of `promise` whose detail contains `detail`.
#[track_caller]
pub(crate) fn assert_violation(promise: Promise, detail: &str, plant_fault: impl Fn(&mut Simulation) -> TestResult) {
    let scenario = |simulation: &mut Simulation| {
        plant_fault(simulation)?;
        simulation.run_for(seconds(130.0))
    };
    let violation = run_configured_scenario(THREE_REGIONS, 1, |_| {}, scenario).expect_err("no checker has failed");
    assert!(violation.promise == promise && violation.detail.contains(detail), "{violation}");
}

/// A row of [`OWNER`] that outlives its table.
pub(crate) struct SavedRow {
    id: String,
    app: String,
    pub(crate) row: Row<'static>,
    metadata: Vec<u8>,
}

pub(crate) fn save_row(simulation: &Simulation, key: Key) -> SavedRow {
    let row = simulation.find_row(OWNER, OWNER, key).unwrap();
    let (id, app, metadata) = (row.id.to_owned(), row.app.to_owned(), row.metadata.to_vec());
    let Row { address, state, weight, version, writer_id, standing, checksum, .. } = row;
    SavedRow {
        id,
        app,
        metadata,
        row: Row {
            id: "",
            app: "",
            metadata: &[],
            address,
            state,
            weight,
            version,
            writer_id,
            standing,
            checksum,
            health: &[],
        },
    }
}

/// Changes the rows of [`OWNER`] in the table of [`OBSERVER`], behind the protocol's back.
pub(crate) fn change_table(simulation: &mut Simulation, change: impl FnOnce(&mut Writer, zroute_table::OwnerIndex)) {
    let index = simulation.find_member(OBSERVER, OWNER).unwrap().index;
    let table = simulation.get_node_mut(OBSERVER).unwrap().table_mut();
    table.reserve(1, 4096).unwrap();
    change(table, index);
    table.commit();
}

pub(crate) fn plant_row(simulation: &mut Simulation, saved: &SavedRow) -> TestResult {
    let row = Row { id: &saved.id, app: &saved.app, metadata: &saved.metadata, ..saved.row };
    change_table(simulation, |table, owner| table.upsert_row(owner, &row));
    Ok(())
}

/// Commits `write` to the first row, and then puts the previous row back on the observer.
fn plant_previous_row(simulation: &mut Simulation, write: ClientWrite) -> TestResult {
    let previous = save_row(simulation, 0);
    simulation.commit_write(OWNER, write)?;
    simulation.run_until_converged()?;
    plant_row(simulation, &previous)
}

fn plant_cut(simulation: &mut Simulation) {
    simulation.plant_link_fault(LinkFault::new(&[OBSERVER], &simulation.list_hosts(), LinkEffect::Cut));
}

#[test]
fn durability_checker_detects_a_disk_that_discards_writes() {
    assert_violation(Promise::Durability, "saved revision 0 of k2", |simulation| {
        simulation.isolate_hosts(0, &[OWNER])?;
        simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Discarding))?;
        simulation.start_instance(OWNER, 2)?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::ForceNextStart(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))
    });
}

/// Lets [`OWNER`] recover its rows onto an empty disk in `mode`, and runs until it shows them.
fn recover_rows(simulation: &mut Simulation, mode: DiskMode) -> TestResult {
    simulation.apply_action(Action::SetDiskMode(OWNER, mode))?;
    simulation.restart_agent(OWNER, DiskState::Empty)?;
    simulation.wait_until(seconds(5.0), |simulation| simulation.is_fresh(OWNER)).map(drop)
}

/// Restarts every agent without its table, so that only the log of [`OWNER`] can hold its rows, and deletes that log unnoticed.
fn restart_fleet_without_log(simulation: &mut Simulation) -> TestResult {
    let hosts = simulation.list_hosts();
    simulation.apply_to_hosts(&hosts, Action::Kill)?;
    simulation.apply_to_hosts(&hosts, Action::DeleteTable)?;
    simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Healthy))?;
    simulation.plant_log_loss(OWNER);
    simulation.apply_to_hosts(&hosts, |host| Action::Start(host, DiskState::Current))
}

#[test]
fn durability_checker_detects_the_loss_of_recovered_rows_that_the_disk_could_store() {
    // The disk works throughout, until just after the recovery, or from some time after the recovery.
    for modes in
        [[DiskMode::Healthy; 2], [DiskMode::Healthy, DiskMode::Stalled], [DiskMode::Stalled, DiskMode::Healthy]]
    {
        assert_violation(Promise::Durability, "n1 saved revision 0 of k0, but shows None", |simulation| {
            recover_rows(simulation, modes[0])?;
            simulation.run_for(seconds(0.001))?;
            simulation.apply_action(Action::SetDiskMode(OWNER, modes[1]))?;
            simulation.run_for(seconds(1.0))?;
            simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Stalled))?;
            restart_fleet_without_log(simulation)
        });
    }
}

#[test]
fn durability_checker_detects_the_loss_of_recovered_rows_while_the_disk_is_still_stalled() {
    assert_violation(Promise::Durability, "n1 saved revision 0 of k0, but shows None", |simulation| {
        recover_rows(simulation, DiskMode::Stalled)?;
        let index = simulation.find_member(OWNER, OWNER).unwrap().index;
        let table = simulation.get_node_mut(OWNER).unwrap().table_mut();
        table.reserve(1, 0).unwrap();
        table.delete_row(index, "k0");
        table.commit();
        Ok(())
    });
}

#[test]
fn monotonicity_checker_detects_an_earlier_version() {
    assert_violation(Promise::Monotonicity, "after", |simulation| {
        plant_previous_row(simulation, ClientWrite::set_state([0], State::Running))
    });
}

#[test]
fn monotonicity_checker_detects_a_lost_row() {
    assert_violation(Promise::Monotonicity, "which was not deleted", |simulation| {
        change_table(simulation, |table, owner| table.delete_row(owner, "k0"));
        Ok(())
    });
}

#[test]
fn monotonicity_checker_detects_a_reused_version() {
    assert_violation(Promise::Monotonicity, "used the version", |simulation| {
        let mut saved = save_row(simulation, 0);
        saved.row.version = save_row(simulation, 1).row.version;
        plant_row(simulation, &saved)
    });
}

#[test]
fn propagation_checker_detects_a_late_change() {
    assert_violation(Promise::Propagation, "nodes [8] do not show write 1 of n1 within 2s", |simulation| {
        plant_cut(simulation);
        simulation.start_instance(OWNER, 2).map(drop)
    });
}

#[test]
fn propagation_checker_detects_a_late_change_beside_a_paused_node_or_a_cut_off_group() {
    let cut = LinkFault::new(&[4, 5], &[0, 1, 2, 3, 6, 7, 8, 9], LinkEffect::Cut);
    for (action, delay_seconds) in [(Action::Pause(5), 0.1), (Action::AddLinkFault(0, cut), 11.0)] {
        assert_violation(Promise::Propagation, "nodes [8] do not show write 1 of n1 within 2s", |simulation| {
            simulation.apply_action(action.clone())?;
            simulation.run_for(seconds(delay_seconds))?;
            plant_cut(simulation);
            simulation.start_instance(OWNER, 2).map(drop)
        });
    }
}

#[test]
fn durability_checker_detects_a_first_table_without_a_held_row_or_delete_during_an_unrelated_link_fault() {
    for (write, detail) in [
        (ClientWrite::set_state([2], State::Running), "of its k2, which n"),
        (ClientWrite::delete(0), "delete 1 of its k0"),
    ] {
        assert_violation(Promise::Durability, detail, |simulation| {
            simulation.apply_action(Action::BackUpDisk(OWNER))?;
            simulation.commit_write(OWNER, write.clone())?;
            simulation.run_until_converged()?;
            simulation.cut_paths(0, &[5], &[OBSERVER])?;
            simulation.plant_link_fault(LinkFault::new(&[OWNER], &simulation.list_hosts(), LinkEffect::Cut));
            simulation.apply_action(Action::ForceNextStart(OWNER))?;
            simulation.restart_agent(OWNER, DiskState::Old)
        });
    }
}

#[test]
fn convergence_checker_detects_tables_that_differ_while_another_owners_disk_fails() {
    assert_violation(Promise::Convergence, "n1/k0 is", |simulation| {
        simulation.apply_action(Action::SetDiskMode(5, DiskMode::Failing))?;
        let mut saved = save_row(simulation, 0);
        saved.row.version += 100;
        plant_row(simulation, &saved)
    });
}

#[test]
fn healthy_route_checker_detects_a_missing_route_seconds_after_an_unmute() {
    assert_violation(Promise::HealthyRoutes, "n8 does not route to", |simulation| {
        simulation.commit_write(OBSERVER, ClientWrite::Mute(OWNER, true))?;
        simulation.commit_write(OBSERVER, ClientWrite::Mute(OWNER, false))?;
        simulation.run_for(seconds(2.5))?;
        change_table(simulation, |table, owner| table.set_owner_visibility(owner, OwnerVisibility::Hidden));
        simulation.run_for(seconds(0.5))?;
        panic!("no violation 3 s after the unmute");
    });
}

#[test]
fn healthy_route_checker_detects_a_missing_route_while_loss_and_a_death_affect_other_nodes() {
    assert_violation(Promise::HealthyRoutes, "n8 does not route to", |simulation| {
        simulation.apply_action(Action::AddLinkFault(0, LinkFault::new(&[4], &[0], LinkEffect::Loss(0.2))))?;
        simulation.apply_action(Action::Kill(5))?;
        simulation.run_for(seconds(10.0))?;
        change_table(simulation, |table, owner| table.set_owner_visibility(owner, OwnerVisibility::Hidden));
        simulation.run_for(seconds(1.0))?;
        panic!("no violation 1 s after the routes have ended");
    });
}

#[test]
fn availability_checker_detects_a_stale_table() {
    assert_violation(Promise::Availability, "n8 has a stale table", |simulation| {
        simulation.plant_stale_table(OBSERVER);
        Ok(())
    });
}

#[test]
fn availability_checker_detects_a_renewal_by_a_fenced_process() {
    const CLONE: HostIndex = 4;
    let run_departure = |has_planted_renewal: bool| {
        let mut simulation = Simulation::new(&FleetOptions::new(0, Topology::new(&[("nrt", 5)])));
        simulation.form_fleet(&[0, 1, 2, 3])?;
        simulation.apply_action(Action::Pause(OWNER))?;
        simulation.run_for(seconds(15.0))?;
        simulation.clone_host(OWNER, CLONE);
        simulation.apply_action(Action::Start(CLONE, DiskState::Current))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(CLONE))?;
        simulation.start_instance(CLONE, 2)?;
        simulation.run_for(seconds(10.0))?;
        // The delay leaves time for the cut below.
        let delay = LinkFault::new(&[CLONE], &simulation.list_hosts(), LinkEffect::Delay(seconds(0.05)));
        simulation.apply_action(Action::AddLinkFault(1, delay))?;
        simulation.apply_action(Action::Resume(OWNER))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.get_node(CLONE).is_some_and(Node::is_fenced))?;
        // No peer confirms its rows, so the fenced process runs until its timeout.
        simulation.isolate_hosts(0, &[CLONE])?;
        simulation.run_for(seconds(0.5))?;
        if has_planted_renewal {
            simulation.plant_table_renewal(CLONE);
        }
        simulation.run_for(seconds(2.0))
    };
    run_departure(false).unwrap();
    let violation = run_departure(true).expect_err("no checker has failed");
    assert_eq!(violation.promise, Promise::Availability, "{violation}");
    assert_eq!(violation.detail, "n4 has renewed its table after it lost its name");
}

#[test]
fn wait_for_convergence_detects_a_start_that_never_ends_among_nodes_that_have_lost_their_disks() {
    let scenario = |simulation: &mut Simulation| {
        let [host, _] = simulation.restart_only_pair_with_lost_disks()?;
        simulation.plant_stale_table(host);
        simulation.run_until_converged().map(drop)
    };
    let violation = run_configured_scenario(THREE_REGIONS, 1, |_| {}, scenario).expect_err("no checker has failed");
    assert!(violation.detail.contains("n1 has no fresh table"), "{violation}");
}

#[test]
fn quarantine_checker_detects_a_row_that_no_client_wrote() {
    assert_violation(Promise::Quarantine, "that no client wrote", |simulation| {
        let mut saved = save_row(simulation, 0);
        saved.row.weight += 1;
        plant_row(simulation, &saved)
    });
}

#[test]
fn quarantine_checker_detects_a_part_of_a_transaction() {
    assert_violation(Promise::Quarantine, "without its change to k5", |simulation| {
        plant_cut(simulation);
        // Keys that differ by 3 belong to one app.
        simulation.commit_write(OWNER, ClientWrite::set_state([2, 5], State::Running))?;
        plant_row(simulation, &save_row(simulation, 2))
    });
}

#[test]
fn stop_checker_detects_a_route_to_a_stopped_or_deleted_instance() {
    for write in [ClientWrite::set_state([0], State::Stopped), ClientWrite::delete(0)] {
        assert_violation(Promise::Stops, "after the stop", |simulation| plant_previous_row(simulation, write.clone()));
    }
}

#[test]
fn stop_checker_remembers_a_stop_across_the_observers_restart() {
    assert_violation(Promise::Stops, "after the stop", |simulation| {
        let previous = save_row(simulation, 0);
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_until_converged()?;
        simulation.restart_agent(OBSERVER, DiskState::Current)?;
        simulation.wait_until(seconds(5.0), |simulation| simulation.find_row(OBSERVER, OWNER, 0).is_some())?;
        assert!(!simulation.is_fresh(OBSERVER));
        plant_row(simulation, &previous)
    });
}

#[test]
fn dead_server_checker_detects_a_route_to_a_dead_or_unreachable_server() {
    let cut = LinkFault::new(&[OWNER], &Vec::from_iter(0..10), LinkEffect::Cut);
    for action in [Action::Kill(OWNER), Action::Pause(OWNER), Action::AddLinkFault(0, cut)] {
        assert_violation(
            Promise::DeadServers,
            "n8 routes to n1, which has been dead or unreachable for 1",
            |simulation| {
                simulation.apply_action(action.clone())?;
                simulation.run_for(seconds(10.0))?;
                // Another node's restart is no news of the owner.
                simulation.restart_agent(5, DiskState::Current)?;
                change_table(simulation, |table, owner| table.set_owner_visibility(owner, OwnerVisibility::Routable));
                simulation.run_for(seconds(5.0))?;
                panic!("no violation 15 s after {action:?}");
            },
        );
    }
}

#[test]
fn dead_server_checker_resumes_after_a_namesake_has_exited() {
    const CLONE: HostIndex = 3;
    let scenario = |simulation: &mut Simulation| -> TestResult {
        simulation.clone_host(OWNER, CLONE);
        simulation.apply_action(Action::Start(CLONE, DiskState::Current))?;
        simulation.run_for(seconds(45.0))?;
        assert_eq!(simulation.get_fence_messages().len(), 1);
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.run_for(seconds(10.0))?;
        change_table(simulation, |table, owner| table.set_owner_visibility(owner, OwnerVisibility::Routable));
        simulation.run_for(seconds(5.0))
    };
    let mut simulation = Simulation::new(&FleetOptions::new(1, Topology::new(THREE_REGIONS)));
    simulation.form_fleet(&simulation.get_topology().get_other_hosts(&[CLONE])).unwrap();
    let violation = scenario(&mut simulation).expect_err("no checker has failed");
    assert!(violation.promise == Promise::DeadServers && violation.detail.contains("n8 routes to n1"), "{violation}");
}

#[test]
fn convergence_checker_detects_tables_that_differ() {
    assert_violation(Promise::Convergence, "n1/k0 is", |simulation| {
        let mut saved = save_row(simulation, 0);
        saved.row.version += 100;
        plant_row(simulation, &saved)
    });
}

#[test]
fn healthy_route_checker_detects_a_missing_route() {
    assert_violation(Promise::HealthyRoutes, "n8 does not route to", |simulation| {
        change_table(simulation, |table, owner| table.set_owner_visibility(owner, OwnerVisibility::Hidden));
        Ok(())
    });
}

#[test]
fn healthy_route_checker_detects_a_false_death() {
    assert_violation(Promise::HealthyRoutes, "dead or unknown", |simulation| {
        plant_cut(simulation);
        Ok(())
    });
}

#[test]
fn refused_start_is_a_violation() {
    assert_violation(Promise::NoCrash, "n1 does not start", |simulation| {
        *simulation.get_log_mut(OWNER).unwrap() = simulation.get_log_mut(OBSERVER).unwrap().clone();
        simulation.restart_agent(OWNER, DiskState::Current)
    });
}

#[test]
fn quarantine_checker_detects_a_row_that_its_owner_stops_without_a_lost_stop() {
    assert_violation(Promise::Quarantine, "that no client wrote", |simulation| {
        let mut saved = save_row(simulation, 0);
        let health = Health { write_version: Some(saved.row.version), ..Health::default() }.encode().leak();
        saved.row = Row { state: State::Stopped, health, ..saved.row };
        plant_row(simulation, &saved)
    });
}
