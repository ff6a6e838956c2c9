# N3-t-tools-6: after a rebuild from an outdated map, intact partitions wait for an operator (open)

**Found by** a tester (a model). One manager was down while a server was replaced. Then all nodes stopped, and only that manager kept its disk. After the rebuild, 28 of 128 partitions stayed down. Nothing was lost.

**Cause.** With any `--gone`, `is_evicted` excludes a store that the configuration does not list from the witnesses, unless a log shows a later primary. That includes a store that was admitted after the map.

**Rejected fixes**, by reasoning alone:

- Accept a log that equals the latest one. The rule exists for that case: an evicted backup's log equals the old disk of the other backup.
- Accept a store that the map lacks, or lists as a target. It may have been admitted and evicted again. If the gone primary then committed a write with the other backup, which returns with an old disk,
  the survey again finds equal logs and no entry of a later epoch.

Both would replace an outage with a silent loss. A safe fix needs evidence of membership on the servers' disks.

**Test.** `known_issue_backups_that_an_outdated_map_lacks_are_no_witnesses` is expected to fail.
