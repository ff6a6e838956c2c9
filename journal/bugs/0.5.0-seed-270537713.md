# The oracle counted one return of a popped item twice

**Found by** seed 270537713 of `swarm` at commit 998f90ca: "a server put back items that a client has received: ZADD {after-loss.8.0}:z NX -2 e3". The product was right.

**Cause.** A temporary trace of each committed entry of that key showed two entries, each recorded twice:

| Time | Event | Entry (epoch, version) | Payload hash |
|---|---|---|---|
| 8.987 s | `BZPOPMIN` commits with its receipt, and its outcome is `Uncertain` | 10, 357 | 1d55115bfdfbfff5 |
| 8.991 s | The return commits | 10, 358 | 517f11cb1e6742a2 |
| 44.264 s | A forced recovery appoints server-3, whose old disk has both entries in its log, but the commit version 349 | | |
| 44.288 s | The pop commits again | 10, 357 | 1d55115bfdfbfff5 |
| 44.288 s | The return commits again | 10, 358 | 517f11cb1e6742a2 |

So each of the two histories has one pop and one return. `ReceiptLedger` continues across a recovery and reported both commits as returns, but `check_server_writes` had only one unanswered pop for them. Confirmations already had a rule for this case.

**Fix.** That rule now covers returns. If a receipt is open again with the name and the payload hash of a pop whose items have already returned, the repeated push needs no second pop. It still joins the history as an uncertain write, as before.
The timing is unchanged: the seed passes with the same trace hash, e06ddb3655ed0d9c. No product code changed.

**Tests.** `pop_that_a_recovery_commits_again_is_returned_once` and the first seed of the shrunk plan `recovery_commits_a_pop_and_its_return_again.json` fail without the fix.
`later_pop_of_the_same_items_under_the_same_name_is_returned_too` checks that the return of another pop still counts.

**Wrong guess:** a return without a receipt, recorded twice by `record_item_returns`. The cluster had been finalized at 7.5 s, so the pop had a receipt.
