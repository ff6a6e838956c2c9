# A disabled archive forgets its retention

- **Found by** a tester (a model). After `enable --retention 30d` and `disable`, a plain `enable` set 7 days, and the servers pruned the rest.
- **Cause:** the policy was the only record of the settings, and `disable` deleted it.
- **Fix:** from feature version 2 on, the map keeps the former policy. The status reports it, and `enable` takes omitted options from it.
- **Test:** `test_archive_keeps_its_retention_while_it_is_disabled`.
- **Cost:** about 30 bytes in each map update of a cluster whose retention has changed with the archive on.
- **Before feature version 2,** managers of 0.4.0 must reach the same state, so the map cannot keep it. `enable` then needs `--retention` if the retained log is on, as `disable` leaves it. Test:
  `test_archive_that_was_disabled_before_the_finalization_needs_its_retention`.
- **Open:** after `changes disable` or the finalization, nothing distinguishes such a cluster from one that never had an archive, and the command cannot read the store. Expected failure:
  `test_archive_keeps_its_retention_while_it_and_the_feed_are_disabled_before_the_finalization`.
