//! The latency floor: the round trips and syncs of a request, without any storage code.
//!
//! Each sample performs all steps of a request, so the percentiles are those of real sums, not sums of percentiles.

use std::net::TcpListener;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use rushkv_check::report::LatencyHistogram;

use super::echo::{REPLICATE, SYNC, SyncFile, accept_connections, exchange_message, open_stream};
use super::parse_seconds;

/// The arguments of `rushkv bench floor`.
#[derive(clap::Args)]
pub struct FloorArguments {
    /// Addresses of `bench echo` processes, used in turn [default: a thread on the loopback interface].
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',')]
    echo_address: Vec<String>,
    /// A directory on the disk to measure. Nothing remains in it.
    #[arg(long, value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// The length of the measurement.
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "5")]
    duration: Duration,
    /// The most samples per second.
    #[arg(long, value_name = "N", default_value = "500")]
    rate: NonZeroU32,
    /// Prints the result as one JSON object, with histograms that can be merged across machines.
    #[arg(long)]
    json: bool,
}

/// Runs `rushkv bench floor`.
pub fn measure_floor(arguments: &FloorArguments) -> anyhow::Result<()> {
    let file = Arc::new(SyncFile::create(&arguments.directory)?);
    let mut addresses = arguments.echo_address.clone();
    if addresses.is_empty() {
        let (listener, file) = (TcpListener::bind("127.0.0.1:0")?, file.clone());
        addresses.push(listener.local_addr()?.to_string());
        thread::spawn(move || accept_connections(&listener, &file, &[]));
    }
    let (steps, [read, write]) = thread::scope(|scope| {
        let addresses = &addresses;
        let threads = [REPLICATE, REPLICATE | SYNC]
            .map(|flags| scope.spawn(move || measure_requests(arguments, addresses, flags)));
        (
            measure_steps(arguments, addresses, &file),
            threads.map(|thread| thread.join().expect("no sample panics")),
        )
    });
    let [round_trip, fsync, write_floor] = steps?;
    let sample_count = write_floor.get_sample_count();
    let results = [
        ("round_trip", "round trip", round_trip),
        ("fsync", "4 KiB write and fsync", fsync),
        ("write_floor", "two round trips + fsync", write_floor),
        ("replicated_read", "read with the backups", read?),
        ("replicated_write", "write with the backups", write?),
    ];
    if arguments.json {
        let mut report = serde_json::json!({ "sample_count": sample_count, "histograms": {} });
        for (name, _, histogram) in &results {
            report[name] = serde_json::to_value(histogram.compute_percentiles())?;
            report["histograms"][name] = serde_json::to_value(histogram)?;
        }
        println!("{report}");
    } else {
        println!("{sample_count} samples");
        for (_, label, histogram) in &results {
            println!("{:26}{}", format!("{label}:"), histogram.compute_percentiles());
        }
    }
    Ok(())
}

/// Measures one round trip, a local sync, and two round trips with that sync.
fn measure_steps(
    arguments: &FloorArguments,
    addresses: &[String],
    file: &SyncFile,
) -> anyhow::Result<[LatencyHistogram; 3]> {
    let streams = addresses.iter().map(|address| open_stream(address)).collect::<Result<Vec<_>, _>>()?;
    let [mut round_trip, mut fsync, mut write] = std::array::from_fn(|_| LatencyHistogram::default());
    let (end, period) = (Instant::now() + arguments.duration, Duration::from_secs(1) / arguments.rate.get());
    for sample_index in (0..).take_while(|_| Instant::now() < end) {
        let start = Instant::now();
        exchange_message(&streams[sample_index % streams.len()], 0)?;
        round_trip.record_latency(start.elapsed());
        exchange_message(&streams[(sample_index + 1) % streams.len()], 0)?;
        let fsync_start = Instant::now();
        file.sync_block()?;
        fsync.record_latency(fsync_start.elapsed());
        write.record_latency(start.elapsed());
        thread::sleep(period.saturating_sub(start.elapsed()));
    }
    Ok([round_trip, fsync, write])
}

/// Measures messages with `flags`. Each address has its own thread, so that a stall of one delays no sample of another.
fn measure_requests(
    arguments: &FloorArguments,
    addresses: &[String],
    flags: u8,
) -> anyhow::Result<LatencyHistogram> {
    let step = Duration::from_secs(1) / arguments.rate.get();
    let measure_address = |address: &str, index: u32| {
        let (stream, mut histogram) = (open_stream(address)?, LatencyHistogram::default());
        // The first message also opens the connections to the backups.
        exchange_message(&stream, flags)?;
        let end = Instant::now() + arguments.duration;
        thread::sleep(step * index);
        while Instant::now() < end {
            let start = Instant::now();
            exchange_message(&stream, flags)?;
            histogram.record_latency(start.elapsed());
            thread::sleep((step * addresses.len() as u32).saturating_sub(start.elapsed()));
        }
        anyhow::Ok(histogram)
    };
    thread::scope(|scope| {
        let measure_address = &measure_address;
        let threads: Vec<_> = addresses
            .iter()
            .zip(0..)
            .map(|(address, index)| scope.spawn(move || measure_address(address, index)))
            .collect();
        threads.into_iter().try_fold(LatencyHistogram::default(), |mut total, thread| {
            total.merge_histogram(&thread.join().expect("no sample panics")?);
            Ok(total)
        })
    })
}
