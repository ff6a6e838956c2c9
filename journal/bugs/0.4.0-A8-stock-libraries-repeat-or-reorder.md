# Stock libraries repeat or reorder writes

Found by a model that read the project's records (K21 to K25, K27). K21 has its own file.

## Reordering at a graceful stop (K23): partly fixed

- **Cause:** a stopping server forwarded for 250 ms, and then sent `MOVED`. A new request can pass any redirected one.
- **Fix:** for a connection with concurrent forwarded writes, whose library repeats requests at once, it forwards for 1.5 s and stays running meanwhile. With the documented settings, ioredis and GLIDE reload their slot map each second, and so move without a redirect.
- **Test:** `stopping_server_forwards_concurrent_writes_until_their_library_has_reloaded_its_slot_map`.
- **Cost:** such a stop takes about 2 s instead of 0.8 s.

Inversions in 12 restarts per run, with the writers of `tests/clients/test_planned_moves.py` on a busy machine. GLIDE and redis-py had none. The counts of ioredis are too small to prove the fix, which rests on the absence of redirects.

| Forwarding | ioredis | node-redis | Duration of a stop |
|---|---|---|---|
| 250 ms, two runs | 0, 1 | 9, 10 | 0.8 s |
| 1.5 s for all clients, with a linger of 3 s | 0 | 5 | 3.1 s |
| **1.5 s for concurrent writers** | 0 | 11 | 2.1 s |

**Open:** node-redis reloads its map only after `MOVED` or a lost connection, so longer forwarding does not help. It can pass the repeated requests within its connection to the new primary, which no server may reorder. Failovers remain too.

## The others: open, by reasoning only

| Case | Idea | Why it was not built |
|---|---|---|
| K22: a pipeline of redis-rs pauses at a redirect | An error behind each applied write | The library repeats the whole pipeline for any retryable reply, also behind that error. Some request must get `MOVED`, and a pause can precede it |
| K24: a pipeline of redis-py lasts over 5 s | Refuse its slot until the library repeats a request | An asynchronous pool repeats it on another connection, so the refusal might never end. Two equal requests equal a retry in any case |
| K25: a write is applied behind a failed one | Fail the slot until `RESET` | As a default, one outage breaks every pooled connection. An option protects nobody who has not read about the case |
| K27: another cluster has taken the address | Require `RKV.CLUSTER`, or bind credentials to the cluster id | No library sends that command by default. A standby and a restored cluster must accept the credentials of their source, and a cluster on loopback has none |
