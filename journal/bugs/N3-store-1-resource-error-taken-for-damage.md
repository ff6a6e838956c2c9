# N3-store-1: a lack of descriptors quarantined an intact store

**Found by** a model that read the code, and then shown on real processes: `strace` failed one `open` of a table with `ENFILE` during a start.
The server reported `has no readable, valid footer` and created `log/damaged`, after which it empties its store. A low `ulimit -n` does not show it, because an earlier call fails first.

**Cause.** Three checks turned every error into a negative result. `read_format_version` returned `None`, which meant a bad footer in `check_footer`, and damage instead of a newer
format in `is_unknown_format`. `has_all_tables` returned `false`, which could skip the rollback of a failed write.

**Fix.** Damage needs evidence: invalid bytes, a missing file, or `EIO`, `EBADMSG` or `EUCLEAN` of a read. A check that meets any other error returns it, and the server exits with its store unchanged.

**Tests:** `engine/tests/failing_opens.rs` fails each `open` of the calling thread in turn, in a start, a write and a compaction. RocksDB reported none of them as `Corruption`.
Failed allocations were not injected.

**Cost:** none.
