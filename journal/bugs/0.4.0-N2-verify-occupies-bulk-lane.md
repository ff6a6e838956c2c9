# `admin verify` exhausted the memory, and starved `SCAN`

**Found by** a tester (a model). Beside 50 MB/s of writes, a verification of 128 partitions took servers to 1,037 MiB of 256. With larger replicas, `SCAN` failed after 4 s.

**Cause.** Each digest scans a whole replica, and up to 128 per primary entered the FIFO queue of the three bulk workers. Key scans waited behind them, as did the job that frees a written checkpoint.

**Fix.** A server runs two digests at a time, and queues the others itself, so the third worker is free for short jobs. A checkpoint is freed in the lane that writes the next one, so
at most one waits, whatever occupies the bulk workers.

**Test.** `digests_of_many_partitions_leave_a_worker_for_other_jobs` in the simulator's `histories.rs`.

**Cost.** A verification uses two cores of a server instead of three.
