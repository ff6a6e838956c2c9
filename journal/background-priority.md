# The priority of background work

**Problem.** While checkpoints, compactions or copies run, event loops wait for a core although those threads have a high nice value.
The scheduler counts their cores as busy, and wakes one loop on the core of another. `throughput.md` had rejected `SCHED_IDLE`,
because an unprivileged thread cannot leave it, and because it starves on saturated cores.

| Option | Why not, or why |
|---|---|
| Pin each loop by default | A process cannot know that a core is free. Two clusters on one machine would choose the same ones |
| One thread per priority, with our own compaction picker | A compaction that starts at idle priority cannot be cancelled or promoted, and it locks its inputs |
| Enter and leave `SCHED_IDLE`, where the process may (chosen) | `RLIMIT_NICE` of 20 suffices, and grants nothing above normal priority |

A thread enters the class only where it holds no mutex of RocksDB. The block cache is now the lock-free one. For the remaining short locks,
and for saturated cores, a watchdog returns all threads to the normal class for 500 ms.

**A wrong guess.** At first a starved compaction then ran at its full rate. That saturated the cores further, which starved it again.
While the class is suspended, a compaction that is not urgent now runs at its minimum rate.

The class alone, by dropping `CAP_SYS_NICE` from the same build, alternately (p99 of reads / writes in ms, measured):

| Setup | With the class | Without |
|---|---|---|
| The scale model of `compaction-debt.md`, 100,000 ops/s right after the preload | 5.3 / 11 and 21 / 28 | 375 / 386, and failed requests |
| The same, 12 s later | 2.8 / 11 and 5.7 / 12 | 2.2 / 5.4 and 5.6 / 11 |
| Its preload | 120 and 114 s | 105 and 103 s |
| `peak.json` at 300,000 ops/s, three servers on five cores of a machine that grew noisy | 4.2 / 9.4, 6.2 / 13, 235 / 774, 40 / 58 | 63 / 74, 243 / 253, 181 / 379, 909 / 2,308 |
| `peak.json` at 850,000 ops/s on 9 idle cores, one run of 25 s, an earlier build | 1.3 / 5.8 | 1.1 / 3.9 |

It removes the collapses. It gains nothing while cores are spare, may lengthen the tail of writes then, and costs a bulk load a tenth of its rate.

## io_uring by default

On the machine of the last row, the log thread gave 2.4 / 8.9 against 1.3 / 5.8 with io_uring. With ten times the keys at 200,000 ops/s, it gave
2.4 / 9.7 against 1.6 / 4.9. So io_uring is the default wherever a ring can be created. The risk named in `throughput.md` remains: a journaling
file system may block the loop while it updates the time of the log. That was not measured, and `--no-io-uring` avoids it.

## Without root

A plain start without root cannot leave `SCHED_IDLE`, so it does not enter it, and logs that. Entering it for good would starve an urgent compaction.
The systemd unit sets `LimitNICE=20`. It was not run, because the test machines refuse to raise that limit.
