# Concurrent large writes exceed `--memory` (partly fixed)

- **Found in** the project's known issues (X5). The measurements are a model's.
- **Cause:** an allocator that recorded the stack of each large block showed five requests, five payloads and their fragments at once on a server with 128 MiB. The budget of jobs counted loads and Lua,
  but not mutations, and it ended with the job, while the payload lives until its last fragment is logged.
- **Fix:** a write reserves three times its size in that budget before its job starts, and keeps that until it is logged. The size is that of its arguments, or of the mutations of its attempt on the event loop; growth beyond
  that is reserved as it happens. A standby's large writes use the same reservation. An entry above 8 KiB gets a block of its own size: fragments of 36 kB had each taken a block of 64 KiB.
- **Also:** below 1 GiB, the allocator returns a freed block of a 64th of `--memory` at once, so such blocks take page faults each time.
- **Tests:** `large_writes_of_many_partitions_share_one_budget`, `stalled_write_leaves_the_overdraft_to_reads`, `test_concurrent_writes_of_many_partitions_stay_within_the_limit`.
- **Cost:** writes that do not fit take turns on their primary: with the default 1 GiB, about 25 MB of them and one more run at once. If the backups of that one stall, other writes that do not fit wait for the
  eviction, or for the 4 s of its timeout. Reads and small writes do not. [Resident memory](../resident-memory.md#reservations-for-writes) has the figures and the options.
- **Open:** a backup reserves nothing, and the client buffers have at least 128 MiB. `test_concurrent_writes_of_14_mb_stay_within_the_smallest_limit` and `test_concurrent_restores_stay_within_the_limit` remain expected failures.
