# The key prefixes of feed consumers exceeded `--memory`

- **Found by** a tester (a model). 100 idle connections with a prefix of 8 MB each took a server of 256 MiB to 812 MiB.
- **Cause:** `RKV.CHANGES` kept a prefix of any length.
- **Fix:** it refuses a prefix that is longer than any key. Up to 64 KiB per consumer are still not charged.
- **Test:** `feed_refuses_a_prefix_that_is_longer_than_any_key`.
