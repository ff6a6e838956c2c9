# Pipelines with blocking pops lost their connections

- **Found by** a tester (a model) who reviewed the fix for pops of departed clients. Of 20 pipelines of 20 MB whose `BLPOP` never blocked, 11 to 13 were closed, with the items in their unsent replies. The previous release closed none.
- **Cause:** that fix read up to 32 MiB behind every command that can block, at any memory pressure, so the budget evicted connections instead of applying backpressure.
- **Fix:** until the command has blocked, the proxy reads over 64 KiB only while less than an eighth of the budget is in use.
- **Test:** `pipelines_behind_pops_that_have_not_blocked_get_backpressure`.
- **Cost:** under memory pressure, the first attempt of a pop does not notice a close behind over 64 KiB of requests, as for `LPOP`.
- **Later:** commands that have blocked follow the same rule. See `bug-L13-proxy-pop-after-close.md`.
