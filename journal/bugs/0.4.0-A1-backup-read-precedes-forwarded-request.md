# A1: a pipelined read at a backup misses its own write

**Found by** two testers (models).

**First cause.** A backup forwarded the `SET` of a pipeline, and the `GET` behind it waited for output space. When it resumed, no forwarded request was left, and it used the confirmation of its
own arrival. That preceded the commit of the `SET`, whose announcement can arrive after the tunnel's reply. After a forwarded read, the second read went back in time in the same way.

**Fix.** Each forwarded reply records its arrival in the sequence of its connection and partition, and a parked request that resumes needs a confirmation from after that. The rule covers every reason
to wait, and a server that has become the primary meanwhile. One time per connection was rejected: replies for other partitions would postpone a read without end.

**Second cause.** With `scaleReads: 'all'`, the first command of an ioredis pipeline selects a replica. After 128 forwarded requests, that replica redirected the write and the read behind it, and
ioredis sent the read to any member.

**Fix.** A member forwards everything that arrives at its replica port, since a new slot map would not change the client's choice. Adding ioredis to the libraries that get no replicas would have
removed a documented feature. A server that has left the partition still redirects, which is the known reordering of ioredis at a change of members.

**Cost.** Such a read waits for one more confirmation. A pipelined write at a replica port always takes the extra hop.

**Tests.** `forwarding::replica_read_that_outwaits_the_forwarded_write_of_its_pipeline_sees_that_write` in the simulator, and `test_pipeline_of_ioredis_at_a_replica_reads_its_own_write`. The first
passed without the fix until the link lost frames: on a short simulated link, the announcement always precedes the reply.
