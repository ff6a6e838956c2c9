# U5: bounded loads were shed

**Found by** two testers (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Four prepared pipelines of reads got 59 to 92% `OVERLOADED` | Input counted as arriving when the server read it | Growth counts only while the reads keep up with the client | `test_four_prepared_pipelines_of_reads_are_served`, `pipelines_that_are_read_from_full_sockets_are_not_shed` |
| A pool with a fixed window got 97% errors without end | Each refusal renewed the shedding, and caused the next request | A probe suspends the refusals, which resume only if the backlog grows | `shedding_of_a_pool_ends_once_its_window_is_full`, `shedding_ends_once_a_caller_has_reached_its_bound` |
| After 20 MiB of messages, a user with a limit of 1 MiB/s waited for many seconds for a `SET` | Messages were charged to the limit, which cannot slow them | The limit counts only requests and replies | `test_messages_beyond_the_byte_limit_of_a_user_delay_none_of_its_writes` |

Slowing the messages instead would disconnect their subscribers. [The journal](../bounded-loads.md) has the other options, the costs and what remains.
