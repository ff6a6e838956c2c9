# With `CLIENT REPLY OFF`, a write waits for ever behind large reads

- **Found by** a reviewer (a model), by reading, and reproduced in the simulator. It was not tried on real processes.
- **Cause:** a request waits while its connection has 1 MiB of replies, and only a write to the socket woke it. Discarded replies are never written. Storing held replies at their final position had made that state last longer.
- **Fix:** the release of a reservation wakes those requests too.
- **Test:** `discarded_replies_keep_no_write_waiting_for_room`.
