# An abandoned write started seconds later

- **Found by** two testers (models). A client gave up, ended its input and wrote the key again; the first write then overwrote that.
- **Causes:** the check skipped requests that left the long queue. Buffered input was dated when it was parsed. `ArrivalClock` used only the monotonic clock.
- **Fix:** the first attempt after the long queue is checked. Buffered bytes age by the longest stall of their connection, and a connection that stalls for
  200 ms is read ahead, so that its bytes and its end are seen in time. A forward step of the wall clock counts as a freeze, also for parked writes.
- **Rejected:** the whole time in the buffer as the age. The tail of a healthy bulk load that half-closes would be refused.
- **Limit:** a pause that stops both clocks is invisible to this rule.
- **Tests:** `write_does_not_start_from_the_long_queue_after_its_input_has_ended`, `buffered_write_does_not_start_after_an_outage_in_which_its_input_ended`,
  `write_that_waited_out_a_stop_of_the_monotonic_clock_is_applied_only_if_its_connection_is_open`.
- **Cost:** one reading of the wall clock per event. After a forward step of 200 ms or more, writes wait until the sockets are drained, for about 250 ms at most.
