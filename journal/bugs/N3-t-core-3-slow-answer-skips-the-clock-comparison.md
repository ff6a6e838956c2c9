# N3-t-core-3: one drifting clock ended TTLs early if the backups answered slowly

- **Found by** a tester, a model. An idle primary's clocks ran 8% fast, and the round trip rose to 200 ms. A key of 40 s was gone after 37.3 s.
- **Cause:** the primary took each renewal of its lease for a comparison of the clocks, but sampled no frame whose echo was older than about 150 ms.
- **Fix:** every renewal is sampled. A late answer gives a wide sample, which is still a correct bound. A wide sample of a clock that has upheld the time from before a jump keeps upholding it.
- **Test:** `idle_primary_with_a_drifting_clock_ends_no_ttl_early_if_its_backups_answer_slowly`.
- **Cost:** none measured. The error remains one round trip, which includes a pause of the primary between its probe and the answer.
