//! Tables that counted as complete while they lacked an owner's rows. The Answers checker judges every view.

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, Promise, Simulation, Topology};
use zroute_table::OwnerVisibility;

use crate::support::{Scenario, TestResult, run_scenario, seconds};

#[test]
fn first_transaction_of_an_unconfirmed_owner_makes_the_table_incomplete() -> TestResult {
    (0..4).try_for_each(|seed| {
        let mut simulation = Simulation::new(&FleetOptions::new(seed, Topology::new(&[("syd", 2), ("ams", 1)])));
        simulation.form_fleet(&[0, 1])?;
        simulation.apply_action(Action::Start(2, DiskState::Empty))?;
        // The transaction arrives less than one round trip after the owner has joined, and thus before the owner's answer.
        simulation.wait_until(seconds(15.0), |simulation| simulation.is_fresh(2))?;
        simulation.start_instance(2, 0)?;
        simulation.wait_until(seconds(5.0), |simulation| simulation.is_routed_everywhere(2, &[0])).map(drop)
    })
}

#[test]
fn holder_keeps_the_lost_rows_of_a_dead_owner_and_returns_them() -> TestResult {
    (0..4).try_for_each(|seed| {
        let mut simulation = Simulation::new(&FleetOptions::new(seed, Topology::new(&[("ams", 3)])));
        simulation.form_fleet(&[0, 1])?;
        simulation.apply_action(Action::Start(2, DiskState::Empty))?;
        simulation.run_until_converged()?;
        // Only host 0 keeps the row of host 2, whose next run is empty.
        simulation.isolate_hosts(1, &[1])?;
        simulation.start_instance(2, 0)?;
        simulation.wait_until(seconds(3.0), |simulation| simulation.get_held_keys(0, 2) == [0])?;
        simulation.apply_action(Action::Reboot(2))?;
        simulation.isolate_hosts(0, &[0])?;
        simulation.apply_action(Action::RemoveLinkFault(1))?;
        simulation.apply_action(Action::Start(2, DiskState::Empty))?;
        simulation.run_for(seconds(20.0))?;
        simulation.apply_action(Action::Kill(2))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.run_for(seconds(20.0))?;
        assert_eq!([0, 1].map(|host| simulation.get_held_keys(host, 2)), [[0], [0]]);
        simulation.apply_action(Action::Start(2, DiskState::Current))?;
        simulation.run_until_converged()?;
        assert_eq!(simulation.get_held_keys(2, 2), [0]);
        Ok(())
    })
}

#[test]
fn isolated_node_verifies_no_death_in_the_grace_period_after_a_pause() -> TestResult {
    run_scenario(&[("ams", 3)], |simulation| {
        simulation.run_for(seconds(6.0))?;
        simulation.apply_action(Action::Kill(2))?;
        simulation.run_for(seconds(4.4))?;
        simulation.isolate_hosts(0, &[0])?;
        simulation.run_for(seconds(0.6))?;
        // The link to host 1 still works when the pause begins, and the last heartbeat of host 2 expires at its end.
        simulation.apply_action(Action::Pause(0))?;
        simulation.run_for(seconds(4.7))?;
        simulation.apply_action(Action::Resume(0))?;
        simulation.run_for(seconds(3.0))?;
        assert_eq!(simulation.get_routed_keys(0, 2), []);
        Ok(())
    })
}

/// The other region cannot know of a write before it arrives. From then on the checker requires its route.
#[test]
fn first_write_after_a_reboot_counts_from_its_arrival() {
    let run = |hides_owner| {
        run_scenario(&[("icn", 2), ("eze", 2)], |simulation| {
            simulation.apply_action(Action::Reboot(3))?;
            simulation.run_for(seconds(15.0))?;
            simulation.apply_action(Action::Start(3, DiskState::Current))?;
            simulation.wait_until(seconds(15.0), |simulation| simulation.is_fresh(3))?;
            simulation.commit_write(3, ClientWrite::Repeat(vec![0]))?;
            simulation.wait_until(seconds(2.0), |simulation| simulation.is_routed_everywhere(3, &[0]))?;
            if hides_owner {
                let index = simulation.find_member(0, 3).unwrap().index;
                simulation.get_node_mut(0).unwrap().table_mut().set_owner_visibility(index, OwnerVisibility::Hidden);
            }
            simulation.run_for(seconds(0.5))
        })
    };
    run(false).unwrap();
    assert_eq!(run(true).expect_err("no checker has failed").promise, Promise::Answers);
}
