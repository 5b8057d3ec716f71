//! Snapshots above the staging limit whose last reply never arrives.

use zroute_proto::PageLimits;
use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, Simulation, WriteOutcome};
use zroute_table::State;

use crate::support::{INITIAL_KEYS, Scenario, TestResult, run_configured_scenario, seconds};

const HOLDER: HostIndex = 0;
const OWNER: HostIndex = 1;
const ROW_COUNT: usize = 200;

fn run_with_small_pages(scenario: impl Fn(&mut Simulation) -> TestResult) -> TestResult {
    let configure = |options: &mut FleetOptions| {
        options.page_limits = PageLimits { max_page_bytes: 200, max_staged_bytes: 1000 };
        options.forbids_masking = false;
    };
    run_configured_scenario(&[("syd", 1), ("ams", 1)], 3, configure, scenario)
}

/// Writes one transaction that takes many pages, and replaces the initial rows.
fn write_all_rows(simulation: &mut Simulation) -> TestResult {
    simulation.commit_write(OWNER, ClientWrite::set_state(0..ROW_COUNT, State::Running)).map(drop)
}

/// Runs until `host` has loaded a part of the rows of [`OWNER`].
fn wait_for_partial_load(simulation: &mut Simulation, host: HostIndex) -> TestResult {
    let is_partly_loaded = |simulation: &Simulation| {
        simulation.find_member(host, OWNER).is_some_and(|member| member.is_loading)
            && simulation.find_row(host, OWNER, ROW_COUNT / 2).is_some()
    };
    simulation.wait_until(seconds(60.0), is_partly_loaded).map(drop)
}

/// Reboots the host of [`OWNER`] while [`HOLDER`] loads its rows over the initial ones.
fn interrupt_holder_load(simulation: &mut Simulation) -> TestResult {
    simulation.isolate_hosts(0, &[HOLDER])?;
    write_all_rows(simulation)?;
    simulation.run_for(seconds(30.0))?;
    simulation.apply_action(Action::RemoveLinkFault(0))?;
    wait_for_partial_load(simulation, HOLDER)?;
    simulation.apply_action(Action::Reboot(OWNER))
}

#[test]
fn holder_keeps_the_rows_that_it_has_shown_when_the_owner_loses_its_disk_during_a_load() -> TestResult {
    for (downtime_seconds, restarts_holder) in [(2.0, false), (60.0, false), (2.0, true)] {
        run_with_small_pages(|simulation| {
            interrupt_holder_load(simulation)?;
            if restarts_holder {
                simulation.apply_action(Action::KeepTable(HOLDER))?;
                simulation.restart_agent(HOLDER, DiskState::Current)?;
            }
            simulation.run_for(seconds(downtime_seconds))?;
            simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
            simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(OWNER))?;
            assert_eq!(simulation.get_held_keys(OWNER, OWNER), INITIAL_KEYS);
            simulation.run_until_converged().map(drop)
        })?;
    }
    Ok(())
}

#[test]
fn rollback_that_finds_the_table_full_succeeds_once_there_is_space() -> TestResult {
    run_with_small_pages(|simulation| {
        interrupt_holder_load(simulation)?;
        simulation.apply_action(Action::SetTableFull(HOLDER, true))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
        simulation.wait_until(seconds(60.0), |simulation| simulation.sum_counters()["abandoned_loads"] > 0)?;
        simulation.apply_action(Action::SetTableFull(HOLDER, false))?;
        simulation.run_until_converged()?;
        assert_eq!(simulation.get_held_keys(OWNER, OWNER), INITIAL_KEYS);
        Ok(())
    })
}

/// Destroys the disk and table of [`OWNER`] during the first load of its only peer, and calls `check` after its start.
fn interrupt_first_load(check: impl Fn(&Simulation)) -> TestResult {
    run_with_small_pages(|simulation| {
        write_all_rows(simulation)?;
        simulation.restart_agent(HOLDER, DiskState::Empty)?;
        wait_for_partial_load(simulation, HOLDER)?;
        simulation.apply_action(Action::Reboot(OWNER))?;
        simulation.run_for(seconds(25.0))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
        simulation.run_until_converged()?;
        check(simulation);
        Ok(())
    })
}

