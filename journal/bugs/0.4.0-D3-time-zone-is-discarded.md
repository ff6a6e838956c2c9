# `--time` discards a zone in brackets

- **Found by** a tester (a model). `2027-01-10 09:20[UTC]` was read as local time, so a restore wrote older values.
- **Cause:** the parser of a civil time accepts and ignores the annotation. A local time that occurs twice was also resolved silently.
- **Fix:** a text with a bracket is parsed as a zoned time. A time that occurs twice or never, or whose offset contradicts its zone, is refused.
- **Tests:** `time_without_an_offset_is_local_and_without_a_date_is_the_latest`, `local_time_that_occurs_twice_or_never_is_refused`.
