# One `PUBLISH` or `PUBSUB CHANNELS` held the event loop for up to 25 s

- **Found by** a tester (a model), with 1,000 patterns `t:*aaa...b` and a channel of 2 KiB, or 1,500 such channels and one pattern.
- **Cause:** the glob matcher needs the product of both lengths, and nothing charged that work.
- **Fix** (`rushkv-pubsub/src/pattern.rs`): a pattern with only `*` is matched in linear time. For any other, a subscription is charged one byte per possible comparison, so the memory limit bounds the work of
  a message, and a listing of over 64 million comparisons is refused.
- **Rejected:** a work limit within `PUBLISH`, which would drop messages.
- **Tests:** `patterns_of_stars_match_like_a_glob`, `patterns_that_backtrack_are_limited_in_a_registry_and_a_listing`.
- **Cost:** the worst message still takes about 64 million comparisons in each of three passes.
