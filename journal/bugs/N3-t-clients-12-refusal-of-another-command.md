# After a failover, permitted commands got the `NOPERM` of a later one

- **Found by** a tester (a model), with a pipeline of a `--key-prefix` user through the proxy while a primary was frozen.
- **Cause:** the server refused the whole batch. After an unanswered attempt, the proxy cannot send its steps singly, and gave that error to each.
- **Fix:** the server executes the steps before the forbidden one. If it must refuse the whole batch, the reads and unsent steps get `TRYAGAIN`.
- **Tests:** `crates/rushkv/tests/proxy/permissions.rs`.
- **Cost:** the variant `Cause::BatchRefused`.
- **What remains:** the writes of a refused batch stay `UNCERTAIN`, because the first server may have had other permissions.
