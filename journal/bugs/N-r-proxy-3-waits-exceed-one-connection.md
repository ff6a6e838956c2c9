# With over 4,096 blocked consumers, an item waited for up to 15 s

- **Found by** a tester (a model), with 5,000 `BLPOP` commands on lists of one slot through one proxy thread. 3,000 were served within 10 ms.
- **Cause:** all waits shared one connection per server, on which a server parks 4,096 calls. It refused the others until their calls timed out, and only then did the proxy test the keys.
- **Fix:** a waiting client with 2,048 calls passes further ones to a waiting client of its own.
- **Test:** `server_holds_more_blocking_calls_of_a_client_than_fit_on_one_connection`.
- **Cost:** one more set of connections per 2,048 blocked consumers of a thread and user.
