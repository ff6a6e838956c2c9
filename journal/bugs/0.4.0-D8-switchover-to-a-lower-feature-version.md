# A proxy cannot write after a switchover to a lower feature version

**Found by** a tester (a model), before the release. Only the active side of a pair was upgraded and finalized. After `standby switch`, a running proxy answered every `SET` with `UNCERTAIN` or `TIMEDOUT`. A standby that ran 0.5.0
without a finalization hid the items of open receipts instead.

**Cause.** The client kept the highest feature version of any server, so it sent frames of version 2 to servers of 0.4.0. Nothing compared the versions of a pair.

**Fix.** The client keeps a version per cluster, and uses the lowest of the clusters that serve its partitions. `standby attach` and `standby switch` refuse a standby with a lower version. A reset to version 0 at each referral was rejected:
every ordinary switchover would then have had writes without a deadline and pops without a receipt.

**Cost.** The refusal takes 5 s, because a server that has just started can report an outdated version. `standby promote` cannot refuse. After it, a client uses its former version until the first pong of the new cluster, so its first pops can
fail. Copied receipts stay hidden until the finalization.

**Wrong guess.** A successful write did not show that the next pop would use the lower version: pops have a separate client, which follows its own referral.

**Test.** `test_older_standby_is_refused_and_serves_a_running_proxy_after_its_promotion`.
