# A restricted user's scan missed keys during the upgrade from 0.2.0

- **Found by** a tester (a model): 17 of 20 scans through a proxy missed up to 456 keys of one slot.
- **Cause:** a new primary decrypted a cursor that 0.2.0 had not encrypted, and the reverse. A change of `peer.secret` had the same effect.
- **Fix:** random tokens replace the encryption. The server saves each token's position, and sends both to the partition's members. An unknown cursor restarts its slot. A token never exceeds its position,
  so a 0.2.0 primary also continues too early. In the tester's script, none of ten scans then missed a key.
- **Tests:** `crates/rushkv/tests/proxy/restricted_scans.rs`, `partition_cursors_skip_no_key_between_this_release_and_release_0_2`.
- **Cost,** for users with key prefixes: one frame per member and page. The proxy repeats keys of one slot if the primary has restarted or joined since the previous page. A token of `RKV.PARTITION` shows the bit
  length of the next key's hash, about 2 of its 32 bits. `RANDOMKEY` through a 0.2.0 proxy chooses among the first 32 keys of a slot.
- **Limit:** an unknown cursor can equal a saved token of its slot. By calculation, the chance is about 2 in 10^8 per other recent scan of a slot with 500 keys, and grows with the keys.
- **Failed attempt:** marking encrypted cursors in bit 46 or 47, the only spare ones that the 0.2.0 proxy passes. A 0.2.0 server answered such a cursor with the end of the partition.
  No stateless encoding works: a permutation that raises no position is the identity.
- **Review** (another model): `assert_cursors_are_masked` is as strict. It continues the cursor of another user instead of comparing the two. Of 810 scans that alternated between two proxies or four replica ports,
  most under kills and pauses, none missed a key, and 20 of a restricted user had duplicates. 40,000 abandoned scans added at most 3 MiB to a server.
