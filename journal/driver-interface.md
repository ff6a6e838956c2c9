# The boundary between state machines and drivers

**Problem.** The real runtime and the simulator must run the same code, including log recovery, batch
building and snapshot scans, which are blocking by nature. Reads must also check the lease against a clock
reading taken after the value was obtained.

These choices were made by reasoning, before any code ran.

| Question | Options | Choice and reason |
|---|---|---|
| How effects leave | A returned list of effects; a `Host` trait | The trait. A list forces owned buffers, so every frame and reply would be allocated |
| How a read gets its clock reading | One reading per turn, with replies rewritten if it fails; `Host::read_clock` per read | Per read. The batched form needs a record of every reply's byte range, and the request's bytes are gone by then, so the client would get an error instead of a delay |
| Blocking work | One request type per operation; closures over `Disk` and `Engine` | Closures. With request types, checkpoint merging and chunk encoding would run either on the event loop or in driver code that the simulator never executes |
| Peer transport | Byte streams; unreliable frames | Frames. On streams the simulator could only delay and reset. With frames it also drops, duplicates and reorders, and the state machines manage no connections |
| Peer codec | `prost`; `postcard` | `postcard`. It borrows payloads from the receive buffer and encodes one message at a time into a per-peer buffer. It has no field evolution, so the frame's version byte must change with any message |
