//! The open-loop schedule of one owner's writes.

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand_distr::{Distribution, Exp1};
use zroute_fleet::Disk;

use super::dataset::{Dataset, mix_bits};
use crate::plan::Experiment;
use crate::plan::phase::Kind;
use crate::time::{MILLISECOND, Micros, SECOND};

/// The exponent of the Zipf distribution of changes over owners: a tenth of them make about three quarters.
const OWNER_SKEW: f64 = 1.1;
const PROBE_INTERVAL: Micros = 200 * MILLISECOND;
const MALFORMED_RATE: f64 = 100.0;
/// A write that has reached no peer cannot survive the loss of its disk, so writes stop this long before one.
const DISK_LOSS_MARGIN: Micros = 2 * SECOND;
/// The time after a scheduled start by which the previous process is gone.
const RESTART_MARGIN: Micros = 200 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Changes one random row.
    Change,
    /// Changes this probe row.
    Probe(u32),
    /// Writes this many of the owner's extra rows in one transaction, then stops another row.
    BulkOwner(u32),
    /// Writes the owner's share of this many rows in one transaction.
    BulkSpread(u32),
    /// Changes this many rows in one transaction.
    Burst(u32),
    /// Changes `row_count` rows per transaction on each connection, without a pause, until `end`.
    Flood {
        row_count: u32,
        connection_count: u32,
        end: Micros,
    },
    /// Writes all rows again, unchanged.
    Repeat,
    Malformed,
    /// Compares the restarted owner's rows with its acknowledged writes.
    Audit,
}

/// Returns the actions of `owner` in the phase with index `phase_index`, sorted by time.
pub(crate) fn generate_actions(
    experiment: &Experiment,
    dataset: &Dataset,
    phase_index: usize,
    owner: usize,
) -> Vec<(Micros, Action)> {
    let schedule = &experiment.schedule;
    let entry = &schedule.phases[phase_index];
    let (active, node_count) = (entry.active.clone(), experiment.placements.len() as f64);
    let seed = mix_bits(experiment.plan.scenario.seed) ^ (phase_index << 32 | owner) as u64;
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut actions = Vec::new();
    let mut add_poisson = |action, rate: f64, start: Micros, end: Micros| {
        let mut time = start as f64;
        loop {
            time += SECOND as f64 * Distribution::<f64>::sample(&Exp1, &mut random) / rate;
            if time >= end as f64 {
                break;
            }
            actions.push((time as Micros, action));
        }
    };

    let get_weight = |rank: usize| (rank as f64 + 1.0).powf(-OWNER_SKEW);
    let rank = schedule.owners_by_rate.iter().position(|&node| node == owner).expect("every node has a rank");
    let share = get_weight(rank) / (0..schedule.owners_by_rate.len()).map(get_weight).sum::<f64>();
    let load_end = if entry.phase.quiet { active.end } else { entry.end };
    add_poisson(Action::Change, f64::from(entry.change_rate) * share, entry.start, load_end);
    match entry.phase.kind {
        Kind::Burst => {
            let rate = f64::from(entry.phase.peak_rate) / f64::from(entry.row_count) / node_count;
            add_poisson(Action::Burst(entry.row_count), rate, active.start, active.end);
        }
        Kind::Overload => {
            let added_rate = entry.phase.peak_rate.saturating_sub(entry.change_rate);
            add_poisson(Action::Change, f64::from(added_rate) * share, active.start, active.end);
        }
        Kind::Malformed => add_poisson(Action::Malformed, MALFORMED_RATE / node_count, active.start, active.end),
        Kind::BulkOwner if owner == schedule.get_bulk_owner() => {
            actions.push((active.start, Action::BulkOwner(entry.row_count)));
        }
        Kind::BulkSpread => actions.push((active.start, Action::BulkSpread(entry.row_count))),
        Kind::Flood if owner == schedule.get_flood_owner() => {
            actions.retain(|(time, _)| !active.contains(time));
            let (row_count, connection_count) = (entry.row_count, entry.phase.connection_count);
            actions.push((active.start, Action::Flood { row_count, connection_count, end: active.end }));
        }
        Kind::Repeat => {
            let interval = Micros::from(entry.phase.interval_ms) * MILLISECOND;
            let first = active.start + (mix_bits(seed) % interval as u64) as Micros;
            actions.extend((first..active.end).step_by(interval as usize).map(|time| (time, Action::Repeat)));
        }
        _ => {}
    }
    for row in dataset.get_probe_rows().filter(|&row| entry.change_rate > 0 && dataset.get_owner(row) == owner) {
        let times = (entry.start..load_end).step_by(PROBE_INTERVAL as usize);
        actions.extend(times.map(|time| (time, Action::Probe(row))));
    }

    for fault in schedule.faults.iter().filter(|fault| fault.ends_process() && fault.contains(owner)) {
        let start = fault.time.start - if fault.disk == Disk::Current { 0 } else { DISK_LOSS_MARGIN };
        let end = fault.time.end + RESTART_MARGIN;
        actions.retain(|&(time, action)| action == Action::Audit || !(start..=end).contains(&time));
        if fault.phase == phase_index {
            actions.push((end, Action::Audit));
        }
    }
    actions.sort_by_key(|&(time, _)| time);
    actions
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_are_seeded_skewed_and_at_the_planned_rate() {
        let experiment = Experiment::create_for_test(&["steady:duration=99"]);
        let dataset = Dataset::generate(&experiment);
        let generate = |owner| generate_actions(&experiment, &dataset, 0, owner);
        let count_changes = |&owner: &usize| generate(owner).iter().filter(|entry| entry.1 == Action::Change).count();
        let counts: Vec<_> = experiment.schedule.owners_by_rate.iter().map(count_changes).collect();
        assert!((19_400..20_600).contains(&counts.iter().sum::<usize>()), "{counts:?}");
        assert!(counts[0] > 10 * counts[11], "{counts:?}");
        assert_eq!(generate(3), generate(3));
    }

    #[test]
    fn a_killed_owner_is_audited_before_its_next_write() {
        let experiment = Experiment::create_for_test(&["kill"]);
        let fault = &experiment.schedule.faults[0];
        let actions = generate_actions(&experiment, &Dataset::generate(&experiment), 0, fault.nodes[0]);
        assert_eq!(actions.iter().find(|(time, _)| *time >= fault.time.start).unwrap().1, Action::Audit);
    }
}
