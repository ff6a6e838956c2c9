# Consecutive long requests starved the proxy's pops

- **Found by** a tester (a model), with two clients that repeated a script of over 700 ms.
- **Cause:** the server refused each attempt as late when its turn came, and the next script passed the retry.
- **Fix:** the 700 ms count from the latest frame of the connection. A ping shows that no earlier `RKV.ABANDON` is outstanding.
- **Test:** `pop_of_a_connected_client_is_served_between_long_scripts`.
- **Cost:** a proxy without `RKV.ABANDON` gets the refusal only after a freeze or a cut link.
