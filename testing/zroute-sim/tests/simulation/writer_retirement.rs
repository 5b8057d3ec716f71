//! A name outlives any number of writers, since its owner retires the earliest ones (U8).

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, Simulation};
use zroute_table::State;

use crate::support::{Scenario, TestResult, assert_rows, run_configured_scenario, seconds};

const REGIONS: &[(&str, usize)] = &[("nrt", 3), ("syd", 2)];
const OWNER: HostIndex = 1;
const ABSENT_PEER: HostIndex = 4;
const RETIREMENT_COUNT: usize = 8;

fn run_retirement_scenario(scenario: impl Fn(&mut Simulation) -> TestResult) -> TestResult {
    run_configured_scenario(
        REGIONS,
        2,
        |options: &mut FleetOptions| options.forbids_masking = false,
        |simulation| {
            simulation.get_config_mut(OWNER).writer_retirement_count = RETIREMENT_COUNT;
            scenario(simulation)
        },
    )
}

fn count_writers(simulation: &Simulation, observer: HostIndex) -> usize {
    simulation.find_member(observer, OWNER).unwrap().versions.count_ranges()
}

/// Each boot adds a writer, by a write of key 1.
fn reboot_owner(simulation: &mut Simulation, boot_count: usize) -> TestResult {
    for _ in 0..boot_count {
        simulation.apply_action(Action::Reboot(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(OWNER))?;
        simulation.start_instance(OWNER, 1)?;
        simulation.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn reboots_keep_the_writers_bounded_and_lose_no_row_and_no_drain() -> TestResult {
    run_retirement_scenario(|simulation| {
        simulation.stop_instance(OWNER, 0)?;
        simulation.commit_write(OWNER, ClientWrite::Drain(true))?;
        reboot_owner(simulation, 2 * RETIREMENT_COUNT)?;
        for host in simulation.list_hosts() {
            assert!(count_writers(simulation, host) < RETIREMENT_COUNT);
            assert!(simulation.find_member(host, OWNER).unwrap().is_drained);
        }
        simulation.commit_write(OWNER, ClientWrite::Drain(false))?;
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&[1], &[], &[0]]);
        Ok(())
    })
}

#[test]
fn running_row_of_a_retired_writer_stays_routed() -> TestResult {
    run_retirement_scenario(|simulation| {
        for round in 0..RETIREMENT_COUNT {
            simulation.apply_action(Action::DeleteTable(OWNER))?;
            simulation.restart_agent(OWNER, DiskState::Current)?;
            simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(OWNER))?;
            simulation.commit_write(OWNER, ClientWrite::set_state([1], [State::Running, State::Stopped][round % 2]))?;
            simulation.run_until_converged()?;
        }
        assert!(simulation.list_hosts().into_iter().all(|host| count_writers(simulation, host) < RETIREMENT_COUNT));
        assert_rows(simulation, OWNER, [&[0], &[], &[1]]);
        Ok(())
    })
}

#[test]
fn absent_peer_and_backup_bring_back_nothing_of_retired_writers() -> TestResult {
    run_retirement_scenario(|simulation| {
        simulation.commit_write(OWNER, ClientWrite::Drain(true))?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.apply_action(Action::Kill(ABSENT_PEER))?;
        simulation.commit_write(OWNER, ClientWrite::Changes(vec![(0, None)]))?;
        simulation.commit_write(OWNER, ClientWrite::Drain(false))?;
        reboot_owner(simulation, RETIREMENT_COUNT)?;
        assert!(count_writers(simulation, OWNER) < RETIREMENT_COUNT);
        simulation.apply_action(Action::Start(ABSENT_PEER, DiskState::Current))?;
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&[1], &[], &[]]);
        simulation.restart_agent(OWNER, DiskState::Old)?;
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&[1], &[], &[]]);
        Ok(())
    })
}
