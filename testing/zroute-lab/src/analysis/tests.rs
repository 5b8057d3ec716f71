//! Plants a violation of each promise in a faultless history. `run::answers` does the same for single answers.

use std::sync::Arc;

use super::*;
use crate::activity::{ActivitySample, HostTimes, ThreadTimes};
use crate::arrivals::Arrivals;
use crate::history::{
    Clearance, ClockSample, DigestRecord, FaultObservation, ProcessRecord, TableAudit, WriteClass, WriteRecord,
};
use crate::plan::Plan;
use crate::run::answers::AnswerChecker;
use crate::time::MILLISECOND;
use crate::workload::dataset::Dataset;
use crate::workload::model::{OwnerModel, TableAuditor, build_route};

/// Steady load from 1 s to 31 s, a death from 32 s to 48 s, and a cut from 59 s to 89 s.
const PHASES: [&str; 3] = ["steady", "kill", "cut:nodes=0"];
/// Writes by node 0 as version and commit time: one in the steady phase, one during the cut.
const WRITES: [(u64, Micros); 2] = [(1, 5 * SECOND), (2, 70 * SECOND)];

/// Builds the history of `host`, whose clock is `clock_offset` ahead, from `get_arrival(version, node)`.
fn build_host_history(
    experiment: &Experiment,
    host: usize,
    clock_offset: Micros,
    get_arrival: impl Fn(u64, usize) -> Option<Micros>,
) -> History {
    let mut history = History::create(experiment, host);
    let nodes = experiment.list_host_nodes(host);
    let mut arrivals = Arrivals::new(12, nodes.len());
    for (version, time) in WRITES {
        for (offset, &node) in nodes.iter().enumerate() {
            if let Some(arrival) = get_arrival(version, node) {
                arrivals.record(0, version..=version, offset, arrival + clock_offset);
            }
        }
        history.writes.records.extend(nodes.contains(&0).then_some(WriteRecord {
            owner: 0,
            class: WriteClass::Ordinary,
            is_stop: false,
            first_version: version,
            last_version: version,
            scheduled: time + clock_offset - 2 * MILLISECOND,
            acknowledged: time + clock_offset + MILLISECOND,
        }));
    }
    history.arrivals = arrivals.encode_segments();
    let routable = Clearance { time: Some(38 * SECOND), is_pending: false };
    history.routability.faults = vec![FaultObservation { routable, ..Default::default() }];
    let build_digest = |&node| DigestRecord { phase: None, node, digest: Some("ab".into()), since: 109 * SECOND };
    history.digests = nodes.iter().map(build_digest).collect();
    history.audits = vec![TableAudit { row_count: 1, ..Default::default() }];
    history.lookups.windows[0].latency.record(500);
    if host > 0 {
        let sample = ClockSample { peer: 0, time: 0, offset: -clock_offset, round_trip: 400, mean_round_trip: 600 };
        history.clock_samples.push(sample);
    }
    history
}

fn get_timely_arrival(version: u64, node: usize) -> Option<Micros> {
    let crosses_cut = version == 2 && node >= 6;
    Some(if crosses_cut { 92 * SECOND } else { WRITES[version as usize - 1].1 + node as Micros * 10 * MILLISECOND })
}

fn build_history(get_arrival: impl Fn(u64, usize) -> Option<Micros>) -> History {
    build_host_history(&Experiment::create_for_test(&PHASES), 0, 0, get_arrival)
}

fn list_failures(plant: impl FnOnce(&mut History, &Arc<Dataset>)) -> Vec<&'static str> {
    let mut history = build_history(get_timely_arrival);
    plant(&mut history, &Dataset::generate(&Experiment::create_for_test(&PHASES)).into());
    Report::build(vec![history]).unwrap().list_failed_checks()
}

fn list_failures_with_arrival(version: u64, arrival: Option<Micros>) -> Vec<&'static str> {
    let get_arrival =
        |other, node| if (other, node) == (version, 11) { arrival } else { get_timely_arrival(other, node) };
    list_failures(|history, _| *history = build_history(get_arrival))
}

#[test]
fn a_faultless_history_passes_with_the_expected_figures() {
    let report = Report::build(vec![build_history(get_timely_arrival)]).unwrap();
    assert_eq!(report.list_failed_checks(), [""; 0]);
    let steady = &report.windows[0].propagation[0];
    assert_eq!((steady.p99_ms, steady.p99_from_schedule_ms, steady.floor_ms), (110.0, 112.0, 119.05));
    assert_eq!(steady.worst_region, "syd");
    assert_eq!(report.windows[3].propagation[0].max_ms, 50.0, "nodes across the cut do not count");
    assert_eq!(report.faults[0].outages[0].unroutable_seconds, 6.0);
    assert_eq!(report.faults[1].outages[0].heal.as_ref().unwrap().caught_up_seconds, Some(3.0));
}

