# Clients took the last descriptors, and the server stopped

- **Found by** CI: in `server_refuses_clients_at_the_limit_on_open_files`, a connection ended without its refusal. The test binary ran for 24 s, so this was not the read timeout of 90 s.
  200 further runs on a loaded machine passed.
- **Symptom:** if the limit on open files is lowered while a server runs, and clients fill it, the next log segment or checkpoint fails with `EMFILE` and the server exits.
  The server's log of the CI run was not kept, so it is an inference that this happened there. Holding the test's connections open stopped an idle server within 20 s in 3 of 3 runs.
- **Cause:** the number of clients was derived once, from the limit at the start. It also assumed that all other files fit the reserve.
- **Fix:** a server or proxy refuses a client whose descriptor number lies in the last quarter of the reserve under the limit in effect (`has_reserved_descriptor`).
  With the limit lowered to 1,024, 1,100 connections and 5 MB/s of writes, the server stopped within 50 ms in 3 of 3 runs before, and served for all 15 s in 3 of 3 after.
- **Rejected:** deriving the count again at each accept. Under the test's limit of 69, it would still admit 34 clients for 20 free descriptors.
- **Remaining:** a limit that is too low for storage itself still stops a server. 69 leaves it 8 descriptors, which 100 writes/s used up in 6 s.
- **Tests:** `{server,proxy}_refuses_clients_at_the_limit_on_open_files` now require a free descriptor. They also had a race of their own: they expected a refusal for the last 10 of 60
  clients, although a process that closes a file meanwhile rightly serves one. Now each of the 60 must be served or refused, and more than 30 refused.
  These tests no longer reach `EMFILE`, so `reserve_refuses_a_connection_only_if_descriptors_are_exhausted` covers that refusal.
- **Cost:** one `getrlimit` per accepted client.
- **Review** by a second tester (a model): the replacements check all 60 replies in place of 10, and the free descriptor, so they are as strict. Both passed 289 of 289 runs on a loaded machine.
  They no longer show that the two accept loops call `refuse_connection` after `EMFILE`.
