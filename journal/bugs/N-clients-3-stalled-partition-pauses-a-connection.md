# One stalled partition paused the proxy's connection

- **Found by** a tester (a model): writes to a healthy partition took up to 7.5 s through the proxy, and 10 ms directly.
- **Cause:** replies that waited for a commit counted toward the output limit of the shared connection.
- **Fix:** on a native connection, a reply stops counting after 100 ms. Once such replies reach the limit, only the writes of stalled partitions are held.
- **Rejected:** never counting them. One pipeline of large pops over many partitions would exhaust the client buffers.
- **Test:** `uncommitted_replies_do_not_pause_a_native_connection`. **Cost:** a partition that stalls can still pause the connection once, for 150 ms.
