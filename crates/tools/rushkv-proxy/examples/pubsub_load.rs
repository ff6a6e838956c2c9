//! An open-loop pub/sub load for any Redis endpoint. `benchmarks/pubsub.py` runs it.
//!
//! Each message has its number and its scheduled time. Every delivery is checked for order, and counts toward the latency.

use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Parser;
use rushkv_resp::{Reply, encode_request, parse_reply};
use tokio::io::AsyncReadExt;
use tokio::task::JoinSet;

const BUCKET_WIDTH: Duration = Duration::from_micros(20);
const BUCKET_COUNT: usize = 100_000;
/// The time for the subscriptions, before the first message.
const START_DELAY: Duration = Duration::from_secs(1);
/// The first messages are not measured.
const WARM_UP: Duration = Duration::from_secs(1);
/// The time after the last message for which subscribers still read.
const DRAIN_TIME: Duration = Duration::from_secs(1);
const PUBLISH_INTERVAL: Duration = Duration::from_micros(250);
/// The digits of each of the two numbers at the start of a payload.
const DIGIT_COUNT: usize = 12;

#[derive(Clone, Parser)]
struct Options {
    /// The endpoint of each channel is the next in this list.
    #[arg(long, value_delimiter = ',', required = true)]
    addresses: Vec<String>,
    /// The names of the channels.
    #[arg(long, value_delimiter = ',', required = true)]
    channels: Vec<String>,
    /// The connections that subscribe to each channel.
    #[arg(long)]
    subscribers: usize,
    /// The messages per second of all channels.
    #[arg(long)]
    rate: f64,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    #[arg(long, default_value_t = 100)]
    message_bytes: usize,
    /// The threads of the subscribers.
    #[arg(long, default_value_t = 2)]
    threads: usize,
}

struct Statistics {
    latency_counts: Vec<u64>,
    /// The longest time between two deliveries to one subscriber.
    max_gap: Duration,
}

async fn run_subscriber(
    stream: TcpStream,
    (start, end): (Instant, Instant),
    statistics: &std::cell::RefCell<Statistics>,
) -> anyhow::Result<()> {
    stream.set_nonblocking(true)?;
    let mut stream = tokio::net::TcpStream::from_std(stream)?;
    let (mut input, mut next_number, mut last_delivery_at) = (Vec::with_capacity(64 << 10), 0, None);
    let read_messages = async {
        loop {
            ensure!(stream.read_buf(&mut input).await? > 0, "the endpoint closed a subscriber");
            let (now, mut offset, mut statistics) = (start.elapsed(), 0, statistics.borrow_mut());
            while let Some((reply, length)) = parse_reply(&input[offset..])? {
                offset += length;
                let Some([_, _, Reply::Bulk(payload)]) = reply.as_array() else { continue };
                let parse_field =
                    |index: usize| rushkv_resp::parse_integer(&payload[index * DIGIT_COUNT..][..DIGIT_COUNT]);
                let (number, time_us) =
                    parse_field(0).zip(parse_field(1)).context("a payload is malformed")?;
                ensure!(number >= next_number, "message {number} follows message {}", next_number - 1);
                next_number = number + 1;
                let scheduled_at = Duration::from_micros(time_us as u64 % 10_u64.pow(DIGIT_COUNT as u32 - 1));
                if scheduled_at >= WARM_UP {
                    let bucket =
                        now.saturating_sub(scheduled_at).as_nanos() as u64 / BUCKET_WIDTH.as_nanos() as u64;
                    statistics.latency_counts[(bucket as usize).min(BUCKET_COUNT - 1)] += 1;
                    statistics.max_gap =
                        statistics.max_gap.max(now - last_delivery_at.replace(now).unwrap_or(now));
                }
            }
            input.drain(..offset);
        }
    };
    tokio::time::timeout_at(end.into(), read_messages).await.unwrap_or(Ok(()))
}

