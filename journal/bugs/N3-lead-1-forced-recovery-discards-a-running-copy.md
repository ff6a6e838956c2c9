# A forced recovery discarded the copy of a running server

- **Found by** a model, from reading the code of L8.
- **Symptom:** with two members emptied, `admin recover --accept-data-loss` started the partition from version 0, although the third server ran with its data.
  That server was either unfit, as with a full or stalled disk, or in quarantine for one damaged table. The recovery would then release the quarantined store, which is emptied.
- **Cause:** `check_latest_log` compared only reported positions. A current member reports none for its own partitions, and a store in quarantine sends no heartbeat, so it counted as stopped.
- **Fix:** an unfit member blocks the command until it is restarted or stopped. So does a store in quarantine, unless the recovery uses a member's log that reaches the commit floor.
  The status gives the same advice as the command.
- **Failed attempt:** letting a store in quarantine block every forced recovery. The plan `former_incarnation_accuses_its_store` showed that this also blocks the recovery from an intact member,
  which loses nothing.
- **Tests:** `data_loss_is_refused_while_an_unfit_member_runs` and `data_loss_is_refused_while_the_last_copy_is_in_quarantine`. Both failed without the fix.
- **Changed test:** the simulated operator follows the new advice, and pauses such a server. Its deadline and its check of the loss are unchanged.
- **Cost:** to give up such a copy, the operator must stop its server first. A store in quarantine counts for every partition, because it cannot say which it holds.

## N3-t-tools-10: the advice could not work for a missing table

A tester (a model) followed the advice with a truncated table. RocksDB refused to open the store, and the status repeated the advice. The document and the advice were wrong,
and now say that such a file must be put back. Opening the store without it was rejected: older tables would then show overwritten and deleted values, without any error.

## Review of the simulated operator

Another model accepted the change. The deadline, the choice of partitions and `check_accepted_loss` are as strict as before. The operator obeys every such refusal,
however, so the simulator detects neither a needless refusal nor a missing one. The two tests above cover the latter.
