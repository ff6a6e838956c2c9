# A blocking pop inside `RKV.IFVERSION` loses its undelivered item

- **Found by** a tester (a model). The consumer closed before its kernel had acknowledged the reply, and the item was in neither the queue nor a dead letter.
- **Cause:** `get_pop_source` looked only into `RKV.POP`. It must not look into `RKV.ONCE`, whose record has the items, but `RKV.IFVERSION` has no record.
- **Fix:** it looks into `RKV.IFVERSION` too, and `RKV.POP` may wrap that. The simulator's check of returns covers that form too.
- **Test:** `test_undelivered_item_of_a_conditional_pop_is_kept`.
- **Cost:** that of any receipt.
