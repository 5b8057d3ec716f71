//! The report as text.

use comfy_table::{CellAlignment, Table, presets};

use crate::Report;
use crate::analysis::faults::{FaultFigures, OutageFigures};
use crate::analysis::overload::{NORMAL_FLOOR_RATIO, OverloadFigures};
use crate::analysis::promises::Verdict;
use crate::analysis::propagation::Propagation;
use crate::analysis::windows::WindowFigures;
use crate::history::WriteClass;

impl Report {
    /// Returns the report as tables for a terminal.
    pub fn format_text(&self) -> String {
        let sections = [
            self.format_summary(),
            self.format_propagation(),
            self.format_completions(),
            self.format_lookups(),
            self.format_slow_sections(),
            self.format_longest_stalls(),
            self.format_cost(),
            self.format_load(),
            self.faults.iter().map(format_fault).collect(),
            self.overloads.iter().map(format_overload).collect(),
            self.format_checks(),
        ];
        sections.into_iter().filter(|section| !section.is_empty()).collect::<Vec<_>>().join("\n")
    }

    fn format_summary(&self) -> String {
        let scenario = &self.scenario;
        let mut text = format!(
            "{} nodes in {} regions, {} rows, {} changes/s, {} lookups/s per node, seed {}\n\
             Hosts: {} ({})\n\
             Cold start {:.2} s; rows loaded after {:.1} s; digests equal {:.2} s after the last phase\n\
             Traces sample 1 change in {}; {} probes saw a version {:.1} ms (p50) and {:.1} ms (p99) after its trace\n",
            scenario.node_count,
            self.region_count,
            scenario.row_count,
            scenario.change_rate,
            scenario.lookup_rate,
            scenario.seed,
            self.host_count,
            self.hardware.iter().cloned().collect::<Vec<_>>().join("; "),
            self.cold_start_seconds,
            self.loaded_seconds,
            self.settled_seconds,
            self.sampling_stride,
            self.probe_count,
            self.probe_delay.p50_us / 1000.0,
            self.probe_delay.p99_us / 1000.0,
        );
        if let Some(clocks) = &self.clocks {
            text += &format!(
                "Clocks: offsets up to {:.1} ms, corrected to within {:.2} ms per host (residual p99 {:.2} ms); \
                 real one-way delay {:.2} ms (median), {:.2} ms (maximum)\n",
                clocks.max_offset_ms,
                clocks.error_bound_ms,
                clocks.residual_p99_ms,
                clocks.one_way_median_ms,
                clocks.one_way_max_ms,
            );
        }
        text
    }

    fn format_propagation(&self) -> String {
        let groups = self.windows.iter().flat_map(|window| window.propagation.iter().map(move |group| (window, group)));
        let rows = groups.map(|(window, group)| {
            vec![
                format_group_label(window, group),
                group.sample_count.to_string(),
                format!("{:.1}", group.p50_ms),
                format!("{:.1}", group.p99_ms),
                format!("{:.1}", group.floor_ms),
                format!("{:.2}", group.p99_ms / group.floor_ms),
                format!("{:.1}", group.p99_from_schedule_ms),
                format!("{:.1}", group.max_ms),
                format!("{} {:.1}", group.worst_region, group.worst_region_p99_ms),
                group.missing_count.to_string(),
            ]
        });
        format_table(
            "Propagation to 99% of nodes (ms)|changes|p50|p99|floor|ratio|p99 from schedule|max, any node|worst region|missing",
            rows,
        )
    }

    fn format_lookups(&self) -> String {
        let header = "Lookups (µs)|count|p50|p99.99|max|over 5 ms|service p50|service p99.99|service max";
        self.format_windows(header, |WindowFigures { lookups, .. }| {
            vec![
                lookups.count.to_string(),
                format!("{:.0}", lookups.from_schedule.p50_us),
                format!("{:.0}", lookups.from_schedule.p9999_us),
                format!("{:.0}", lookups.from_schedule.max_us),
                (lookups.over_5ms_count + lookups.skipped_count).to_string(),
                format!("{:.3}", lookups.service_time.p50_us),
                format!("{:.1}", lookups.service_time.p9999_us),
                format!("{:.0}", lookups.service_time.max_us),
            ]
        })
    }

    fn format_cost(&self) -> String {
        let header = "Cost per node|CPU %|busiest|emulator %|RSS MiB|RSS max|cross-region B/change|cross-region Mbit/s";
        self.format_windows(header, |window @ WindowFigures { cost, .. }| {
            let seconds = (window.end_seconds - window.start_seconds) as f64;
            vec![
                format!("{:.2}", cost.cpu_mean_percent),
                format!("{} {:.1}", cost.busiest_node, cost.cpu_max_percent),
                format!("{:.2}", cost.emulator_mean_percent),
                format!("{:.1}", cost.resident_mean_mib),
                format!("{:.1}", cost.resident_max_mib),
                cost.cross_region_bytes_per_change.map_or("-".to_owned(), |bytes| format!("{bytes:.0}")),
                format!("{:.1}", cost.cross_region_bytes as f64 * 8e-6 / seconds),
            ]
        })
    }

