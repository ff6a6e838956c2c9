//! Tests of whole manager groups.

mod disk;
mod group;
mod harness;
mod measurements;
mod migration;
mod partitions;
mod replacement;
