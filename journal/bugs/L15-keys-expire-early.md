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

## A correct minority that restarts, is silent or sees no jump

The first two cases were leads of a tester, a model. Tests for the fix found the others.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two clocks jumped an hour ahead, and a restart of the third server then expired 60 of 60 keys | A first sample counted as a jump, and an old incarnation was no missing voter | A first sample may show the former time. A failed peer is a missing voter for 10 minutes. A former time applies again when a newly compared clock shows it | `two_clocks_that_jump_ahead_expire_no_key_after_a_restart_of_any_member` |
| The same if the third server was already down | No compared clock had stayed | The manager's clock counts as one that stays | `two_clocks_that_jump_ahead_expire_no_key_if_the_third_server_was_already_silent` |
| The restarted server expired the keys once it was a primary | It had seen no jump | Its peers append the former time to their frames. Older releases ignore that message | `restarted_server_that_becomes_primary_learns_that_the_other_clocks_have_jumped` |
| Two clocks drifted or started ahead | Only a jump was disputed | An outvoted clock and a manager on another host form a tie with them | `two_clocks_that_{drift,start}_ahead_expire_no_key_while_the_manager_confirms_the_third` |
| Both clocks of two servers stopped, and new TTLs ended early by the stop | The stop discarded the agreed time | The range includes a clock that shows that time plus the stop | `two_servers_whose_clocks_both_stop_shorten_no_ttl` |

On real processes, all 60 keys now survive the first two cases.

**Cost.** After a suspension, expiry and `TTL` wait for the manager's answer, for at most 500 ms. If all clocks are corrected one after another while a peer is down, keys expire
late by the correction, and `TTL` fails, until that peer returns, is removed, or has been replaced for 10 minutes. The same holds while the manager's clock alone remains uncorrected.
A server that reports a former time sends a frame to every peer in each turn with output.

**Mistakes on the way.** The wait for the manager kept only the time from before a suspension, so two clocks that jumped during it expired keys. The server now keeps both
times (`two_clocks_that_jump_ahead_just_after_a_suspension_expire_no_key`). Reporting a time after a drift was dropped: in a tie it may have followed the wrong clock.
A confirmation outlived a suspension during a tie, so a failed peer kept expiry late (plan `suspension_during_a_tie_beside_a_failed_peer`). It now ends once every clock has jumped.

**Open.** Without a manager on another host, a majority that drifts or starts wrong reads exactly like one wrong clock
(`known_issue_most_clocks_that_start_ahead_with_those_of_the_managers_expire_a_key`). Expiring by the earliest of all clocks would let one wrong clock stop all expiry and `TTL`.
If the correct server is down and all other clocks jump at the same moment, the readings equal those of a suspension.

**Review of the changed tests,** by a second model. Both changes stand.

- `majority_outvotes_one_wrong_clock` is stricter for one wrong clock. If the manager shares that error, it now expects an exact tie instead of the majority's time.
  That is a real cost: expiry is late by the error, and `PTTL` fails. It follows from the fix, because the readings equal those of two wrong servers.
- `known_issue_all_clocks_that_jump_ahead_expire_a_key` now moves the managers' clocks too. Its former case is fixed, but had no test:
  see `clocks_of_all_servers_that_jump_ahead_expire_no_key_if_those_of_the_managers_stay`.

The six tests of the table fail without the fix. In a rolling upgrade on real processes, 0.2.0 ignored the new message and kept serving.
