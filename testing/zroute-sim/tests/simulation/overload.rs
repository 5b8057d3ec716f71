//! Twice the sustainable load may delay ordinary changes, and nothing else.

use std::time::Duration;

use clap::Parser;
use zroute_sim::scale::{OverloadOptions, OverloadReport, measure_overload};

/// The seconds of the report in which the load is raised.
const OVERLOAD: std::ops::Range<usize> = 2..12;
/// The fleets below cannot carry this rate.
const RATE: u64 = 10_000;

fn run_command(arguments: &str) -> OverloadReport {
    let options = OverloadOptions::parse_from(["overload"].into_iter().chain(arguments.split_whitespace()));
    measure_overload(&options, |line| println!("{line}")).unwrap()
}

fn run_overload(rate: u64, limits: &str) -> OverloadReport {
    run_command(&format!(
        "--regions iad,fra --region-nodes 12 --rate {rate} --seconds 10 --recovery-seconds 6 {limits}"
    ))
}

fn assert_only_ordinary_changes_wait(report: &OverloadReport) {
    let late_second_count = report.tails[OVERLOAD].iter().filter(|tail| **tail > Duration::from_secs(2)).count();
    assert!(late_second_count >= OVERLOAD.len() / 2, "the fleet is not overloaded: {report:?}");
    assert_stops_and_recovery_are_prompt(report);
}

fn assert_stops_and_recovery_are_prompt(report: &OverloadReport) {
    assert_eq!((report.flap_count, report.stale_count, report.overdue_stop_count), (0, 0, 0));
    assert!(report.max_stop_delay < Duration::from_secs(2), "{report:?}");
    assert!(report.throughputs[OVERLOAD].iter().all(|change_count| *change_count > RATE / 2), "{report:?}");
    assert!(report.tails[OVERLOAD.end + 5] < 2 * report.tails[0], "{report:?}");
}

#[test]
fn overloaded_links_delay_only_ordinary_changes() {
    assert_only_ordinary_changes_wait(&run_overload(RATE, "--nodes-per-link 4 --link-megabits 24"));
}

#[test]
fn links_at_their_capacity_delay_no_stop() {
    assert_stops_and_recovery_are_prompt(&run_overload(RATE, "--nodes-per-link 4 --link-megabits 28"));
}

#[test]
fn overloaded_processors_delay_only_ordinary_changes() {
    assert_only_ordinary_changes_wait(&run_overload(RATE, "--core-share 0.03"));
}

#[test]
fn overloaded_processors_with_small_socket_buffers_delay_only_ordinary_changes() {
    assert_only_ordinary_changes_wait(&run_overload(RATE, "--core-share 0.03 --socket-buffer-kib 416"));
}

/// The stops alone exceed the processors, and a full socket buffer would take over 9 s to process.
#[test]
fn load_far_beyond_the_processors_unroutes_no_healthy_server() {
    assert_eq!(run_overload(2 * RATE, "--core-share 0.0125").flap_count, 0);
}

/// The parents shed most changes, and each of their steps takes over 200 ms (K862).
#[test]
fn sync_delivers_shed_changes_during_an_overload() {
    for seed in 0..3 {
        let report = run_command(&format!(
            "--regions iad --region-nodes 10 --core-share 0.025 --max-stall-ms 100 --rate 20000 --seconds 8 \
            --recovery-seconds 4 --seed {seed}"
        ));
        let mean_tail = report.tails[OVERLOAD.start..][..8].iter().sum::<Duration>() / 8;
        assert!(mean_tail > Duration::from_secs(1), "the fleet is not overloaded: {report:?}");
        assert!(mean_tail < Duration::from_secs(5), "{report:?}");
    }
}

/// The stops alone exceed a parent's link, whose queue of 100 ms drops packets before its delay is severe.
#[test]
fn stops_beyond_the_link_capacity_cause_no_congestion_collapse() {
    let report = run_overload(2 * RATE, "--link-megabits 10");
    assert!(report.max_stop_delay > Duration::from_secs(2), "the stops do not exceed the capacity: {report:?}");
    assert_eq!((report.flap_count, report.stale_count), (0, 0));
    assert!(report.overdue_stop_count > 0, "no node has noticed the missing stops: {report:?}");
    // Without rate control of the stops, the links drop over 1,000,000 packets, most of them retransmissions.
    assert!(report.link_drop_count < 200_000, "{report:?}");
}

