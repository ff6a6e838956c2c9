# The share of the expiry sweep

**Problem.** After the audit's `+queue` load (seed 802), `DBSIZE` still counted expired keys after 90 s. Letting an unfinished pass take 32 steps in a row had not
fixed it. The suspect was a cursor that stays set when a keyspace has no expiring key left.

**Measured** on a restarted copy of the data of a failed run, with a log line per step, for 60 s on the server with the large partition:

| Keyspace | Steps | Finished passes | Headers read |
|---|---|---|---|
| The keys of partition 18 (19,052 keys, about 43 MB) | 166 | 0 | 19,039 |
| The exactly-once records of partition 18 (about 150 at the end) | 314 | 286 | 63,884 |
| The records of six other partitions | 170 | 87 | 38,104 |

The suspect was a minor cause. The steps of a partition alternated between its two keyspaces, and every step cost 100 ms however little it read. So a few hundred records were
read 286 times while the one pass that mattered got a quarter of the time.

**Change.** The sweep visits each keyspace separately, and continues only that keyspace's own pass. While a pass is interrupted, a step that ends another one pauses in
proportion to its headers. Without that condition, an idle server with hundreds of small partitions would run a job every millisecond.

Seed 802 failed once more just before the change, and passed in one run of 300 s after it.

An index of deadlines would make the sweep independent of the size of the values. It was not built: it adds an engine write to every write with a TTL, and changes the stored layout.
A pass still reads 2.5 MB/s per server unless a tenth of the keys have expired.
