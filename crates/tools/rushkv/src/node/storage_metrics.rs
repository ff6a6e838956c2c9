//! What a node knows about its disk and its engine. These readings may block, so the event loop takes none of them.

use std::path::Path;
use std::time::Duration;

use rushkv_metrics::Report;
use rushkv_runtime::DriverHandle;
use rushkv_server::Server;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Adds the space of the file system that holds `data_directory`.
pub fn describe_disk(data_directory: &Path, report: &mut Report) {
    let Ok(disk) = rustix::fs::statvfs(data_directory) else { return };
    report.add_gauge(
        "disk_size_bytes",
        "The size of the data directory's file system.",
        disk.f_blocks * disk.f_frsize,
    );
    report.add_gauge(
        "disk_free_bytes",
        "The space that the node can still use there.",
        disk.f_bavail * disk.f_frsize,
    );
}

/// Passes the slowest log write of each second to the history of a server, if it alone missed the latency target.
pub fn start_log_write_sampler(driver: DriverHandle) -> std::io::Result<()> {
    let sample_log_writes = move || {
        loop {
            std::thread::sleep(SAMPLE_INTERVAL);
            let duration = driver.take_longest_log_write();
            if duration > rushkv_metrics::LATENCY_TARGET {
                driver.update_node(move |server: &mut Server, host| {
                    server.record_slow_log_write(duration, host.read_clock())
                });
            }
        }
    };
    std::thread::Builder::new().name("log-sampler".to_owned()).spawn(sample_log_writes).map(drop)
}
