# Hot keys

**Problem.** The hottest key of `peak.json` takes 3% of all requests: 25,000 per second, nine times the mean of a server among 300.

## Sharing a request

A read may join a request only until its first byte has left the client. A request in flight may have executed before a write that the later caller
has already seen, so the usual "single flight" cache gives stale reads. A link counts its flushes, and a call remembers the count at its encoding.
A table of 512 hashes finds the candidate. Commands are parsed only on a match, to exclude scripts, random and blocking commands.

- The swarm found that a read which logs an expiry has a version, and that sharing gave that version to two calls (4 of 2,000 seeds). The later reads now report 0.
- A shared request keeps the queue position of its first read. With a window of 25 ms, the simulated `overload` scenario had gaps of 34-45 ms between a partition's replies, against 27
  without sharing. With 5 ms they are 24, and the goodput is 69,900 ops/s instead of 72,600 (64,200 without sharing).

## Finding hot slots

Each of 128 buckets runs a majority vote among its slots, which finds those with over 0.8% of the reads. It needs no window and no hash, and
works at any rate. The unit is the slot, not the partition, because the other keys of a partition would miss the backup's cache.

## When to spread

| Option | Outcome |
|---|---|
| A third to each member | Not built: it adds a round trip to two thirds of the reads, also while the primary is idle |
| A share that follows the latencies of both paths, in steps of 1/24 per 2 ms | Chosen. Without samples it needs an estimate for the backups |
| Estimate: 0 | Any latency above the margin of 0.5 ms started a trial, so a slow network would keep the caches open for ever |
| Estimate: twice the slot's shortest latency | Trials on every loaded cluster, which cost 2-6% of the p99 ([hedging](hedging.md#the-delay)) |
| Estimate: also twice the mean latency of the other slots; a margin of 1 ms for eight periods | No cost in that simulation |

A saturated backup declines hedges but serves spread reads. At first one backoff of 100 ms covered both, so the hedges for a busy primary turned the
spreading off. They now have separate ones, and that for spread reads is 4 ms.

Under sustained overload the first version fell back to the primary alone: a backup with late replies was excluded, and without calls it never became
timely again. Once that was fixed, the share oscillated, because a latency shows a queue only after it has been served. A read now goes to a backup only
if that has fewer calls waiting. In the model cluster, where each server answers 3,000 reads, the backups went from 0 to 1,500 to over 2,700 each.

## Measured

Three servers, one key, 1,000 writes/s, three alternating runs on a busy machine, in million reads/s under overload: 1.85, 1.40 and 1.71 at the primary alone, and 3.04, 2.88 and
3.24 with spreading. That is 1.6 to 2.1 times, against a target of 2.5. The generator lagged by 120-210 ms in the latter runs, so it may have been a limit too. A backup
parks each read and parses it again after the confirmation, and answered about half as many as the primary. Confirming a connection's unparsed input instead was not tried.
With sharing, the same cluster answered all 8 million offered reads per second with 1.2 cores.

On an idle machine, with 12 client threads: 1.30, 1.52 and 1.28 alone at 2.8 offered; 3.14, 2.95 and 2.32 at 4 offered; 3.13, 3.09 and 2.74 at 6 offered. That is 1.8 to 2.4 times, round by round.
All these runs were overloaded and shed calls, and the primary alone has answered more at lower overloads, so the ratio at a p99 of 5 ms may be lower.
