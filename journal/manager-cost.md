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
