# A busy shared disk costs servers their roles (U2)

**Found by** the comparison with 0.4.0: a bulk load of `peak-10x.json` had 213 to 315 failovers, also after [the first fixes](0.4.0-U2-false-failovers-under-load.md).

**The question for a 32-core machine:** which verdict starts each change, and what was the accused server doing? The runs of `benchmarks/large_data.py --load-cpus 14-27 preload` logged each verdict with the reports
behind it, and each slow turn and log write. A sampler read the kernel stacks of the loops and the log threads, and one run traced the block layer. All figures are measured, on four virtual machines whose hosts differed widely.

## Causes

| Signature | Cause | Fix |
|---|---|---|
| One server's sync waited 344 ms for the block of its inode, while the others took 40 ms | Linux gives the I/O of a `SCHED_IDLE` thread the idle class, which `mq-deadline` holds while any other request is pending. The trace showed that class on the metadata writes that prepare log segments, with waits of up to 68 ms against 5. That such a write held this block is inferred | Those threads keep the best-effort class |
| A disk was an outlier at 104 ms, while all disks took 90 ms | A saturated server divided its latencies by four before it reported them, and four is also the factor of an outlier | Reports have the real latency. Saturation raises only the server's own harmless latency |
| A disk was an outlier for 8 to 37 ms, at the end of a common slowdown | Its floor of the last second was compared with the latest write of its peers | Its writes must also have been outliers at their own time, for 250 ms |
| All disks stalled for 0.5 to 1.8 s, and the first to recover evicted the others | A report shows at most 255 ms, so the common timeout ended at 510 ms | While all peers report that maximum, the age of the local write counts as the common latency, up to 2 s |
| A turn of 30 to 66 ms, half or more of it in a run queue, outlasted a timeout of 28 to 74 ms. This started the failovers that were examined | The backlog of a slow disk reaches all loops and compactions at once. The median disk had just taken 84 ms or more in each case | A peer's timeout is at least the recent peak of the median disk, up to 120 ms |

The last fix is a tolerance, and does not remove its cause: a loop still waits for a core for a sixth of its running time.

## Results

Cells are evictions / failovers of partitions. An unfit server hands over, which counts as evictions only.

| Machine | Before | First three fixes | All five |
|---|---|---|---|
| Fast, 92 to 104 s per load | 683 / 0, 682 / 0, and three without a change | | |
| Slower cores, with stalls of the disk of 0.5 s | | 7,184 / 414, 144 / 68 | |
| The same, capped at 650 MiB/s | 880 / 0 | 1,357 / 0 | |
| A host that stole a quarter of the CPU time, on average | 2,726 / 1,071, in 282 s | | None, in 109 s. A second run was stopped after 150 s, and its counts are lost |
| Fast, 90 to 93 s per load | | | None in three |

**The goal of ten runs without a change is not shown:** four were completed. No machine repeated the 213 to 315 failovers under quiet conditions, the versions rarely shared a machine, and the gain of each fix is unknown.
The first machine had changes in two of five runs, so four clean runs could be chance, with a probability of 13%.

[A later comparison](../speed-of-0.5.0.md#the-cost-of-the-fixes-at-the-limits) alternated both versions on one machine: three of four loads had evictions before, and none of four after.

## Cost

| A freeze, `outages.py primary-freeze --servers 6 --rate 400000`, three trials on the last machine | Before | After |
|---|---|---|
| Longest write, ms | 63, 64, 56 | 68, 60, 53 |
| Thousands of requests over 5 ms | 18, 16, 22 | 12, 13, 20 |

On the host with stolen time, both versions failed requests at that rate, and both had evictions in the preload of `peak.json`: 80 before and 34 after.

- For some seconds after most disks have stalled, and for as long as their writes take over 24 ms, a freeze is detected after up to 120 ms instead of 24, or twice that while frames still arrive.
- After a stall of all disks, a single stalled disk keeps its roles for up to 6 s (calculated). That decays within 16 s. A tester (a model) measured outages of up to 1.85 s with `UNCERTAIN` writes, against 0.05 s before.
  [A later fix](0.5.0-disk-stalls-after-all-disks.md) ended that.
- Compactions no longer yield to the log in the I/O scheduler. The effect on the tail of writes was not isolated.

## What failed

- The first three fixes alone did not help on the slower machine, which showed the last two causes.
- The pause of the log first used the real floor divided by four. That changed its timing at the start of a saturation, and one test of overload took 32 ms instead of under 30. It now has a window of its own, with the earlier samples.
- A loop that closes a deleted table was suspected. The one sample of that was from the shutdown.
- Not tried: nice 15 for compactions and 10 for checkpoints. By weight, two loops on one core still look balanced against 30 such threads on three cores (calculated).
  Nor a thread that answers for a loop that is runnable, which alone could tell a wait for a core from a freeze.

## Tests

`idle_thread_keeps_the_best_effort_class_for_its_io`, `disk_is_compared_with_the_real_latencies_of_saturated_peers`, `last_disk_to_recover_from_a_common_slowdown_is_not_slow`,
`stall_of_a_shared_device_changes_no_configuration` and `stall_of_all_disks_lengthens_the_timeout_of_peers_for_some_seconds`, in the order of the causes. The last one also bounds the cost.

## A report that did not repeat

A reproduction that gives one server a quarter of its core had failed 2,072,597 requests once, on a busy machine. At a load average of 35 to 50, it passed twice with e7a13d44 (longest request 201 and 163 ms)
and twice with 0.4.0 (288 and 514 ms). It offers half of a capacity that it measures first. The failed run offered at least 138,000 ops/s, and the whole capacity of the busy machine was 99,000 to 160,000,
so other load probably began after that measurement.