#[test]
fn merging_corrects_clock_offsets_and_needs_every_host() {
    let scenario = Experiment::create_for_test(&PHASES).plan.scenario;
    let hosts = vec!["a".parse().unwrap(), "b".parse().unwrap()];
    let experiment = Plan::create_distributed(scenario, hosts, 10_000).expand().unwrap();
    let histories = [(0, 0), (1, -40 * MILLISECOND)]
        .map(|(host, offset)| build_host_history(&experiment, host, offset, get_timely_arrival));
    let report = Report::build(histories.to_vec()).unwrap();
    assert_eq!(report.windows[0].propagation[0].p99_ms, 110.0);
    assert_eq!(report.clocks.unwrap().max_offset_ms, 40.0);
    assert!(Report::build(histories[..1].to_vec()).unwrap_err().to_string().contains("[1]"));

    let mut partial_histories = histories[..1].to_vec();
    History::add_missing_hosts(&mut partial_histories).unwrap();
    let report = Report::build(partial_histories).unwrap();
    assert_eq!(report.windows[0].propagation[0].p99_ms, 50.0, "only the nodes of host 0 count");
    assert!(report.list_failed_checks().contains(&"run completed"));
    assert!(report.format_text().contains("the result file of host 1 is missing"));
}

#[test]
fn p1_fails_when_a_restarted_owner_lost_an_acknowledged_write() {
    let failures = list_failures(|history, dataset| {
        let mut auditor = TableAuditor::new(dataset, 0);
        auditor.add_row(build_route(dataset, 0, 1, 10));
        history.writes.audits.push(auditor.finish([&OwnerModel { rows: vec![(0, 2)] }]));
    });
    assert_eq!(failures, ["P1 durability"]);
}

#[test]
fn p2_fails_when_a_version_goes_backward() {
    let failures = list_failures(|history, dataset| {
        let mut checker = AnswerChecker::new(dataset.clone(), vec![1]);
        checker.check_listed_route(&build_route(dataset, 0, 2, 20));
        checker.check_listed_route(&build_route(dataset, 0, 1, 10));
        history.lookups.answers = checker.log;
    });
    assert_eq!(failures, ["P2 monotonicity"]);
}

#[test]
fn p3_fails_when_a_change_is_slow_or_never_arrives() {
    assert_eq!(list_failures_with_arrival(1, Some(7 * SECOND)), [""; 0]);
    assert_eq!(list_failures_with_arrival(1, Some(7001 * MILLISECOND)), ["P3 propagation"]);
    assert_eq!(list_failures_with_arrival(1, None), ["P3 propagation"]);
}

/// Reports a run of `phase` in which node 0 makes `writes`: the commit time, whether it is a stop, and the delay to
/// every other node.
fn build_report_of_writes(phase: &str, writes: &[(Micros, bool, Micros)]) -> Report {
    let mut history = build_host_history(&Experiment::create_for_test(&[phase]), 0, 0, |_, _| None);
    let mut arrivals = Arrivals::new(12, 12);
    history.writes.records.clear();
    for (version, &(time, is_stop, delay)) in (1..).zip(writes) {
        (0..12).for_each(|node| arrivals.record(0, version..=version, node, time + if node == 0 { 0 } else { delay }));
        let (first_version, last_version, scheduled, acknowledged) = (version, version, time, time);
        let class = WriteClass::Ordinary;
        history.writes.records.push(WriteRecord {
            owner: 0,
            class,
            is_stop,
            first_version,
            last_version,
            scheduled,
            acknowledged,
        });
    }
    history.arrivals = arrivals.encode_segments();
    history.routability.faults.clear();
    Report::build(vec![history]).unwrap()
}

#[test]
fn p3_judges_the_running_nodes_during_node_faults() {
    for kind in ["pause", "kill", "starve", "stall-disk", "node-loss", "restart", "rolling-restart"] {
        let phase = format!("{kind}:region=fra,nodes=1");
        let list_failures = |delay| build_report_of_writes(&phase, &[(2 * SECOND, false, delay)]).list_failed_checks();
        assert_eq!(list_failures(1900 * MILLISECOND), [""; 0], "{kind}");
        assert_eq!(list_failures(2300 * MILLISECOND), ["P3 propagation"], "{kind}");
    }
}

