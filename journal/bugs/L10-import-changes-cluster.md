# L10: an import moved to another cluster, or failed when the server at `--address` died

**Found by** a tester (a model). With another cluster at a reused address, the import overwrote 931 of its keys, or exited with 0 after filling the wrong cluster.

**Cause.** `Target::connect` loaded a new configuration for each stage and thread. Each had an empty cluster pin, and knew only `--address`.

**Fix.** `run_import` loads one configuration and checks it once. Its clones share the pin, and the server addresses that any client has learned. The restore adds the
servers of the status, as the backup did (`AdminClient::add_serving_servers`), and so does `admin verify`.

**Test.** `stays_with_its_cluster_when_another_takes_the_address` in `tests/import/target_faults.rs`. **Cost:** none.
