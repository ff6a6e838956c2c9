# `100Mb/s` was read as MiB/s, and `1Gi` and `1h30m` were refused

- **Found by** a tester (a model).
- **Cause:** units were compared in lower case, and a duration had one term.
- **Fix:** a rate refuses a capital prefix with a small `b`. Sizes accept `Ki` to `Ti`. Durations accept sums, weeks and capitals, except `M`, which may mean months.
- **Tests:** `rate_in_bits_is_refused`, `parses_sums_of_units_and_rejects_ambiguous_durations`.
- **Cost:** a server whose configuration has such a rate does not start until it is corrected.
- **Later:** [a bucket's prefix](0.5.0-bucket-prefix-and-errors.md).
