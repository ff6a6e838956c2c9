# An abandoned write started seconds later

- **Found by** two testers (models). A client gave up, ended its input and wrote the key again; the first write then overwrote that.
- **Causes:** the check skipped requests that left the long queue. Buffered input was dated when it was parsed. `ArrivalClock` used only the monotonic clock.
- **Fix:** the first attempt after the long queue is checked. Buffered bytes age by the longest stall of their connection, and a connection that stalls for
  200 ms is read ahead, so that its bytes and its end are seen in time. A forward step of the wall clock counts as a freeze, also for parked writes.
- **Rejected:** the whole time in the buffer as the age. The tail of a healthy bulk load that half-closes would be refused.
- **Tests:** `write_does_not_start_from_the_long_queue_after_its_input_has_ended`, `buffered_write_does_not_start_after_an_outage_in_which_its_input_ended`,
  `write_that_waited_out_a_stop_of_the_monotonic_clock_is_applied_only_if_its_connection_is_open`.
- **Cost:** one reading of the wall clock per event. After a forward step of 200 ms or more, writes wait until the sockets are drained, for about 250 ms at most.

## A pause that stops both clocks

- **Fix:** a peer's monotonic clock already revealed such a stop to the leases. Its length now counts as a freeze too, once for all peers and the wall clock.
  An idle primary hears its backups before it starts a write, so that write is late by then.
- **Test:** `write_that_waited_out_a_stop_of_both_clocks_of_its_server_is_applied_only_if_its_connection_is_open`.
- **Cost:** an idle server learns of the stop only at its next request. A write that arrives then counts as late, even if it was sent after the pause.
- **Open:** a busy primary may start the write before it reads a peer's frame, and commits it if nobody has replaced it meanwhile. If all members pause, no clock shows anything.
- **Rejected:** refusing every write whose input has ended. Without a clock, the socket looks exactly like that of a client that has just sent a write and half-closed.
