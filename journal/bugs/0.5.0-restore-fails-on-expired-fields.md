# A correct restore fails if many fields of a hash expire meanwhile

- **Found by** a model tester, with 300,000 fields of one deadline. The restore failed in its writes, and more often in its [new check](0.5.0-restore-succeeds-with-foreign-writes.md).
- **Cause:** a request deletes at most 131,072 expired fields, and is refused if more remain. The writes repeated only `OOM`, and the check nothing.
- **Fix:** both use `repeat_refused_request`, which repeats either refusal for up to 60 s. The refused transaction has no effect besides its purge.
- **Test:** `restore_succeeds_if_more_fields_expire_than_one_request_can_delete`.
- **Cost:** none.

## The check skips a hash with a field that expired before the restore (open)

The earliest `HPEXPIREAT` of a hash exempts it, even if that deleted its field at once. An application's write to it then goes unnoticed.
The fix would ignore the deadlines whose commands replied 2, across the transactions of a key. It was not tried, for lack of time to test it against false alarms.
Expected failure: `known_issue_restore_does_not_check_a_hash_with_an_expired_field`.
