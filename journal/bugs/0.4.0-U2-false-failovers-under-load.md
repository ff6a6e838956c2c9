# A bulk load causes failovers without a fault (U2)

**Found by** a tester (a model), in three bulk loads of `peak-10x.json` on an idle machine. All figures here are measured on a 32-vCPU virtual machine whose host backs memory on demand, with six servers on nine cores.

## Causes

The earlier guess was the shared disk. On this machine, whose cores are slow, the logs showed little of that. A sampler of the loops' kernel stacks, and a profile restricted to their long turns, showed four other causes.

| Signature | Cause | Fix |
|---|---|---|
| Turns of 20 to 68 ms on a core, mostly in the clearing of pages | The loop outran the heap reserve, and touched several new huge pages in one turn, at 10 ms each | Only the reserve creates huge pages. Any other fault gets a small one |
| Turns of 130 to 200 ms neither on a core nor in a run queue, on several servers, right after a first failover | A failover starts read threads. Their `mmap` and `mprotect` waited for the lock of the address space, which the reserve held in `MADV_POPULATE_WRITE`. So each false failover caused the next | The reserve touches its pages, which locks only their mapping |
| Turns of 20 to 53 ms, three quarters of them in a run queue | Urgent compactions of six servers had 24 threads at nice 5. By weight, two loops on one core then look balanced (calculated) | Nice 10 |
| A peer was unreachable after 48 ms, although none of its turns was that long | An answer takes two turns of the peer | The timeout of a saturated peer counts from its latest frame, up to twice its length. Its entries are late after the sum of both timeouts instead of the larger one |

| Bulk load | Evictions / failovers of partitions before | After |
|---|---|---|
| `peak.json`, `--memory 4GiB` | 2,200 / 1,799; 2,080 / 1,548 | None in four |
| `peak-10x.json`, `--memory 1GiB` | 1,090 / 340 | None in one |

The first row needs the first two fixes, and the second has no huge pages and so shows the last two. They were not measured one by one.

## What failed

- `MADV_COLLAPSE` behind the loop was rejected by reading. It copies under the lock of the address space.
- A system call that touches the pages would have been free of undefined behavior, but a fault in the kernel takes that lock too.
- A thread that starts the other threads was not needed: the sampler found no wait in `mmap` afterwards.

## Huge pages at the default memory

They had started at 2 GiB because of those pauses. With the default of 1 GiB, in alternating runs of incremental builds:

| Goodput in thousands of ops/s | Small pages | Huge pages |
|---|---|---|
| `peak.json` | 778 | 940 |
| `peak-10x.json` in tmpfs, 12 to 18 s after a start | 413, 373 | 483, 424 |

So they are on from 1 GiB. That costs up to 200 MiB of the budget while the heap grows. Near the budget, purges split huge pages, and nothing joins them again.

## Tests and cost

`saturated_primary_keeps_its_role_while_its_late_frames_arrive`, `saturated_backup_is_evicted_for_a_long_stall_of_its_disk_only` and `reserve_keeps_the_heap_unchanged_and_lets_no_other_fault_create_a_huge_page`.
The priority has no test. `saturated_primary_loses_its_role_if_it_is_silent_or_receives_nothing` bounds the cost.

A freeze or a crash is detected as quickly as before. A saturated server that only stops receiving, or a saturated backup whose disk stalls, takes 96 to 120 ms instead of 48 to 60.

## Still open

On a machine with faster cores, the bulk load of `peak-10x.json` then had as many failovers as 0.4.0: 213 to 315 against 71 to 381. [Its shared disk](0.4.0-U2-busy-shared-disk.md) has an entry of its own.
The bulk load of `peak.json` had none in nine runs there, and 0.4.0 had thousands of evictions in one of nine.

A bulk load of 15 GB into each of three servers on one disk still had 168 evictions and 71 failovers, against 226 and 72 with 0.4.0. In its logs, a server declared itself unfit for 65 ms while its disk counted as healthy. A saturated device causes evictions too.

A loop that gets no core at all for the timeout looks like a frozen one, and loses its roles. One trial of a freeze had such a pause of 53 ms, of unknown origin. The false failovers on 300 machines were not measured again.
