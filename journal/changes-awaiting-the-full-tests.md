# Changes that await the full tests

These commits are in the history, but were reverted because the full tests had not run on them.

- be37c0a: writes of reset connections, scans across a restart, the digest of `RKV.ONCE`, and lost watches of ioredis and GLIDE.
- ceac00d f8e56db: pacing by size class (N-r-copies-3), and five expected-failure tests.
- The tests of 0a80b07 (N2-t-tools-3, N2-r-manager-1) and fb23f80 (N2-sim-2), which their journal files name.
