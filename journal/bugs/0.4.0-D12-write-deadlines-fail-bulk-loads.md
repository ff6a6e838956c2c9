# Write deadlines fail bulk loads through the proxy

- **Found by** a tester (a model), as a regression of D12's fix. On a link of 1.25 MB/s, about 80% of 1,000 pipelined values of 10 kB failed. So did loads on slow disks, and one value of 1 MB on an idle connection.
- **Cause:** a write's deadline is fixed when it is encoded, but its real timeout restarts at each reply of its flow. A write that was queued for over 1.2 s was refused and sent again, and refusals are no progress.
- **Fix, a partial undo:** while a flow has 256 KiB of unfinished writes, its writes have no deadline, as in 0.4.0. Calls below 256 bytes do not count, so that they update no map.
- **Test:** `write_has_a_deadline_unless_its_flow_has_a_large_backlog`.
- **Cost:** such a write has only the fence of its own proxy, so D12 is open for it: `test_uncertain_large_write_of_a_proxy_does_not_pass_a_write_of_another_proxy` is an expected failure. That needs a stall of over 1.5 s and a second process, whereas the regression needed only a load.
- **Rejected, by reasoning only:** an extension of the deadline and the answer to a challenge both queue behind the backlog. A later `UNCERTAIN` lets libraries repeat the write. A complete fix must limit the bytes in flight by the measured rate, which was too large a change for the remaining time.
- **Remains:** a smaller flow that waits for 1.2 to 1.5 s behind others is still sent again.
- **Reads pass it too:** a transaction with a value of 4 MiB and a script of 2.5 s gets `UNCERTAIN`, a `GET` at the primary shows it absent, and it then commits. It also does so with 400 kB, but not with 1 kB. Expected failure: `test_read_at_a_server_does_not_pass_a_large_uncertain_transaction`.
