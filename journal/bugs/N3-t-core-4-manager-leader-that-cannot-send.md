# N3-t-core-4: a manager leader that cannot send to the servers keeps its role

**Found by** a tester (a model), with `block-send` from the leader to every server. A killed primary had not been replaced after 30 s.

**Cause.** The managers compared only what they receive.

**Fix.** A heartbeat says how long its sender has had no reply. If most servers report 1 s or more throughout a window of 2 s, the leader transfers its role to a manager that hears them as well.

**Test.** `manager_leader_that_no_server_hears_is_replaced`.

**Cost.** One trailing field in the heartbeat, which earlier releases ignore. While most servers receive from no manager, the leadership moves every 2 s.

**Review** by another model. The test fails without the fix. Sixteen freezes or isolations of all servers, of 2 to 4 s each, caused no transfer.
