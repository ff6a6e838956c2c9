# A replaced library name hid a lost watch

- **Found by** a tester (a model), in the review of 8671dda. After `CLIENT SETINFO LIB-NAME application`, a `WATCH` and a reconnect, the transaction committed without its watch. 0822573 refused it.
- **Cause:** the notice had the latest library name of its connection, but a reconnect sends only the library's own.
- **Fix:** servers and the proxy use the first library name of a connection.
- **Test:** `lost_watch_causes_a_refusal_if_the_application_had_replaced_the_library_name`.
- **Cost:** a later name does not exempt a connection from the lost watches of its library.
