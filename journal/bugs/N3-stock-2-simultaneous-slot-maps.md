# Simultaneous `CLUSTER SLOTS` made a server close connections

- **Found by** a tester (a model). With replies of 519 kB, 9 to 242 of 500 connections were closed, and 403 to 742 of 1,000.
- **Cause:** each connection got a copy of the cached reply, and local commands do not wait for spare memory.
- **Fix:** connections share the buffer. At most 16 MiB of different replies are shared at a time; further ones are copied and charged. None of 1,000 connections fails now.
- **Tests:** `unsent_slot_maps_do_not_fill_the_client_buffers`, `shared_replies_are_limited_while_connections_hold_them`.
- **Cost:** a request for the slot map, and the requests behind it, run only after the earlier replies of their connection.
