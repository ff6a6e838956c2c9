# The workload generator

## Problem

The benchmark must validate every reply at 850,000 operations per second, from several threads and machines, without
becoming the bottleneck. The simulator needs the same stream, identical on every machine, for billions of keys.

## Validation without shared state

A table of the last value of each key would need synchronization between load machines, and could not decide between
concurrent writes anyway. Instead each value carries a stamp, and the rest of it is a function of the key, the field, the
length and the stamp. A reader recomputes it. This detects a foreign, truncated or damaged value, but not a stale one;
staleness is left to recorded histories. A member of a sorted set has its score as its stamp, so the order of a page is
checked without `WITHSCORES`, which would change the load.

Values have six random bits per byte and no repetition, so LZ4 gains nothing on them. That is pessimistic for disk use.

## Zipf

| Option | Why not |
|---|---|
| The YCSB formula (Gray et al.) | Valid only for an exponent below 1, and sums over all keys at start |
| An alias or cumulative table | Memory grows with the key count, and most draws miss the cache |
| Rejection-inversion (chosen) | Constant memory, any exponent; one logarithm and one exponential for most draws |

The functions come from the `libm` crate, because the platform's library may round differently between machines.

## Cost

Measured: 193 ns per operation of `peak.json`, including the arrival time, the RESP encoding and the slot
(`cargo run --release -p rushkv-check --example time_generator`, one run on a busy machine).

## Departures

- `delete` on a sorted set is `ZREMRANGEBYRANK key 0 0`. `ZREM` would need the name of the oldest member, which no
  generator knows once several of them delete.
- A non-empty `faults` list, and `ttl_s` on a hash or sorted set, are refused. Ignoring them would measure something other
  than what the file says.

## More commands in the model

The commit "Model DUMP, RESTORE, RANDOMKEY, LPOS, EVALSHA and more blocking pops" passed 4,000 swarm seeds twice, and accepts Valkey's
histories. It changes the requests of every seed, and with it the small `overload` scenario had one failover in its second overload
(seed 1; seeds 2 to 4 passed). A saturated server exceeded its peers' timeouts of 75 to 100 ms. That weakness was in the failure
detection, so the commit was reverted until the detection had been fixed, and then applied again with the scenario unchanged.

The model now also has `LPUSHX`, `RPUSHX`, `LMPOP`, `RPOPLPUSH`, `BRPOPLPUSH`, `SUBSTR` and the `_RO` scripts. `SCRIPT` changes no data, so only
the differential test has it; histories meet an empty script cache through restarts and failovers.

The chaos runs share the generator, and the first version broke them: their stock client sent payloads in the text form, and their native
client counted `NOSCRIPT` as a missing reply. It now sends the source, as real clients do.
