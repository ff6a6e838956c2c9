# `RESTORE` refused its own `DUMP`, and the nesting limits were documented wrongly

- **Found by** a tester (a model).
- **Symptom:** the payload of a list of 2.2 million short items was refused, although `COPY` accepts the list. A script above a nesting
  limit kept its writes, contrary to docs/guide/scripts.md.
- **Cause:** the decoder counts 24 bytes per string, twice what the mutation of a short item needs, against the write limit.
- **Fix:** the decoder has its own limit of 128 MiB, and the write limit decides. For the nesting limits, the document was wrong: Valkey
  raises ordinary errors, and scripts rely on `pcall(cjson.decode, ...)` for foreign input.
- **Tests:** `restore_accepts_the_dump_of_the_longest_list_that_one_request_can_write`; `scripts_match_valkey` already catches nesting
  errors.
- **Cost:** one `RESTORE` can hold 128 MiB of decoded data, instead of 48 MiB.

A nesting that Valkey accepts [now refuses the script](N2-t-clients-1-limit-keeps-earlier-writes.md).
