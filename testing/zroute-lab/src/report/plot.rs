//! The report as an SVG image: one dot plot for each main figure.

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;

use super::text::format_group_label;
use crate::Report;
use crate::analysis::windows::WindowFigures;

const WIDTH: u32 = 1170;
const LABEL_WIDTH: u32 = 400;
const ROW_HEIGHT: u32 = 22;
/// The height of a panel's title, legend and axis.
const FRAME_HEIGHT: u32 = 90;
const FONT: (&str, u32) = ("sans-serif", 15);
/// From the Okabe-Ito palette, which stays distinct with color blindness.
const COLORS: [RGBColor; 4] =
    [RGBColor(153, 153, 153), RGBColor(86, 180, 233), RGBColor(0, 114, 178), RGBColor(213, 94, 0)];

struct Panel {
    title: &'static str,
    series_names: &'static [&'static str],
    rows: Vec<(String, Vec<f64>)>,
}

impl Panel {
    fn get_height(&self) -> u32 {
        FRAME_HEIGHT + ROW_HEIGHT * self.rows.len() as u32
    }
}

pub(super) fn draw_report(report: &Report) -> Result<String> {
    let list_rows = |get_values: fn(&WindowFigures) -> Vec<f64>| {
        report.windows.iter().map(|window| (window.label.clone(), get_values(window))).collect()
    };
    let propagation_rows = report.windows.iter().flat_map(|window| {
        let groups = window.propagation.iter();
        groups.map(|group| {
            (format_group_label(window, group), vec![group.floor_ms, group.p50_ms, group.p99_ms, group.max_ms])
        })
    });
    let panels = [
        Panel {
            title: "Propagation to 99% of nodes (ms)",
            series_names: &["floor", "p50", "p99", "maximum, any node"],
            rows: propagation_rows.collect(),
        },
        Panel {
            title: "Lookup latency (µs)",
            series_names: &["service p50", "service p99.99", "p99.99 from schedule", "maximum from schedule"],
            rows: list_rows(|WindowFigures { lookups, .. }| {
                let (service, total) = (&lookups.service_time, &lookups.from_schedule);
                vec![service.p50_us, service.p9999_us, total.p9999_us, total.max_us]
            }),
        },
        Panel {
            title: "Cost per node",
            series_names: &["mean CPU (%)", "busiest CPU (%)", "mean RSS (MiB)", "cross-region kB per change"],
            rows: list_rows(|WindowFigures { cost, .. }| {
                let kilobytes = cost.cross_region_bytes_per_change.unwrap_or(0.0) / 1000.0;
                vec![cost.cpu_mean_percent, cost.cpu_max_percent, cost.resident_mean_mib, kilobytes]
            }),
        },
    ];
    let mut svg = String::new();
    let height = panels.iter().map(Panel::get_height).sum();
    let mut remaining = SVGBackend::with_string(&mut svg, (WIDTH, height)).into_drawing_area();
    remaining.fill(&WHITE)?;
    for panel in &panels {
        let area;
        (area, remaining) = remaining.split_vertically(panel.get_height());
        draw_panel(&area, panel)?;
    }
    remaining.present()?;
    drop(remaining);
    Ok(svg)
}

/// Draws on a logarithmic axis. Zero is left out, and infinity is a cross at the right edge.
fn draw_panel(area: &DrawingArea<SVGBackend<'_>, Shift>, panel: &Panel) -> Result<()> {
    let values = || panel.rows.iter().flat_map(|(_, values)| values).copied().filter(|value| value.is_normal());
    let low = values().reduce(f64::min).unwrap_or(1.0) / 1.2;
    let high = values().reduce(f64::max).unwrap_or(1.0) * 1.2;
    area.draw(&Text::new(panel.title, (10, 12), ("sans-serif", 20)))?;
    let mut chart = ChartBuilder::on(area)
        .margin_top(45)
        .margin_left(LABEL_WIDTH)
        .margin_right(30)
        .x_label_area_size(30)
        .build_cartesian_2d((low..high).log_scale(), 0.0..panel.rows.len().max(1) as f64)?;
    let format_tick = |value: &f64| ((value * 1e4).round() / 1e4).to_string();
    chart
        .configure_mesh()
        .disable_y_mesh()
        .x_labels(8)
        .max_light_lines(0)
        .x_label_formatter(&format_tick)
        .label_style(FONT)
        .draw()?;
    let top = area.get_base_pixel().1;
    for (index, (label, values)) in panel.rows.iter().enumerate() {
        let y = (panel.rows.len() - index) as f64 - 0.5;
        area.draw(&Text::new(label.as_str(), (10, chart.backend_coord(&(low, y)).1 - top - 6), FONT))?;
        chart.draw_series([PathElement::new([(low, y), (high, y)], BLACK.mix(0.1))])?;
        for (&value, color) in values.iter().zip(COLORS) {
            chart.draw_series(value.is_normal().then(|| Circle::new((value, y), 5, color.filled())))?;
            chart.draw_series(value.is_infinite().then(|| Cross::new((high, y), 6, color.stroke_width(2))))?;
        }
    }
    for ((&name, color), x) in panel.series_names.iter().zip(COLORS).zip((LABEL_WIDTH as i32 + 10..).step_by(185)) {
        area.draw(&Circle::new((x, 24), 5, color.filled()))?;
        area.draw(&Text::new(name, (x + 10, 18), FONT))?;
    }
    Ok(())
}
