# N4-t-core-4: two members on one host followed its wrong clock

- **Found by** a tester (a model), on real processes. That host started first, an hour ahead. All TTLs and `RKV.ONCE` ids ended, although the managers on other hosts had the correct time.
- **Cause:** the backup on the same host renewed the lease, and a vote without a server of another host ignored the manager.
- **Fix:** if the map has another host, a manager on another host votes in its place. A contradiction is then a tie, in which keys expire by the earlier clock. This also covers drift.
- **Test:** `only_running_host_expires_no_key_while_the_manager_contradicts_its_clock`.
- **Cost:** until a server of another host answers, a wrong clock of the manager leader delays expiry and fails `PTTL`.
