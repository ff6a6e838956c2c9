# N4-r-rebuild-1: managers with slow disks lost their leader repeatedly

**Found by** the model that reviewed [the confirmation of batches](L17-damaged-last-batches-of-managers.md), which caused it.

**Symptom.** With `delay-disk 1200` on all managers, a failover took 14.9 s instead of 2.8 s. With 1,800 ms, none ended within 30 s, instead of after 19 s. Each figure is one run.

**Cause.** A write now needs up to three syncs instead of two, but the leader still stepped down after 3 s.

**Fix.** `DISK_TIMEOUT` is 4.5 s, which again permits 1.5 s per sync. The two cases take 4.0 and 28 s.

**Test.** `leader_stays_while_each_sync_takes_1400_ms`, which failed without the fix.

**Cost.** A leader whose majority needs a stalled disk steps down 1.5 s later. If the others commit without a stalled leader, it transfers the leadership as early as before.

**Review** by another model: accepted. The timeout confirms no entry or read, and no existing test was changed. On real processes, against 0822573, a failover took 0.4 s with a stalled leader's disk (before: 0.3 to 0.4),
3.9 s with 1.2 s per sync (2.8), and 10.5 s with 1.4 s per sync and a dead manager leader (6.1). Each figure is one or two runs.
