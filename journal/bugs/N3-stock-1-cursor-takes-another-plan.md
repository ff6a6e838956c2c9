# A forgotten cursor continued with the plan of another scan

- **Found by** a model that reviewed the code.
- **Symptom:** after a restart, an eviction or a repeated page, a scan ended without the partitions of a departed server, instead of with `UNCERTAIN`.
- **Cause:** each page drew one of 62 tags at random, and scans with the same `COUNT` reach the same positions. So 62 abandoned scans made the collision certain.
- **Fix:** a tag stands for a plan, which equal scans share. It is reassigned only when its scans have ended or paused for 10 minutes, the oldest first. Consecutive processes use disjoint halves of the tags.
- **Tests:** `forgotten_cursor_does_not_continue_with_the_plan_of_a_later_scan`, `tags_of_finished_and_abandoned_scans_are_reassigned`.
- **Limit:** a cursor that fits a double has only 7 spare bits. A collision at the same position remains possible after two restarts, or after a pause of 10 minutes and 31 other plans.
- **Cost:** beyond 31 different unfinished plans, a scan counts as forgotten.

## Tokens instead of tags

- **Fix** of that limit: a cursor with a plan is now a token with about 38 random bits, and the server saves its position. An unknown one gets `UNCERTAIN`, or restarts its slot at a replica port.
- **Tests:** `cursor_does_not_continue_with_the_plan_of_another_scan_after_two_restarts`, and `only_abandoned_scans_evict_the_token_of_a_paused_scan`, which replaces the test of reassigned tags.
- **Cost:** up to 32,768 saved tokens per server. A scan fails if 16,384 others are abandoned between two of its pages. A cursor fails at another server's client port, where it used to skip keys.
- **Review** (another model): the rewritten unit tests are as strict. They require the correct plan for each of 1,000 cursors, and the limits of both tables.
