# Servers exit without their archive directory

- **Found by** a tester (a model). After a restart with an unmounted share, no partition served.
- **Cause:** the start created and opened the directory.
- **Fix:** the first request to the store does that, in a job, and is repeated like any other.
- **Test:** `unavailable_directory_fails_only_its_requests`.
