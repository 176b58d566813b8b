# S30: a member that ended just after its log began a segment had no guard

**How it showed.** A test of [S5](S5-blind-spots.md) failed half the time: a member that was only restarted waited for the dead one.

**Cause.** The guard's writer took a log whose change time was not its modification time for one that a tool had put back.
etcd renames each new segment into place, so the two differ until its next write.

**Fix.** Where inotify has counted the log's writers, that decides. The times are heard only where it has not.
After a reboot such a disk still looks like a copy, and is replaced if the others have a majority, which only takes longer.

**Test.** `what_etcd_does_to_its_own_log_is_not_taken_for_a_rollback`. It hit that moment in about half of its runs.

**Cost.** None.
