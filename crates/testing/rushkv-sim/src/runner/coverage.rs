//! Probe coverage across runs, and the gate that requires every listed probe to be hit.

use std::collections::BTreeMap;

use serde::Serialize;

/// One probe name per line. Lines that start with `#` are comments.
const REQUIRED_PROBES: &str = include_str!("../../required_probes.txt");

#[derive(Clone, Copy, Default, Serialize)]
struct ProbeTotals {
    runs: u64,
    hits: u64,
}

/// The totals of every probe that was hit.
#[derive(Default, Serialize)]
pub struct Coverage(BTreeMap<String, ProbeTotals>);

impl Coverage {
    pub fn add_run(&mut self, probe_counts: BTreeMap<String, u64>) {
        for (name, hit_count) in probe_counts {
            let totals = self.0.entry(name).or_default();
            totals.runs += 1;
            totals.hits += hit_count;
        }
    }

    /// Prints the totals, and returns the required probes that were never hit.
    pub fn print_table(&self) -> Vec<&'static str> {
        println!("{:>8} {:>10}  probe", "runs", "hits");
        self.0.iter().for_each(|(name, totals)| println!("{:8} {:10}  {name}", totals.runs, totals.hits));
        let required = REQUIRED_PROBES.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
        required.filter(|&name| !self.0.contains_key(name)).collect()
    }
}
