# A deposed primary that reached one backup never redirected its stock clients (partly open)

- **Found by** a tester (a model), in a recorded history. A network partition left a primary and one backup without the managers. The third member took over, but redis-py got `TIMEDOUT` for all 25 s.
- **Cause:** a primary counted as isolated only if the managers and all its backups were silent. Without the managers, one silent backup already stops every request.
- **Fix:** one backup that is silent for 30 s suffices, and the redirect names that one. The other would send the client back.
- **Regression:** the first version also withheld the slot map in that state. A second tester (a model) showed that a new client then cannot reach a working partition while the managers and one server are down. That rule is as before.
- **Failed attempt:** 1 s, as for two silent backups, ended the outage after 6 s. But a primary cannot tell this fault from an outage of the managers beside one frozen or restarted backup. Clients then went to the frozen server, or back and forth,
  and `refused_and_abandoned_writes_are_never_applied` failed. That test is unchanged, so the outage is now bounded, but exceeds the promised 10 s.
- **Cost:** once all managers and one backup have been down for 30 s, clients get a redirect to that backup instead of a timeout.
- **Tests:** `primary_that_reaches_only_one_backup_sends_clients_to_the_other`, and the known issue beside it.
