# force-start --alone dropped writes that were on its own disk

**How it showed.** The last acknowledged write was missing after a rebuild from a disk that held it.

**Cause.** etcd's `--force-new-cluster` drops the entries whose commit is not noted in the log, and a commit is noted only with the next write.

**Fix.** The supervisor first notes in the log that all of it is committed. A marker keeps that disk from starting in any other way, should the start be interrupted.

**Test.** `two_wiped_members_found_no_new_cluster_and_the_last_disk_can_rebuild_it`, which used to pad the log with one more write.

**Cost.** A write whose outcome was unknown may be kept.