#[test]
fn a_node_that_is_killed_without_a_change_counts_until_the_kill() {
    for (killed, expected) in [(6500 * MILLISECOND, &[][..]), (7100 * MILLISECOND, &["P3 propagation"])] {
        let failures = list_failures(|history, _| {
            *history =
                build_history(|version, node| get_timely_arrival(version, node).filter(|_| (version, node) != (1, 11)));
            history.processes.push(ProcessRecord {
                fault: 1,
                node: 11,
                killed,
                started: killed,
                ready: Some(killed + SECOND),
            });
        });
        assert_eq!(failures, expected);
    }
}

#[test]
fn an_overload_may_delay_changes_but_not_stops_and_its_recovery_is_timed() {
    let (fast, slow) = (100 * MILLISECOND, 4 * SECOND);
    let writes = [(5, true, fast), (10, false, slow), (11, false, fast), (13, false, slow), (20, false, fast)];
    let mut writes = writes.map(|(second, is_stop, delay)| (second * SECOND, is_stop, delay));
    let report = build_report_of_writes("overload", &writes);
    assert_eq!(report.list_failed_checks(), [""; 0]);
    let figures = &report.overloads[0];
    assert_eq!((figures.slowest_stop_ms, figures.normal_seconds), (Some(100.0), Some(3.0)));
    assert_eq!(figures.drained_seconds, Some(3.0));
    assert_eq!(build_report_of_writes("overload", &writes[..4]).overloads[0].normal_seconds, Some(f64::INFINITY));
    writes[0].2 = slow;
    assert_eq!(build_report_of_writes("overload", &writes).list_failed_checks(), ["P3 propagation"]);
}

#[test]
fn a_stall_in_the_idle_phase_fails_p4_and_excuses_no_other() {
    for stalled_counts in [[0, 1], [1, 0], [1, 1], [1, 1000]] {
        let mut history =
            build_host_history(&Experiment::create_for_test(&["idle", "steady"]), 0, 0, get_timely_arrival);
        history
            .lookups
            .windows
            .iter_mut()
            .zip(stalled_counts)
            .for_each(|(window, count)| window.calls.stalled_count = count);
        assert_eq!(Report::build(vec![history]).unwrap().checks[3].verdict, Verdict::Failed, "{stalled_counts:?}");
    }
}

#[test]
fn p4_fails_on_a_stalled_call_and_does_not_pass_on_a_late_one() {
    assert_eq!(list_failures(|history, _| history.lookups.windows[1].calls.stalled_count = 1), ["P4 lookups"]);
    let mut history = build_history(get_timely_arrival);
    history.lookups.windows[0].late_count = 1;
    assert_eq!(Report::build(vec![history]).unwrap().checks[3].verdict, Verdict::Inconclusive);
}

#[test]
fn a_stalled_control_excuses_no_stalled_call() {
    let failures = list_failures(|history, _| {
        let window = &mut history.lookups.windows[1];
        (window.calls.stalled_count, window.control.stalled_count) = (1, 100);
    });
    assert_eq!(failures, ["P4 lookups"]);
}

#[test]
fn p5_fails_when_part_of_a_rejected_write_is_in_a_table() {
    let failures = list_failures(|history, dataset| {
        let mut auditor = TableAuditor::new(dataset, 0);
        let app = crate::workload::malformed::CANARY_APP.to_owned();
        auditor.add_row(zroute_client::Route { app, ..build_route(dataset, 0, 1, 10) });
        history.audits = vec![auditor.finish([])];
    });
    assert_eq!(failures, ["P1 durability", "P5 quarantine"]);
}

#[test]
fn p6_fails_when_a_node_routes_to_an_instance_that_it_saw_stop() {
    let failures = list_failures(|history, dataset| {
        let is_stopped_second = |&row: &u32| {
            [1, 2].map(|generation| dataset.get_state(row, generation))
                == [Some(zroute_client::State::Running), Some(zroute_client::State::Stopped)]
        };
        let row = dataset.ordinary_rows.clone().find(is_stopped_second).unwrap();
        let mut checker = AnswerChecker::new(dataset.clone(), vec![dataset.get_owner(row)]);
        let (address, state) = (dataset.build_address(row, 2), zroute_client::State::Stopped);
        checker.observe_row(0, crate::run::answers::ListedRow { address, state, version: 20 });
        checker.check_listed_route(&build_route(dataset, row, 1, 10));
        history.lookups.answers = checker.log;
    });
    assert_eq!(failures, ["P2 monotonicity", "P6 stops"]);
}

