//! The metrics of the engine.

use rushkv_metrics::Report;
use rushkv_runtime::get_starvation_count;

use super::RocksEngine;

impl RocksEngine {
    /// Adds the size and the compaction debt to `report`. It may wait for a lock of RocksDB.
    pub fn describe_engine(&self, report: &mut Report) {
        if let Ok(Some(byte_count)) = self.database.property_int_value("rocksdb.total-sst-files-size") {
            report.add_gauge("engine_bytes", "The size of all tables.", byte_count);
        }
        let state = self.pacer.lock_state();
        let (shape, max_write_rate) = (state.debt.shape, state.debt.get_max_write_rate() as u64);
        drop(state);
        report.add_gauge(
            "compaction_debt_bytes",
            "The input of the compactions that are due.",
            shape.pending_bytes,
        );
        let help = "The sorted runs of the key range that has the most. A read may search each one.";
        report.add_gauge("engine_sorted_runs", help, shape.run_count as u64);
        let help = "The bytes per second at which the compaction debt lets checkpoints be written.";
        report.add_gauge("engine_max_write_rate", help, max_write_rate);
        let help = "Times that background threads were starved in SCHED_IDLE, and left it for a while.";
        report.add_counter("background_starvations", help, get_starvation_count());
    }
}
