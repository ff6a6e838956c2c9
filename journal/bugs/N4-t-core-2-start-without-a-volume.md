# N4-t-core-2: a start without `engine/` overwrote the log

**Found by** a tester (a model), who started all servers once before their engine volumes were mounted. Up to 1,500 of 1,500 acknowledged keys were lost.

**Cause.** An engine without a catalog counted as a new store, whatever `log/` held. The reverse had the same effect: a start with an empty `log/` stored a new log position, which made the real log unreachable.

**Fix.** A start compares the store id of the catalog with the file `log/store-ID` before it writes anything. If one directory is empty, the store enters its quarantine. If they name different stores, the server exits.

**Test.** `start_without_the_engine_or_the_log_destroys_neither`.

**Cost.** A server that has really lost one of the two directories needs two restarts and a full copy. While a partition lacks two other working members, it waits until an operator empties its data directory.

**Review** by a second model. A server was killed before each of the 56 syncs, renames and deletions of a first start, and each of the 81 of a start that empties a released store. No restart reported damage.
