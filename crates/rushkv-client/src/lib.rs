//! Native client with exactly-once retry.
