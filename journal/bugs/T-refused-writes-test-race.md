# `refused_and_abandoned_writes_are_never_applied` failed once in CI

**Found by** the full CI under a load average of 100: "0 requests are parked, expected 2".

**Cause.** The test froze both backups and all managers, and expected requests to be held for 12 s. Since the fix of H8, such a server counts as isolated after 5 s, and redirects. The test
passed only if it froze the managers before their first health report. With a pause of 3 s before the freeze, it failed in the same way.

**Fix.** The test was wrong. It now freezes the managers and one backup, which also stops reads and writes, but isolates nothing. Its assertions are unchanged, and it passes with that pause.
`isolated_primary_sends_clients_away_...` covers the redirect.

**Lead.** A server that has never received a health report does not count as isolated. That needs an isolation within about a second of its start.
