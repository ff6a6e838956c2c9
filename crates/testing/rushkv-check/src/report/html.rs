//! A self-contained HTML report: inline SVG, no scripts and no external resources.

use serde::{Deserialize, Serialize};

use super::histogram::Percentiles;
use super::measurement::Measurement;

const STYLE: &str = include_str!("report.css");
const PLOT_LEFT: f64 = 70.0;
const PLOT_WIDTH: f64 = 900.0;
const PLOT_TOP: f64 = 24.0;
const PLOT_HEIGHT: f64 = 220.0;
const PLOT_BOTTOM: f64 = PLOT_TOP + PLOT_HEIGHT;
/// The bottom of the logarithmic latency axis.
const MIN_LATENCY_MS: f64 = 0.01;

/// An event, such as an injected fault, that the charts show as a vertical line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Marker {
    /// The time from the start of the measurement.
    pub time_s: f64,
    /// What happened.
    pub label: String,
}

/// The overall result of a run, which a report shows first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Every check succeeded. The text names them.
    Passed(String),
    /// The text names what failed.
    Failed(String),
}

/// One line of a chart. Each point is a height from 0 to 1 for one interval, or `None` for a gap.
struct Series {
    name: &'static str,
    class: &'static str,
    points: Vec<Option<f64>>,
}

/// Returns a page with the summary, latency and throughput over time, and the load of each server.
/// `verdict` and `notes` are shown as paragraphs below `title`.
pub fn render_html(
    title: &str,
    verdict: &Verdict,
    notes: &[String],
    measurement: &Measurement,
    markers: &[Marker],
) -> String {
    let title = escape_html(title);
    let summary = measurement.compute_summary();
    let (class, word, reason) = match verdict {
        Verdict::Passed(reason) => ("passed", "Passed", escape_html(reason)),
        Verdict::Failed(reason) => ("failed", "Failed", escape_html(reason)),
    };
    let mut page = format!(
        "<!DOCTYPE html>\n<html lang=\"en\"><head><meta charset=\"utf-8\">\
         <meta name=\"viewport\" content=\"width=device-width\"><title>{title}</title>\
         <style>{STYLE}</style></head><body><h1>{title}</h1>\n\
         <p class=\"verdict {class}\"><b>{word}</b>: {reason}</p><p>{}</p>",
        summary.describe_rates()
    );
    page.extend(notes.iter().map(|note| format!("<p>{}</p>", escape_html(note))));
    page += "<table>";
    for (row, tag) in summary.build_table().iter().zip(["th", "td", "td"]) {
        let cells: String = row.iter().map(|cell| format!("<{tag}>{cell}</{tag}>")).collect();
        page += &format!("<tr>{cells}</tr>");
    }
    page += "</table>\n<h2>Read latency, by scheduled send time</h2>";
    page += &render_latency_chart(measurement, 0, markers);
    page += "<h2>Write latency, by scheduled send time</h2>";
    page += &render_latency_chart(measurement, 1, markers);
    page += "<h2>Successful operations per second</h2>";
    page += &render_throughput_chart(measurement, markers);
    if !markers.is_empty() {
        page += "<h2>Events</h2><ol>";
        for Marker { time_s, label } in markers {
            page += &format!("<li>{time_s:.2} s: {}</li>", escape_html(label));
        }
        page += "</ol>";
    }
    page + "<h2>Load per server</h2>" + &render_server_load(measurement) + "</body></html>\n"
}

fn render_latency_chart(measurement: &Measurement, kind_index: usize, markers: &[Marker]) -> String {
    let histograms = measurement.timeline.iter().map(|interval| &interval.latencies[kind_index]);
    let samples: Vec<Option<Percentiles>> = histograms
        .map(|histogram| (histogram.get_sample_count() > 0).then(|| histogram.compute_percentiles()))
        .collect();
    let max_ms = samples.iter().flatten().map(|sample| sample.max_ms).fold(10.0, f64::max);
    let decade_count = (max_ms / MIN_LATENCY_MS).log10().ceil();
    let build_series = |name, class, get_value: fn(&Percentiles) -> f64| {
        let get_height = |sample| (get_value(sample) / MIN_LATENCY_MS).log10().max(0.0) / decade_count;
        Series { name, class, points: samples.iter().map(|sample| sample.as_ref().map(get_height)).collect() }
    };
    let series = [
        build_series("max", "third", |sample| sample.max_ms),
        build_series("p99", "second", |sample| sample.p99_ms),
        build_series("p50", "first", |sample| sample.p50_ms),
    ];
    let axis_labels: Vec<String> =
        (0..=decade_count as u32).map(|decade| format!("{} ms", 10_u64.pow(decade) as f64 / 100.0)).collect();
    render_chart(measurement, &series, &axis_labels, markers)
}