/// A parent's link cannot carry the stops that its children need.
#[test]
#[should_panic(expected = "the slowest stop took")]
fn stops_beyond_the_link_capacity_arrive_in_two_seconds() {
    let arguments =
        "overload --regions iad --region-nodes 8 --rate 20000 --seconds 3 --recovery-seconds 0 --link-megabits 6";
    let options = OverloadOptions::parse_from(arguments.split_whitespace());
    let delay = measure_overload(&options, |line| println!("{line}")).unwrap().max_stop_delay;
    assert!(delay < Duration::from_secs(2), "the slowest stop took {delay:?}");
}

/// The changes beyond the processors' capacity take about 7 s of the CPU time that the normal load leaves (K862).
#[test]
#[should_panic(expected = "the backlog has not drained")]
fn backlog_of_3000_overloaded_servers_drains_in_twelve_seconds() {
    for seed in 0..8 {
        let arguments = format!(
            "overload --regions iad,fra --region-nodes 12 --emulated-nodes 3000 --core-share 0.02 --rate {RATE} \
            --seconds 8 --recovery-seconds 13 --seed {seed}"
        );
        let options = OverloadOptions::parse_from(arguments.split_whitespace());
        let last_tail = measure_overload(&options, |line| println!("{line}")).map(|report| report.tails[22]);
        let has_drained = last_tail.as_ref().is_ok_and(|tail| *tail < Duration::from_secs(2));
        assert!(has_drained, "the backlog has not drained with seed {seed}: {last_tail:?}");
    }
}

#[test]
fn change_that_all_owners_share_is_not_left_to_fetches() {
    let arguments = "overload --regions iad,fra,syd --region-nodes 8 --rate 2000 --seconds 2 --recovery-seconds 0 \
        --burst-rows 100000 --core-share 0.3";
    let options = OverloadOptions::parse_from(arguments.split_whitespace());
    let report = measure_overload(&options, |line| println!("{line}")).unwrap();
    assert!(report.tails.iter().all(|tail| *tail < Duration::from_secs(2)), "{report:?}");
    assert_eq!(report.socket_drop_count, 0);
}

/// A stall looks like a standing queue, which a lower rate cannot drain. Shedding for it gave a p99 of over 3 s.
#[test]
fn scheduling_delays_at_the_normal_load_shed_nothing() {
    let report = run_overload(2000, "--max-stall-ms 200");
    assert!(report.tails[1] > Duration::from_millis(300), "the nodes do not stall: {report:?}");
    assert!(report.tails.iter().all(|tail| *tail < Duration::from_millis(800)), "{report:?}");
}

/// The hubs read 256 packets in each step, which is less than arrives, and their links keep working.
#[test]
fn starved_hubs_delay_no_change_between_other_servers() {
    for fleet in [
        "--regions iad,fra,syd --region-nodes 4 --rate 2000",
        "--regions iad,fra --region-nodes 14 --rate 4000",
        "--regions iad --region-nodes 10 --rate 4000 --stalled-hubs 1",
        "--regions iad --region-nodes 4 --rate 8000",
    ] {
        let report = run_command(&format!("{fleet} --seconds 4 --recovery-seconds 0 --hub-stall-ms 600"));
        assert!(report.tails.iter().all(|tail| *tail < Duration::from_millis(500)), "{report:?}");
        assert!(report.max_stop_delay < Duration::from_millis(500) && report.flap_count == 0, "{report:?}");
    }
}

/// In 1.2 s more packets arrive than the 256 of a step, so heartbeats would age in the hubs' sockets.
#[test]
fn starved_hubs_stop_their_input_and_count_no_server_as_dead() {
    let report = run_command(
        "--regions iad,fra,syd --region-nodes 4 --rate 2000 --seconds 14 --recovery-seconds 0 --hub-stall-ms 1200",
    );
    assert_eq!(report.flap_count, 0, "{report:?}");
}

/// Each server's share of a link is 10 Mbit/s, as where 38 agents of the testbed shared one tunnel (K102).
#[test]
#[should_panic(expected = "100,000 rows took")]
fn change_of_100000_rows_crosses_shared_links_in_two_seconds() {
    let report = run_command(
        "--regions iad,fra --region-nodes 8 --nodes-per-link 4 --link-megabits 40 --rate 2000 --seconds 1 \
        --recovery-seconds 0 --burst-rows 100000",
    );
    let delay = report.tails[OVERLOAD.start];
    assert!(delay < Duration::from_secs(2), "100,000 rows took {delay:?}");
}
