# The own write of a half-closed connection fails its flush

- **Found by** a tester (a model), as a regression of D12's fix: `SET`, `FLUSHALL` and `shutdown(SHUT_WR)` gave `UNCERTAIN` without any fault.
- **Cause:** the idle time in the challenge of a flush counted every write of the partition.
- **Fix:** as for a forwarded write, the primary omits the writes that the requesting server knows. That server judges those without the connection's own, for which it keeps the latest writing connection and the latest arrival of any other.
- **Test:** `own_write_of_a_half_closed_connection_does_not_supersede_its_flush`.
- **Cost:** one comparison and one store per write.
- **Remains:** a write of another connection shortly before the close still fails the flush, and the error then says that the partition has no primary that answers.
