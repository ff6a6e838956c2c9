//! Real driver: sockets, files, threads and RocksDB.
