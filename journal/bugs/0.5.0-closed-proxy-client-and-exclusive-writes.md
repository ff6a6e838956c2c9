# A closed proxy client's write passed a flush, a transaction or a blocked output

- **Found by** testers (models). One case was a lead from reading, and one a regression of the rule for clients that read late.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A later `FLUSHALL` | A flush has no key, so it waited for nothing | It waits for all published writes | `flush_waits_for_the_started_write_of_a_client_that_has_left` |
| A later `EXEC`, or an earlier one with a watch | Writes were admitted only when they were queued | `EXEC` admits them again | `test_write_does_not_follow_the_later_end_of_an_open_transaction`, `test_watched_transaction_does_not_follow_a_later_write` |
| An earlier flush or watched transaction that is running | The connection did not observe its input meanwhile | `ExclusiveWrites` does, and a reset waits for the result | `write_waits_for_the_running_*` |
| A request waits behind the earlier write | Backpressure stopped all reads | A connection with a write reads while it has under 4 KiB | `request_that_waits_behind_a_write_does_not_hide_the_close` |
| A large reply precedes it | A full socket withdrew the writes, a round trip before the reset | Only a connection without a call withdraws them | `write_waits_for_the_started_write_of_a_client_that_has_left_and_takes_no_output` |
| A finished write failed later ones for seconds | It stayed published until its reply was next | It ends with the last earlier write | `finished_write_of_a_client_that_has_left_delays_no_write_although_its_reply_waits` |

- **Cost:** one list of hashes per `EXEC`. A running flush of a closed client delays all writes of the proxy, for at most the reply timeout.

## Open

These options were judged by reasoning, and not built.

| Case | Option | Why it fails |
|---|---|---|
| Both clients have ended their input | Record the later write at the time of its own end | After any stall it drops writes of clients that send and close. It also needs the later one to wait, which has formed unbounded chains |
| The record is replaced | An exact table while any input has ended | One half-closed client then puts a lock and unbounded memory into each write |
| A forbidden write supersedes | Record a write at its reply | The earlier write would start while the later one is in flight. The proxy does not know the permissions. `known_issue_forbidden_write_supersedes_that_of_a_half_closed_client` |
| `RKV.ONCE` with a write behind it | Defer that write instead of failing the `RKV.ONCE` | The library then times out and closes, and the call is as unfenced as before |
| The same | A deadline for each attempt | It fails the slow writes for which `RKV.ONCE` is exempt |
