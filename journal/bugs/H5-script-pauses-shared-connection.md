# Writes behind a long script paused the proxy's connection for all partitions

- **Found by** a tester (a model): with 200 writes of 200 kB behind a script of 2 s, a write to another partition took as long as the script.
- **Cause:** a native connection refused calls at its limit only if their partition was stalled, and not if a job occupied it. So 16 MiB of parked calls paused the connection.
- **Fix:** an occupied partition counts too. Calls of 256 KiB or more are refused only behind a script.
- **Test:** `writes_behind_a_long_script_do_not_pause_the_connection_of_other_partitions`.
- **Cost:** the refused calls are sent again.
- **Rejected:** refusing large calls behind any job. A stream of large writes always occupies its partition, and would be uploaded several times.
