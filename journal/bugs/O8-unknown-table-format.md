# A table of a newer format got its store erased

- **Found by** a tester (a model), who gave the tables valid footers of version 9.
- **Cause:** RocksDB reports an unknown version as corruption, before it checks the footer's checksum.
- **Fix:** that error is damage only if the checksum is wrong. Excluding the message alone would have left a flipped bit there unrepaired.
- **Test:** `a_table_of_a_newer_format_is_no_damage_unless_its_checksum_is_wrong`. **Cost:** none.
