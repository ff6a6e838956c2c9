# The flush of a closed connection deletes a later write that was still waiting

- **Found by** the simulator's swarm, in 1 of 28,000 seeds, before any release had the challenge of a flush.
- **Symptom:** a client sends `FLUSHALL` and closes. A later `SET` is acknowledged, and the flush then deletes its key.
- **Cause:** the challenge states how long the slots have had no write. A direct write counted only once it had passed the barrier, and a forwarded one only once it had executed. A write that had arrived before the flush and still waited was neither counted nor held, so it executed while the challenge was in flight. A forwarded write of a closed connection had the same gap.
- **Fix:** `record_write_arrival` counts a write of any origin before it waits.
- **Tests:** `flush_of_a_closed_connection_does_not_delete_a_later_write_that_is_still_waiting` fails in both variants without the fix. The shrunk plan `closed_flush_passes_a_write_at_the_barrier.json` failed only with the timing of the commit that showed it.
- **Cost:** a write that waits and is then refused also stops the forwarded write of a connection that had closed before it.
