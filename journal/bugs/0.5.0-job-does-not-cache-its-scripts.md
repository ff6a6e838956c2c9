# `EVALSHA` gets `NOSCRIPT` after a transaction with many new scripts

- **Found by** a reviewer (a model). It is a regression of 0783271a, which limits the compilations for a waiting request to 256 KiB.
- **Cause:** a job has a private cache, so nothing cached the later scripts of a transaction that ran in one.
- **Fix:** a job adds each script that it compiles to the cache of its process, under a lock. A RESP connection executes nothing behind such a waiting transaction, so an `EVALSHA` of another partition cannot pass it.
- **Rejected,** by reasoning: caching the sources uncompiled, because the SHA-1 of 16 MiB holds the event loop too, and scripts with syntax errors would exist. Merging the job's cache at its end takes up to 60,000 insertions in one turn.
- **Test:** `transaction_that_runs_in_a_job_caches_all_its_scripts`.
- **Cost:** an uncontended lock per script call. The event loop waits for a job that is halving the full cache, as long as for doing that itself.
