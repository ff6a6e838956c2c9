# Loads and scripts multiplied `--memory`

- **Found by** testers (models).
- **Symptom:** 1,330 to 1,994 MiB with `--memory 512MiB` after one `EXISTS` of large strings, a pipeline of `TTL`, or concurrent `LPOS`; 827
  MiB after 16 scripts.
- **Cause:** loads were limited by count and stayed pinned until every waiting request had finished. Each job had the whole limit to itself.
- **Fix:** two budgets in bytes. Above the first (`load_memory.rs`), only the oldest requests load; a load is pinned only for its own and
  older requests; and a request that has loaded 8 MiB moves to a job. Above the second (`job_memory.rs`), one job continues, and the others
  return their caches and queue. No refusal is produced inside a job, so none can enter an exactly-once record.
- **Tests:** `short_requests_load_large_values_within_a_budget`, `request_for_many_large_values_is_refused_before_it_has_loaded_them_all`,
  `long_reads_of_many_partitions_share_one_budget`, `scripts_run_concurrently_only_if_their_heaps_fit_in_the_budget`. The scripts now peak
  at 427, 430, 601 and 135 MiB.
- **Cost:** requests that do not fit together run one at a time, and an aborted one repeats its work. Each miss updates a further map and
  counter; that was not measured.
- **A full cache in a job:** 24 concurrent reads of 200 MB still reached 601 to 655 MiB, and the cache that a job held could not be evicted. The job now evicts
  from it while it exceeds the budget, by the pins at its start (`long_read_evicts_from_the_full_cache_that_its_job_holds`). Data that it evicts
  and then needs counts toward the request's limit of loads.
- **Remaining:** A Lua heap is checked every 32 instructions, so
  simultaneous single allocations of tens of megabytes are noticed only afterwards.
