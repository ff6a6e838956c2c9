# Uploads to the archive and reads for a standby exceed `--memory` (partly fixed)

- **Found by** two testers (models): large writes while the archive's store fails, and an agent that starts with one large write in each partition.
- **Cause:** each of 8 uploads and 16 reads held up to five copies of a whole write. Only their number was limited, because the size of a stored write is unknown before it is read.
- **Fix:** both use the budget type of long requests. A job reserves each entry before it copies it; one that does not fit ends, and repeats in its turn with the overdraft. A repeated read ends at the version of its first attempt.
  Each copy is freed once the next exists. After a failed upload the overdraft waits until the small upload of the progress succeeds, so a failing store costs no large reads.
- **Rejected,** by reasoning: one instance of the budget for requests and readers. An upload can block for 30 s, and would delay requests and the standby.
- **A failed attempt:** without the wait for the progress, one upload at a time beside the writes of 21 MiB still reached 232 to 256 MiB of 256.
- **Another:** an object cache that also makes room for the readers' reservations reached 243, 246, 266 and 256 MiB at a load average of 40, and was dropped.
- **Test:** `test_backlog_of_a_standby_stays_within_the_limit`, which now also waits until the backlog has been copied.
- **Open:** one upload still holds two copies of its write. The writes of 21 MiB alone reach 210 to 217 MiB of 256, and with the archive 230 to 257 (280 to 293 before). So
  `test_uploads_of_large_writes_to_a_failing_archive_stay_within_the_limit` remains an expected failure. An upload that compresses each fragment as it reads it would fit, and was not built.
- **Cost:** with 256 MiB, two uploads of a backlog run at once instead of eight, and seven with 1 GiB (computed). A large upload repeats up to a fifth of the interval later after an error.
