# KN39. `wait` failed at a server that had only just lost the store

- **Found by** a review of the known issues.
- **Seen:** it failed although the write was live.
- **Cause:** that server still looked fresh, and refused the second wait.
- **Fix:** the command then reads that server's status, as it does for a stale one.
- **Test:** the case KN39.
