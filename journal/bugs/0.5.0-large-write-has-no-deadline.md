# One large uncertain write of the proxy passed the commands of other processes

- **Found by** a tester (a model). See `0.4.0-D12-write-deadlines-fail-bulk-loads.md`.
- **Cause:** the exemption of bulk loads counted the write's own size. But only replies to other requests extend its timeout.
- **Fix:** only the other unfinished writes of its flow count.
- **A regression,** found by a tester (a model): the first write of a bulk load got a deadline, and missed it beside its successors, which failed 13 of 36 pipelines at 50 Mbit/s. Its size still counts if input follows it.
  Test: `first_write_of_a_bulk_load_has_no_deadline`.
- **A regression of that,** found by a tester (a model) by reading: any input counted, so a large write before a pipelined `WAIT` lost its deadline, and overwrote a later one. The input must now exceed 4 KiB,
  announce such a request, or end a full read. Test: `test_uncertain_large_write_before_a_wait_does_not_pass_a_write_of_another_proxy`.
  On an overloaded machine, 4 of 72 of those pipelines at 50 Mbit/s still failed, and 6 of 72 at b576da35, which gives them no deadline. The cause is not established: three writes of 3 MB that share the link need about the reply timeout.
- **Tests:** `test_uncertain_large_write_of_a_proxy_does_not_pass_a_write_of_another_proxy`, `test_read_at_a_server_does_not_pass_a_large_uncertain_transaction`, `write_has_a_deadline_unless_its_flow_has_a_large_backlog`.
- **Cost (calculated):** such a write must start within 0.95 to 1.2 s instead of 1.5 s, depending on the age of the connection's last time report. After an idle minute it is sent twice.
  `../write-fence.md` had rejected this for that cost, but the alternative is a lost write.
- **Open:** a write beside 256 KiB of others. A window by the measured rate would give each a deadline, but any drop of the rate would fail the load.
  Expected failure: `test_uncertain_write_behind_a_large_one_does_not_pass_a_write_of_another_proxy`.
- **Also open, now with tests:** `test_hedged_read_does_not_pass_an_uncertain_script_that_is_running`, because a backup cannot know a write that is not logged.
  `known_issue_native_retry_is_applied_twice_after_a_salvage`, because a retry looks like a new write, so the partition would have to refuse all of them.
