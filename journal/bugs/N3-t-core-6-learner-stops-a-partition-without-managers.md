# The failure of a learner stops a partition while the managers are down

- **Found by** a tester (a model), in 3 of 3 runs on real servers. An evicted server caught up 5 s after all managers were killed, and was then killed. Reads and writes failed from then on.
- **Cause:** the primary proposed the admission although no manager had answered for seconds. A proposal may commit at any time, so commits need its learner until the epoch changes.
- **Fix:** no learner is proposed while a heartbeat has been unanswered for 0.5 s.
- **Cost:** after such a silence, an admission waits for one answer of a manager.
- **Open:** a learner that is proposed within about 0.7 s of the managers' failure is still needed. The primary cannot know whether that proposal committed. A fresh heartbeat
  before each admission would shorten the period to one round trip, but not remove it, and would lengthen every recovery.
- **Tests:** `learner_that_catches_up_and_fails_without_managers_stops_no_request`, `known_issue_learner_that_is_proposed_as_the_managers_fail_is_needed_for_writes`.
