//! Tests of command execution over an in-memory partition.

mod batches;
mod containment;
mod costs;
mod differential;
mod doubtful_time;
mod field_expiry;
mod generator;
mod guarantees;
mod hot_paths;
mod item_returns;
mod limits;
mod lists;
mod once_records;
mod partition;
mod pop_receipts;
mod random_key;
mod refusals;
mod script_functions;
mod script_limits;
mod script_slots;
mod scripts;
mod streams;
