# C6: a closed pipe aborted the proxy and the import, and SIGHUP killed a starting node

**Found by** two testers (models). Ctrl-C in `rushkv import ... | tee` ends `tee`, and the next progress line aborted the cut-over.

**Cause.** `println!` and `eprintln!` panic when a write fails. The handler of SIGHUP was installed after RocksDB had opened.

**Fix.** `src/output.rs` shadows both macros in the executable's crate, so a later use is safe too. A failure of standard output other than a closed pipe makes the command exit
with 1 at its end. `anstream`'s macros were the alternative, but they still panic on a full disk or a closed terminal. `main` catches SIGHUP before it starts any service, and an early
signal causes a reload once the node runs. The report of `rushkv sim` is printed by another crate, and still ends with a panic if its reader has exited; nothing is lost then.

**Tests:** `failed_output_aborts_no_command`, `reload_signal_does_not_end_a_starting_server`. **Cost:** closing a terminal no longer ends a proxy without TLS.
