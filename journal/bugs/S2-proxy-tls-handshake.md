# TLS handshakes exceeded the proxy's memory budget

- **Found by** a tester (a model): 9,900 connections with 63 kB of a truncated `ClientHello` took a proxy to 868 MiB.
- **Cause:** the TLS library buffers a message of up to 64 KiB, and the budget starts after the handshake.
- **Fix:** the proxy reads at most 8 KiB until the handshake is complete.
- **Test:** `oversized_handshake_is_not_read`. **Cost:** an uncontended lock per read and write of a TLS connection.
- **Rejected:** a plain `Take` reports an end of the stream, which would break a client whose first requests arrive with its last handshake message.
