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
- **Rejected:** refusing every write whose input has ended. Without a clock, the socket looks exactly like that of a client that has just sent a write and half-closed.

## The same pause of a busy primary, or of all members

- **Cause:** a busy primary started the write before it read a peer's frame. If all members paused, no peer showed anything.
- **Fix:** the driver reports the end of a client's input as soon as it has arrived, even behind unread bytes. The writes of that connection then wait, once, for an answer
  of the backups and of the manager. A jump ahead of the manager's clock counts as a freeze.
- **Test:** `busy_primary_whose_clocks_both_stopped_applies_a_write_only_if_its_connection_is_open`. On real processes, both cases changed from `OK` to `TIMEDOUT`.
- **Cost:** a client that sends a write and half-closes waits 1.6 ms instead of 1.1 ms, or 4.6 ms instead of 0.8 ms in a tight loop (medians on a loaded machine). Such clients cause
  up to 200 heartbeats per second and server. They wait 100 ms for a manager that has just failed, and a write of another connection can pass theirs meanwhile.
- **Mistake:** retrying the held write in every turn used up a small turn budget, and the server spun (plan `write_waits_for_the_manager_with_a_small_turn_budget`).
- **No fix** exists if the manager pauses too (`known_issue_write_that_waited_out_a_stop_of_all_clocks_is_not_late`). Every node then gets the same events and clock readings
  as without a pause, from a client that has just sent a write and half-closed.
