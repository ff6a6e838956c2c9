# `admin status` was healthy for half a second after the link between two manager followers had failed

- **Found by** the review (by a model) of [the first check of that link](N3-t-tools-3-health-loop-ignores-follower-links.md).
- **Cause:** the status waited for a new hello of each follower, but that lists every manager whose hello is under 500 ms old.
- **Fix:** a hello also has the longest silence of those managers. The status waits until the hello and that silence both start after its request. A failed link thus holds it until the link is no longer listed.
  The first hellos of two followers cross, so the leader repeats its request every 20 ms.
- **Test:** `cluster_is_not_healthy_just_after_a_link_between_followers_fails`, also for one direction.
- **Cost:** one extension per hello, and one or two more hellos per status. Managers of 0.4.0 send no silence, and are judged as before.
