# Hedging reads

**Problem.** A frozen primary held its reads for about 50 ms, until the fence ended. Backups can now answer them, but only if the client asks.

## The signal

| Option | Outcome |
|---|---|
| A timer per read at the 95th percentile | Not built. Every read of a frozen server would wait for it and be sent twice. On loopback that percentile is under 1 ms, and each such hedge makes a backup build a cache |
| Silence of a server that holds a read | Chosen. Only the first reads wait. Later ones go to the backup alone, so they add no request, and one byte from the server ends the state |
| The same per read, at four times the delay, for a server that answers others | Kept for a stalled disk or partition. A cache miss or a late lease would delay the backup too, so it waits longer |

All calls are in a list in submission order, so a cursor into it finds the next late read: a read that is on time costs no timer.
A read must be late at two checks 0.3 ms apart. Otherwise a pause of the client, with replies unread, makes every server look silent.

Both attempts use one tag. A hedge goes to the first backup, which the failover then promotes with its cache.

## The budget

A fixed 5% of the current rate cannot cover one server in six. So credits are saved for 2 s, which covers that server for 0.6 s, twelve
failovers. Reads that go only to the backup are charged too, although they are no extra requests: a starved server is silent again and
again, and the delay would never learn of reads that it diverts. A read at a silent backup returns to the primary after 16 delays without any budget.

## The delay

The first version had a minimum of 3 ms, and grew while over 2% of the reads exceeded it, or most hedges lost. I had guessed that hedges within
5% cost 5% of the reads' work. Their real cost is the cache, which applied every write of its partition for 10 s. At 850,000 ops/s the
write p99 rose from 4.7-4.9 to 6.8 ms (measured, one run), and each episode made the next more likely.

Read p99 in ms in the small simulated `overload` scenario, with its rate raised in steps of an eighth:

| Client | 29,000 ops/s | 36,000 | 41,000 | 52,000 |
|---|---|---|---|---|
| Neither hedging nor spreading | 3.2 | 4.0 | 4.4 | 6.0 |
| First version, hedging alone | 3.4 | 4.3 | 4.7 | 6.2 |
| First version, spreading alone | 3.4 | 4.2 | 4.6 | 6.3 |
| First version, both | 3.6 | 4.3 | 4.6 | 6.2 |
| Final: both, or either alone | 3.2 | 4.0 | 4.3 | 6.1 |

The final delay is three times the 98th percentile, at least 4 ms, and is held for 5 s after useless hedges. Replies of backups do not count
toward the percentile, or each fault would slow the reaction to the next. The price: on a network whose p99 is several times its median, the delay is
tens of milliseconds, so hedging shortens outages there but not the tail. A backup's reply takes two such round trips anyway.

## Zones

A backup's confirmation goes to the primary, so a read in the client's zone saves the reply's bytes between zones, and adds a round trip. It is
therefore only an option. It was tested, but not timed.

## Measurements

`docs/design/backup-reads.md` has the figures from an idle machine. There, failing over sooner (`--lease-period 20 --min-eviction-timeout 12`, `--no-hedging`) compared as follows, with
data that fits in memory:

| | Defaults | Sooner |
|---|---|---|
| A freeze: longest read of an unwritten key, ms | 5.9-8.6 | 21-27 |
| A freeze: longest write, ms | 48-51 | 29-33 |
| A freeze: requests over 5 ms | 273-787 | 307-517 |
| Rotating pauses: read p99.9, ms | 3.3-6.4 | 21-23 |
| Rotating pauses: requests over 5 ms | 1,552-2,501 | 2,737-3,146 |

Hedging wins for reads, and shorter timeouts for writes. Those would also cause more false failovers, so the defaults stay. The combination was not measured.

The rest of this section is from a busy machine, at 40,000 ops/s: the load average was 35 to 160 on 32 cores, and ten servers and three managers shared nine.

| Figure | Target | Runs | Now | Before | 0.1.1 | Result |
|---|---|---|---|---|---|---|
| A primary freezes: longest read of an unwritten key | 15 | 4 | 10-25 | 57-60 | 204-215 | **Missed** in three |
| The same: requests over 5 ms | A sixth of 0.1.1 | 4 | 429-972 | 711-2,069 | 859-1,457 | **Missed** |
| The same, simulated (`frozen-primary`, small) | | 1 | 158 | 379 | 1,381 | Met |
| One server of ten pauses every second: read p99, p99.9 | 5, 15 | 2 | 2.6-3.4, 7.6-8.8 | 1.9-2.5, 4.8-48 | | Met |
| Another one each second | | 2 | 5.2-6.0, 19-20 | 4.3-11, 50-75 | | **Missed** |
| One key with 1,000 writes/s, without sharing: million reads/s | 2.5 times the primary | 3 | 2.9-3.2 | 1.4-1.8 without spreading | | **Missed**: 1.6-2.1 times |
| The same with sharing among six client threads | | 3 | All 8 offered, at a p99 of 0.5-0.8 | | | Met |

