# The write of a closed connection overwrites a later one

- **Found by** a tester (a model): 22 of 420 keys without a fault, 20 of 20 pauses with 40 queued connections, and 8 of 11 pauses with 3,900.
- **Cause:** the event loop read sockets after its poll, accepted 32 connections per turn, and served peers before it reported closes. Each delivered bytes that had arrived after an unseen close. A freeze was also forgotten before its accept queue was empty.
- **Fix:** a poll separates each read from its delivery. The close of a queued connection counts from the start of the backlog, or of the freeze in which that began. A forwarded write counts from its execution. See `../write-fence.md`.
- **Test:** `input_end_is_dated_before_bytes_that_arrive_later`. The tester's scripts now show 0 of 14,292 keys, and 0 of 10 pauses each.
- **Cost:** one `epoll_wait` per 32 reads on the event loop, and a copy of their bytes. During an accept backlog, a client that sends and closes is refused if an open connection has written its hash key in that time.
