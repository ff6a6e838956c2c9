//! Tests of whole manager groups.

mod disk;
mod foreign_manager;
mod group;
mod harness;
mod measurements;
mod migration;
mod partitions;
mod replacement;
