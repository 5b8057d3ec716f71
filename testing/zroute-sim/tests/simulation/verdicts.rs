//! Check results that change while the owner's disk is stalled, failing or full.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use zroute_proto::log::{Damage, replay};
use zroute_proto::{Check, CheckFailure, Health};
use zroute_sim::{Action, ClientWrite, DiskMode, DiskState, HostIndex, Key, Simulation};
use zroute_table::State;

use crate::support::{Scenario, TestResult, run_configured_scenario, seconds};

const OWNER: HostIndex = 1;
const REPLICA: HostIndex = 3;
const CHECKED_KEYS: std::ops::Range<Key> = 2..8;

/// The instances, and the agent's checks of them.
#[derive(Default)]
struct Instances {
    failures: BTreeMap<Key, Option<CheckFailure>>,
    generations: BTreeMap<Arc<str>, u64>,
}

impl Instances {
    /// Reports every check's result, and waits until all nodes route to exactly the checked keys that pass.
    fn run_checks(&mut self, simulation: &mut Simulation) -> TestResult {
        let node = simulation.get_node_mut(OWNER).unwrap();
        let updates = node.take_check_updates().into_iter();
        self.generations.extend(updates.filter_map(|(id, task)| Some((id, task?.generation))));
        let get_failure = |key: &Key| self.failures.get(key).copied().flatten();
        for key in CHECKED_KEYS {
            let id = format!("k{key}");
            simulation.report_check_result(OWNER, &id, self.generations[id.as_str()], get_failure(&key));
        }
        let is_shown = |simulation: &Simulation, observer| {
            let routed_keys = simulation.get_routed_keys(observer, OWNER);
            CHECKED_KEYS.into_iter().all(|key| routed_keys.contains(&key) == get_failure(&key).is_none())
        };
        let hosts = simulation.list_hosts();
        simulation.wait_until(seconds(2.5), |simulation| hosts.iter().all(|&host| is_shown(simulation, host))).map(drop)
    }
}

fn change_results_during_disk_faults(simulation: &mut Simulation, restart_disk: DiskState) -> TestResult {
    let (mut random, mut instances) =
        (Xoshiro256PlusPlus::seed_from_u64(simulation.get_fingerprint()), Instances::default());
    let check = Some(Check { http_path: None, interval_seconds: 1 });
    simulation.commit_write(OWNER, ClientWrite::Monitored(CHECKED_KEYS, Health { check, ..Health::default() }))?;
    instances.run_checks(simulation)?;
    for _ in 0..30 {
        let mode =
            *[DiskMode::Healthy, DiskMode::Stalled, DiskMode::Failing, DiskMode::Full].choose(&mut random).unwrap();
        simulation.apply_action(Action::SetDiskMode(OWNER, mode))?;
        match random.random_range(0..10) {
            0..3 => _ = simulation.submit_write(OWNER, &ClientWrite::set_state([0, 1], State::Running)),
            // Undraining after a start writes a checkpoint.
            3 => _ = simulation.submit_write(OWNER, &ClientWrite::Drain(false)),
            4 => {
                simulation.restart_agent(OWNER, restart_disk)?;
                simulation.run_for(seconds(5.0))?;
            }
            // A stalled write leaves a gap in the owner's versions, which a replica must fetch and keep.
            5 => {
                simulation.apply_action(Action::Kill(REPLICA))?;
                if random.random() {
                    simulation.apply_action(Action::DeleteTable(REPLICA))?;
                }
                simulation.apply_action(Action::Start(REPLICA, DiskState::Current))?;
                simulation.run_for(seconds(5.0))?;
            }
            6 => simulation.run_for(seconds(30.0))?,
            _ => {}
        }
        simulation.run_for(seconds(random.random_range(0.0..1.0)))?;
        for key in CHECKED_KEYS {
            instances.failures.insert(key, random.random_bool(0.5).then_some(CheckFailure::Refused));
        }
        instances.run_checks(simulation)?;
        let log = replay(simulation.get_log_mut(OWNER).unwrap()).unwrap();
        assert!(log.get_node().is_some(), "the checkpoint has {:?}", log.damage);
        // A torn start adds bytes even after a torn frame, which then counts as corrupt.
        assert!(restart_disk == DiskState::Torn || !matches!(log.damage, Damage::Corrupt { .. }), "{:?}", log.damage);
    }
    simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Healthy))?;
    simulation.run_until_converged().map(drop)
}

#[test]
fn verdicts_reach_every_node_whatever_the_disk_does() -> TestResult {
    // With small pages, faults interrupt a checkpoint between its writes.
    let cases =
        [1 << 20, 200].map(|max_page_bytes| [DiskState::Current, DiskState::Torn].map(|disk| (max_page_bytes, disk)));
    cases.into_iter().flatten().try_for_each(|(max_page_bytes, disk)| {
        let configure = |options: &mut zroute_sim::FleetOptions| options.page_limits.max_page_bytes = max_page_bytes;
        run_configured_scenario(&[("nrt", 3), ("icn", 2)], 50, configure, |simulation| {
            change_results_during_disk_faults(simulation, disk)
        })
    })
}
