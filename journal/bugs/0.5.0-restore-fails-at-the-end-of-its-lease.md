# A complete restore failed because it had deleted its own lease

- **Found by** `restore_refuses_the_retry_of_a_request_whose_record_is_lost` on a loaded machine: "all keys were restored, but ... has been deleted".
- **Cause:** the last transaction also deleted the lease that guarded it. A renewal could notice that before the reply arrived.
- **Fix:** a separate, unguarded command deletes the lease.
- **Test:** `test_restore_succeeds_if_a_renewal_precedes_the_reply_of_its_last_transaction`.
- **Cost:** one more write per restore.
