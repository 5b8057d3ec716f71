//! The lookup, cost and load figures of each window.

use serde::Serialize;
use zroute_statistics::Distribution;

use super::Run;
use super::propagation::Propagation;
use crate::history::{NodeUsage, WindowUsage};
use crate::sections::SectionStatistics;
use crate::time::{SECOND, convert_to_seconds};

/// Quantiles in microseconds.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Quantiles {
    pub(crate) p50_us: f64,
    pub(crate) p99_us: f64,
    pub(crate) p9999_us: f64,
    pub(crate) max_us: f64,
}

impl Quantiles {
    pub(super) fn compute(distribution: &Distribution, units_per_microsecond: f64) -> Self {
        let [p50_us, p99_us, p9999_us, max_us] =
            [0.5, 0.99, 0.9999, 1.0].map(|quantile| distribution.get_quantile(quantile) as f64 / units_per_microsecond);
        Self { p50_us, p99_us, p9999_us, max_us }
    }
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct LookupFigures {
    pub(crate) count: u64,
    pub(crate) from_schedule: Quantiles,
    pub(crate) service_time: Quantiles,
    pub(crate) over_5ms_count: u64,
    pub(crate) calls: SectionStatistics,
    pub(crate) control: SectionStatistics,
    pub(crate) skipped_count: u64,
}

/// CPU is in percent of one core.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct CostFigures {
    /// Without the emulator's thread.
    pub(crate) cpu_mean_percent: f64,
    pub(crate) cpu_max_percent: f64,
    pub(crate) busiest_node: String,
    pub(crate) emulator_mean_percent: f64,
    /// At the end of the window.
    pub(crate) resident_mean_mib: f64,
    /// The highest of any node, sampled each second.
    pub(crate) resident_max_mib: f64,
    pub(crate) cross_region_bytes: u64,
    pub(crate) cross_region_bytes_per_change: Option<f64>,
}

/// Shows whether the hosts or the generator limited a window.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct LoadFigures {
    pub(crate) changes_per_second: f64,
    pub(crate) refused_changes_per_second: f64,
    pub(crate) retry_count: u64,
    pub(crate) write_time: Quantiles,
    pub(crate) write_lateness: Quantiles,
    pub(crate) lookup_lateness: Quantiles,
    /// The highest of any host, in percent of all its cores.
    pub(crate) host_busy_percent: f64,
    pub(crate) host_steal_percent: f64,
    /// The highest of any host, in cores.
    pub(crate) lab_cores: f64,
    /// Datagrams that the hosts dropped because a socket's buffer was full.
    pub(crate) udp_drop_count: u64,
    pub(crate) emulator_late_percent: f64,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct WindowFigures {
    pub(crate) label: String,
    pub(crate) start_seconds: i64,
    pub(crate) end_seconds: i64,
    pub(crate) propagation: Vec<Propagation>,
    pub(crate) lookups: LookupFigures,
    pub(crate) cost: CostFigures,
    pub(crate) load: LoadFigures,
}

pub(super) fn summarize_window(run: &Run, index: usize, propagation: &[Propagation]) -> WindowFigures {
    let window = &run.experiment.schedule.windows[index];
    let seconds = convert_to_seconds(window.time.end - window.time.start);
    let (writes, lookups) = (&run.writes.windows[index], &run.lookups.windows[index]);
    let logs = run.iter_recorded_histories().map(|history| &history.usage);
    let hosts: Vec<_> = logs.filter_map(|log| Some((log.windows.get(index)?, log.core_count as f64))).collect();
    let get_host_max = |get_value: fn(&WindowUsage, f64) -> f64| {
        hosts.iter().map(|&(usage, core_count)| get_value(usage, core_count) / seconds).fold(0.0, f64::max)
    };
    let get_host_sum =
        |get_value: fn(&WindowUsage) -> u64| hosts.iter().map(|(usage, _)| get_value(usage)).sum::<u64>();
    let nodes: Vec<_> =
        hosts.iter().flat_map(|(usage, _)| &usage.nodes).filter(|node| node.peak_resident_kib > 0).collect();
    let get_mean = |get_value: &dyn Fn(&NodeUsage) -> f64| {
        nodes.iter().map(|node| get_value(node)).sum::<f64>() / nodes.len().max(1) as f64
    };
    let get_cpu_percent = |node: &NodeUsage| f64::from(node.cpu_seconds - node.emulator_seconds) * 100.0 / seconds;
    let busiest = nodes.iter().max_by(|a, b| get_cpu_percent(a).total_cmp(&get_cpu_percent(b)));
    let cross_region_bytes = run.sum_traffic(&window.time, |sample| sample.by_source.iter().sum());
    WindowFigures {
        label: window.label.clone(),
        start_seconds: window.time.start / SECOND,
        end_seconds: window.time.end / SECOND,
        propagation: propagation.iter().filter(|figures| figures.window == index).cloned().collect(),
        lookups: LookupFigures {
            count: lookups.latency.get_count(),
            from_schedule: Quantiles::compute(&lookups.latency, 1000.0),
            service_time: Quantiles::compute(&lookups.service_time, 1000.0),
            over_5ms_count: lookups.late_count,
            calls: lookups.calls.clone(),
            control: lookups.control.clone(),
            skipped_count: lookups.skipped_count,
        },
        cost: CostFigures {
            cpu_mean_percent: get_mean(&get_cpu_percent),
            cpu_max_percent: busiest.map_or(0.0, |node| get_cpu_percent(node)),
            busiest_node: busiest.map(|node| run.experiment.get_node_name(node.node)).unwrap_or_default(),
            emulator_mean_percent: get_mean(&|node| f64::from(node.emulator_seconds) * 100.0 / seconds),
            resident_mean_mib: get_mean(&|node| node.last_resident_kib as f64 / 1024.0),
            resident_max_mib: nodes.iter().map(|node| node.peak_resident_kib).max().unwrap_or(0) as f64 / 1024.0,
            cross_region_bytes,
            cross_region_bytes_per_change: (writes.change_count > 0)
                .then(|| cross_region_bytes as f64 / writes.change_count as f64),
        },
        load: LoadFigures {
            changes_per_second: writes.change_count as f64 / seconds,
            refused_changes_per_second: writes.refused_change_count as f64 / seconds,
            retry_count: writes.retry_count,
            write_time: Quantiles::compute(&writes.service_time, 1.0),
            write_lateness: Quantiles::compute(&writes.generator_lateness, 1.0),
            lookup_lateness: Quantiles::compute(&lookups.generator_lateness, 1000.0),
            host_busy_percent: get_host_max(|usage, core_count| usage.busy_seconds * 100.0 / core_count),
            host_steal_percent: get_host_max(|usage, core_count| usage.steal_seconds * 100.0 / core_count),
            lab_cores: get_host_max(|usage, _| usage.lab_seconds),
            udp_drop_count: get_host_sum(|usage| usage.udp_drop_count),
            emulator_late_percent: get_host_sum(|usage| usage.emulator_late_count) as f64 * 100.0
                / get_host_sum(|usage| usage.emulator_packet_count).max(1) as f64,
        },
    }
}
