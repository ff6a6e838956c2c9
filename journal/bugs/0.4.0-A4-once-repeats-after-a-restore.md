# `RKV.ONCE` executes twice after a restore in place or of selected keys

- **Found by** a reviewing tester (a model). The restore brought back the write of a request, but not its record, and the retry applied it again.
- **Cause:** only the restore of all keys into another cluster declared lost records.
- **Fix:** one rule: every partition that gets writes from another history does. That is each target partition in another cluster, and in the source each one that has had a forced recovery since the restored snapshot.
- **Test:** `restore_refuses_the_retry_of_a_request_whose_record_is_lost`.
- **Cost:** those partitions refuse new `RKV.ONCE` ids until 10 minutes after the restored time, also for keys that were not selected. A restore of an older time refuses none.
- **A backup of 0.4.0** does not record its end, and its start stood for it. Now the modification time of its manifest does, which is written last, or else the present. Test:
  `backup_without_an_end_time_refuses_the_retry_of_a_request_that_ran_during_it`. Cost: a fresh copy of an old backup refuses new ids for 10 minutes.
