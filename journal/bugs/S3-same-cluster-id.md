# S3: every store with the same members had the same cluster id

**How it showed.** After a store was founded again, a disk of the earlier one could win an election, and real disks that were put back were deleted.

**Cause.** etcd derives the cluster id from the members and a token, and the supervisor gave no token.

**Fix.** The founders share a random token. The first fix kept it in the folder for good, so a store founded after only `etcd/` was
emptied had the old id again. It is now forgotten once the member serves. Another store's data is set aside whatever its state, not only if its log is sound.

**Test.** `the_disk_of_an_earlier_store_never_wins_and_is_not_deleted`.

**Cost.** None.
