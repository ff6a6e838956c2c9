# Three of 100,000 fresh seeds fail

**Found by** the swarm of commit 26e2be92, from seed 270110000 on. None is fixed, and none has a test, because a seed does not outlast a change of the product.

| Seed | Violation | What is known |
|---|---|---|
| 270133072 | `admin init` does not finish | A manager loses its disk 0.3 s after the first election, and the others restart. All three verify their logs at 6.5 s, and no leader follows. 301d2af5 has the same trace |
| 270156482 | A recoverable partition has no service for 10 s | Not examined. 301d2af5 fails too |
| 270172429 | No client has received a confirmed item | The timeline shows that a client did, at 1.8 s. A forced recovery at 29.4 s removes operations from the history, and the confirmation probably commits after that. So the oracle is the suspect; that is not proven. 301d2af5 has another trace |
