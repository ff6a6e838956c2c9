# Confirmations halve the command limit of a queue's workers

**Found by** a tester (a model), before the release. With a limit of 200 commands per second, a user got 103 `BLPOP`s per second through the proxy, and 204 with 0.4.0.

**Cause.** The confirmation of each receipt counted as a second command.

**Fix.** Each `RKV.POP` pays for one later confirmation at that server. Exempting all confirmations was rejected, because a user could then send them without limit.

**Cost.** Pops without items let a user save up to 10,000 uncounted confirmations. Their bytes still count.

**Test.** `pop_and_its_confirmation_count_as_one_command`.
