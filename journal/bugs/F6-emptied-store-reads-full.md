# F6: an emptied store went on reading as full

**How it showed.** `a_store_full_of_records_lets_them_be_deleted` failed 2 times of 57. After everything was deleted the idle store read 77% full, so members' writes would have been refused for good.

**Cause.** etcd counts the pages that a compaction frees as used until a later write, and refused writes are none. Usually the compaction is followed by
one of etcd's own, but not always. That is from reading etcd: we could not make the stale figure appear at will.

**Fix.** While the store reads as over half full and is idle, the leader's supervisor writes a key of its own every 2 s.

**Test.** `an_emptied_store_that_is_idle_does_not_go_on_reading_as_full`, which fails without those writes.
Its deletion may be refused as `Full` at first: 10 MB of large records take 18 MB of a 16 MiB quota until the supervisor has defragmented.

**Cost.** That write, and the compactions that follow it.
