//! A deterministic simulator that runs the product's managers, servers and clients on virtual time.
//!
//! A seed generates a [`plan::Plan`] ([`swarm`]), and a run is a pure function of its plan:
//!
//! 1. The nodes start, and the operator creates the cluster.
//! 2. Clients send requests while the injector runs the fault schedule.
//! 3. The faults end, except for the plan's outages. Every recoverable partition must serve within 10 s.
//! 4. The outages end. The cluster must serve and become healthy, and no running node is restarted. The operator
//!    recovers each partition that cannot recover by itself.
//! 5. The auditor reads every key, and the whole history is checked against a model of the commands.
//!
//! Throughout, oracles check commits, leases, checkpoints and configurations after every turn.
//!
//! [`driver`] models the hardware and knows no protocol. Only the `runner` module, which implements the
//! command line, and `turn_pool`, which runs turns on other threads, touch the real operating system.

mod archive;
pub mod clients;
pub mod cluster;
mod data_loss;
pub mod driver;
pub mod faults;
mod feed;
pub mod fleet;
pub mod fuzzing;
mod oracles;
mod phases;
pub mod plan;
mod repair;
pub mod report;
mod retention;
mod rollback;
#[allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it runs outside the simulation")]
mod runner;
pub mod scenarios;
mod simulation;
mod standby;
pub mod swarm;
pub mod trace;
#[allow(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    reason = "no result depends on a turn's thread"
)]
mod turn_pool;
mod upgrade;
pub mod value_fuzzing;
mod write_fence;

use plan::Plan;
use report::{RunReport, Violation};
pub use runner::{SimArguments, run_command};
pub use simulation::Simulation;
use trace::{Recorder, Recording};

/// Runs `plan` without recording.
pub fn run_plan(plan: &Plan) -> RunReport {
    run_recorded_plan(plan, Recording::Nothing, &Recorder::default())
}

/// Runs `plan`. The recorded lines pass through `recorder` into the report.
pub fn run_recorded_plan(plan: &Plan, recording: Recording, recorder: &Recorder) -> RunReport {
    let _guard =
        (recording == Recording::Timeline).then(|| tracing::subscriber::set_default(recorder.clone()));
    let mut simulation = Simulation::new(plan, recording, recorder);
    let result = match &plan.benchmark {
        None if let Some(standby) = &plan.standby => {
            simulation.run_standby_phases(plan, standby, (recording, recorder)).map(|()| None)
        }
        None => match simulation.run_phases(plan).and_then(|()| simulation.run_fence_phase(plan)) {
            Err(Violation {
                kind: report::ViolationKind::Availability | report::ViolationKind::Convergence,
                ..
            }) if plan.checks_only_safety => simulation.check_client_history(plan).map(|()| None),
            result => result.map(|()| None),
        },
        Some(benchmark) => simulation.run_fleet_scenario(plan, benchmark).map(Some),
    };
    let (benchmark, violation) = match result {
        Ok(Some(report)) => (Some(report.clone()), report.check_targets().err()),
        result => (None, result.err()),
    };
    let world = &simulation.world;
    let set_time = |violation: Violation| Violation {
        time: if violation.time == 0 { world.now } else { violation.time },
        ..violation
    };
    RunReport {
        trace_hash: world.trace.hash,
        event_count: world.trace.event_count,
        operation_count: simulation.clients.completed_count
            + simulation.open_loop.as_ref().map_or(0, |load| load.get_completed_count()),
        end_time: world.now,
        probe_counts: world.probe_counts.iter().map(|(&name, &count)| (name.to_owned(), count)).collect(),
        violation: violation.map(set_time),
        benchmark,
        lines: recorder.take_lines(),
    }
}
