# The export of a salvaged collection exceeds `--memory`

- **Found by** a tester (a model): a hash of 80 MB without its header took 171 to 184 MiB of 128, on the server with the last copy.
- **Cause:** the details of a superseded replica were built in one buffer, and have a line for each member without a header.
- **Fix:** a cursor reads them one chunk at a time. A superseded log is still read at once; its size is bounded by the memory of log replicas.
- **Test:** `details_of_a_collection_without_its_header_are_read_in_parts`. The tester's script now reaches 84 MiB (measured, one run).
