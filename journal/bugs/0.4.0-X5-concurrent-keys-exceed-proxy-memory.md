# Concurrent `KEYS` took a proxy of 256 MiB past 1,200 MiB

- **Found by** a tester (a model). 24 connections listed 48 MB of key names at once.
- **Cause:** a listing counts toward the budget only once its reply is complete.
- **Fix:** only one listing per process continues beyond 64 KiB. The peak is 246 MiB, and all 24 succeed.
- **Rejected:** one listing at a time from the start. A pattern with few matches would wait for whole scans of others.
- **Test:** `test_concurrent_listings_stay_within_the_limit_of_the_proxy` (915 MiB before, 164 after).
- **Cost:** large listings wait for each other. Each waiting one still holds its first page, which no budget counts.
