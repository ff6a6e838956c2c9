# The only backup could not take over while it reached no manager

- **Found by** a tester and a reviewer (both models), in 3 of 3 runs on four real servers. 5d6e683 does the same.
- **Symptom:** a partition had two members. Its primary reached only the managers, and its backup only the two other servers. No write succeeded in 20 s. With three members, the other backup takes over.
- **Cause:** a server sent its proposals only directly, and the managers do not replace a running primary on their own. An idle backup also checked its primary only when a manager named it.
- **Fix:** a server that needs a change and has had no manager for `takeover_delay` asks random servers for an offer. One that reaches a manager passes its proposals on, and returns the map.
  The offer replaces the answered heartbeat that removals and admissions wait for. Without a manager, an idle backup probes its primary once per second.
- **Cost:** those probes, and 2 to 20 queries per second from each server that needs a change while no manager answers. Earlier releases drop the three new messages and count them as invalid frames.
- **Failed attempt:** a server first made offers while it classified its manager as working. One that resumed from a freeze did so without any manager, which brought back N3-t-core-6.
  An offer now needs an answered heartbeat from the last 400 ms.
- **Tests:** `only_backup_takes_over_while_it_reaches_no_manager`, `idle_backup_that_reaches_no_manager_takes_over_and_admits_a_new_target`.
- **Review** (by a model, one run each on real processes, with checked counters): writes resumed after 1.4 s, after 1.6 s with TLS, after 2.1 s with repeatedly frozen forwarders,
  and after 2.3 s with the managers and half of the servers on 5d6e683. If every possible forwarder runs 5d6e683, the partition stays down until a link returns.
  With all managers killed and servers frozen in turn, the longest outage was 1.6 s, as on 0822573. No reply was wrong.
  Heartbeats are not relayed, so a process on a copy of the backup's data directory is not refused, and the original exits once its links return. 0822573 does the same.
