# A forced recovery during the upgrade discarded a running log replica

- **Found by** a tester (a model) on real processes.
- **Symptom:** with managers of 0.3.0 and servers of 0.2.0, `admin recover --accept-data-loss` lost 20 keys that running servers held. The status called that loss unavoidable.
- **Cause:** a server of 0.2.0 does not report where its log starts, and cannot join a full copy to a log. The manager took the missing report for a gap.
- **Fix:** if a log replica has the latest entries, the command and the status ask for the upgrade or the stop of each earlier server that holds the partition.
- **Test:** `data_loss_is_refused_while_an_earlier_release_holds_a_later_log_replica`.
- **Cost:** such a recovery needs the upgrade first.
