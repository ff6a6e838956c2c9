# An import failed halfway before a finalization, and named no unreadable key

- **Found by** a tester (a model). A cluster at feature version 0 refused the first stream after most keys had been written.
- **Cause:** the check knew only the limits of the importer's own release. The decoder's errors had only an offset.
- **Fix:** if the source has a stream or an expiring field, the import first creates and deletes a stream in that key. That needs no admin user, and also finds servers of 0.3.0.
  An error in a value names its key.
- **Tests:** `test_import_of_a_stream_writes_nothing_before_the_finalization`, `error_in_a_value_names_its_key_whether_or_not_that_is_selected`.
- **Cost:** the change feed has two more events.
- **Later:** [template hashes](0.5.0-import-of-templates-and-idle-consumers.md).
