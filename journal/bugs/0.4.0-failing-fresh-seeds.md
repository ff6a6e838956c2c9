# Three of 100,000 fresh seeds fail

**Found by** the swarm of commit 26e2be92, from seed 270110000 on. The two outages have their own reports.

| Seed | Violation | What is known |
|---|---|---|
| 270133072 | `admin init` does not finish | [The simulated operator missed a necessary rebuild](0.5.0-init-waits-for-lost-servers.md) |
| 270156482 | A recoverable partition has no service for 10 s | [A long pipeline delayed the exit of the only spare server](0.5.0-long-pipeline-delays-an-exit.md) |

Seed 270172429 reported a confirmed item that no client had received, and so did seed 11498 of CI. The oracle was wrong: both timelines show the reply. A forced recovery commits the end of its log again, and the ledger counted one
receipt's confirmation twice. It now counts each receipt once, and both seeds pass with unchanged traces. The first guess, that the recovery had removed the reply from the history, changed nothing.

A reviewer (a model) found the first correction less strict in one case: it identified a receipt by its name and items, so it would have missed another pop of the same items at the same version after a recovery. The reviewer's own
fix, a flag that each committed pop resets, failed both seeds again, because the recovery commits the pop again too. The ledger now identifies a receipt by its name and the hash of its pop's entry, which includes the partition time.
`pop_that_a_recovery_commits_again_is_confirmed_once` and `later_pop_of_the_same_items_under_the_same_name_is_confirmed_too` cover both cases.
