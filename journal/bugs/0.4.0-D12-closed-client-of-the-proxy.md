# The write of a closed proxy client overwrites its later one

- **Found by** a tester (a model), in every round with a pause of the proxy of 400 ms.
- **Cause:** the proxy refused such writes only after a pause of 700 ms. Its comparison of clocks even let the later write pass.
- **Fix:** all threads record the hash key, the connection and the time of each write in one table. A write of an ended input is refused if another connection has written its hash key since the last bytes arrived, which the kernel dates.
- **Tests:** `write_that_is_abandoned_during_a_short_pause_of_the_proxy_does_not_follow_a_later_one`, `only_a_later_write_of_another_connection_to_the_hash_key_supersedes`.
- **Cost:** one hash and one store per written key, in 512 KiB. A client that sends and closes is refused on a key that open connections write about every millisecond.
- **Rejected,** by reasoning: a table by slot, which refuses the tail of a half-closed bulk load, and holding all writes during the comparison, which lets one client delay all.
- **Open:** a later write at another proxy or at a server, one that starts within 10 ms before the proxy sees the end, one whose record another key has replaced, and an earlier write that the proxy had already started or queued in a transaction.
- **Also** a reviewing tester (a model) showed that this fence ignored flushes, as the earlier and as the later command, because they have no key. The proxy now keeps the time of the latest write and of the latest flush, and updates each at most once per 66 µs. Test: `only_a_later_write_of_another_connection_to_the_hash_key_supersedes`.
- **Open, not attempted:** the later write of a connection that has itself half-closed is not recorded. The proxy dates an end only to 10 ms, so recording it could refuse clients that send and close. Expected failure: `test_write_of_a_closed_client_of_the_proxy_does_not_follow_that_of_a_half_closed_one`.
