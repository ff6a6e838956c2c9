# U1: after one `MOVED`, a primary refuses that slot without end

**Found by** a tester (a model): 0 of 1,500 writes of a multiplexed connection succeeded in 30 s.

**Cause.** A new primary refuses the rest of a pipeline whose start it has redirected. It holds each request of an unknown library for 350 ms, and each attempt moved the rejection to the
connection's *current* burst. So every later request counted as part of the refused burst, which had no time limit.

**Fix.** A refusal extends the rejection only to its own burst, and a rejection causes refusals for at most 5 s. The second rule also ends the burst of a client that keeps its socket full. It counts
from the first refusal: counted from the redirect, it would execute the rest of a burst that a pause has split.

The limit at first applied to redis-py too. A tester showed that the end of a pipeline with an upload of 8 s then passed its start. That library never multiplexes, so its bursts end without a limit.

**Not fixed.** An unknown library that neither pauses nor repeats a request still has that slot refused for up to 5 s. Its bytes equal those of an unnamed redis-py whose pipeline has been delayed, and
executing those would reorder writes. Telling them apart by the delay between a reply and the next request would only be a guess. Libraries that repeat a refused request lose about 250 ms.

**Test.** `forwarding::new_primary_serves_a_redirected_connection_that_is_never_silent`.
