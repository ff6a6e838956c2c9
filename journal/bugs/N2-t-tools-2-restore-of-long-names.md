# Restore and import refused a sorted set with a name of 55 kB

- **Found by** a tester (a model).
- **Cause:** since the fix of C1, a long name counts toward the size of a write once per element. Both tools sized their writes by the bytes of the request.
- **Fix:** the restore's transactions and the import's chunks count the name per member too.
- **Test:** `imports_and_restores_a_sorted_set_with_a_long_name`. **Cost:** more writes for such keys.
