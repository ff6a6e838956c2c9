# The restore of one inbox refused `RKV.ONCE` for its whole partition

- **Found by** a tester (a model). After a restore by `--hash-key` from a former cluster's archive, 25 of 200 other users were refused for 10 minutes.
- **Cause:** `RKV.ADVANCE ... LOSTRECORDS` marked the records of every slot as lost.
- **Fix:** it takes the slot, and the check also uses the slot of the request's key.
- **Open:** other keys of that slot are still refused, and so are all keys after a restore by a prefix without a hash tag.
- **Tests:** `restores_of_single_slots_refuse_the_retries_of_only_their_keys`, `restore_refuses_the_retry_of_a_request_whose_record_is_lost`.
