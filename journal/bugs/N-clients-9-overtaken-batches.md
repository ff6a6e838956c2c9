# A pipeline of uncached writes ran one command per round trip

- **Found by** a tester (a model): 5,000 `SET` commands of one slot took 9 to 12 s and about 150,000 log entries through the proxy.
- **Cause:** the first batch waited for a load, so its 31 successors overtook it and logged empty replies. The client took that for a limit on the size of a batch, and sent 32 batches of one step in every round.
- **Fix:** an empty reply keeps the size, and lowers the number of batches in flight to 1. Each complete batch raises it by 1.
- **Test:** `batches_that_overtake_their_predecessors_do_not_shrink_the_next_ones`.
- **Cost:** such a pipeline still logs about one empty entry per batch.
