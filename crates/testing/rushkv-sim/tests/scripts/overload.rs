//! Clients that send more than a server executes.

use std::collections::VecDeque;

use rushkv_check::history::Reply;
use rushkv_sim::driver::{MILLISECOND, Time};
use rushkv_sim::plan::{FaultKind, Plan};
use rushkv_types::driver::ConnectionId;

use crate::harness::{Script, run_adjusted_script};

type CountFunction = fn(usize, &Sender, u64) -> u64;

/// Makes a server execute a few thousand requests per second.
pub fn use_slow_servers(plan: &mut Plan) {
    plan.hardware.execution_cost_ns = 30_000;
    // After a role swap, the requests of a sender would be forwarded.
    plan.tuning.stability_period_ms = 600_000;
}

/// A connection that sends regardless of its replies. Its writes increment its own counter.
struct Sender {
    session: ConnectionId,
    /// The send time of each unanswered request.
    send_times: VecDeque<Time>,
    sent_count: u64,
    counter: i64,
    /// The latencies of the admitted requests since they were last taken.
    latencies_ms: Vec<u64>,
    shed_count: usize,
}

impl Sender {
    fn new(script: &mut Script) -> Self {
        let session = script.open_session(script.get_primary());
        let (send_times, sent_count, counter, latencies_ms, shed_count) = Default::default();
        Self { session, send_times, sent_count, counter, latencies_ms, shed_count }
    }

    /// Sends `count` requests, of which one in `write_interval` is a write.
    fn send_requests(&mut self, script: &mut Script, count: u64, write_interval: u64) {
        let mut lines = Vec::new();
        for _ in 0..count {
            let name = if self.sent_count.is_multiple_of(write_interval) { "INCR" } else { "GET" };
            lines.push(format!("{name} {{o}}:{}", self.session));
            self.send_times.push_back(script.simulation.world.now);
            self.sent_count += 1;
        }
        if count > 0 {
            script.send_lines(self.session, &lines.join("\n"));
        }
    }

    /// Requires each reply to show exactly the admitted increments before it.
    fn read_replies(&mut self, script: &mut Script) {
        let (input, _) = script.simulation.operator.sessions.get_mut(&self.session).unwrap();
        let mut rest = &input[..];
        while rushkv_resp::parse_reply(rest).unwrap().is_some() {
            let latency = script.simulation.world.now - self.send_times.pop_front().unwrap();
            match Reply::read_reply(&mut rest).unwrap() {
                reply if reply.get_error_code() == Some("OVERLOADED") => {
                    self.shed_count += 1;
                    continue;
                }
                Reply::Integer(value) => assert_eq!(std::mem::replace(&mut self.counter, value) + 1, value),
                Reply::Text(text) => assert_eq!(text, self.counter.to_string()),
                reply => assert!(reply == Reply::Null && self.counter == 0, "{reply}"),
            }
            self.latencies_ms.push(latency / MILLISECOND);
        }
        input.drain(..input.len() - rest.len());
    }

    /// Returns the number and the highest latency of the admitted requests since the last call.
    fn take_latencies(&mut self) -> (usize, u64) {
        let latencies_ms = std::mem::take(&mut self.latencies_ms);
        (latencies_ms.len(), latencies_ms.into_iter().max().unwrap_or(0))
    }
}

/// Runs for `duration_ms`. `get_count` returns the number of requests that a sender adds in a millisecond.
fn run_senders(
    script: &mut Script,
    senders: &mut [Sender],
    duration_ms: u64,
    write_interval: u64,
    get_count: impl Fn(usize, &Sender, u64) -> u64,
) {
    for time_ms in 0..duration_ms {
        for (index, sender) in senders.iter_mut().enumerate() {
            sender.read_replies(script);
            let count = get_count(index, sender, time_ms);
            sender.send_requests(script, count, write_interval);
        }
        script.run_for(1);
    }
}

