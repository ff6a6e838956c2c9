# L15: keys and request ids expired early when clocks disagreed

A tester, a model that did not write the product, found four cases on real processes with a preloaded clock library.

| How it showed | Cause | Fix |
|---|---|---|
| An idle primary with clocks 8% fast deleted a key of 40 s before 38.5 s | The range follows the local clock between votes, and an idle pair never votes. The sweep logged its deletions anyway, and so could a read that the manager had confirmed | `get_next_version` refuses every entry unless all followers have renewed the lease in the last 300 ms. The sweep resumes when they have |
| A TTL of 6 s ended after 1.8 s, if peers had sent frames throughout a stop of both clocks | `detect_stop` replaced its baseline at every frame, and saw only the gaps between them | It keeps the pair of readings that bounds the peer's clock most tightly |
| With two clocks, a backup's stopped wall clock refuted the primary's true step | The readings equal those of a local jump ahead, and the code chose that explanation | In a tie the latest time follows the later clock, unless the manager confirms the earlier. A middle clock that jumps ahead counts as a step, so no stop has to be proven. A manager that agrees with neither clock no longer limits anything |
| The documented exceptions: two of three clocks an hour ahead | The range followed a majority after 2 s | It keeps the agreed time while one clock has stayed with it, in both directions |
| The same: a TTL that is set just after a stop of both clocks | A write needed only a lease from 40 ms before its arrival | A write that may start a TTL waits for an answer to a frame from after its arrival, with and without a lease |

The lead that `count_votes` clears `has_stopped` during a tie was true, and the third fix covers it: the raised time no longer depends on that flag.

## Tests

In `tests/scripts/clocks.rs`, with and without a lease: `idle_primary_with_a_fast_clock_sweeps_no_key_early`, `idle_primary_sweeps_an_expired_key`,
`two_clocks_that_jump_ahead_expire_no_key`, `two_clocks_that_jump_back_shorten_no_ttl` and `wall_clock_that_stops_with_the_monotonic_clocks_shortens_no_ttl`.
Unit tests: `frames_that_were_queued_during_a_stop_reveal_it`, and those of `wall_clock.rs`.

## Cost

A write that may start a TTL, and every script that may write, takes one more round trip. When one of only two clocks jumps ahead and no
manager on a third host answers, new TTLs are longer by the jump; they used to be exact.

## Mistakes on the way

- The first version asked only for a lease that covers the arrival. With `--lease-period 40`, the lease outlives the stop, so the test failed.
- Samples from before a stop agreed with a wrong clock that the stop had just moved to their time. That clock then counted as one that had stayed, and keys expired late.
- Subtracting the possible drift from the time of an idle primary was rejected: reads that the manager confirms would have returned expired keys without any clock fault.

## What has no fix

If all compared clocks jump ahead together, as on a single host, every reading equals that after a suspension of all machines. Following them expires
keys early in one case, and ignoring them keeps keys for ever in the other. The same holds for a majority that was wrong before the server started: it reads exactly like a correct majority beside one wrong clock.
