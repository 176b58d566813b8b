# K69: a store without a live key had no stable hash

**Found by** a clean run of CI, and traced in an outside review of the checks.

**How it showed.** `TestASnapshotHoldsUpNoWriteAndHasEtcdsOwnHash` failed in one run of seven.

**Cause.** The test was right. When no key is live, etcd's hash counts every compacted entry that it has not deleted yet, and `etcd/hash.go` copied that.
Members delete at different times, so two sound members could differ, and a supervisor would then take one for damaged.
That takes a store in which every key has been deleted, so nothing could be lost by it.

**Fix.** With no live key, the hash counts the entries that the compaction will leave. That is what etcd's own gives once it has finished, so older members still agree.
Having the test wait for each compaction would have hidden the difference.

**Test.** `TestMembersWithoutALiveKeyAgreeWhileOneStillCompacts` holds a compaction half done, and failed before. The random test keeps its seed, its workload and its running compactions.
It now compares with a second etcd that has the same history and has finished compacting. It failed before too, and passed 128 of 128 runs, eight at a time on three cores.

**Cost.** One more pass over the history, only in a store without a live key.
