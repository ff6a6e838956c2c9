# N4-r-store-3: the tests of the salvage failed at random

**Found by** a reviewer (a model): one of eight runs on two cores could not reopen an engine, with `operation would block`.

**Cause**, inferred from the code. These tests open engines and start processes in parallel threads. A child inherits the `flock` of an engine's directory until its `exec`. A server starts no process.

**Fix.** The tests of that file run one at a time. Their workload and assertions are unchanged.
