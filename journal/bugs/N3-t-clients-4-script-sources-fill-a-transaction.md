# The proxy refused a small transaction of `EVALSHA` as too large

- **Found by** a tester (a model), with 2,000 calls of a script of 20 kB.
- **Cause:** the proxy replaced each digest with the source.
- **Fix:** an `EVALSHA` stays as it is if the previous source of its slot in the transaction is its own. The server has just loaded that.
- **Test:** `transaction_counts_the_source_of_a_repeated_script_once`.
- **Rejected:** one source per digest. Another script could evict it, and part of the transaction would get `NOSCRIPT`. So alternating scripts still count each time.
- **Cost:** none.
