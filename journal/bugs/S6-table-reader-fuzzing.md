# The table reader had no fuzz target

- **Found in** the project's own list of gaps.
- **Target:** `table_reader` edits the blocks of a checkpoint's table and of a compressed one, and corrects their checksums. 243,397 runs of libFuzzer in 45 s found no panic.
  That executable was linked by hand with coverage instrumentation, because `cargo fuzz` was not installed.
- **Found by reading** (a model): the length of a block was allocated before it was compared with the file's.
- **Tests:** `edited_tables_cause_no_panic` runs 20,000 seeded inputs; `a_block_beyond_the_end_of_its_file_is_declined`. **Cost:** none.
