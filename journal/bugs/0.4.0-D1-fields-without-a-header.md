# Fields without a header reappeared in a later collection

- **Found by** a reviewing tester (a model), in [the repair of damaged hashes](0.4.0-D1-sweep-damages-hashes.md).
- **How it showed:** 0.4.0 deleted the header of a hash whose count was too low when that count reached 0. A later collection of that name had the remaining fields as members, and its count then failed a backup.
- **Cause:** an absent key or a string is assumed to have no elements, so no write clears them. The sweep read past them.
- **Fix:** the sweep reports each element whose header is absent or that of a string. The event loop clears the elements only if the cache then knows that the key is still absent or a string.
  That write changes no value, whatever the job has read. It uses the existing mutations, and so needs no finalization. The audit after a promotion repeats until a pass finds none.
- **Tests:** `the_sweep_deletes_fields_without_a_header`, `the_sweep_deletes_fields_under_a_string_and_keeps_its_value_and_deadline`, `the_deletion_of_orphans_keeps_a_collection_that_is_created_after_their_step`.
  They log the deletion of 0.4.0 in a store without I/O. On real processes, 0.4.0 deleted the headers of 16 damaged hashes. With b576da35, a new set then had an old field and failed the backup.
  With the fix and 25 s for the sweep, 15 new sets had none, and the backup succeeded (measured, one run). 30 seeds of the swarm keep their trace hash.
- **Cost:** one comparison per scanned element. The feed has one deletion of each such absent key, or one write of the string, whose version rises.
- **Open:** a collection that is created before the sweep reaches its name, also by 0.4.0, still gets the fields (`known_issue_orphans_reappear_in_a_collection_that_precedes_the_sweep`). Elements have no version,
  so nothing tells them from its own. A partition without any key is audited only after a later promotion.
- **Rejected:** clearing the elements whenever a collection is created. Each checkpoint would scan the engine once per new key, on every member and for ever.
