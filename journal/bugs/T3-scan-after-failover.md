# T3: `test_scan_during_a_failover` failed once

**Found by** a run of the suite at a load average of 100: ioredis reported `Connection is closed` in the scan after the failover.

**Cause.** The test's program scanned on the connections of `client.nodes('master')`, which belong to the library's pool. The frozen server loses all its slots, and the next refresh of the
slot map, within a second, closes its connection. The test tolerated that in the scan that spans the freeze. But the freeze can be shorter than the refresh interval, and the refresh
then falls into the next scan if that takes long enough. The servers did nothing wrong.

**Evidence.** A loop of scans for 1.5 s after each of four freezes, on the unchanged build: 624 were complete, and exactly one per freeze failed, 0.3 to 0.9 s after the thaw.

**Fix.** The program scans each server through `duplicate()`, which the pool does not close, and docs/guide/clients.md says so. The test no longer tolerates any error of ioredis.

node-redis keeps its tolerance in the first scan. It reloads its map only after a freeze of over 2 s, and such a reload could likewise fall into the second scan; I have not seen that.
