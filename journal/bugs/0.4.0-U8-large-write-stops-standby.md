# Large writes stop a standby on a slow link, and exceed the servers' memory

- **Found by** a tester (a model). One value of 7 MB never crossed a link of 8 Mbit/s. A backlog of 128 values of 8 MB took the servers above `--memory`.
- **Cause:** a read returned a whole write within one call timeout, every partition did so at once, and uploads reserved nothing.
- **Fix:** a read first learns the size and the hash of a large payload. The agent then reads it in parts, within a budget of 32 MiB for all partitions. Parts in both directions shrink after timeouts. A server
  reserves each upload from half of its client buffers, and defers reads while those are full.
- **Rejected:** a longer timeout only moves the limit. A cached payload on the source would hold memory for as long as the link needs.
- **Tests:** `large_write_crosses_a_slow_link_in_parts`, `uploads_share_one_limit_and_an_idle_one_is_dropped`.
- **Cost:** the source builds the payload again for each part: five times for 8 MB. A server of 0.4.0 still sends it whole.
