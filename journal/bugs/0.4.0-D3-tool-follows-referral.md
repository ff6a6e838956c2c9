# A restore at the standby erases the active cluster

- **Found by** a tester (a model). `admin --cluster STANDBY archive restore --apply` exited 0, and had reverted the active cluster. Messages that scripts
  published stayed lost after a switchover.
- **Cause:** every native client followed referrals, also that of a tool, and that of a server, whose tunnels cannot reach another cluster.
- **Fix:** `ClientSettings::referral_policy`. `ClientOptions`, which all tools use, selects `Fail`; only `bench` and `chaos` follow. A server selects `Retry`,
  because its partition may be about to become active. A referral no longer marks the primary as unreachable for forwarding.
- **Tests:** `client_that_must_not_follow_a_referral_stays_in_its_cluster`, `feed_and_archive_of_a_standby_have_each_write_of_a_copied_batch`.
- **Cost:** a switchover during a restore or an import ends it with an error.
