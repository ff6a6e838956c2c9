//! Replaces the standard `println!` and `eprintln!` in the command-line crates, because those panic if a write fails.
//!
//! A pipe's reader can exit, a terminal can close and a log file's disk can fill while a process runs.

use std::io::{ErrorKind, Write};
use std::sync::OnceLock;

static OUTPUT_ERROR: OnceLock<std::io::Error> = OnceLock::new();

/// Writes a line to standard output without panicking.
#[macro_export]
macro_rules! println {
    ($($arguments:tt)+) => { $crate::output::write_output_line(&format!($($arguments)+)) };
}

/// Writes a line to standard error without panicking.
#[macro_export]
macro_rules! eprintln {
    ($($arguments:tt)+) => { $crate::output::write_error_line(&format!($($arguments)+)) };
}

/// Writes `line` to standard output. A reader that has exited, such as `head`, is not an error.
pub fn write_output_line(line: &str) {
    if let Err(error) = writeln!(std::io::stdout(), "{line}")
        && error.kind() != ErrorKind::BrokenPipe
    {
        OUTPUT_ERROR.get_or_init(|| error);
    }
}

/// Writes `line` to standard error. A failure has nowhere to be reported.
pub fn write_error_line(line: &str) {
    _ = writeln!(std::io::stderr(), "{line}");
}

/// Fails if a line of standard output was lost, so that a command with an incomplete result does not exit with 0.
pub fn check_output() -> anyhow::Result<()> {
    OUTPUT_ERROR.get().map_or(Ok(()), |error| anyhow::bail!("cannot write to standard output: {error}"))
}

/// Writes `text` to standard output, and ends it with one line break.
pub fn write_output(text: &str) -> anyhow::Result<()> {
    println!("{}", text.trim_end());
    check_output()
}
