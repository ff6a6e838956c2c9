# A replaced library name hid a lost watch

- **Found by** a tester (a model), in the review of 8671dda. After `CLIENT SETINFO LIB-NAME application`, a `WATCH` and a reconnect, the transaction committed without its watch. 0822573 refused it.
- **Cause:** the notice had the latest library name of its connection, but a reconnect sends only the library's own.
- **Fix:** servers and the proxy use the first library name of a connection.
- **Test:** `lost_watch_causes_a_refusal_if_the_application_had_replaced_the_library_name`.
- **Cost:** a later name does not exempt a connection from the lost watches of its library.
- **Review** (another model): correct, and no existing test was changed. ioredis replaced its name never, before the connect, in each of three events, or at every reconnect, with RESP2 and RESP3, directly and through the proxy.
  In all 24 cases, the transaction after the reconnect got `UNCERTAIN`, and its retry succeeded. An earlier build committed it in four of the six direct RESP2 cases.
