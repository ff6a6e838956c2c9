# After a short stall, the proxy refused new writes of a client that ended its input

- **Found by** a tester (a model), as a regression of 90e4b919. For 700 ms after a stall of 250 ms, a client that sent 16 KiB and closed lost all its writes of a key that another client had written before.
- **Cause:** every connection with that much input dated its end to the start of the stall, also if the input had arrived afterwards.
- **Fix:** before its first read after a stall, a connection asks the kernel for the age of its unread input. Only input from before the end of the stall is backdated.
- **Test:** `write_that_is_sent_after_a_short_stall_is_not_superseded_by_an_earlier_one`.
- **Cost:** one more reading of the clock per attempt to read. The kernel's age is exact to 10 ms, so a pipeline that fills the receive window in the last 10 to 20 ms of a stall counts as sent after it.
