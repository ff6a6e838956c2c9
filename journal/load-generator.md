# The load generator

**Problem.** The targets need 850,000 validated ops/s from about 7 cores, latency to a fraction of a millisecond, and
outages per partition. All figures below are from a 32-core machine shared with other jobs (load average in parentheses).

## Precision and capacity

`epoll_wait` rounds timeouts up to 1 ms, and Linux adds 50 µs of timer slack. The generator waits in `ppoll` on the epoll
descriptor, with the slack set to 1 ns. Scheduling lag at 100,000 ops/s was p50 0.07 ms, p99 0.20 ms (4).

With the reads of `peak.json`, 7 threads held 1,100,000 ops/s on 4.6 and 5.3 cores in two runs, about 2 µs of it per
request in user space; the lag was p50 0.1 ms, p99 2.4 to 4.2 ms (27). The profile is flat: validation is the largest
item, at about a fifth.

A minimum interval between batches trades latency for system calls. One second at 200,000 reads/s, three alternating runs
(75):

| Interval | Generator CPU, s | Server CPU, s | Lag p50, ms |
|---|---|---|---|
| 0 | 0.98, 1.05, 0.98 | 0.75, 0.88, 0.87 | 0.64, 0.06, 0.14 |
| 100 µs | 0.72, 1.03, 0.93 | 0.66, 0.90, 0.83 | 0.18, 0.11, 0.14 |
| 500 µs | 0.82, 0.80, 0.80 | 0.66, 0.68, 0.70 | 0.40, 0.38, 0.39 |

The gain of 100 µs is within the noise here. It stays the default because it bounds the rate of system calls and costs at
most 0.1 ms; 500 µs would use up most of the 0.5 ms read target.

## What an outage is

The gap between two completions is useless: at 50,000 ops/s a partition sees 4 writes per second, so the longest gap is
idle time. Taking the gap from the later of the previous completion and the request's own scheduled time also fails,
because the first reply after an outage can belong to a new request, which hides the old ones. The recorder tracks since
when a partition has had any request waiting.

## Measuring Valkey fairly

- `WAITAOF` blocks its connection, so reads use separate connections.
- A pipelined `WAITAOF` per batch would serialize the batches, each waiting for its own fsync. A connection carries one
  group at a time, and writes accumulate meanwhile.
- The last `WAITAOF` of a run took 439 ms and appeared as an outage at exactly the end of the run. Unmeasured load now
  continues for 100 ms after the measured time.

## Unpipelined clients

`benchmarks/proxy_latency.py` once gave a p99 of 170 to 415 ms for direct connections at 50,000 ops/s. The generator was at
fault: it used one thread, which makes two system calls per request and used 2.85 s of CPU in a run of 3 s. On a quiet
machine that just suffices (p99 0.6 to 1.4 ms); beside other load it gave 47 ms. At 90,000 ops/s one thread gave 417 ms and
six threads 4.6 ms against the same servers. The scheduling lag stayed at 4 ms, because requests waited for a free
connection instead. `--pipeline 1` now gets one thread per 15,000 ops/s.
