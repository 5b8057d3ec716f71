//! Old, empty, damaged and failing disks, and reboots.

use zroute_proto::Health;
use zroute_proto::log::{Damage, replay};
use zroute_sim::{Action, ClientWrite, DiskMode, DiskState, HostIndex, Simulation, WriteOutcome};
use zroute_table::State;

use crate::support::{
    INITIAL_KEYS, Scenario, THREE_REGIONS, TestResult, assert_no_flaps, assert_rows, run_scenario, seconds,
};

const OWNER: HostIndex = 1;
const OWNER_REGION: [HostIndex; 4] = [0, 1, 2, 3];
const REMOTE_HOST: HostIndex = 8;

fn recover_across_partition(simulation: &mut Simulation, disk: DiskState) -> TestResult {
    simulation.apply_action(Action::BackUpDisk(OWNER))?;
    simulation.stop_instance(OWNER, 0)?;
    simulation.commit_write(OWNER, ClientWrite::set_state([2, 3, 4], State::Running))?;
    simulation.run_until_converged()?;

    // The whole region restarts behind the cut without its tables, so only other regions hold the lost versions.
    simulation.isolate_hosts(0, &OWNER_REGION)?;
    simulation.apply_to_hosts(&OWNER_REGION, Action::Kill)?;
    simulation.apply_to_hosts(&OWNER_REGION, Action::DeleteTable)?;
    simulation.apply_action(Action::ForceNextStart(OWNER))?;
    let get_disk = |host| if host == OWNER { disk } else { DiskState::Current };
    simulation.apply_to_hosts(&OWNER_REGION, |host| Action::Start(host, get_disk(host)))?;
    simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(OWNER))?;
    assert!(!simulation.get_held_keys(OWNER, OWNER).contains(&2));
    simulation.stop_instance(OWNER, 3)?;
    simulation.commit_write(OWNER, ClientWrite::delete(4))?;
    simulation.start_instance(OWNER, 5)?;

    assert!(simulation.heal_paths(0)? < seconds(10.0));
    assert_rows(simulation, OWNER, [&[1, 2, 5], &[3, 4], &[0]]);
    Ok(())
}

#[test]
fn old_disk_recovers_versions_that_are_held_only_across_a_partition() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| recover_across_partition(simulation, DiskState::Old))
}

#[test]
fn empty_disk_recovers_versions_that_are_held_only_across_a_partition() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| recover_across_partition(simulation, DiskState::Empty))
}

/// The leases of an old disk end behind a cut, across which a stop, a delete and a new value of their rows are held.
fn expire_leases_of_old_disk(simulation: &mut Simulation, max_page_bytes: usize) -> TestResult {
    for host in simulation.list_hosts() {
        simulation.get_config_mut(host).page_limits.max_page_bytes = max_page_bytes;
        simulation.restart_agent(host, DiskState::Current)?;
        simulation.run_until_converged()?;
    }
    simulation
        .commit_write(OWNER, ClientWrite::Monitored(2..6, Health { ttl_seconds: Some(20), ..Health::default() }))?;
    simulation.apply_action(Action::BackUpDisk(OWNER))?;
    simulation.stop_instance(OWNER, 2)?;
    simulation.commit_write(OWNER, ClientWrite::delete(3))?;
    simulation.start_instance(OWNER, 4)?;
    simulation.run_for(seconds(1.0))?;

    simulation.isolate_hosts(0, &OWNER_REGION)?;
    simulation.apply_to_hosts(&OWNER_REGION, Action::Kill)?;
    simulation.apply_to_hosts(&OWNER_REGION, Action::DeleteTable)?;
    simulation.apply_action(Action::ForceNextStart(OWNER))?;
    let get_disk = |host| if host == OWNER { DiskState::Old } else { DiskState::Current };
    simulation.apply_to_hosts(&OWNER_REGION, |host| Action::Start(host, get_disk(host)))?;
    let has_verdict = |simulation: &Simulation, key| {
        simulation.find_row(OWNER_REGION[0], OWNER, key).is_some_and(|row| Health::decode(row.health).is_expired)
    };
    simulation.wait_until(seconds(60.0), |simulation| (2..6).all(|key| has_verdict(simulation, key)))?;

    simulation.heal_paths(0)?;
    assert_rows(simulation, OWNER, [&[0, 1, 4], &[3], &[2, 5]]);
    assert_eq!(simulation.find_row(OWNER_REGION[0], OWNER, 2).unwrap().state, State::Stopped);
    Ok(())
}

#[test]
fn verdicts_after_an_old_disk_undo_no_lost_write() -> TestResult {
    [1 << 20, 1].into_iter().try_for_each(|max_page_bytes| {
        run_scenario(THREE_REGIONS, |simulation| expire_leases_of_old_disk(simulation, max_page_bytes))
    })
}

