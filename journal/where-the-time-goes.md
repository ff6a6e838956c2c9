# Where the time goes

## Question, written before the run

At 850,000 ops/s on 300 machines, reads take 10 ms and writes 17 ms, with a p99 of 73 and 104 ms. Earlier runs recorded no division of that time, and never offered more load to today's read path.

| Question | Why one machine cannot answer it | Smallest cluster |
|---|---|---|
| In the bulk load, at the peak rate and in a restart: how much of the time do machines compute, send, sync or wait, and why are the last ones last? | 300 processes on 32 cores collapse at 2,000 ops/s, and have free packets and one disk | The main job itself: 300 servers and 150 load machines. 60 servers have a fifth of the hottest partition's load, and of the slow machines |
| What gives way first at two, four and eight times that rate, and under one hot key, only writes, or large values? | The same | The same machines, in the same run |

The plan `limits` answers both in 250 s, without spare machines.
