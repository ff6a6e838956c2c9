//! The requests of the main workload, from their bytes to their replies and mutations.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::hint::black_box;
use std::time::Instant;

use rushkv_commands::{Environment, MutationBuffer, Request, RequestBody, execute_request, resolve_command};
use rushkv_resp::native::Envelope;
use rushkv_resp::{ParsedRequest, Protocol, RequestParser, encode_request, split_arguments};

use crate::partition::{Partition, split_words};

thread_local! {
    static ALLOCATION_COUNT: Cell<u64> = const { Cell::new(0) };
    pub static MAX_ALLOCATION_BYTES: Cell<usize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: both methods forward their arguments to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        MAX_ALLOCATION_BYTES.set(MAX_ALLOCATION_BYTES.get().max(layout.size()));
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Passes each request of the workload to `measure`, as its description and a function that executes it.
fn visit_requests(mut measure: impl FnMut(&str, &mut dyn FnMut())) {
    let mut partition = Partition::default();
    let (value, member) = ("v".repeat(70), "m".repeat(38));
    partition.run_line(&format!("SET session:123456 {}", "v".repeat(200)));
    for index in 0..30 {
        partition.run_line(&format!("HSET profile:123456 field{} {value}", index % 8));
        partition.run_line(&format!("ZADD inbox:123456 17000000000{index:02} {member}{index}"));
    }
    for (description, line) in [
        ("GET", "GET session:123456".to_owned()),
        ("SET EX", format!("SET session:123456 {} EX 3600", "v".repeat(200))),
        ("HGET", "HGET profile:123456 field3".to_owned()),
        ("HGETALL", "HGETALL profile:123456".to_owned()),
        ("HSET", format!("HSET profile:123456 field3 {value}")),
        ("HSET of 4", format!("HSET profile:123456 a {value} b {value} c {value} d {value}")),
        ("ZADD", format!("ZADD inbox:123456 1800000000000 {member}")),
        ("ZREVRANGE", "ZREVRANGE inbox:123456 0 19".to_owned()),
        ("ZREVRANGE WITHSCORES", "ZREVRANGE inbox:123456 0 19 WITHSCORES".to_owned()),
        ("ZREMRANGEBYRANK", "ZREMRANGEBYRANK inbox:123456 0 -30".to_owned()),
    ] {
        let (mut input, mut reply, mut mutations) = (Vec::new(), Vec::new(), MutationBuffer::default());
        encode_request(&mut input, &split_words(&line));
        let mut parser = RequestParser::default();
        measure(description, &mut || {
            let Ok(ParsedRequest::Request { frame, .. }) = parser.parse_request(black_box(&input)) else {
                panic!("{line} was not framed");
            };
            let arguments = split_arguments(&frame);
            let command = resolve_command(&arguments).unwrap();
            black_box(command.compute_slot().unwrap());
            let envelope =
                command.is_write().then_some(Envelope { sequence: 1, expires_at: 1, ..Envelope::default() });
            let request = Request::new(RequestBody::Command(command), envelope, Protocol::Resp2);
            reply.clear();
            execute_request(&partition, &request, &Environment::default(), &mut reply, &mut mutations)
                .unwrap();
            assert_ne!(reply[0], b'-');
        });
    }
}

#[test]
fn workload_requests_do_not_allocate() {
    visit_requests(|description, run_request| {
        run_request();
        ALLOCATION_COUNT.set(0);
        run_request();
        assert_eq!(ALLOCATION_COUNT.get(), 0, "allocations of {description}");
    });
}

#[test]
#[ignore = "a measurement; run it with --ignored --nocapture"]
fn measure_workload_requests() {
    const REPEAT_COUNT: u32 = 100_000;
    visit_requests(|description, run_request| {
        let mut durations = [(); 9].map(|()| {
            let start = Instant::now();
            (0..REPEAT_COUNT).for_each(|_| run_request());
            start.elapsed() / REPEAT_COUNT
        });
        durations.sort();
        println!(
            "{description:<22} best {:?}, median {:?}, worst {:?}",
            durations[0], durations[4], durations[8]
        );
    });
}
