# Executing a read on arrival

**Problem.** Without a lease, each read was copied, queued per partition, woken per partition, and parsed again after its prefetch had gone cold. That halved the capacity.

## The rule

A read executes at once. Its reply leaves when the followers that were required at its execution have granted a lease that covers its arrival, or the manager has confirmed it.
Grants belong to pairs of servers, so the reads of one turn and one set of followers wait as one batch. Grants continue after a demotion, which must therefore discard the replies.
The model checks this in 2.1 million states, and finds a stale read without any of its three rules. The swarm catches two planted bugs, after 197 and 418 seeds.

| Question | Choice | Rejected |
|---|---|---|
| A demotion or a stall | *Recall*: park the read as if it had never executed | A redirect. Forwarding, timeouts and the errors of pipelines would each need a second implementation |
| A write behind a held read of its connection and partition | It waits, as before | Executing it. The read could then not be repeated |
| A stop of both clocks | Recall when the latest possible time advances by over 3 ms | Nothing, as in the prototype. The confirmation used to reveal the stop before the execution |
| When to hold | Only if the lease is under 40 ms old, like a write, and the reply is under 256 KiB | Always. An outage would fill the output limit of a native connection that other partitions share |

## Results

Measured on an otherwise idle 32-core machine: `peak.json`, six servers on nine cores, three alternating runs of 3 to 5 s per rate. The third pair was slower for both builds.
The cells have the write p99 in milliseconds; "failed" means that over 1% of the requests failed. The last two columns are switches in the same build.

| Offered ops/s | Before (a86b9da3) | Held reads (543c2d3c) | One probe in flight per peer | No round trip for a TTL (unsafe) |
|---|---|---|---|---|
| 600,000 | 11, 28, failed | 4.8, 4.0, 6.8 | | |
| 850,000 | Failed | 11, 7.9, 264 | 7.4, 9.2, 44 | 6.7, 61, 14 |
| 1,000,000 | Failed | 125, failed, failed | 59, 69, failed | 8.7, 47, 105 |
| 600,000, stock | 21, 1,354, 8,561 | 6.6, 5.0, 140 | | |
| Goodput at 1,700,000 | 759k, 738k, 505k | 1,056k, 1,231k, 863k | | |
| Event loop per operation at 17,000, µs | 219, 198, 204 | 187, 199, 211 | | |

So the targets of 1,000,000 under 5 ms and 1,700,000 at saturation are missed. The loops then cost 5.0 to 7.1 µs per operation, against a calculated floor of 1.4.
Their profile is flat: 19% kernel, 11% libc, and no function of the server above 6%. The second column includes a narrower prefetch, which was not measured alone: each request and message
had fetched all 27 cache lines of its replica. One probe in flight gained nothing beyond the noise, and can double the wait, so it is not in the product.

At 2,833 ops/s per server, 73% of a loop's time is in the kernel, and about half of that in wake-ups. A read needs six packets, which hardly any other read shares at that rate.
Halving its cost needs a delay of the probes, which every sequential client would pay. That was not built.

The round trip of a write with a TTL [stays](ttl-round-trip.md).

## What went wrong

- The first version asked the manager by the timeout of the silent backup. That of a backup on a lossy link is long, and a read took 56 ms. Now the shortest timeout of the group counts.
- A first round now executed four reads instead of parking two, so a short write waited for 556 reads of 200 connections. The fair queue now serves the shorter input first among equal shares.
