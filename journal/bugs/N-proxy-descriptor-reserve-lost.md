# At the limit on open files, a server stopped refusing connections

- **Found by** a developer (a model): `server_refuses_clients_at_the_limit_on_open_files` failed in 4 of 150 runs on a loaded machine.
- **Symptom:** new clients stayed in the listener's backlog without a reply.
- **Cause,** as inferred from the logs: another thread briefly held the descriptor that a refusal had freed, so the reserve stayed empty. The next `accept` then kept that descriptor.
- **Fix:** the listener restores its reserve before each `accept`.
- **Test:** the same, with no failure in 400 runs.
- **Cost:** none.