/// Returns the requests per millisecond of a closed loop on `senders`.
fn measure_capacity(script: &mut Script, senders: &mut [Sender], write_interval: u64) -> f64 {
    run_senders(script, senders, 500, write_interval, |_, sender, _| 64 - sender.send_times.len() as u64);
    let count: usize = senders.iter_mut().map(|sender| sender.take_latencies().0).sum();
    run_senders(script, senders, 500, write_interval, |_, _, _| 0);
    senders.iter_mut().for_each(|sender| _ = sender.take_latencies());
    count as f64 / 500.0
}

#[test]
fn surge_is_shed_and_spares_a_light_client() {
    run_adjusted_script(use_slow_servers, |script| {
        let mut senders = [(); 5].map(|()| Sender::new(script));
        let capacity = measure_capacity(script, &mut senders[1..], 5);
        let create_load = |factor: f64| {
            move |index, _: &Sender, time_ms: u64| match index {
                0 => u64::from(time_ms.is_multiple_of(20)),
                _ => u64::from(time_ms % 4 + 1 == index as u64) * (capacity * factor).round() as u64,
            }
        };
        run_senders(script, &mut senders, 400, 5, create_load(3.0));
        senders[1..].iter_mut().for_each(|sender| _ = sender.take_latencies());
        run_senders(script, &mut senders, 1_000, 5, create_load(3.0));
        let [light, heavy @ ..] = senders.each_mut().map(Sender::take_latencies);
        let goodput = heavy.iter().map(|(count, _)| count).sum::<usize>() as f64 / 1_000.0;
        assert!(goodput >= 0.9 * capacity, "{goodput} of {capacity} requests per millisecond");
        assert!(heavy.iter().all(|&(_, latency_ms)| latency_ms <= 100), "{heavy:?}");
        assert!(light.1 < 20 && senders[0].shed_count == 0, "{light:?}");

        let status = crate::status_advice::fetch_status(script);
        assert!(
            status.warnings.iter().any(|warning| warning.contains("are shed on")),
            "{:?}",
            status.warnings
        );

        run_senders(script, &mut senders, 300, 5, create_load(0.3));
        senders.iter_mut().for_each(|sender| (sender.shed_count, _) = (0, sender.take_latencies()));
        run_senders(script, &mut senders, 300, 5, create_load(0.3));
        let results = senders.each_mut().map(|sender| (sender.shed_count, sender.take_latencies().1));
        assert!(
            results.iter().all(|&(shed_count, latency_ms)| shed_count == 0 && latency_ms < 20),
            "{results:?}"
        );
    });
}

#[test]
fn bulk_loads_and_long_pipelines_get_backpressure_and_no_errors() {
    let stream: CountFunction = |_, _: &Sender, time_ms| if time_ms < 500 { 15 } else { 0 };
    let burst: CountFunction = |_, _: &Sender, time_ms| if time_ms == 0 { 8_000 } else { 0 };
    let window: CountFunction = |_, sender: &Sender, time_ms| {
        if time_ms < 1_000 { 2_000 - sender.send_times.len() as u64 } else { 0 }
    };
    for (write_interval, get_count) in [(1, stream), (5, burst), (5, window)] {
        let script = &mut Script::start_cluster(1, use_slow_servers);
        let mut senders = [(); 3].map(|()| Sender::new(script));
        run_senders(script, &mut senders, 1_000, write_interval, get_count);
        while senders.iter().any(|sender| !sender.send_times.is_empty()) {
            run_senders(script, &mut senders, 100, write_interval, |_, _, _| 0);
        }
        for sender in &mut senders {
            assert_eq!(sender.shed_count, 0);
            assert!(sender.take_latencies().1 > 200, "the load has caused no backlog");
        }
    }
}

#[test]
fn shedding_of_a_pool_ends_once_its_window_is_full() {
    let script = &mut Script::start_cluster(1, use_slow_servers);
    let mut senders = [(); 3].map(|()| Sender::new(script));
    // A new primary sheds late.
    script.run_for(1_500);
    let open_window: CountFunction = |_, sender: &Sender, time_ms| {
        (time_ms.min(300) * 8).saturating_sub(sender.send_times.len() as u64).min(60)
    };
    run_senders(script, &mut senders, 1_500, 5, open_window);
    let shed_counts = senders.each_ref().map(|sender| sender.shed_count);
    assert!(shed_counts.iter().all(|&count| count > 0), "the ramp was not shed: {shed_counts:?}");
    run_senders(script, &mut senders, 2_000, 5, |index, sender, _| open_window(index, sender, 300));
    assert_eq!(senders.map(|sender| sender.shed_count), shed_counts);
}

