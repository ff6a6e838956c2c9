//! The metrics of the engine.

use rushkv_metrics::Report;

use super::RocksEngine;
use crate::idle_priority::get_starvation_count;

/// The name and the help text of each gauge, and the RocksDB property that it shows.
const GAUGES: [(&str, &str, &str); 3] = [
    ("engine_bytes", "The size of all tables.", "rocksdb.total-sst-files-size"),
    (
        "compaction_debt_bytes",
        "An estimate of the bytes that compactions still have to rewrite.",
        "rocksdb.estimate-pending-compaction-bytes",
    ),
    ("engine_level0_tables", "Tables at level 0. A read may search each one.", "rocksdb.num-files-at-level0"),
];

impl RocksEngine {
    /// Adds the size and the compaction debt to `report`. It may wait for a lock of RocksDB.
    pub fn describe_engine(&self, report: &mut Report) {
        for (name, help, property) in GAUGES {
            if let Ok(Some(value)) = self.database.property_int_value(property) {
                report.add_gauge(name, help, value);
            }
        }
        let max_write_rate = self.pacer.lock_state().debt.get_max_write_rate() as u64;
        let help = "The bytes per second at which the compaction debt lets checkpoints be written.";
        report.add_gauge("engine_max_write_rate", help, max_write_rate);
        let help = "Times that background threads were starved in SCHED_IDLE, and left it for a while.";
        report.add_counter("background_starvations", help, get_starvation_count());
    }
}
