//! The tables that show whether the route table or the host caused slow lookups.

use std::cmp::Reverse;
use std::time::Duration;

use super::text::format_table;
use crate::Report;
use crate::sections::{SectionStatistics, Stall};

/// For each kind of section. The JSON report has more.
const LISTED_STALL_COUNT: usize = 8;

impl Report {
    pub(super) fn format_slow_sections(&self) -> String {
        let (mut all_calls, mut all_controls) = (SectionStatistics::default(), SectionStatistics::default());
        let mut rows = Vec::new();
        for window in &self.windows {
            rows.push(format_comparison(&window.label, &window.lookups.calls, &window.lookups.control));
            all_calls.merge(&window.lookups.calls);
            all_controls.merge(&window.lookups.control);
        }
        rows.push(format_comparison("all", &all_calls, &all_controls));
        format_table(
            "Lookups / control|mean ns|over 5 ms|stalled|expected from control|blocked|with fault or retry|all page faults|all retries",
            rows.into_iter(),
        )
    }

    pub(super) fn format_longest_stalls(&self) -> String {
        let mut rows = Vec::new();
        for (kind, is_control) in [("lookup", false), ("control", true)] {
            let mut stalls = Vec::new();
            for window in &self.windows {
                let sections = if is_control { &window.lookups.control } else { &window.lookups.calls };
                stalls.extend(sections.stalls.iter().map(|stall| (&window.label, stall)));
            }
            stalls.sort_by_key(|(_, stall)| Reverse(stall.duration));
            rows.extend(stalls.iter().take(LISTED_STALL_COUNT).map(|(label, stall)| format_stall(label, kind, stall)));
        }
        if rows.is_empty() {
            return String::new();
        }
        let header =
            "Longest stalls|section|ms|running ms|waiting ms|page faults|retries|voluntary switches|involuntary";
        format_table(header, rows.into_iter())
    }
}

fn format_comparison(label: &str, calls: &SectionStatistics, control: &SectionStatistics) -> Vec<String> {
    let format_pair =
        |get_value: fn(&SectionStatistics) -> u64| format!("{} / {}", get_value(calls), get_value(control));
    let exposure_ratio = calls.exposure.div_duration_f64(control.exposure.max(Duration::from_nanos(1)));
    vec![
        label.to_owned(),
        format_pair(|sections| sections.exposure.as_nanos() as u64 / sections.count.max(1)),
        format_pair(|sections| sections.slow_count),
        format_pair(|sections| sections.stalled_count),
        format!("{:.1}", control.stalled_count as f64 * exposure_ratio),
        format_pair(|sections| sections.blocked_count),
        format_pair(|sections| sections.fault_or_retry_count),
        format_pair(|sections| sections.page_fault_count),
        calls.retry_count.to_string(),
    ]
}

fn format_stall(label: &str, kind: &str, Stall { duration, batch }: &Stall) -> Vec<String> {
    let times =
        [duration, &batch.running_time, &batch.waiting_time].map(|time| format!("{:.1}", time.as_secs_f64() * 1e3));
    let counts =
        [batch.page_fault_count, batch.retry_count, batch.voluntary_switch_count, batch.involuntary_switch_count];
    [label.to_owned(), kind.to_owned()].into_iter().chain(times).chain(counts.map(|count| count.to_string())).collect()
}
