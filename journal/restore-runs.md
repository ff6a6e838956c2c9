# Restores that can be interrupted, repeated and run side by side

**Problem.** Four scripts ended a restore with exit status 0 and up to 88% of the keys missing. Restores of different `--partitions` must still run on many machines, and the target
may be a cluster of the previous release, so servers cannot help.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the state? | In the target: one record per run, with its slots and its result | In the archive, which may be read-only. A local file is lost with the operator's machine |
| What fixes the result without `--time`? | The generation and the version of each partition | One time would drop the writes of up to an interval from most partitions |
| What excludes a second process? | A key with a TTL of 15 s. The holder stops after 12 s without a renewal, by its monotonic and its wall clock | A permanent lock needs an operator after each crash. A watched guard key would be exact, but needs one key per slot, and cannot guard the flush of a partition |
| Is the holder alive? | The contender watches the key's deadline, and refuses as soon as it moves | Waiting for the holder hides a mistake for hours |
| What protects the objects? | A pin that suspends all pruning | A pin with a time needs the plan, which needs a listing, which needs the pin |
| What if the finished command is repeated at once? | A restore into its source without `--time` starts only when the archive has all earlier writes. Waiting at the end of the first run missed one with `--time` | A record of finished runs would be a permanent foreign key |

A lease is not a fence. A write that has left the process, and that the network delays for more than 3 s beyond the process's end, can still meet the successor.