#[test]
fn p7_fails_when_a_dead_server_stays_routable() {
    for routable in
        [Clearance { time: Some(47_100 * MILLISECOND), is_pending: false }, Clearance { time: None, is_pending: true }]
    {
        assert_eq!(list_failures(|history, _| history.routability.faults[0].routable = routable), ["P7 dead servers"]);
    }
}

#[test]
fn p8_fails_on_a_slow_heal_and_on_different_final_tables() {
    assert_eq!(list_failures_with_arrival(2, Some(210 * SECOND)), ["P8 convergence"]);
    assert_eq!(list_failures(|history, _| history.digests[4].digest = Some("cd".into())), ["P8 convergence"]);
    assert_eq!(list_failures(|history, _| history.digests[4].digest = None), ["P8 convergence"]);
    let other = TableAudit { content_hash: 1, ..Default::default() };
    assert_eq!(list_failures(|history, _| history.audits.push(other)), ["P8 convergence"]);
}

#[test]
fn a_result_file_is_read_back_and_a_damaged_one_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("host-0.result");
    build_history(get_timely_arrival).write_file(&path).unwrap();
    let report = Report::build(vec![History::read_file(&path).unwrap()]).unwrap();
    report.write_files(directory.path()).unwrap();
    assert!(report.format_text().contains("110.0"));
    assert!(std::fs::read_to_string(directory.path().join("report.svg")).unwrap().contains("1 steady"));
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, &bytes[..bytes.len() - 9]).unwrap();
    assert!(History::read_file(&path).is_err());
}

/// Returns the size of one host's result file for 3,000 nodes, with independent delays of up to `max_delay`. They compress
/// worse than real ones.
fn measure_result_file(scenario: Scenario, host_count: usize, change_count: u64, max_delay: Micros) -> u64 {
    use rand::{RngExt, SeedableRng};

    let scenario = Scenario { node_count: 3000, row_count: 400_000, regions: Vec::new(), ..scenario };
    let experiment =
        Plan::create_distributed(scenario, vec!["a".parse().unwrap(); host_count], 10_000).expand().unwrap();
    let (mut random, node_count) = (rand::rngs::Xoshiro256PlusPlus::seed_from_u64(1), 3000usize.div_ceil(host_count));
    let mut arrivals = Arrivals::new(3000, node_count);
    for number in 0..change_count / experiment.schedule.stride {
        let (owner, time) = (random.random_range(0..3000), random.random_range(0..120 * SECOND));
        let sample = (1 << 46) + ((owner as u64) << 20) + number;
        for node in 0..node_count {
            arrivals.record(owner, sample..=sample, node, time + random.random_range(0..max_delay));
        }
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    History { arrivals: arrivals.encode_segments(), ..History::create(&experiment, 0) }
        .write_file(file.path())
        .unwrap();
    file.as_file().metadata().unwrap().len()
}

#[test]
fn one_of_fifty_result_files_of_the_reference_fleet_is_under_a_megabyte() {
    let scenario = Experiment::create_for_test(&["steady:duration=120,rate=2000"]).plan.scenario;
    let byte_count = measure_result_file(scenario, 50, 121 * 2000, 15 * MILLISECOND);
    assert!(byte_count < 800_000, "{byte_count} bytes leave under 200 kB for the rest of the history");
}

#[test]
fn one_of_eighty_result_files_is_under_650_kb_after_an_overload() {
    let scenario = Experiment::create_for_test(&["overload:duration=60,peak=50000"]).plan.scenario;
    let byte_count = measure_result_file(scenario, 80, 60 * 50_000, 20 * SECOND);
    assert!(
        byte_count < 650_000,
        "{byte_count} bytes leave too little of 800 kB for the rest of the history and the log"
    );
}

#[test]
fn a_completion_separates_the_last_node_and_its_wait_for_a_core() {
    let mut history = build_history(get_timely_arrival);
    let mut protocol_threads = vec![ThreadTimes { running: 3000, kernel: 1000, runnable: 0 }; 12];
    protocol_threads[11].runnable = 50_000;
    history.activity = vec![ActivitySample { time: 0..100 * SECOND, host: HostTimes::default(), protocol_threads }];
    let report = Report::build(vec![history]).unwrap();
    let steady = &report.completions[0];
    assert_eq!((steady.half_seconds, steady.p90_seconds, steady.last_seconds), (0.05, 0.1, 0.11));
    let round_shares = |shares: &completion::TimeShares| {
        [shares.computing, shares.kernel, shares.waiting_for_core, shares.waiting_for_input].map(f64::round)
    };
    assert_eq!(round_shares(&steady.majority), [2.0, 1.0, 0.0, 97.0]);
    assert_eq!(round_shares(&steady.tail), [2.0, 1.0, 50.0, 47.0]);
}
