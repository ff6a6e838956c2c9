# K31 and K32: exemptions of the audit hid bugs

**Found by** a model that read the project's records.

## K31

- The audit excused every long write beside a log replica from the 10 s, starting at the loss of the members. The excuse now starts when three long writes of those
  partitions have ended, because three always fit below half of the bound. Counting the exact free space was rejected: a client cannot see it, and the filler
  of the episode exhausts it on purpose while the copy is stalled. The wait that remains is the open part of K8, which has its own test.
- Failures of `+bulk` writes were not recorded. Each pipeline is now subject to the availability check (`test_failed_bulk_write`).
- Admin commands omitted the faulty servers from `--address`. They now name all servers.

A run of 100 s with `two-lost,few+bulk,many,drain,no-managers` and the stricter checks had 69,254 operations and no violation.

## K32

`test_limits.py` raises the failure timeouts to 5 s, because its clients follow no redirect. That hid K26. `test_requests_at_the_limits_move_no_primary` repeats its two cases
with large requests at the 120 ms of the other tests, and is marked as a known issue.
