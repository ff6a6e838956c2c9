//! The RushKV command line.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A durable, partitioned key-value store that speaks the Redis Cluster protocol.
#[derive(Parser)]
#[command(name = "rushkv", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Prints the version of the protocol between nodes.
    WireVersion,
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::WireVersion => Ok(println!("{}", rushkv_types::frame::WIRE_VERSION)),
    }
}

fn main() -> ExitCode {
    match run_command(Arguments::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
