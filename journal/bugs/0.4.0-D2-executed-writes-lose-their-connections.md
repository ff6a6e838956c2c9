# A server executed writes, and then closed their connections

- **Found by** a tester (a model): 400 concurrent `LPOP queue 100` lost over half of 40,000 items. 12 slow uploads of 1 MB, and 2,000 `SET`s of 200 kB, were closed too.
- **Cause:** only the replies of reads, and requests of 256 KiB, waited for memory. Each such request was charged 8 MiB. At the limit the largest connection was closed, whatever it waited for.
- **Fix** (`frontend/memory.rs`): the store refuses a write whose reply has no room before it stages it, and the write waits like a read. A request or transaction over 32 KiB is granted its declared
  size. Above half of the limit, admitted transfers get a further eighth, so waiting ones cannot block each other. At three quarters, only granted connections are read. Only a client without progress is closed.
- **Rejected:** holding all writes under high pressure. A few dozen clients that do not read would stop every `SET`. A list of commands with large replies would miss scripts and transactions.
- **Tests:** `concurrent_pops_with_large_replies_lose_no_item`, `uploads_that_advance_are_slowed_and_not_closed`. `stalled_large_requests_are_closed_when_another_one_waits` now declares 8 MiB, the charge that it had before.
- **Cost:** a write that waits is executed again. A job's reply is unknown at its start, so no write starts a job while replies wait, and jobs that have started can exceed the limit. Slow uploads keep their grants, and other large requests wait for them.
