# The status page misled in seven details

**Found by** a tester (a model). The tests are in `tests/status_page`, except for the width of the state.

| Symptom | Fix |
|---|---|
| After one restart, all late servers seemed to have started then | The note names the last one separately |
| With every server down, one raw error and no advice | It says what to check |
| No count of failed requests | It is among the totals |
| "Pending moves 0" beside "58 moves wait" | The total includes the postponed moves |
| A copy exceeded its estimated size | The estimate is at least the sent size |
| A phone cut "draining" and "drained" to the same text | The column is wider |
| A mistyped time removed the form | The error page has the form, with the input |
