# N-r-tools-1 to 5: false failures of the import and the backup, and an eviction that remained

**Found by** a tester (a model) that reviewed the fixes of L9, L11, O3 and O4. Those fixes caused the first three.

| | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 1 | No option let an import start if a replica's listed address reached another primary, as behind a tunnel | Any `role:master` counted as a promotion | The source itself, or a server without its history at an address that is still listed, counts as unreachable | `replica_at_the_address_of_another_primary_counts_as_unreachable` |
| 2 | A list of 120 MB "differed" after one `LREM`, with `--memory 128MiB` | The server refused the `LRANGE`s in the middle, whose walk exceeds its cache. The former small chunks had filled the cache step by step | A key whose only failures are such refusals is copied, which makes the list regular | `copies_a_list_whose_middle_exceeds_the_cache_unless_it_differs` |
| 3 | `--skip-unsupported` failed on a stream above half of the free memory | The size check preceded the knowledge of the type | Such a key is sampled with `TYPE` | `skips_a_stream_that_exceeds_the_free_memory` |
| 4 | A backup failed if the first of several addresses died during the status request | Each error of the first attempt was final | A lost connection is not | `backs_up_if_the_first_server_closes_during_the_status_request` |
| 5 | A source with names of 4,000 bytes and 3 MiB free evicted 1,300 of 10,000 keys | The count of `SCAN` ignored the free memory | The names of one page must fit one request, judging by the previous page | `scans_long_key_names_without_an_eviction` |

The fifth did not repeat on an idle source at first: a source evicts only if a command arrives while the reply is buffered.

**Cost.** With `--ignore-unreachable-replicas`, a replica that is promoted *and* restarted while the old primary still lists it (at most `repl-timeout`) only causes a warning. Without the
option it fails the cut-over, as before. The copy of the second fix lengthens the cut-over.

**Later.** `TYPE` does not show that a hash or string is unsupported, so those still failed the import. A read-only script now checks their lengths and field deadlines, 100 fields at a time
(`skips_an_unsupported_hash_or_string_that_exceeds_the_free_memory`). If the source refuses the script, or the key is another collection, the error still asks for more `maxmemory`.
