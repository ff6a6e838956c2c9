# The archive restores nothing while its lag is 0

- **Found by** a tester (a model), after a late mount, with one unshared directory, and after deleted objects.
- **Cause:** a primary listed the store once, and then trusted its memory. No listing looked at pages.
- **Fix:** a snapshot counts only if the sizes of its listed pages add up to the size in its name. Each primary checks its chain every 30 intervals, and starts over as after a
  promotion if it is broken. Each server reads its progress object back before it replaces it, so an exchanged store triggers all checks within one interval. It counts as behind
  while the store has the progress of at most half of the primaries. A restore without `--time` refuses an end after which there are writes without a snapshot.
- **Rejected:** a marker that `enable` writes. Existing archives lack it, and an emptied store could not heal without an operator.
- **Tests:** `idle_primary_replaces_the_objects_that_the_store_has_lost`, `snapshot_without_its_pages_is_not_restorable_and_replaces_nothing`. A quarter of the swarm's
  archives lose objects, and `primary_trusts_its_remembered_chain` is the planted bug.
- **Wrong guess:** that phase first waited for the usual 15 s, although the check of its policy was due only after 21 s.
- **Cost:** three listings per partition every 5 minutes, and one read per progress upload.
- **Remains:** servers check neither the contents of objects nor the history before the latest snapshot.