#[test]
fn owner_recovers_no_part_of_a_first_load() -> TestResult {
    interrupt_first_load(|simulation| assert_eq!(simulation.get_held_keys(OWNER, OWNER), []))
}

#[test]
fn rebooted_holder_returns_its_checkpoint_to_an_owner_that_loses_its_disk_before_their_first_contact() -> TestResult {
    run_with_small_pages(|simulation| {
        write_all_rows(simulation)?;
        simulation.run_until_converged()?;
        simulation.apply_to_hosts(&[HOLDER, OWNER], Action::Reboot)?;
        simulation.apply_action(Action::Start(HOLDER, DiskState::Current))?;
        simulation.run_for(seconds(25.0))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
        simulation.run_until_converged()?;
        assert_eq!(simulation.get_held_keys(OWNER, OWNER).len(), ROW_COUNT);
        Ok(())
    })
}

#[test]
#[should_panic(expected = "the loaded rows are lost")]
fn rows_of_an_unfinished_first_load_survive_the_loss_of_their_owner() {
    let check =
        |simulation: &Simulation| assert!(simulation.find_row(OWNER, OWNER, 0).is_some(), "the loaded rows are lost");
    interrupt_first_load(check).unwrap();
}

#[test]
fn owner_whose_holder_falls_silent_serves_its_backup_and_no_loaded_row() -> TestResult {
    run_with_small_pages(|simulation| {
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        write_all_rows(simulation)?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::ForceNextStart(OWNER))?;
        simulation.restart_agent(OWNER, DiskState::Old)?;
        wait_for_partial_load(simulation, OWNER)?;
        simulation.apply_action(Action::Pause(HOLDER))?;
        simulation.run_for(seconds(40.0))?;
        assert_eq!(simulation.get_held_keys(OWNER, OWNER), INITIAL_KEYS);
        assert_eq!(simulation.get_routed_keys(OWNER, OWNER), []);
        simulation.apply_action(Action::Resume(HOLDER))?;
        simulation.run_until_converged()?;
        assert_eq!(simulation.get_routed_keys(OWNER, OWNER).len(), ROW_COUNT);
        Ok(())
    })
}

#[test]
fn unfinished_late_recovery_keeps_the_writes_during_it() -> TestResult {
    let changes = ClientWrite::Changes(vec![(0, None), (ROW_COUNT, Some(State::Running))]);
    let replacement = ClientWrite::Replace(vec![(ROW_COUNT, State::Running)]);
    for (write, expected_keys) in [(changes, vec![1, ROW_COUNT]), (replacement, vec![ROW_COUNT])] {
        run_with_small_pages(|simulation| {
            simulation.apply_action(Action::BackUpDisk(OWNER))?;
            write_all_rows(simulation)?;
            simulation.run_until_converged()?;
            simulation.isolate_hosts(0, &[HOLDER])?;
            simulation.apply_action(Action::ForceNextStart(OWNER))?;
            simulation.restart_agent(OWNER, DiskState::Old)?;
            simulation.run_for(seconds(20.0))?;
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            simulation.wait_until(seconds(60.0), |simulation| simulation.sum_counters()["recovered_pages"] > 10)?;
            let write = simulation.submit_write(OWNER, &write).unwrap();
            simulation.isolate_hosts(0, &[HOLDER])?;
            simulation.run_for(seconds(40.0))?;
            assert!(matches!(simulation.get_write_outcome(OWNER, write), WriteOutcome::Acknowledged(_)));
            assert_eq!(simulation.get_routed_keys(OWNER, OWNER), expected_keys);
            simulation.heal_paths(0).map(drop)
        })?;
    }
    Ok(())
}
