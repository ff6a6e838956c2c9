# Pruning deletes a partition's only snapshot, or its history

- **Found by** a tester (a model). After one failed `stat`, all pages were deleted. A boot with clocks 30 days ahead deleted everything before the latest snapshot.
- **Causes:** `object_store` omits a file that it cannot examine, and pages without a listed snapshot counted as abandoned. The retention used only the servers' clocks.
- **Fix:** a directory is listed by code that returns errors. An object is deleted only if a complete snapshot replaces it, the live chain is intact in the same listing, and the
  store's modification time of the progress object has passed the retention too.
- **Tests:** `listing_fails_if_an_object_cannot_be_examined`, `pruning_keeps_the_pages_of_a_snapshot_that_the_listing_lacks`.
- **Cost:** the pages of an upload that a crash has ended stay for the retention, instead of one day. One that fails deletes its pages (`snapshot_that_fills_the_store_deletes_its_pages`).
