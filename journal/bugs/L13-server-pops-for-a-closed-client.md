# A server popped an item for a client that had closed its connection

- **Found by** a tester (a model), who pipelined 40 kB behind `BLPOP` and closed.
- **Cause:** the server stopped reading at 16 KiB, and the end of the input follows all its bytes. A pop that waited for its primary, without having blocked, had no check at all.
- **Fix:** the server reads up to 32 MiB ahead behind a blocking command. If it must stop anyway, the pop is refused. A pop that has waited for 700 ms does
  not start once its input has ended.
- **Rejected:** `EPOLLRDHUP` alone. The FIN stays in the client's kernel while the receive window is closed.
- **Also:** after a half-close, the requests behind a blocked command got no reply. They now run, but their writes count as late.
- **Tests:** `blocked_command_with_a_backlog_takes_no_element_after_its_input_has_ended`, `held_blocking_pop_does_not_start_after_its_input_has_ended`,
  `requests_behind_a_blocked_command_are_answered_after_a_half_close`.
- **Cost:** the input that is read ahead, at most a quarter of the client buffers.