#[test]
fn usual_demand_above_an_equal_share_is_served_beside_a_surge_on_many_connections() {
    run_adjusted_script(use_slow_servers, |script| {
        let mut senders = [(); 41].map(|()| Sender::new(script));
        let mut closed_loop = [(); 4].map(|()| Sender::new(script));
        let capacity = measure_capacity(script, &mut closed_loop, 5);
        // The first sender needs a quarter of the capacity. Each of the others sends once per 10 ms.
        let create_load = |factor: f64| {
            move |index, _: &Sender, time_ms: u64| {
                let (share, is_due) = match index {
                    0 => (0.25 * 4.0, time_ms.is_multiple_of(4)),
                    _ => (factor / 4.0, time_ms % 10 == index as u64 % 10),
                };
                u64::from(is_due) * (capacity * share).round() as u64
            }
        };
        run_senders(script, &mut senders, 2_000, 5, create_load(0.0));
        run_senders(script, &mut senders, 500, 5, create_load(2.75));
        senders[0].take_latencies();
        run_senders(script, &mut senders, 2_000, 5, create_load(2.75));
        let [steady, surge @ ..] =
            senders.each_mut().map(|sender| (sender.shed_count, sender.take_latencies().1));
        assert!(steady.0 == 0 && steady.1 < 30, "{steady:?}");
        assert!(surge.iter().all(|&(shed_count, _)| shed_count > 0), "{surge:?}");
    });
}

/// Requires that 6 pipelines of `write_count` values of `value_bytes` succeed, although the load lasts for several reply timeouts.
fn check_slow_load(
    adjust_plan: impl Fn(&mut Plan),
    library_name: &str,
    write_count: usize,
    value_bytes: usize,
) {
    let script = &mut Script::start_cluster(1, |plan| {
        (plan.tuning.min_failure_timeout_ms, plan.tuning.max_failure_timeout_ms) = (400, 400);
        adjust_plan(plan);
    });
    let sessions = [(); 6].map(|()| script.open_library_session(script.get_primary(), library_name));
    script.inject_fault(&script.get_members(), FaultKind::SlowDiskMs(25), 60_000);
    let (start_time, value) = (script.simulation.world.now, "x".repeat(value_bytes));
    for session in sessions {
        let lines: Vec<_> =
            (0..write_count).map(|index| format!("SET {{t}}:{session}:{index} {value}")).collect();
        script.send_lines(session, &lines.join("\n"));
        script.run_for(20);
    }
    for session in sessions {
        (0..write_count).for_each(|_| assert_eq!(script.read_session_text(session), "OK"));
    }
    let duration_ms = (script.simulation.world.now - start_time) / MILLISECOND;
    assert!(duration_ms > 4_000, "the load took only {duration_ms} ms");
}

#[test]
fn pipelines_of_long_writes_take_turns() {
    check_slow_load(|plan| plan.tuning.page_elements = 2, "redis-py", 15, 40_000);
}

#[test]
fn pipelines_that_wait_for_write_capacity_take_turns() {
    let use_little_memory = |plan: &mut Plan| {
        (plan.tuning.checkpoint_bytes, plan.tuning.cache_bytes) = (64 << 10, 256 << 10);
        plan.tuning.page_elements = 1_000;
    };
    check_slow_load(use_little_memory, "redis-py", 300, 1_000);
    // The pipeline of an unknown library is a bulk load if it exceeds the limit of parked requests.
    let park_fewer_requests = |plan: &mut Plan| {
        use_little_memory(plan);
        plan.tuning.max_waiting_requests = 200;
    };
    check_slow_load(park_fewer_requests, "unknown", 600, 1_000);
}
