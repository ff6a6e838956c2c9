# A union of a repeated key exhausted the memory

- **Found by** a tester (a model).
- **Symptom:** `SUNION` of one set of 50,000 members, named 5,000 times, took a server with `--memory 256MiB` past 1 GiB.
- **Cause:** `combine_sources` collected all members of all sources before it removed duplicates.
- **Fix:** it merges whenever the candidates have doubled. The stable sort keeps the order in which `ZUNION` adds scores. The same request
  now peaks at 50 MiB.
- **Tests:** `memory_of_a_union_is_proportional_to_its_result`.
- **Cost:** further merge passes over sorted runs.
