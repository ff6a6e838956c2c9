# Read-ahead made a legal write exceed the load limit

- **Found by** a tester (a model).
- **Symptom:** an `HSET` of five new fields on an uncached hash of 250 MB got "uncached data size ... exceeds the limit".
- **Cause:** a job continued each load until it had 1,024 elements of any size, and charged them to the request.
- **Fix:** a load states how many elements its request reads, and is continued only for those. Read-ahead stops before an element above 128
  KiB, is not charged, and ends for the whole job at an eighth of the limit.
- **Tests:** `read_ahead_does_not_make_a_write_exceed_the_load_limit`, with large and with many small fields.
- **Cost:** a job that has used its read-ahead reads each further element separately. Not measured.
