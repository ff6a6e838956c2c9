# GLIDE's batches fail during balancing

- **Found by** the reviewer of W10's errors (a model). While a newly added server was drained, 4 to 6% of the batches of ten writes to one key failed, and 1 to 2% in the 8 s after a restart had ended.
  Before that fix, none of these failed or was reordered. A cluster without changes has no errors.
- **Cause:** after `MOVED`, GLIDE can keep sending other slots of the partition to its former primary. If the successor then leaves the slot map, that server takes a whole batch for a part of a scattered one.
- **Failed attempt:** exempting a server that lost the partition in the last 20 s. The drain then had no errors. But with three servers under graceful restarts, 13% of the batches of 50 were silently reordered instead of 3.9%,
  as many as before W10's errors. So the errors stay.
- **Open. Test:** `known_issue_batch_of_glide_fails_at_a_former_primary_...`.