/// Publishes on schedule, and returns the number of measured messages.
fn run_publishers(options: &Options, start: Instant) -> anyhow::Result<u64> {
    let mut streams = Vec::new();
    for address in &options.addresses {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        let mut reader = stream.try_clone()?;
        std::thread::spawn(move || std::io::copy(&mut reader, &mut std::io::sink()));
        streams.push((stream, Vec::new()));
    }
    let (mut number, mut measured_count) = (0, 0);
    let get_time = |number: usize| Duration::from_secs_f64(number as f64 / options.rate);
    std::thread::sleep(start.saturating_duration_since(Instant::now()));
    while get_time(number) < WARM_UP + Duration::from_secs(options.seconds) {
        let now = start.elapsed();
        while get_time(number) <= now {
            let (index, time_us) = (number % options.channels.len(), get_time(number).as_micros());
            let padding = "x".repeat(options.message_bytes.saturating_sub(2 * DIGIT_COUNT));
            let payload = format!("1{number:011}1{time_us:011}{padding}");
            let output = &mut streams[index % options.addresses.len()].1;
            encode_request(output, &["SPUBLISH", &options.channels[index], &payload]);
            measured_count += u64::from(get_time(number) >= WARM_UP);
            number += 1;
        }
        for (stream, output) in &mut streams {
            std::io::Write::write_all(stream, &std::mem::take(output))?;
        }
        std::thread::sleep(PUBLISH_INTERVAL);
    }
    Ok(measured_count)
}

fn run_subscribers(streams: Vec<TcpStream>, times: (Instant, Instant)) -> anyhow::Result<Statistics> {
    let statistics = std::rc::Rc::new(std::cell::RefCell::new(Statistics {
        latency_counts: vec![0; BUCKET_COUNT],
        max_gap: Duration::ZERO,
    }));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let mut tasks = JoinSet::new();
        for stream in streams {
            let statistics = statistics.clone();
            tasks.spawn_local(async move { run_subscriber(stream, times, &statistics).await });
        }
        tasks.join_all().await.into_iter().collect::<anyhow::Result<()>>()
    })?;
    Ok(std::rc::Rc::into_inner(statistics).context("a subscriber is still running")?.into_inner())
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let mut streams_by_thread: Vec<_> = (0..options.threads).map(|_| Vec::new()).collect();
    for index in 0..options.channels.len() * options.subscribers {
        let channel_index = index / options.subscribers;
        let mut stream = TcpStream::connect(&options.addresses[channel_index % options.addresses.len()])?;
        std::io::Write::write_all(
            &mut stream,
            format!("SSUBSCRIBE {}\r\n", options.channels[channel_index]).as_bytes(),
        )?;
        streams_by_thread[index % options.threads].push(stream);
    }
    let start = Instant::now() + START_DELAY;
    let end = start + WARM_UP + Duration::from_secs(options.seconds) + DRAIN_TIME;
    let spawn_thread = |streams| std::thread::spawn(move || run_subscribers(streams, (start, end)));
    let threads: Vec<_> = streams_by_thread.into_iter().map(spawn_thread).collect();
    println!("started");
    let expected_count = run_publishers(&options, start)? * options.subscribers as u64;
    let (mut counts, mut max_gap) = (vec![0; BUCKET_COUNT], Duration::ZERO);
    for thread in threads {
        let statistics = thread.join().ok().context("a thread of the subscribers panicked")??;
        counts.iter_mut().zip(statistics.latency_counts).for_each(|(sum, count)| *sum += count);
        max_gap = max_gap.max(statistics.max_gap);
    }
    // A missing delivery counts as slower than all others.
    let find_percentile_ms = |percent: u64| {
        let mut sum = 0;
        let bucket = counts.iter().position(|count| {
            sum += count;
            sum * 100 >= expected_count * percent
        });
        bucket.map_or(f64::INFINITY, |bucket| (bucket + 1) as f64 * BUCKET_WIDTH.as_secs_f64() * 1e3)
    };
    let delivered_count: u64 = counts.iter().sum();
    println!(
        "{} deliveries/s, {} missing, p50 {:.2} ms, p99 {:.2} ms, longest gap {} ms",
        delivered_count / options.seconds,
        expected_count - delivered_count,
        find_percentile_ms(50),
        find_percentile_ms(99),
        max_gap.as_millis()
    );
    Ok(())
}
