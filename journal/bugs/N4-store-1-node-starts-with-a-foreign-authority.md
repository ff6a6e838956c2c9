# N4-store-1: a node started with the `ca.pem` of another authority

**Found by** a tester (a model), as a lead.

**Cause.** Only a reload checked `node.pem` against `ca.pem`. A start did not, although such a node cannot connect to its peers.

**Fix.** A server or manager makes that check before it touches its data directory. It ignores the period of validity, because the clock may be set after the start.
A proxy or status page is not checked: only clients see its certificate, which may have another authority.

**Test.** `node_refuses_a_certificate_of_another_authority`.
