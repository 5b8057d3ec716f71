//! Prometheus metrics. Every label value comes from a fixed set; none is a name that a client or peer chose.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::http::StatusCode;
use prometheus::core::Collector;
use prometheus::proto::{Counter, Gauge, LabelPair, Metric, MetricFamily, MetricType};
use prometheus::{Histogram, HistogramOpts, TextEncoder};
use tracing_appender::non_blocking::ErrorCounter;

const DURATION_BUCKETS: [f64; 12] = [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1.0, 5.0, 30.0];
const STATUS_CODE_LIMIT: usize = 600;
/// The API's status codes. Their series exist from the start, or `increase()` would miss the first response.
const API_STATUS_CODES: [usize; 14] = [200, 204, 400, 401, 403, 404, 405, 408, 409, 413, 429, 500, 503, 507];

/// One value of a counter or gauge, read at the time of a scrape.
pub(crate) struct Sample {
    /// Without the prefix `zroute_`. The name of a counter, and only of a counter, ends with `_total`.
    name: String,
    help: &'static str,
    label: Option<(&'static str, String)>,
    value: f64,
}

impl Sample {
    pub(crate) fn new(name: impl Into<String>, help: &'static str, value: u64) -> Self {
        Self { name: name.into(), help, label: None, value: value as f64 }
    }

    pub(crate) fn from_seconds(name: &str, help: &'static str, duration: std::time::Duration) -> Self {
        Self { value: duration.as_secs_f64(), ..Self::new(name, help, 0) }
    }

    pub(crate) fn with_label(self, name: &'static str, value: impl ToString) -> Self {
        Self { label: Some((name, value.to_string())), ..self }
    }

    fn add_to_family(self, family: &mut MetricFamily) {
        let mut metric = Metric::default();
        metric.set_label(Vec::from_iter(self.label.map(|(name, value)| {
            let mut pair = LabelPair::default();
            pair.set_name(name.to_owned());
            pair.set_value(value);
            pair
        })));
        if self.name.ends_with("_total") {
            let mut counter = Counter::default();
            counter.set_value(self.value);
            metric.set_counter(counter);
            family.set_field_type(MetricType::COUNTER);
        } else {
            let mut gauge = Gauge::default();
            gauge.set_value(self.value);
            metric.set_gauge(gauge);
            family.set_field_type(MetricType::GAUGE);
        }
        family.set_name(format!("zroute_{}", self.name));
        family.set_help(self.help.to_owned());
        family.mut_metric().push(metric);
    }
}

/// A count of events outside the protocol thread.
#[derive(Default)]
pub(crate) struct EventCount(AtomicU64);

impl EventCount {
    pub(crate) fn increment(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    fn get_value(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

pub(crate) struct Metrics {
    pub(crate) write_duration: Histogram,
    pub(crate) watch_resets: EventCount,
    pub(crate) passed_checks: EventCount,
    pub(crate) failed_checks: EventCount,
    pub(crate) skipped_checks: EventCount,
    pub(super) log_write_duration: Histogram,
    pub(super) log_errors: EventCount,
    pub(crate) reload_errors: EventCount,
    responses_by_status: Vec<EventCount>,
    dropped_log_lines: ErrorCounter,
}

impl Metrics {
    pub(crate) fn new(dropped_log_lines: ErrorCounter) -> Self {
        let create_histogram = |name: &str, help: &str| {
            Histogram::with_opts(HistogramOpts::new(name, help).buckets(DURATION_BUCKETS.into()))
                .expect("the name and the buckets are valid")
        };
        Self {
            write_duration: create_histogram("zroute_write_seconds", "Time from a parsed write to its result."),
            log_write_duration: create_histogram("zroute_log_write_seconds", "Time to write and sync the log."),
            watch_resets: EventCount::default(),
            passed_checks: EventCount::default(),
            failed_checks: EventCount::default(),
            skipped_checks: EventCount::default(),
            log_errors: EventCount::default(),
            reload_errors: EventCount::default(),
            responses_by_status: std::iter::repeat_with(EventCount::default).take(STATUS_CODE_LIMIT).collect(),
            dropped_log_lines,
        }
    }

    pub(crate) fn count_response(&self, status: StatusCode) {
        if let Some(count) = self.responses_by_status.get(usize::from(status.as_u16())) {
            count.increment();
        }
    }

    /// Returns these metrics and `samples` in the Prometheus text format.
    pub(crate) fn encode_text(&self, mut samples: Vec<Sample>) -> String {
        let dropped_line_count = self.dropped_log_lines.dropped_lines() as u64;
        samples.extend([
            Sample::new("watch_resets_total", "Watchers that fell behind.", self.watch_resets.get_value()),
            Sample::new("log_errors_total", "Failed writes to the log.", self.log_errors.get_value()),
            Sample::new(
                "reload_errors_total",
                "Failed reads of the key or token file.",
                self.reload_errors.get_value(),
            ),
            Sample::new("dropped_log_lines_total", "Lines lost to a blocked standard error.", dropped_line_count),
        ]);
        let checks =
            [("passed", &self.passed_checks), ("failed", &self.failed_checks), ("skipped", &self.skipped_checks)];
        samples.extend(checks.map(|(result, count)| {
            Sample::new("checks_total", "Attempts of health checks.", count.get_value()).with_label("result", result)
        }));
        let responses = self.responses_by_status.iter().map(EventCount::get_value).enumerate();
        samples.extend(responses.filter(|(status, count)| *count > 0 || API_STATUS_CODES.contains(status)).map(
            |(status, count)| Sample::new("http_responses_total", "API responses.", count).with_label("status", status),
        ));
        let mut families = BTreeMap::<String, MetricFamily>::new();
        for sample in samples {
            let family = families.entry(sample.name.clone()).or_default();
            sample.add_to_family(family);
        }
        let histograms = [&self.write_duration, &self.log_write_duration].into_iter().flat_map(Collector::collect);
        let families: Vec<_> = families.into_values().chain(histograms).collect();
        TextEncoder::new().encode_to_string(&families).expect("every family has a name and a value")
    }
}
