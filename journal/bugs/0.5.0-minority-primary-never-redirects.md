# A deposed primary that reached one backup never redirected its stock clients

- **Found by** a tester (a model), in a recorded history. A network partition left a primary and one backup without the managers. The third member took over, but redis-py got `TIMEDOUT` for all 25 s.
- **Cause:** a primary counted as isolated only if the managers and all its backups were silent. Without the managers, one silent backup already stops every request.
- **Fix:** one silent backup suffices, and the redirect names that one. The other would send the client back.
- **Regression:** the first version also withheld the slot map in that state. A second tester (a model) showed that a new client then cannot reach a working partition while the managers and one server are down. That rule is as before.
- **Cost:** while all managers and one backup are down, clients get a redirect to that backup instead of a timeout.
- **Test:** `primary_that_reaches_only_one_backup_sends_clients_to_the_other`.