fn render_throughput_chart(measurement: &Measurement, markers: &[Marker]) -> String {
    let get_rate = |(interval, index): (&super::measurement::Interval, u64)| {
        let remaining_ms =
            measurement.duration_ms.saturating_sub(index.saturating_mul(measurement.interval_ms));
        interval.completed_count as f64 * 1000.0 / measurement.interval_ms.min(remaining_ms).max(1) as f64
    };
    let rates: Vec<f64> = measurement.timeline.iter().zip(0..).map(get_rate).collect();
    let step = round_up_step(rates.iter().copied().fold(4.0, f64::max) / 4.0);
    let points = rates.iter().map(|rate| Some(rate / (step * 4.0))).collect();
    let axis_labels: Vec<String> = (0..=4).map(|index| format!("{}", step * f64::from(index))).collect();
    render_chart(measurement, &[Series { name: "ops/s", class: "first", points }], &axis_labels, markers)
}

/// Draws `series` over time. `axis_labels` are spaced evenly from the bottom to the top.
fn render_chart(
    measurement: &Measurement,
    series: &[Series],
    axis_labels: &[String],
    markers: &[Marker],
) -> String {
    let duration_s = measurement.duration_ms.max(1) as f64 / 1000.0;
    let get_x = |time_s: f64| PLOT_LEFT + PLOT_WIDTH * (time_s / duration_s).min(1.0);
    let get_y = |height: f64| PLOT_BOTTOM - PLOT_HEIGHT * height;
    let mut svg = String::from("<svg viewBox=\"0 0 1000 270\" role=\"img\">");
    for (index, label) in axis_labels.iter().enumerate() {
        let y = get_y(index as f64 / (axis_labels.len() - 1) as f64);
        svg += &format!("<path class=\"grid\" d=\"M{PLOT_LEFT} {y:.1}h{PLOT_WIDTH}\"/>");
        svg += &format!(
            "<text x=\"{}\" y=\"{:.1}\" text-anchor=\"end\">{label}</text>",
            PLOT_LEFT - 6.0,
            y + 4.0
        );
    }
    let step_s = round_up_step(duration_s / 12.0);
    for time_s in
        (0..=(duration_s / step_s) as u32).map(|index| (f64::from(index) * step_s * 1e3).round() / 1e3)
    {
        svg +=
            &format!("<text x=\"{:.1}\" y=\"262\" text-anchor=\"middle\">{time_s} s</text>", get_x(time_s));
    }
    for (marker, number) in
        markers.iter().zip(1..).filter(|(marker, _)| (0.0..=duration_s).contains(&marker.time_s))
    {
        let (x, label) = (get_x(marker.time_s), escape_html(&marker.label));
        svg += &format!(
            "<g><title>{label}</title><path class=\"marker\" d=\"M{x:.1} {PLOT_TOP}v{PLOT_HEIGHT}\"/>\
             <text x=\"{x:.1}\" y=\"18\" text-anchor=\"middle\">{number}</text></g>"
        );
    }
    let mut legend = String::new();
    for Series { name, class, points } in series {
        let mut path = String::new();
        for (index, height) in points.iter().enumerate().filter_map(|(index, point)| Some((index, (*point)?)))
        {
            let command = if index > 0 && points[index - 1].is_some() { 'L' } else { 'M' };
            let x = get_x((index as f64 + 0.5) * measurement.interval_ms as f64 / 1000.0);
            path += &format!("{command}{x:.1} {:.1}h0", get_y(height));
        }
        svg += &format!("<path class=\"line {class}\" d=\"{path}\"/>");
        legend += &format!("<span class=\"key {class}\"></span>{name} ");
    }
    format!("<p>{legend}</p>{svg}</svg>\n")
}

fn render_server_load(measurement: &Measurement) -> String {
    let get_total = |counts: &[u64; 2]| counts[0] as f64 + counts[1] as f64;
    let mut servers: Vec<_> = measurement.server_counts.iter().collect();
    servers.sort_by(|first, second| get_total(second.1).total_cmp(&get_total(first.1)));
    let max_count = servers.first().map_or(0.0, |server| get_total(server.1)).max(1.0);
    let mean_count = servers.iter().map(|server| get_total(server.1)).sum::<f64>() / servers.len() as f64;
    let mut table = String::from(
        "<table><tr><th>server</th><th>ops/s</th><th>of mean</th><th class=\"bars\">\
         <span class=\"key first\"></span>reads <span class=\"key second\"></span>writes</th></tr>",
    );
    for (server, counts) in servers {
        let [read_percent, write_percent] = counts.map(|count| count as f64 * 99.0 / max_count);
        table += &format!(
            "<tr><td>{}</td><td>{:.0}</td><td>{:.2}</td><td class=\"bars\">\
             <span class=\"bar first\" style=\"width:{read_percent:.1}%\"></span>\
             <span class=\"bar second\" style=\"width:{write_percent:.1}%\"></span></td></tr>\n",
            escape_html(server),
            get_total(counts) * 1000.0 / measurement.duration_ms.max(1) as f64,
            get_total(counts) / mean_count.max(f64::MIN_POSITIVE),
        );
    }
    table + "</table>"
}

/// Returns the least of 1, 2, 2.5 or 5 times a power of ten that is at least `value`.
fn round_up_step(value: f64) -> f64 {
    let power = 10_f64.powf(value.log10().floor());
    [1.0, 2.0, 2.5, 5.0]
        .into_iter()
        .map(|factor| factor * power)
        .find(|&step| step >= value)
        .unwrap_or(power * 10.0)
}

fn escape_html(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
