# A native write has no deadline for a second after a finalization

- **Found by** the simulator's swarm, in seed 199, before any release had deadlines.
- **Symptom:** a write that a client sent 600 ms after the finalization became uncertain, and took effect after a later read.
- **Cause:** a client sends deadlines, and asks for the receipts of pops, from feature version 2 on. It learned the version only from the answer to its next ping, up to a second later.
- **Fix:** a server sends a `Pong` to its subscribers in the turn in which it learns a new version. Clients of 0.4.0 accept a `Pong` at any time, which a new frame would not allow.
- **Test:** `native_write_lacks_a_deadline_after_a_finalization.json`. A scripted version of it passed without the fix too, for an unknown reason, and was dropped.
- **Cost:** one frame per subscriber at a finalization. A write that is sent before that frame arrives has the protection of 0.4.0.
