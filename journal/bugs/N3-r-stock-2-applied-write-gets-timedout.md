# ioredis got "the request was not applied" for applied writes

- **Found by** the reviewer of W10's errors (a model). In six kills under 20 concurrent `SADD` to one key, 53 of the 65 writes that got `TIMEDOUT` had been applied.
- **Cause:** the writes that ioredis sends to random servers after a kill are mostly those whose replies were lost. The refusal described only the second attempt, and the changelog advised repeating it.
- **Fix:** that refusal is `UNCERTAIN`. The same run then gave no `TIMEDOUT`.
- **Test:** `only_the_first_of_several_writes_at_a_random_server_is_redirected`.
- **Cost:** a program cannot tell which of these writes are safe to repeat.
- **Limit:** any other error can also reach a library's second attempt. That is part of W10.
