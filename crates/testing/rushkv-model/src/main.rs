//! Runs one search of the protocol model.

use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use rushkv_model::{Bounds, Protocol, Rule, Situation};

/// Checks the invariants of the protocol in every state within the bounds. Exits with 1 at a violation.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    bounds: Bounds,
    /// Makes the protocol ignore this rule.
    #[arg(long)]
    broken_rule: Option<Rule>,
    /// Also lists the situations that no state shows, which slows the search.
    #[arg(long)]
    lists_situations: bool,
    /// The number of threads.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
    thread_count: u8,
}

fn main() -> ExitCode {
    let Arguments { bounds, broken_rule, lists_situations, thread_count } = Arguments::parse();
    if bounds.member_count > bounds.store_count {
        eprintln!("--member-count {} exceeds --store-count {}", bounds.member_count, bounds.store_count);
        return ExitCode::from(2);
    }
    let situations = if lists_situations { Situation::value_variants().to_vec() } else { Vec::new() };
    let report = Protocol { bounds, broken_rule, situations }.check_states(thread_count.into());
    let Some((invariant, steps)) = report.violation else {
        println!("no violation in {} states", report.state_count);
        report.missing_situations.iter().for_each(|situation| println!("not reached: {situation:?}"));
        return ExitCode::SUCCESS;
    };
    println!("{invariant:?} is violated after {} states:\n{}", report.state_count, steps.join("\n"));
    ExitCode::FAILURE
}
