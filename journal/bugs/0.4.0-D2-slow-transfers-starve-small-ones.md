# The first fix of D2 let slow transfers stop other clients

**Found by** a tester (a model) who reviewed that fix. No release had these faults.

| How it showed | Cause | Fix |
|---|---|---|
| 4,000 partial `SET`s of 30 kB stopped a server for 10 s, and 1,245 were closed | The input pause also stopped the requests that held the memory | A partial request or transaction is read during the pause. A pause restarts the stall timeout |
| Ten slow uploads of 8 MB starved every request over 32 KiB, and the proxy's small writes behind it | One queue and one reserve for all sizes | Above half of the limit, a transfer passes the queue if it takes less than 1/32 of the free memory below 7/8. A native connection passes it up to 3/4 |
| With 1,000 such requests waiting, no connection was read | Their first reads reached the pause at 3/4 | The same. The pause starts at the limit, above what grants can take |
| 20 slow downloads starved reads of 256 KiB and writing jobs | The same reserve for replies, and no job while any reply waited | The same fraction, and one queue per power of two. A job starts while a reply of 256 KiB has room |

- **Rejected:** a reserve per size class. A reply is charged to its connection by capacity, and shrinks while it is sent, so its charge can miss the class that admitted it.
  The fraction (the dynamic threshold of Choudhury and Hahne for switch buffers) needs no state.
- **Tests:** `input_pause_lets_a_partial_request_finish`, `transfers_of_one_size_leave_room_for_smaller_ones`, `slow_uploads_leave_room_for_smaller_requests`,
  `slow_downloads_leave_room_for_smaller_replies_and_jobs`. `stalled_large_requests_are_closed_when_another_one_waits` sends 2 MiB, because 1 MiB no longer waits.
- **Cost:** the limit is softer. Requests can fill all of it, beside the replies, the reserve, and one more read of each partial request. Beyond it, a client that advances is no longer closed.
- **What remains** (computed for 128 MiB): slow transfers that hold half of the limit still delay others of more than about 1.2 MB. About 1,800 of those waiting
  fill the limit with their first reads, and then no new request is read (measured: 1,000 pass, 2,500 do not). Smaller reads in the driver would raise that number.
  `known_issue_thousands_of_waiting_large_requests_pause_small_ones` shows it.
