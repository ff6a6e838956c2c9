//! The latency floor: a read needs one round trip, and a write two round trips and one fsync.
//!
//! Each sample performs those steps in sequence without any storage code, so the percentiles of the write
//! floor are those of real sums, not sums of percentiles.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::num::NonZeroU32;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use rushkv_check::report::LatencyHistogram;

use super::parse_seconds;

const MESSAGE_BYTES: usize = 256;
const BLOCK_BYTES: usize = 4096;
const BLOCK_COUNT: usize = 1024;
const ECHO_TIMEOUT: Duration = Duration::from_secs(15);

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

/// The arguments of `rushkv bench echo`.
#[derive(clap::Args)]
pub struct EchoArguments {
    /// The address to listen on. The service has no access to any data.
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
}

/// Runs `rushkv bench echo`.
pub fn serve_echo(arguments: &EchoArguments) -> anyhow::Result<()> {
    let listener = TcpListener::bind(arguments.listen)
        .with_context(|| format!("cannot listen on {}", arguments.listen))?;
    Ok(accept_connections(&listener)?)
}

fn accept_connections(listener: &TcpListener) -> io::Result<()> {
    loop {
        let (mut stream, _) = listener.accept()?;
        thread::Builder::new().spawn(move || -> io::Result<()> {
            stream.set_nodelay(true)?;
            let mut message = [0; MESSAGE_BYTES];
            loop {
                stream.read_exact(&mut message)?;
                stream.write_all(&message)?;
            }
        })?;
    }
}

/// Runs `rushkv bench floor`.
pub fn measure_floor(arguments: &FloorArguments) -> anyhow::Result<()> {
    let mut addresses = arguments.echo_address.clone();
    if addresses.is_empty() {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        addresses.push(listener.local_addr()?.to_string());
        thread::spawn(move || accept_connections(&listener));
    }
    let connect_stream =
        |address: &String| open_stream(address).with_context(|| format!("cannot connect to {address}"));
    let streams = addresses.iter().map(connect_stream).collect::<Result<Vec<_>, _>>()?;
    let directory = &arguments.directory;
    let file = tempfile::tempfile_in(directory)
        .with_context(|| format!("cannot write in {}", directory.display()))?;
    // The log also overwrites allocated blocks, which spares each fsync a metadata update.
    for block_index in 0..BLOCK_COUNT {
        file.write_all_at(&[1; BLOCK_BYTES], (block_index * BLOCK_BYTES) as u64)?;
    }
    file.sync_all()?;
    let [mut round_trip, mut fsync, mut write] = std::array::from_fn(|_| LatencyHistogram::default());
    let (end, period) = (Instant::now() + arguments.duration, Duration::from_secs(1) / arguments.rate.get());
    for sample_index in (0..).take_while(|_| Instant::now() < end) {
        let start = Instant::now();
        exchange_message(&streams[sample_index % streams.len()])?;
        round_trip.record_latency(start.elapsed());
        exchange_message(&streams[(sample_index + 1) % streams.len()])?;
        let fsync_start = Instant::now();
        file.write_all_at(
            &[sample_index as u8; BLOCK_BYTES],
            (sample_index % BLOCK_COUNT * BLOCK_BYTES) as u64,
        )?;
        file.sync_data()?;
        fsync.record_latency(fsync_start.elapsed());
        write.record_latency(start.elapsed());
        thread::sleep(period.saturating_sub(start.elapsed()));
    }
    let sample_count = write.get_sample_count();
    let histograms = serde_json::json!({ "round_trip": round_trip, "fsync": fsync, "write_floor": write });
    let [round_trip, fsync, write] =
        [round_trip, fsync, write].map(|histogram| histogram.compute_percentiles());
    if arguments.json {
        let report = serde_json::json!({
            "sample_count": sample_count, "round_trip": round_trip, "fsync": fsync, "write_floor": write,
            "histograms": histograms,
        });
        println!("{report}");
    } else {
        println!("{sample_count} samples\nround trip (read floor):  {round_trip}");
        println!("4 KiB write and fsync:    {fsync}\ntwo round trips + fsync:  {write}");
    }
    Ok(())
}

fn open_stream(address: &str) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address)?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(ECHO_TIMEOUT))?;
    Ok(stream)
}

fn exchange_message(mut stream: &TcpStream) -> anyhow::Result<()> {
    let mut message = [0; MESSAGE_BYTES];
    stream.write_all(&message).and_then(|()| stream.read_exact(&mut message)).context("a round trip failed")
}
