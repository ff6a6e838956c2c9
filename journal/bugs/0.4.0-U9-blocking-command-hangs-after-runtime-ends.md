# U9: blocking commands hang after another runtime ends

**Found by** a tester (a model). A thread with its own runtime made the first `BLPOP` on a clone of a native client, and ended. Later blocking commands of that client never finished.

**Cause.** The separate clients for pops and waits were started on the runtime of their first caller. Without their tasks, they run no timeouts either.

**Fix.** They start on the runtime of `Client::new`. It costs nothing.

**Test.** `blocking_command_works_after_the_runtime_of_the_first_one_has_ended`.