#[test]
fn rows_are_kept_but_unroutable_after_a_reboot_until_written_again() -> TestResult {
    for disk in [DiskState::Current, DiskState::Empty] {
        run_scenario(THREE_REGIONS, |simulation| {
            simulation.apply_action(Action::Reboot(OWNER))?;
            simulation.apply_action(Action::Start(OWNER, disk))?;
            simulation.run_until_converged()?;
            assert_eq!(simulation.get_held_keys(REMOTE_HOST, OWNER), INITIAL_KEYS);
            assert!(simulation.is_routed_everywhere(OWNER, &[]));

            simulation.commit_write(OWNER, ClientWrite::Repeat(vec![1]))?;
            simulation.restart_agent(OWNER, DiskState::Current)?;
            simulation.restart_agent(REMOTE_HOST, DiskState::Current)?;
            simulation.run_until_converged()?;
            assert!(simulation.is_routed_everywhere(OWNER, &[1]));
            Ok(())
        })?;
    }
    Ok(())
}

/// Checks that every host's disk can be in `mode` for a while without any effect on another owner's changes or routes.
fn check_flooding_continues(simulation: &mut Simulation, mode: DiskMode) -> TestResult {
    let hosts = simulation.get_topology().get_other_hosts(&[REMOTE_HOST]);
    simulation.apply_to_hosts(&hosts, |host| Action::SetDiskMode(host, mode))?;
    simulation.run_for(seconds(20.0))?;
    simulation.start_instance(REMOTE_HOST, 2)?;
    simulation.wait_until(seconds(0.5), |simulation| simulation.is_routed_everywhere(REMOTE_HOST, &[0, 1, 2]))?;
    assert!(simulation.is_routed_everywhere(OWNER, &INITIAL_KEYS));
    assert!(hosts.iter().all(|&host| simulation.is_fresh(host)));
    assert_no_flaps(simulation, &[]);
    simulation.apply_to_hosts(&hosts, |host| Action::SetDiskMode(host, DiskMode::Healthy))
}

#[test]
fn full_or_failing_disk_fails_writes_with_the_cause_and_nothing_else() -> TestResult {
    for (mode, cause) in [(DiskMode::Full, "No space left"), (DiskMode::Failing, "Input/output error")] {
        run_scenario(THREE_REGIONS, |simulation| {
            simulation.apply_action(Action::SetDiskMode(OWNER, mode))?;
            for key in [2, 3] {
                let outcome = simulation.send_write(OWNER, ClientWrite::set_state([key], State::Running))?;
                assert!(matches!(&outcome, WriteOutcome::Failed(message) if message.contains(cause)), "{outcome:?}");
            }
            check_flooding_continues(simulation, mode)?;

            simulation.start_instance(OWNER, 4)?;
            simulation.restart_agent(OWNER, DiskState::Current)?;
            simulation.run_until_converged()?;
            assert!(simulation.is_routed_everywhere(OWNER, &[0, 1, 4]));
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn stalled_disk_delays_writes_and_nothing_else() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Stalled))?;
        let write = simulation.submit_write(OWNER, &ClientWrite::delete(0)).unwrap();
        check_flooding_continues(simulation, DiskMode::Stalled)?;
        assert_eq!(*simulation.get_write_outcome(OWNER, write), WriteOutcome::Pending);

        simulation.run_until_converged()?;
        assert!(matches!(simulation.get_write_outcome(OWNER, write), WriteOutcome::Acknowledged(_)));
        assert!(simulation.is_routed_everywhere(OWNER, &[1]));
        Ok(())
    })
}

#[test]
fn torn_log_tail_is_dropped() -> TestResult {
    run_scenario(&[("nrt", 1)], |simulation| {
        simulation.start_instance(0, 2)?;
        let durable_length = simulation.get_log_mut(0).unwrap().len();
        simulation.apply_action(Action::Kill(0))?;
        let log = simulation.get_log_mut(0).unwrap();
        log.extend_from_within(durable_length - 9..);
        assert_eq!(replay(log).unwrap().damage, Damage::TornTail);

        simulation.apply_action(Action::Start(0, DiskState::Current))?;
        simulation.run_until_converged()?;
        simulation.start_instance(0, 3)?;
        assert_eq!(simulation.get_routed_keys(0, 0), [0, 1, 2, 3]);
        assert_eq!(replay(simulation.get_log_mut(0).unwrap()).unwrap().damage, Damage::None);
        Ok(())
    })
}

#[test]
fn rows_after_corruption_in_the_middle_of_the_log_are_recovered_from_peers() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        simulation.start_instance(OWNER, 2)?;
        let damaged_offset = simulation.get_log_mut(OWNER).unwrap().len() - 1;
        simulation.stop_instance(OWNER, 0)?;
        simulation.commit_write(OWNER, ClientWrite::delete(1))?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::Kill(OWNER))?;
        let log = simulation.get_log_mut(OWNER).unwrap();
        log[damaged_offset] ^= 1;
        assert!(matches!(replay(log).unwrap().damage, Damage::Corrupt { .. }));

        // The checkers are not told of the damage, so the owner must not show its older rows even for a moment.
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.run_until_converged()?;
        assert_eq!(simulation.get_held_keys(OWNER, OWNER), [0, 2]);
        assert!(simulation.is_routed_everywhere(OWNER, &[2]));
        Ok(())
    })
}
