# Three of 100,000 fresh seeds fail

**Found by** the swarm of commit 26e2be92, from seed 270110000 on. The two outages have their own reports.

| Seed | Violation | What is known |
|---|---|---|
| 270133072 | `admin init` does not finish | [The simulated operator missed a necessary rebuild](0.5.0-init-waits-for-lost-servers.md) |
| 270156482 | A recoverable partition has no service for 10 s | [A long pipeline delayed the exit of the only spare server](0.5.0-long-pipeline-delays-an-exit.md) |

Seed 270172429 reported a confirmed item that no client had received, and so did seed 11498 of CI. The oracle was wrong: both timelines show the reply. A forced recovery commits the end of its log again, and the ledger counted one
receipt's confirmation twice. It now counts each receipt once, and both seeds pass with unchanged traces. The first guess, that the recovery had removed the reply from the history, changed nothing.

A reviewer (a model) agreed that the former oracle was wrong, but found the new one **less strict in one case, which is open**: a recovery discards a confirmed pop, and another pop takes the same items at the same version, and is confirmed without
a delivery. The ledger counts both as one. Whether a version can repeat like that was not examined. With the reviewer's fix, a flag that each committed pop resets, both seeds fail again, probably because the recovery commits the pop again too.
The next attempt is to keep the flag only if the pop's entry has identical bytes. No unit test covers either case.
