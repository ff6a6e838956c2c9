# Scripts stalled a slot with many blocked clients

- **Found by** a tester (a model). With 3,000 clients blocked on different keys of one slot, 1,000 small scripts took 6.3 s instead of 0.03 s, and half of 1,000 parallel ones timed out.
- **Cause:** a script woke the first waiter of every key of its slot. Since woken requests have precedence, the next write waited for all of them.
- **Fix:** a script wakes the keys of its log entry. Only one that is logged in fragments still wakes all.
- **Test:** `script_wakes_only_the_clients_of_the_keys_that_it_has_written`.
- **Cost:** the entry of a script is decoded once more if its slot has a blocked client.
