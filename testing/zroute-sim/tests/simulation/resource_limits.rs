//! The limits on CPU, socket buffers and bandwidth.

use std::time::Duration;

use clap::Parser;
use zroute_sim::scale::{OverloadOptions, OverloadReport, measure_overload};

/// Offers eight nodes 10,000 changes/s for two seconds. Returns the report and the p99 of the last of those seconds.
fn run_overload(limits: &str) -> (OverloadReport, Duration) {
    let arguments =
        format!("overload --regions iad,fra --region-nodes 4 --rate 10000 --seconds 2 --recovery-seconds 1 {limits}");
    let report =
        measure_overload(&OverloadOptions::parse_from(arguments.split_whitespace()), |line| println!("{line}"))
            .unwrap();
    let tail = report.tails[3];
    (report, tail)
}

#[test]
fn ample_resources_drop_and_delay_nothing() {
    let (report, tail) = run_overload("");
    assert_eq!((report.link_drop_count, report.socket_drop_count, report.flap_count, report.stale_count), (0, 0, 0, 0));
    assert_eq!(report.overdue_stop_count, 0);
    assert!(tail < Duration::from_millis(100), "{tail:?}");
}

#[test]
fn a_slow_processor_delays_changes_and_fills_the_socket_buffer() {
    let (report, tail) = run_overload("--core-share 0.015 --socket-buffer-kib 128");
    assert!(report.socket_drop_count > 0 && report.link_drop_count == 0, "{report:?}");
    assert!(tail > Duration::from_millis(300), "{tail:?}");
}

#[test]
fn a_slow_link_delays_changes_and_drops_datagrams() {
    let (report, tail) = run_overload("--link-megabits 8");
    assert!(report.link_drop_count > 0 && report.socket_drop_count == 0, "{report:?}");
    assert!(tail > Duration::from_millis(300), "{tail:?}");
}
