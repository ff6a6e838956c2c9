# Tables exhausted the open files

- **Found by** a tester (a model): with a limit of 1,024 files and 500 idle clients, a server exited after 300 MB of writes.
- **Cause:** RocksDB kept 3,072 tables open, the table reader all, the reclaimer 512, and a checkpoint all of its own, whatever the limit.
- **Fix:** these four divide half of the descriptors that clients may not use. The reserve is now at least an eighth of the limit, so that large stores keep their tables open.
- **Test:** `tables_fit_beside_the_largest_number_of_clients`.
- **Cost:** with a limit of at most 32,768, loads from tables beyond the first 768 use RocksDB's iterator. The open inputs and outputs of compactions and copies are bounded only by their concurrency.
