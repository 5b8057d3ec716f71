//! Transfers in pages that lose messages or race with their owner's writes.

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, LinkEffect, LinkFault, Simulation, Topology};
use zroute_table::State;

use crate::support::{Scenario, TestResult, run_configured_scenario, seconds};

/// Loses one reply for each of `loss_count` pages. The recovery must end within 20 s of the first page.
fn recover_with_lost_queries(row_count: usize, loss_count: u64) -> TestResult {
    let configure = |options: &mut FleetOptions| options.page_limits.max_page_bytes = 200;
    run_configured_scenario(&[("nrt", 1), ("syd", 1), ("iad", 1)], 4, configure, |simulation| {
        let (relay, owner, holder) = (0, 1, 2);
        simulation.apply_action(Action::BackUpDisk(owner))?;
        simulation.isolate_hosts(0, &[relay])?;
        simulation.run_for(seconds(6.0))?;
        simulation.commit_write(owner, ClientWrite::set_state(0..row_count, State::Running))?;
        simulation.run_for(seconds(1.0))?;
        simulation.cut_paths(1, &[holder], &[owner])?;
        simulation.cut_paths(2, &[holder], &[relay])?;
        simulation.restart_agent(owner, DiskState::Old)?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.wait_until(seconds(60.0), |simulation| simulation.is_fresh(owner))?;
        simulation.run_for(seconds(5.0))?;
        simulation.apply_action(Action::RemoveLinkFault(2))?;

        let count_pages = |simulation: &Simulation| simulation.sum_counters()["recovered_pages"];
        simulation.wait_until(seconds(30.0), |simulation| count_pages(simulation) == 1)?;
        let start = simulation.get_elapsed();
        for page_count in 2..2 + loss_count {
            let fault = LinkFault {
                is_bidirectional: false,
                ..LinkFault::new(&[relay], &[owner], LinkEffect::Corruption(1.0))
            };
            simulation.apply_action(Action::AddLinkFault(3, fault))?;
            simulation.run_for(seconds(0.4))?;
            simulation.apply_action(Action::RemoveLinkFault(3))?;
            assert!(count_pages(simulation) < page_count, "the reply for page {page_count} was not lost");
            simulation.wait_until(seconds(6.0), |simulation| count_pages(simulation) == page_count)?;
        }
        simulation
            .wait_until(seconds(5.0), |simulation| simulation.get_routed_keys(holder, owner).len() == row_count)?;
        let duration = simulation.get_elapsed() - start;
        assert!(duration < seconds(20.0), "the recovery took {duration:?}");
        Ok(())
    })
}

#[test]
fn lost_recovery_queries_do_not_extend_the_retry_timeout() -> TestResult {
    recover_with_lost_queries(20, 3)
}

#[test]
fn recovery_that_loses_six_queries_ends_in_twenty_seconds() -> TestResult {
    recover_with_lost_queries(60, 6)
}

/// The owner writes 2.5 pages in each round trip. With the default page size that takes 20 MB/s.
#[test]
#[should_panic(expected = "n1 published its table without the healthy n0")]
fn first_merge_ends_while_its_owner_writes_over_one_page_per_round_trip() {
    let configure = |options: &mut FleetOptions| options.page_limits.max_page_bytes = 32 << 10;
    // The first transactions are in the live class, and the second in the bulk class.
    for row_count in [5, 50] {
        run_configured_scenario(&[("syd", 1), ("ams", 1)], 2, configure, |simulation| {
            let (owner, observer) = (0, 1);
            let create_write = |keys| ClientWrite::Padded { keys, state: State::Running, padding_bytes: 1000 };
            simulation.commit_write(owner, create_write(0..300))?;
            simulation.run_until_converged()?;
            simulation.restart_agent(observer, DiskState::Empty)?;
            for key in (0..3000).step_by(row_count).map(|key| key % 300) {
                simulation.apply_action(Action::Write(owner, create_write(key..key + row_count)))?;
                simulation.run_for(seconds(row_count as f64 / 300.0))?;
            }
            assert!(simulation.sum_counters()["merged_pages"] > 0);
            assert_eq!(simulation.get_routed_keys(observer, owner).len(), 300, "transactions of {row_count} rows");
            Ok(())
        })
        .unwrap();
    }
}

/// The first page brings the record of a writer that the replacement did not know, which calls for new standings.
#[test]
fn pages_of_a_lost_history_do_not_mask_their_owner() -> TestResult {
    let (holder, owner, observer) = (0, 1, 2);
    (0..4).try_for_each(|seed| {
        let mut options = FleetOptions::new(seed, Topology::new(&[("bog", 1), ("lhr", 1), ("bom", 1)]));
        options.page_limits.max_page_bytes = 200;
        let simulation = &mut Simulation::new(&options);
        simulation.form_fleet(&[holder, owner])?;
        simulation.commit_write(owner, ClientWrite::set_state(2..20, State::Running))?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::Kill(holder))?;
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::ForceNextStart(owner))?;
        simulation.restart_agent(owner, DiskState::Empty)?;
        simulation.get_config_mut(observer).seeds = vec![simulation.get_config_mut(owner).advertise_address];
        simulation.apply_action(Action::Start(observer, DiskState::Empty))?;
        simulation.run_until_converged()?;
        simulation.commit_write(owner, ClientWrite::Replace(vec![(20, State::Running)]))?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::Start(holder, DiskState::Current))?;
        simulation.run_until_converged()?;
        assert_eq!(simulation.get_conflicting_keys(observer, owner), Vec::from_iter(0..20));
        assert!(!simulation.get_route_withdrawals().contains(&(observer, owner)), "seed {seed}");
        Ok(())
    })
}
