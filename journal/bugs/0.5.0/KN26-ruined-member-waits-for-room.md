# KN26. A ruined member that logged to the journal waited for room

- **Found by** the project's own list of known bugs.
- **Seen:** with under 128 MiB free it was never replaced.
- **Cause:** etcd takes no second output beside the journal, so the supervisor had to assume that the disk was full.
- **Fix:** our build of etcd then copies its errors to standard error, and the assumption is deleted.
- **Test:** the cases KN26a and KN26b.
- **Cost:** such errors are in the journal twice.