A control of 2 s without a fault had 0 and 52 requests over 5 ms. A trial also contains the server's return and the role swaps after it. In one trace,
about 260 slow requests fell within the failover, and over 500 within the return. Hedging cannot shorten writes, which are 118 of the simulator's remaining 158.

Hedging against failing over sooner (`--lease-period 20 --min-eviction-timeout 12`, `--no-hedging`), with `--memory 128MiB` so that the data exceeds the object cache, but
not the page cache. Two runs each:

| | Defaults | Sooner |
|---|---|---|
| A freeze: longest read of an unwritten key, ms | 13, 59 | 76, 39 |
| A freeze: longest write, ms | 74, 77 | 83, 56 |
| A freeze: requests over 5 ms | 690, 776 | 1,303, 633 |
| Rotating pauses: read p99 / p99.9, ms | 21 / 69, 7.8 / 25 | 21 / 51, 12 / 47 |

The noise exceeds the differences, so this decides nothing.

## False failovers

Without any fault, at 400,000 ops/s on six servers and eight cores, 5 of 9 runs with hedging lost all primaries of one server, and 0 of 9 without hedging, spreading and sharing. I suspected the
failure detector. The victim's log showed turns of 20-36 ms instead. Five event loops had each reserved a core, and the sixth shared three with the workers of all servers. Its first pause caused
hedges, and the cache builds of five backups then ran on exactly its cores. With `--no-loop-cpu`, 0 of 6 runs had a failover. With the rule that no loop keeps a core while a busy one
finds none, 0 of 10 had, against 4 of 10 without it, alternating. Two of the former still had evictions.

That is not the only cause. On the idle machine at 850,000 ops/s, with that rule, 1 of 3 default runs had 780 failovers and 1,183 evictions, and 0 of 3 without hedging, spreading and
sharing. Its p99 was normal and it had 435 retries, so they probably fell in the warm-up. No log was kept.

## The rules at a79fa6c6

| Mechanism | Rule |
|---|---|
| Sharing | Identical reads of up to 512 bytes, submitted within 5 ms, share a request until its first byte is sent. Scripts, transactions and random commands do not |
| Hedging | A server that holds a read and sends nothing for the *delay* is silent. Its reads also go to the first backup, and new ones only there. A late read at a server that answers others is hedged after four delays |
| The delay | About three times the 98th percentile of reads, and at least 4 ms. It grows for 5 s when most hedges lose |
| The budget | One hedge per 20 reads, saved for 2 s: all reads of one server in six for 0.6 s. Hedging stops while a quarter of the reads are late, and avoids overloaded servers |
| Hot keys | A slot with 0.8% of the client's reads sends up to three quarters of them to its backups, as long as they answer faster than the primary. A backup that declines one as overloaded gets none for 16 times that read's wait, doubling with each further decline, between 4 ms and 4 s |
| Zone | Reads go to a member in the client's zone. That saves bytes between zones, but a backup's confirmation still crosses them |

## The results of release 0.2.0

Measured on an idle 32-vCPU AMD EPYC virtual machine, in three rounds of alternating builds. The figures are those of release 0.2.0 with `--lease-period 40`. Each range covers all runs, and
times are in milliseconds. *Primary only* is the same protocol without reads at backups.

```sh
benchmarks/outages.py untouched-reads rotating-pauses pausing-server --servers 10 --duration 6
benchmarks/throughput.py --servers 3 --workload workloads/hot-key.json --rates 4000000 6000000 --duration 2 --load-cpus 9-31 \
    --background-workload workloads/hot-key-writes.json --bench-options="--no-sharing --threads 12"
benchmarks/throughput.py --rates 850000 --duration 6 --load-cpus 9-20
```

| Figure | Target | 0.2.0 | Primary only | 0.1.1 | Result |
|---|---|---|---|---|---|
| A primary freezes: longest read of an unwritten key | 15 | 5.9-8.6 | 53-60 | 206-209 | Met |
| The same: requests over 5 ms, at 100,000 ops/s | A sixth of 0.1.1 | 273-787 | 551-764 | 2,096-2,509 | Met by the median; **missed** in three of six freezes |
| One server of ten pauses every second: read p99, p99.9 | 5, 15 | 0.6-0.7, 1.1-2.3 | | | Met |
| Another one each second | 5, 15 | 0.7-1.0, 3.3-6.4 | 0.9-1.5, 37-55 | | Met |
| One key with 1,000 writes/s, without sharing: million reads/s under overload | 2.5 times the primary | 2.3-3.1 | 1.3-1.5† | | **Missed**: 1.8-2.4 times |
| The same with sharing, on a busy machine | | All 8 offered, at a p99 of 0.5-0.8 | | | Met |
| No fault, 850,000 ops/s: read p99, write p99 | 3% less throughput | 1.1-1.4, 3.5-5.0 | 1.1-1.4, 3.6-4.3† | | Both stay under 5; the highest rate was not searched |

† The servers of 0.2.0, with hedging, spreading and sharing off.

One of the three runs without a fault had 780 false failovers of partitions; none of those marked † had any. Reads of keys with a write in flight still wait about 50 ms.
