# A restricted user's scan misses keys during the upgrade from 0.2.0

- **Found by** a tester (a model): 17 of 20 scans through a proxy missed up to 456 keys of one slot.
- **Cause:** a new primary decrypts a cursor that 0.2.0 has not encrypted, and the reverse.
- **Failed attempt:** marking encrypted cursors in bit 46 or 47, the only spare ones that the 0.2.0 proxy passes. A 0.2.0 server answered such a cursor with the end of the partition and none of its 990 remaining keys.
  Primaries move in both directions during an upgrade, so the mark would turn the loss of a slot into that of a partition.
- **Open.** The changelog has an upgrade step. **Test:** `known_issue_plain_cursor_of_release_0_2_...`.
