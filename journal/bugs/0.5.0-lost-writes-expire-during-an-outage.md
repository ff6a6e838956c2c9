# The lost writes of a former cluster expired while it was down

- **Found by** a model tester. After an outage beyond the retention, `standby lost` worked for up to 8 s, and then printed 0 of 50 writes.
- **Cause:** the age of a retained write included the outage, in which nobody could read it. That also applied to the feed and to the uploads of the archive.
- **Fix:** a server trims by age only once it has run for the retention. The size bounds and those of a full disk still apply.
- **Rejected:** exempting superseded partitions. The first checkpoint can precede the supersession.
- **Test:** `writes_stay_for_one_retention_after_a_longer_outage`.
- **Cost:** after each restart, a log keeps its writes for one more retention.
