# One stream made a backup or an export unrestorable

**Found by** two testers (models).

**How it showed.** After `RESTORE` of an entry with five values of 7 MiB, `admin restore` called the backup damaged. The export of a salvaged replica or of a
log stopped it with `ERR no such key`.

**Cause.** An export writes one `XADD` per entry, and that of a log up to 256 values per command, but a request has at most 32 MiB. A partial export
can have `XSETID` or `XGROUP DELCONSUMER` for something that it never creates.

**Fix.** The restore adapts the commands (`rushkv-backup/src/replay.rs`), so the files of 0.4.0 load too. It divides a large command, and adds the later
fields of an entry with `RKV.XRESTORE key id FIELDS`. It creates a stream before its `XSETID`, and accepts the four errors that only a partial export
causes. `RESTORE` and the check of an import refuse an entry that no request can hold.

Only limiting new entries was rejected: it leaves the existing backups, and an `XADD *` near the limit, which grows by its id.

**Tests.** `restores_commands_that_a_server_would_refuse` and `stream_entry_must_fit_in_one_request`.

**Cost.** An entry within 16 KiB of 32 MiB, or above, needs servers of 0.5.0 at its restore.
