# What the managers cost

Measured with real managers and scripted servers on virtual time, on a shared AMD EPYC machine under other
load. Durations of turns and jobs are real time, without system calls.

    cargo test --release -p rushkv-manager --test cluster -- --ignored --nocapture --test-threads 1

| Five managers, 100 evictions/s, heartbeats every 110 ms | 300 servers, 2,048 partitions | 1,000 servers, 16,384 partitions |
|---|---|---|
| Leader's event loop, share of one core | 2.5% | 7.7% |
| One turn, p99 / maximum | 0.12 / 0.31 ms | 0.24 / 4.9 ms |
| Background jobs, share of one core | 2.6% | 5.8% |
| Initial placement | 46 ms | 0.9 s |
| Recording the commits of all partitions: event loop / jobs | Below the noise | 0.7% / 0.9% |

In the same simulation a new leader acts at most 216 ms after the crash of an idle one, in 500 runs each with three and five
managers. The runs crash at one phase of the 40 ms heartbeat period; other phases may add up to that much.

## An idle leader with 3,000 servers

The target is 0.3 cores. `cargo run --release -p rushkv-runtime --example idle_servers -- 127.0.0.1:7100 3000 16384` gives one real manager 15,000 heartbeats per second over loopback.
The same build used 0.34 to 0.58 cores, depending on the other load of the machine, so only adjacent runs compare.

| Change | Result, measured |
|---|---|
| The loop sleeps for 2 ms after a turn that had only heartbeats | 500 wake-ups per second instead of 11,000, but 0.32 and 0.44 cores against 0.34 and 0.45. Not kept, because it delays failovers |
| A heartbeat that repeats the previous one allocates nothing | Allocation and `record_heartbeat` fell from 10% of the profile to 4%. The time is within the noise |

The guess that wake-ups dominate was wrong. Half of the time is TCP, of which loopback delivery is a third, and the rest is spread over cache misses: each connection and record is cold after 200 ms.
Only fewer heartbeats can reach the target, and they would lengthen every liveness timeout. The supervisor's job adds 0.06 cores.

That job did not run at first. After the initial placement, the leader postponed it for the time to send 3,000 whole maps, 98 s, and servers accused no silent peer for as long. With relays the estimate now counts at most 256 copies.

## The idle leader on idle cores

The same benchmark on cores without other load, measured, one run each. A sleep before each poll batches the heartbeats.

| Sleep | Cores |
|---|---|
| None | 0.57 and 0.48 |
| 1 ms | 0.41 |
| 2 ms | 0.35 |

Wake-ups do cost a third here, where the core halts between them. The earlier runs had busy cores, which hid that. Even 2 ms misses 0.3, and would delay each step of a failover, so the sleep was not kept. With it,
sending the 15,000 replies per second takes 38% of the time, over half of that for their delivery on loopback.
