# An idle `WATCH` fails the transactions of newer connections

- **Found by** a tester (a model): without any fault, five of five new ioredis connections got `UNCERTAIN` in that slot.
- **Cause:** the guard against half-open connections. An idle client and a newer one send the same bytes as one client that reconnects.
- **Partial fix:** each watch has hashes of its library, user and client name. An open watch affects only connections that match all three, and a lost one only its library. An absent name matches every name.
- **Tests:** `open_watch_affects_only_its_client_name_and_lost_watch_only_its_library`, `watch_of_another_user_causes_a_refusal_only_after_its_loss`.
- **Cost:** a client that changes its user or name at a reconnect is unprotected until the end of its former connection arrives. Notices have a further value, which earlier builds ignore.
  The proxy sends a further argument, which needs the documented upgrade order: servers before proxies.
- **Rejected,** without an implementation: comparing users and client names after a loss, because a credentials provider can change the user at a reconnect.
- **Open** for clients with equal or absent names. The guard stays, because it prevents a lost update. **Test:** `known_issue_idle_watch_fails_a_transaction_of_a_newer_client_with_the_same_names`.
- **Review** (another model): the guard held through failovers between servers of 0822573 and of this build, in both directions, and with proxies of both builds on new servers. The notice therefore needs no new version.
  In the wrong upgrade order, a new proxy gets `ERR syntax error` from a server of 0822573 for each `WATCH` and write transaction of a guarded library. Release 0.2.0 has neither notices nor `WATCHES`.
  One regression is fixed: `bug-N4-r-second-1-replaced-library-name-hides-a-lost-watch.md`.
- **Failed attempt:** a server that applied an open watch only to connections from the same IP address. On real processes, a client watched a counter from 127.0.0.2, and sent its transaction from 127.0.0.3
  while the first connection stayed open, as behind a NAT pool. The counter fell from 100 to 1 in five of five trials. Without the patch, all five got `UNCERTAIN`.
- **Not attempted:** checking the open watch's keys atomically with the newer transaction, and refusing it only if one has changed. The proxy's registrations have no keys, so that needs a new wire format.
