# The search for deleted large values blocked writes

- **Found by** a tester (a model), who reviewed [that search](O5-deleted-space.md). It was never released.
- **Symptom:** with table reads of 8 ms, 3,000 `DEL` of scattered keys in 350 MB blocked all writes for 8.0 and 9.3 s, against 0.8 s on 5d6e683. After an `SREM` of 2,000 members under a name of 17 kB, a checkpoint took
  28 s instead of 1.2 s.
- **Cause:** a checkpoint chose its 16,384 probes at its start, when no writer was held yet. Each may read the device, and with long keys an index of megabytes.
- **Fix:** each probe first checks whether writers are held, and counts again for every 128 bytes of its key. A search that ends early falls back to the sample.
- **Measured afterwards,** at a lower machine load: the slowest write took 1.4 and 2.3 s, and that checkpoint 4.5 s.
- **Tests:** `the_search_for_large_values_ends_when_writers_are_held`, `the_search_for_large_values_has_fewer_probes_for_long_keys`.
- **Cost:** large values that are deleted during an overload may keep their space until later garbage. The loads of members under such names stay about ten times slower than on 5d6e683, which kept their indexes in memory.
