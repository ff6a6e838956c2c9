# N3-t-tools-7: a server with another's client address receives primaries that no client reaches

**Found by** a tester (a model), who copied a configuration without changing `advertise`. 18 of 96 keys were redirected without end, and the status was `healthy`.

**Cause.** A registration compared only peer addresses.

**Fix.** The leader refuses a new or changed client address that belongs to a running store, and the status names the refused server.
The address of a store that has been silent for 1 s can still be taken, because its replacement may need it. If that store returns, `healthy` is false, and a warning names both.
The managers cannot tell which of the two is right, so the operator must correct one.

**Test.** `server_does_not_take_the_client_address_of_a_running_one`.

**Cost.** A replacement with the same client address and another peer address waits for up to 1 s.
