# D8: popped items are lost or doubled, because one process has their only copy

**Found by** testers (models), with ten scripts.

**Symptoms.** An item was in neither its queue nor the dead letters after a freeze of its primary, a crash during a stalled commit, the normal exit of a native program, the removal of a proxy's user, or the removal of an isolated
server. A pop that never committed left its item in both.

**Fix.** From feature version 2 on, each blocking pop writes a receipt into its partition. [The design](../pop-receipts.md) has the options, the costs and the wrong guesses.

Four scripts had causes of their own. Their fixes need no finalization.

| Cause | Fix | Test |
|---|---|---|
| `ZUNIONSTORE`, `RENAME`, `COPY` and `RESTORE` counted as deletions of the queue | They make its undelivered items dead letters | `return_fails_after_its_key_is_replaced_or_renamed` |
| The repair of a damaged store deleted the file of saved returns | It keeps the file | `repair_keeps_the_saved_items_of_pops` |
| `admin drain` took the silence of a stopped server for no items | It uses the last reported count | `stopped_server_with_undelivered_items_is_removed_only_with_data_loss` |
| The status did not mention saved items, so a rollback to 0.3.0 dropped them | It warns, and names the server. At feature version 0, that server still cannot send them to another primary | The same |

**Tests.** `pop_receipts` of the commands, `blocking::receipts` and the swarm of the simulator, `only_the_undelivered_item_of_a_killed_proxy_becomes_a_dead_letter`, and
`end_of_a_runtime_confirms_a_received_item_and_returns_that_of_a_dropped_pop`.

**Changed tests.** The tester's script for `admin drain`, two tests of `admin` and `return_that_no_primary_accepts_stays_until_the_operator_discards_it` need an item that no primary accepts. With a receipt there is none. So an adapted copy
of the script and the simulator's test run at feature version 1, and the tests of `admin` start a server with the file of 0.4.0.

**Still open.** Before the finalization, and for proxies and native clients of 0.4.0, a pop has no receipt.
