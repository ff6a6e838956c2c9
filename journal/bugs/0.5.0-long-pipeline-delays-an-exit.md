# A long pipeline delays the exit of a stopping server

- **Found by** seed 270156482 of the swarm. Two of four servers were isolated, and the only spare one was stopping. It was unfit, so the planner could not use it, and it had not exited after 12 s.
- **Cause:** a request behind a refused one waits for a silence of its client, or for 1.4 times `pipeline_silence`. A connection whose parked requests are at their limit has a backlog, which hides
  every silence. So each window of `max_waiting_requests` took a whole timeout: 2 requests per 170 ms in that seed, and 4,096 per 350 ms with the defaults.
- **Wrong guesses:** that the planner ignored the primary's request for a target, and that a forwarded request never ended.
- **Fix:** once such a wait has timed out, a draining server does not wait again in that burst while it has a backlog. These requests get the same error as before, only sooner.
- **Rejected:** the same rule at a running server, which would refuse far more of a bulk load in the 5 s after a rejection. Measuring the wait from the last read would shorten the first wait too,
  which separates an applied write from a redirect.
- **Test:** `primary_that_cannot_hand_over_waits_for_a_silence_only_once_in_a_long_pipeline`.
- **Unchanged:** a server still waits for a client that reads slowly or keeps sending a pipeline with writes, and is no repair target meanwhile.
