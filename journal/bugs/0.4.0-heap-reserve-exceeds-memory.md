# The heap reserve exceeds `--memory`

- **Found by** a tester (a model), in an unreleased build. A burst of large replies took a server with the default 1 GiB to 1,061 MiB.
- **Cause:** the reserve populated everything up to its probe, and checked the budget only before. Buffers that are allocated but not resident move the probe far ahead.
- **Fix:** it checks the resident size before each huge page.
- **Test:** `reserve_stops_at_the_first_page_without_room`.
