//! The plot of read and write p99 over time. Positions are percentages, so the text keeps its size at any width.

use std::fmt::Write;

use maud::{Markup, html};
use rushkv_metrics::history::Interval;
use rushkv_metrics::{LATENCY_TARGET, RequestKind};
use rushkv_types::{Duration, WallTime};

use super::latency::format_explanation_url;
use crate::latency::{ClusterLatency, Period, TimelineEntry, format_p99, format_time, is_over_target};

/// The bottom of the logarithmic axis.
const MIN_LATENCY_MS: f64 = 0.1;
const AXIS_LABELS: [&str; 6] = ["0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s"];
/// The candidates for the distance between two labels of the time axis, in seconds.
const TICK_SECONDS: [u64; 9] = [10, 30, 60, 300, 900, 1800, 3600, 10_800, 21_600];
const MAX_TICK_COUNT: u64 = 4;

fn count_decades(latency: Duration) -> f64 {
    (latency.as_secs_f64() * 1e3 / MIN_LATENCY_MS).log10().max(0.0)
}

fn format_percent(value: f64) -> String {
    format!("{value:.2}%")
}

struct Axes {
    period: Period,
    decade_count: f64,
}

impl Axes {
    fn get_x(&self, time_ms: WallTime) -> f64 {
        let Period { start_ms, end_ms, .. } = self.period;
        (time_ms.clamp(start_ms, end_ms) - start_ms) as f64 * 100.0 / (end_ms - start_ms) as f64
    }

    fn get_y(&self, decades: f64) -> f64 {
        100.0 - decades * 100.0 / self.decade_count
    }

    /// Returns the path of one kind of request. A step without requests is a gap.
    fn format_path(&self, steps: &[Interval], kind: RequestKind) -> String {
        let (mut path, mut command) = (String::new(), 'M');
        for step in steps {
            let Some(p99) = step.latencies[kind as usize].estimate_p99() else {
                command = 'M';
                continue;
            };
            let (x, y) =
                (self.get_x(step.start_ms + self.period.step_ms / 2), self.get_y(count_decades(p99)));
            let _ = write!(path, "{}{x:.2} {y:.2}h0", std::mem::replace(&mut command, 'L'));
        }
        path
    }

    fn list_ticks(&self) -> Vec<(f64, String)> {
        let Period { start_ms, end_ms, .. } = self.period;
        let is_sparse = |seconds: &u64| (end_ms - start_ms) / (seconds * 1000) <= MAX_TICK_COUNT;
        let tick_ms = TICK_SECONDS.into_iter().find(is_sparse).unwrap_or(86_400) * 1000;
        let times = (start_ms.next_multiple_of(tick_ms)..end_ms).step_by(tick_ms as usize);
        times
            .map(|time| (self.get_x(time), format_time(time, if tick_ms < 60_000 { "%T" } else { "%R" })))
            .collect()
    }
}

/// Draws the steps of `latency`, with a marker for each element of `timeline`. Each step links to its explanation.
pub fn render_plot(latency: &ClusterLatency, timeline: &[TimelineEntry]) -> Markup {
    let ClusterLatency { period, steps, .. } = latency;
    let p99s = steps.iter().flat_map(|step| &step.latencies).filter_map(|counts| counts.estimate_p99());
    let axes =
        Axes { period: *period, decade_count: count_decades(p99s.fold(LATENCY_TARGET, Ord::max)).ceil() };
    let target_y = format_percent(axes.get_y(count_decades(LATENCY_TARGET)));
    html! {
        p.legend {
            span.key.read {} "Read p99 " span.key.write {} "Write p99 "
            span.key.target {} (LATENCY_TARGET.as_millis()) " ms target " span.key.event {} "Event"
        }
        div.plot { svg role="img" aria-label="Read and write p99 over time" {
            @for (label, decades) in AXIS_LABELS.iter().zip(0..=axes.decade_count as u32) {
                @let y = format_percent(axes.get_y(decades.into()));
                line.axis x2="100%" y1=(y) y2=(y) {}
                text x="-6" y=(y) dy="4" text-anchor="end" { (label) }
            }
            @for (x, label) in axes.list_ticks() { text x=(format_percent(x)) y="100%" dy="16" text-anchor="middle" { (label) } }
            line.target x2="100%" y1=(target_y) y2=(target_y) {}
            @for entry in timeline {
                @let x = format_percent(axes.get_x(entry.time_ms));
                line.event x1=(x) x2=(x) y2="100%" {}
                circle.event cx=(x) cy="-5" r="4" { title { (format_time(entry.time_ms, "%T ")) (entry.description) } }
            }
            svg viewBox="0 0 100 100" preserveAspectRatio="none" {
                @for kind in RequestKind::ALL { path class=(kind.get_name()) d=(axes.format_path(steps, kind)) {} }
            }
            @for step in steps {
                @let [reads, writes] = step.latencies.each_ref().map(format_p99);
                a href=(format_explanation_url(period.select_step(step.start_ms))) tabindex="-1" {
                    rect.over[step.latencies.iter().any(is_over_target)] x=(format_percent(axes.get_x(step.start_ms)))
                        width=(format_percent(100.0 / steps.len() as f64)) height="100%" {
                        title { (format_time(step.start_ms, "%T")) ": reads " (reads) ", writes " (writes) }
                    }
                }
            }
        } }
    }
}
