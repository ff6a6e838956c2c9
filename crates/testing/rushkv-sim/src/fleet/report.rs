//! The figures of a fleet scenario, and their targets.

use std::fmt;

use rushkv_check::report::{Marker, Measurement, Verdict, render_html};
use serde::{Deserialize, Serialize};

use crate::report::{Violation, ViolationKind};

/// The bound that a figure must satisfy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bound {
    /// An inclusive upper bound.
    AtMost(f64),
    /// An inclusive lower bound.
    AtLeast(f64),
}

/// One simulated quantity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Figure {
    /// The quantity, with its unit as a suffix.
    pub name: String,
    /// The value.
    pub value: f64,
    /// The target, if the quantity has one.
    pub target: Option<Bound>,
}

impl Figure {
    /// Returns whether the figure has a target that it does not meet.
    pub fn is_missed(&self) -> bool {
        self.target.is_some_and(|target| match target {
            Bound::AtMost(limit) => self.value > limit,
            Bound::AtLeast(limit) => self.value < limit,
        })
    }
}

fn round_value(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}

impl fmt::Display for Figure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:40} {:>10}", self.name, round_value(self.value))?;
        let (relation, limit) = match self.target {
            None => return Ok(()),
            Some(Bound::AtMost(limit)) => ("at most", limit),
            Some(Bound::AtLeast(limit)) => ("at least", limit),
        };
        let verdict = if self.is_missed() { "MISSED" } else { "met" };
        write!(formatter, "  {verdict}: {relation} {}", round_value(limit))
    }
}

/// The result of a fleet scenario.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FleetReport {
    /// The conditions of the run, including every reduction of the rate.
    pub notes: Vec<String>,
    /// The figures.
    pub figures: Vec<Figure>,
    /// The seconds since the start of the measurement and the description of each fault and phase.
    pub markers: Vec<(f64, String)>,
    /// The latencies of all requests.
    pub measurement: Measurement,
}

impl FleetReport {
    /// Returns a violation that lists the missed targets, if there is one.
    pub fn check_targets(&self) -> Result<(), Violation> {
        let describe = |figure: &Figure| figure.to_string().split_whitespace().collect::<Vec<_>>().join(" ");
        let missed: Vec<_> = self.figures.iter().filter(|figure| figure.is_missed()).map(describe).collect();
        if missed.is_empty() {
            return Ok(());
        }
        Err(Violation::new(ViolationKind::MissedTarget, None, missed.join("; ")))
    }

    /// Returns a self-contained page with the verdict, the figures, the latency over time and the load per server.
    /// `violation` is that of the run.
    pub fn format_html(&self, title: &str, violation: Option<&Violation>) -> String {
        let target_count = self.figures.iter().filter(|figure| figure.target.is_some()).count();
        let verdict = match violation {
            None => {
                Verdict::Passed(format!("no promise was violated, and all {target_count} targets were met"))
            }
            Some(violation) => Verdict::Failed(violation.to_string()),
        };
        let notes: Vec<_> =
            self.notes.iter().cloned().chain(self.figures.iter().map(Figure::to_string)).collect();
        let markers =
            self.markers.iter().map(|(time_s, label)| Marker { time_s: *time_s, label: label.clone() });
        render_html(title, &verdict, &notes, &self.measurement, &markers.collect::<Vec<_>>())
    }
}

impl fmt::Display for FleetReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.notes.iter().try_for_each(|note| writeln!(formatter, "{note}"))?;
        writeln!(formatter, "{}", self.measurement.compute_summary())?;
        self.figures.iter().try_for_each(|figure| writeln!(formatter, "{figure}"))
    }
}
