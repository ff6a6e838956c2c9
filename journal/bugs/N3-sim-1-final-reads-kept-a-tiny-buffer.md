# The simulator's final reads kept a tiny socket buffer

- **Found by** swarm seeds 412710693 and 900024822: "a healthy cluster did not answer", with buffers of 64 bytes and a latency of several milliseconds.
- **Cause:** a bug of the simulator, not of the product. `read_all_keys` enlarges the buffers so that the replies can arrive within the deadline at all.
  Turns are reused, and each kept its own copy of the hardware, so that had no effect.
- **Fix:** each turn takes the current size. No deadline changed.
- **Test:** the plan `final_reads_use_the_enlarged_socket_buffer`.
- **Review** by another model: accepted. Only `read_all_keys` changes the size during a run, to what the replies need within half of the deadline. The fault phase and the checks are unchanged.
