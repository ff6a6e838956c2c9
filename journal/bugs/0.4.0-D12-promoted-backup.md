# A promoted backup applies a closed connection's write behind a later one

- **Found by** a tester (a model). A half-closed connection's write waited at a backup behind other commands. The primary acknowledged a later write and stopped, and the backup then applied the earlier one. 0.4.0 does that too.
- **Cause:** `is_superseded` knew only the writes that its server had executed as a primary.
- **Fix:** a promotion after the end of an input supersedes that connection's writes of the partition, as it already did for forwarded ones.
- **Test:** `promoted_backup_does_not_apply_the_write_of_a_half_closed_connection_behind_a_later_one`.
- **Cost:** such a write gets `TIMEDOUT` even if no other client has written its key.
