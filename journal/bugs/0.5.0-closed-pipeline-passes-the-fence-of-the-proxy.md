# A closed client's long pipeline passes the fence of the proxy

- **Found by** a tester (a model). A pipeline of 300 KB was sent to a frozen proxy, and its connection was closed. It then overwrote 13 of 30 later writes at the same proxy.
- **Cause:** the fence acts on the end of the input, which stays in the client's kernel behind a full receive window.
- **Fix:** after a stall of 200 ms, a connection with 16 KiB of input first reads its backlog, until 50 ms of silence. An end that it finds counts from the start of the stall.
- **Test:** `abandoned_pipeline_that_exceeds_the_receive_window_does_not_start_after_a_pause`.
- **Cost:** such a connection waits 50 to 300 ms longer after a stall. Each pass over input reads the clock once more.
- **Open:** a backlog that takes over 300 ms to arrive or exceeds the free memory, and a round trip above 50 ms.
