//! The simulator without RocksDB, which builds quickly. It takes the arguments of `rushkv sim`.

mod allocator;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: allocator::CachingAllocator = allocator::CachingAllocator;

/// Runs the deterministic fault simulator.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    sim: rushkv_sim::SimArguments,
}

fn main() -> anyhow::Result<()> {
    rushkv_sim::run_command(&Arguments::parse().sim)
}
