//! Real driver: sockets, files, threads and RocksDB.

mod engine;

pub use engine::RocksEngine;
