# H10 and C3: log replicas exceeded the memory, and stopped writes

**Found by** a tester (a model) on real processes, and by the simulator (seed 300076807).

## Memory

Each log replica had its own bound, and a checkpoint held all their tails twice more. The log replicas of a server now share the bound, and repeat their free space
every 100 ms, since another partition can change it. A checkpoint encodes one tail at a time. A server that sends three or more large copies uses the buffers of a
paced copy for each. Test: `log_replicas_of_a_server_share_one_bound`.

The shared bound alone left peaks of 642 MiB with `--memory 512MiB`, and 707 MiB in a second run that also had the change to checkpoints. With the smaller buffers, the two servers
peaked at 572 and 618 MiB, against 810 to 902 MiB before. That is within the script's tolerance of a quarter, but still above the budget, with the object cache at its minimum.

**Cost.** Writes that the memory used to absorb are now slowed, and many of them time out: 31 to 59% at 16 MB/s, while the links carried 20 MB/s.

## Long writes (K8)

From half of the bound, every long write waited for the copy. One that carries its data now starts if it needs at most a quarter of the free space, with its own pacing.
Test: `half_full_log_replica_admits_large_writes_that_fit_one_at_a_time`. The longest wait in the script fell to 6.5 s.

Larger writes still wait, as do short requests whose output is unknown. Only a log on disk would remove that.

## A lossy primary (K6)

The plan failed for 32 of 400 latency seeds. The record blamed the eviction of the last full backup. The copy itself was the part that missed the deadline: the receiver dropped every chunk
after a lost one, so a retry gained about one chunk, and each duplicate doubled the interval between retries.

The receiver now keeps later chunks, and backs off only if the chunk that it asked for arrives twice. That left 2 of 400. It also retries sooner when it has a gap, and none of 800 seeds
fails. The plan is now a regression plan.
