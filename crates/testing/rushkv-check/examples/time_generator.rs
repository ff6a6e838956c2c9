//! Measures the cost of generating one operation of `workloads/peak.json`, including its arrival time.

use std::hint::black_box;
use std::time::Instant;

use rushkv_check::workload::{Generator, Workload, WorkloadError};

const OPERATION_COUNT: u32 = 5_000_000;

fn main() -> Result<(), WorkloadError> {
    let workload = Workload::parse_json(include_str!("../../../../workloads/peak.json"))?;
    let mut generator = Generator::new(&workload, 0, 1e6, None);
    let mut command = Vec::new();
    let start = Instant::now();
    for _ in 0..OPERATION_COUNT {
        command.clear();
        black_box((generator.draw_interarrival(), generator.generate_operation(1 << 40, &mut command)));
    }
    println!("{:?} per operation", start.elapsed() / OPERATION_COUNT);
    Ok(())
}
