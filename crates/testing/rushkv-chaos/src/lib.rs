//! Checks the promises on real processes. `rushkv chaos` and the end-to-end tests are built on it.
//!
//! - [`Cluster`] runs `rushkv dev` on free ports, and kills, freezes, wipes and restarts its nodes.
//! - [`Fault`] composes those actions into failures that the cluster must survive.
//! - [`Recorder`] sends requests through native and stock-protocol clients, and records their history.
//! - [`run_chaos`] injects faults under that load, and checks the history, the outages and the replicas.

mod cluster;
mod faults;
mod node;
mod process;
mod recorder;
mod run;
mod stock_client;

pub use cluster::{Cluster, ClusterSettings, wait_until};
pub use faults::Fault;
pub use node::{NodeDescription, Role};
pub use process::create_child_command;
pub use recorder::{Recorder, RecorderSettings, Recording};
pub use run::{ChaosReport, ChaosSettings, FaultRecord, Schedule, run_chaos};
