# N-ci-2: a primary with 82% loss committed nothing for 10 s

**Found by** outage-swarm seed 14732 (1 of 24,000). Its plan failed for 14 of 241 latency seeds.

**Cause.** The partition had two members. Reads at the backup exchanged so many frames that each side ranked the other as healthy, and lag is not blamed on an only backup.
The primary probed for the missing entry every 40 to 240 ms, and a repair needs up to four messages in a row.

**Fix.** After 16 probes in a row without progress of a healthy member, the primary probes every 10 ms for the next 10 s, and repeats the first missing entry if it has at most 4 KiB.
The plan `lossy_primary_repairs_its_only_backup` then passed 1,000 of 1,000 latency seeds.

**Failed attempts.** Repeating the entry at the old interval changed nothing (15 of 261 failed), because the acknowledgements were lost too. Fast probes alone, until the member was level, left 10 of 311.

**Cost.** Up to 100 probes and 400 kB per second and partition toward a member that is healthy but makes no progress. Not measured on real processes. The lossy primary still keeps its role (K16).
