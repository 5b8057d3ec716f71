//! The fixed set of random scenarios, and exact replay.

use clap::Parser;
use rayon::prelude::*;
use zroute_sim::scale::{ScaleOptions, measure_fleet};
use zroute_sim::{RandomScenario, run_random_scenario, run_seed};

/// `.ci/run` runs the following seeds, up to 4,800.
const SEED_COUNT: u64 = 600;

#[test]
fn fixed_seeds_violate_no_promise() {
    let describe_failure = |seed| run_seed(seed, false).err().map(|violation| format!("seed {seed}: {violation}"));
    let failures: Vec<_> = (0..SEED_COUNT).into_par_iter().filter_map(describe_failure).collect();
    assert!(failures.is_empty(), "inspect with `zroute-sim replay SEED --trace`:\n{}", failures.join("\n"));
}

#[test]
fn first_300_seeds_reach_parts_offers_and_sliced_merges() {
    let seeds: Vec<_> = (0..300).filter(|&seed| RandomScenario::has_large_writes(seed)).collect();
    let reports: Vec<_> = seeds.into_par_iter().map(|seed| run_seed(seed, false).unwrap()).collect();
    for (name, min_seed_count) in
        [("assembled_transactions", 18), ("requested_bulk_items", 3), ("sliced_merges", 3), ("merged_pages", 3)]
    {
        let seed_count = reports.iter().filter(|report| report.counter_totals[name] > 0).count();
        assert!(seed_count >= min_seed_count, "{name} is above zero in {seed_count} of {} seeds", reports.len());
    }
}

#[test]
fn first_100_seeds_restore_checkpoints() {
    let has_restored = |&seed: &u64| run_seed(seed, false).unwrap().counter_totals["restored_replicas"] > 0;
    let seed_count = (0..100).into_par_iter().filter(has_restored).count();
    assert!(seed_count >= 15, "{seed_count} seeds restore a checkpoint");
}

#[test]
fn fixed_seeds_with_disk_loss_violate_no_promise_if_all_pages_are_loaded() {
    let scenarios = (0..1000).into_par_iter().map(RandomScenario::generate);
    let count_loaded_pages = |mut scenario: RandomScenario| {
        let seed = scenario.options.seed;
        scenario.force_loads();
        let result = run_random_scenario(scenario, false);
        result.unwrap_or_else(|violation| panic!("seed {seed} with --force-loads: {violation}")).counter_totals["recovered_pages"]
    };
    let is_selected =
        |scenario: &RandomScenario| scenario.has_disk_loss() && scenario.options.topology.get_host_count() <= 8;
    let page_count: u64 = scenarios.filter(is_selected).map(count_loaded_pages).sum();
    assert!(page_count > 0);
}

#[test]
fn seed_replays_exactly() {
    let reports: Vec<_> = (0..24).map(|seed| run_seed(seed, false).unwrap()).collect();
    // Another thread has other keys for the standard library's hash maps.
    let replay = std::thread::spawn(|| (0..24).map(|seed| run_seed(seed, false).unwrap()).collect::<Vec<_>>());
    assert_eq!(replay.join().unwrap(), reports);
    assert!(reports.windows(2).all(|pair| pair[0] != pair[1]));
}

#[test]
fn scale_results_do_not_depend_on_the_number_of_threads() {
    let measure = |thread_count| {
        let arguments = "scale --nodes 40 --owners 10 --rate 100 --seconds 1 --loss 0.01 --seed 1";
        let options = ScaleOptions::parse_from(arguments.split(' '));
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| measure_fleet(&options, |_| {}).unwrap())
    };
    assert_eq!(measure(1), measure(3));
}
