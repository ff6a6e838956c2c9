//! The metrics of the engine.

use rushkv_metrics::Report;

use super::RocksEngine;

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
    }
}
