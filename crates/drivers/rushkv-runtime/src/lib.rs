//! The real driver: sockets, files and threads.
//!
//! [`Driver`] runs one node on one event loop thread that never waits for a disk, a name server or a log
//! reader. All blocking work runs on other threads, which answer through a mailbox. This crate knows nothing
//! about replication or commands; it moves bytes, runs jobs and reads clocks.

mod absent_engine;
mod affinity;
pub mod authorities;
mod certificates;
mod clients;
mod core_reservation;
mod data_directory;
mod delays;
mod disk;
mod event_loop;
mod faults;
mod fetched_blocks;
pub mod http;
mod idle_priority;
mod lanes;
mod listener;
mod locked_file;
mod logging;
mod mailbox;
mod metrics;
mod monitoring;

mod peers;
mod scan_jobs;
mod scan_runner;
pub mod security;
mod space;
mod stream;
mod system;
mod workers;
mod write_ring;

pub use absent_engine::AbsentEngine;
pub use affinity::{LoopCpu, list_allowed_cpus, set_allowed_cpus};
pub use data_directory::DataDirectory;
pub use disk::{DAMAGE_ERRNOS, DIRECT_ALIGNMENT, FileDisk, is_unreadable};
pub use event_loop::{Driver, DriverHandle, DriverSettings, SHUTDOWN_TIMEOUT};
pub use fetched_blocks::{BlockId, BlockRead, BlockState, DeviceEngine, FetchedBlocks};
pub use idle_priority::{IdlePriority, are_cores_saturated, enable_idle_priority, get_starvation_count};
pub use lanes::SharedStorage;
pub use listener::{
    ACCEPT_RETRY_DELAY, CLIENT_LIMIT_REPLY, DescriptorReserve, bind_listener, compute_max_clients,
    compute_reserved_descriptors, has_reserved_descriptor,
};
pub use locked_file::LockedFile;
pub use logging::LogWriter;
pub use monitoring::serve_monitoring;
pub use scan_runner::{AttemptedJob, ScanRunner};
pub use space::{SpaceMonitor, compute_working_bytes, read_free_bytes};
pub use stream::{MAX_TLS_HANDSHAKE_BYTES, ReadBuffers, Stream};
pub use system::{
    generate_random_bytes, lower_thread_priority, raise_file_limit, read_clock, read_file_limit, spawn_thread,
};
pub use write_ring::check_io_uring;