    fn format_load(&self) -> String {
        let header = "Host and generator|changes/s|refused/s|retries|write p99 ms|write lateness p99 ms|lookup lateness p99 ms|busy %|steal %|lab cores|UDP drops|emulator late %";
        self.format_windows(header, |WindowFigures { load, .. }| {
            vec![
                format!("{:.0}", load.changes_per_second),
                format!("{:.0}", load.refused_changes_per_second),
                load.retry_count.to_string(),
                format!("{:.1}", load.write_time.p99_us / 1000.0),
                format!("{:.1}", load.write_lateness.p99_us / 1000.0),
                format!("{:.2}", load.lookup_lateness.p99_us / 1000.0),
                format!("{:.0}", load.host_busy_percent),
                format!("{:.1}", load.host_steal_percent),
                format!("{:.1}", load.lab_cores),
                load.udp_drop_count.to_string(),
                format!("{:.2}", load.emulator_late_percent),
            ]
        })
    }

    fn format_windows(&self, header: &str, format_cells: impl Fn(&WindowFigures) -> Vec<String>) -> String {
        format_table(
            header,
            self.windows.iter().map(|window| [vec![window.label.clone()], format_cells(window)].concat()),
        )
    }

    fn format_checks(&self) -> String {
        let mut text = String::new();
        for check in &self.checks {
            let verdict = match check.verdict {
                Verdict::Passed => "passed".to_owned(),
                Verdict::Failed => format!("FAILED ({})", check.violations.count),
                Verdict::Inconclusive => "inconclusive".to_owned(),
                Verdict::NotExercised => "not exercised".to_owned(),
            };
            text += &format!("{:<25}{verdict:<18}{}\n", check.name, check.evidence);
            for line in check.violations.examples.iter().flat_map(|example| example.lines()) {
                text += &format!("    {}\n", line.replace(char::is_control, " "));
            }
        }
        text
    }
}

pub(super) fn format_group_label(window: &WindowFigures, group: &Propagation) -> String {
    let suffix = match group.class {
        WriteClass::Ordinary => "",
        WriteClass::Bulk => " (the bulk change)",
        WriteClass::StopAfterBulk => " (the next stop)",
        WriteClass::Burst => " (the burst)",
        WriteClass::SameSide => " (same side)",
        WriteClass::Stop => " (stops)",
        WriteClass::Flood => " (the flood)",
    };
    format!("{}{suffix}", window.label)
}

/// Formats `rows` under the column names in `header`, which `|` separates.
pub(super) fn format_table(header: &str, rows: impl Iterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header.split('|')).add_rows(rows);
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((0, 2)).set_cell_alignment(if index == 0 {
            CellAlignment::Left
        } else {
            CellAlignment::Right
        });
    }
    table.trim_fmt() + "\n"
}

fn format_fault(phase: &FaultFigures) -> String {
    let mut text = format!("{}: {} route flaps, {} stale tables\n", phase.label, phase.flap_count, phase.stale_count);
    text.extend(phase.outages.iter().map(format_outage));
    if let (Some(median), Some(max)) = (phase.ready_p50_seconds, phase.ready_max_seconds) {
        text += &format!(
            "    {} restarts: ready after {median:.2} s (median), {max:.2} s (maximum)\n",
            phase.restart_count
        );
    }
    text
}

fn format_overload(phase: &OverloadFigures) -> String {
    let mut text = format!("{}: {} route flaps, {} stale tables\n", phase.label, phase.flap_count, phase.stale_count);
    text.extend(phase.slowest_stop_ms.map(|time| format!("    every stop on 99% of nodes within {time:.1} ms\n")));
    text.extend(
        phase.drained_seconds.map(|time| format!("    all its changes everywhere {time:.2} s after the end\n")),
    );
    let describe_recovery =
        |time| format!("    p99 within {NORMAL_FLOOR_RATIO} times the floor {time:.0} s after the end\n");
    text.extend(phase.normal_seconds.map(describe_recovery));
    text
}

fn format_outage(outage: &OutageFigures) -> String {
    let mut text = format!(
        "    {} nodes {}: unroutable everywhere after {:.2} s; routable everywhere {:.2} s after the end\n",
        outage.node_count,
        if outage.is_cut { "cut off" } else { "killed" },
        outage.unroutable_seconds,
        outage.routable_seconds,
    );
    if let Some(heal) = &outage.heal {
        let times = [("all changes everywhere", heal.caught_up_seconds), ("identical digests", heal.identical_seconds)];
        for (name, seconds) in times {
            text.extend(seconds.map(|seconds| format!("    {name} {seconds:.2} s after the heal\n")));
        }
        let [inbound, inbound_differing, outbound, outbound_differing] =
            [heal.inbound_bytes, heal.inbound_differing_bytes, heal.outbound_bytes, heal.outbound_differing_bytes]
                .map(|bytes| bytes as f64 / 1e6);
        text += &format!(
            "    {inbound:.2} MB in for {inbound_differing:.2} MB of differing rows; {outbound:.2} MB out for \
             {outbound_differing:.2} MB; peak egress {:.0} Mbit/s\n",
            heal.peak_egress_megabits,
        );
    }
    text
}
