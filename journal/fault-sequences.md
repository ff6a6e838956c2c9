# Fault sequences, and the operator in the swarm

## Problem

Of 15 bugs that a reviewer planted at e7d3e26, five survived 4,800 seeds. They needed several faults in one order within
milliseconds, or a delay that the driver did not model. The lease and fence rules were about to be rewritten, so new faults could not
depend on frames or on the state of a replica. Separately, 1% of runs ended with a stuck partition and skipped the final reads.

The reviewer's bugs were not kept, so the ones below are new. All figures are seeds from seed 1. A count is one sample of a roughly
geometric distribution, and moves by a factor of several with any change of timing.

## Sequences

| Option | Result |
|---|---|
| Trigger on message types | Rejected: the frames were changing |
| A new probe where a lease grant resumes | Not needed: a cut, a short window and two staggered one-way cuts hit it |
| Resolve roles when each fault starts, as bursts do | Cannot work: after the failover, "the primary" is the wrong server. Hence `SaveRoles` |
| Rely on the load clients for stale reads | Rejected by reasoning: a stock client blocks behind its own write to the isolated primary. Hence the two polling clients. Their gain was not measured alone |

| Planted bug | e7d3e26, of 4,800 | With sequences | Kept |
|---|---|---|---|
| A resumed grant does not restart the grace period | Missed | 223, 573, 871 | Yes |
| Recovery ranks logs by version | Missed | 18, 98, 147 | Yes |
| One backup confirms a withdrawal | Missed | 187, 293, 335 | Yes |
| Only the successor keeps a fence | Missed | 133, 214 | Yes |
| A replay job outlives its promotion | Missed | 62, 112 | Yes |
| A retry is applied after its deadline | Missed | 245, 771 | Yes |
| A retry is applied after a later write of its slot | 3,011 | 6, 400, 533 | Yes |
| The fence does not revoke the lease | 1,231 | 4 | Existed |
| The fence ignores drift | 3,373 | 23 | No |
| Any follower releases the fence | 154 | 16 | No |
| The fence ignores slack | 670 | 687 | No |
| A load outlives its promotion, and panics | 1,463 | 112 | No |
| Eviction ignores the version of unfinished reads | 828 | 1,311, 1,632, and once missed in 1,500 | No |
| A learner is admitted during a fence | Missed | Missed in 2,000 | No |
| A stale load is merged after a new promotion | Not run | Missed in 1,500 | No |
| The sweep ignores the stored version; a key scan outlives its promotion | Missed | Missed in 2,000 | No |

## Wrong guesses

- **Delayed completions would expose stale loads in the cache.** They did not, even with a 4 KiB cache and a checkpoint every 100 ms.
  A second rule pins whatever is loaded while an older read is unfinished, and most writes load first. The fault paid off only across
  a demotion and a promotion, and only once the delay was triggered by the appointment: from missed in 2,000 to 62.
- **A delayed connection alone would expose a retry after its deadline.** Missed in 2,000. The client's expiry margin is 30 s, so no
  exactly-once record had ever expired in a run. With a margin of 100 ms in half of the seeds, it took 771.
- **A learner admitted during a fence** must also take over before that fence ends. That is out of reach while a failover takes longer
  than a lease. Plant it again when a member may propose itself at any time.

## The operator

Restarting the history after `recover --accept-data-loss`, as the phase before the faults does, would accept any loss. Instead the
reference log records when each entry first committed. Writes that completed before the first lost entry committed must survive, those
that began later must be gone, and the few that overlap become uncertain, which keeps the search small.

At first no step lost anything (31 recoveries in 8,000 seeds), because the fault policy always left one log. So one plan in 40 now
empties all members. Three things followed:

1. **The announcement was wrong.** `admin recover` said that versions above the survivor's last one are lost. In 10 of 8,000 seeds
   the survivor had a divergent tail, and acknowledged writes at *lower* versions were lost too. It now also names the epoch.
2. "Entries with a higher id are lost" was still wrong (seed 1221 of that build): an entry of epoch 6 was first committed by the
   primary of epoch 8, and the survivor had led epoch 7. What counts is the epoch in which a write is acknowledged.
3. `admin status` reports a partition as healthy for a moment after all its members have died, so the operator waits 3 s first.

Since recovery refuses a lone log, 28% of runs take the step.

## Final reads

Lists added 40% more final reads, and a regression plan then missed their common deadline of 10 s in all 16 seeds. It had needed
about 9.5 s before: with the lowest work limit each transaction runs in a job, 30 per second. The deadline measured the size of the
history, so it now applies to each batch of 128 reads.

## Planted bugs in CI

Most bugs are caught within 32 seeds, so a full pool per bug ran mostly needless seeds. The first 32 seeds now run with one worker
per bug, all bugs at once. The copy is rewritten only where it differs, so the build can run beside the swarm and be reused.

## Lost backups

A log replica became the primary in 8 of 3,000 seeds. That takes two failures, a learner whose log no longer connects, and a third failure
within a copy that lasts milliseconds. The sequence therefore trims the log often, delays the primary's bulk jobs, and triggers the third
failure on the start of the log replica. These were not measured separately. Sequences rose from one plan in four to one in three, so that
each earlier kind keeps its share of 1/24.

The appointment now occurs in 451 of 10,000 swarm seeds and in 121 of 2,500 outage-swarm seeds. We expected failures in the product, and found
none. `learner_admitted_during_fence` is caught by the admission oracle, without any takeover.

The rule that a log replica owes no service without a link to the earlier data was reviewed. It was too wide in two states: a restarted member
that reached one of two log replicas, and two separate cuts, whose four ends all counted as cut off from each other. Both now owe service.
