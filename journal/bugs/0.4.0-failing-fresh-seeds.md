# Three of 100,000 fresh seeds fail

**Found by** the swarm of commit 26e2be92, from seed 270110000 on. Two are open, and have no test, because a seed does not outlast a change of the product.

| Seed | Violation | What is known |
|---|---|---|
| 270133072 | `admin init` does not finish | A manager loses its disk 0.3 s after the first election, and the others restart. All three verify their logs at 6.5 s, and no leader follows. 301d2af5 has the same trace |
| 270156482 | A recoverable partition has no service for 10 s | Not examined. 301d2af5 fails too |

Seed 270172429 reported a confirmed item that no client had received, and so did seed 11498 of CI. The oracle was wrong: both timelines show the reply. A forced recovery commits the end of its log again, and the ledger counted one
receipt's confirmation twice. It now counts each receipt once, and both seeds pass with unchanged traces. The first guess, that the recovery had removed the reply from the history, changed nothing.

A reviewer (a model) agreed that the former oracle was wrong, but found the new one **less strict in one case, which is open**: a recovery discards a confirmed pop, and another pop takes the same items at the same version, and is confirmed without
a delivery. The ledger counts both as one. Whether a version can repeat like that was not examined. With the reviewer's fix, a flag that each committed pop resets, both seeds fail again, probably because the recovery commits the pop again too.
The next attempt is to keep the flag only if the pop's entry has identical bytes. No unit test covers either case.
