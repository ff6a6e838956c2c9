# K33 to K35: relaxed checks of the simulator

A model that did not write the relaxations read their code, and found no hidden bug. The verdicts rest on that reading.

| Check | Verdict |
|---|---|
| K33, hang timeout | Wrong test. It limits wall time, and no simulated deadline changed |
| K34, final reads | Wrong test. Every key is still read, but only 128 requests run concurrently |
| Hold timeout | Wrong test. A round trip exceeded 200 ms, and the product's timeout is 4 s |
| Read oracle | Wrong test. It excuses only reads that are concurrent with the turn of the first commit |
| Lease oracle | Wrong test. A suspended machine answers nothing before it resumes |
| Disk delay | A milder fault, with unchanged checks |
| Overdue key | Wrong test. The key stays only if the call changes nothing and has the same reply without it |
| Divergent log | An open coverage gap: slots written after the fork are removed from the history |
| First frame | Weaker: 300 ms without a lease, and 320 ms with one, which is marginal. Since restored to 320 ms for both settings |
| Read pause of 10 ms | Not reviewed |
