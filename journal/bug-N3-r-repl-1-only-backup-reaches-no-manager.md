# The only backup cannot take over while it reaches no manager

- **Found by** a tester and a reviewer (both models), in 3 of 3 runs on four real servers. 5d6e683 does the same.
- **Symptom:** a partition had two members. Its primary reached only the managers, and its backup only the two other servers. No write succeeded in 20 s. With three members, the other backup takes over.
- **Cause:** a server sends its proposals only directly. Peers relay maps but no proposals, and the managers do not replace a running primary on their own.
- **Open.** No fix was tried, for lack of time. A peer would have to forward the failover and the following admission, which now also waits for an answered heartbeat.
- **Test:** `known_issue_only_backup_cannot_take_over_while_it_reaches_no_manager`.
