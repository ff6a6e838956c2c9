# The items of a large pop with a long key neither return nor become a dead letter

- **Found by** a tester (a model), with 700 undelivered items of 40 KB under a key of 60 KB.
- **Cause:** a write repeats a long key for its elements. The limit of a pop ignored that, so its return and its dead letter had 70 MB, and were refused at each attempt.
- **Fix:** the limit counts the repeated name of the dead letter, and the pop is refused before it takes an item.
- **Test:** `blocking_pop_is_refused_if_its_dead_letter_would_exceed_a_write_with_its_long_key`.
- **Cost:** such a pop needs a lower `COUNT`.
