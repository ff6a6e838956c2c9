# N-r-copies-3: small writes timed out while large ones outran a copy

- **Found by** a tester (a model). It came with [the pacing for learners](H2-copies-under-writes.md), and was never released.
- **Cause:** a partition had one delay and one queue, so a small write waited for all earlier large ones, up to 2 s each.
- **Fix:** each of seven size classes has its own delay and queue. The busy classes share the rate equally.
- **Tests:** `small_write_passes_writes_that_are_paced_for_a_learner`, which was an expected failure, and `small_write_does_not_wait_for_the_delay_of_a_long_write_beside_a_learner`.
- **Cost:** the minimum of one write per 2 s now applies to each class. A short request with a large output, such as `COPY`, delays the class of its own size.
- **Review** (by a model): the former expected failure is unchanged, and both tests fail with a single class. On real servers, paced pipelines of mixed sizes kept their order, and small writes took at most 0.12 s.
