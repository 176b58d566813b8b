# Register 13: a wiped member's return can take 6 s

**How it showed.** In [a benchmark](keeper.md#results) a wiped member voted again after 1.0 to 1.5 s five times, and after 6.3 s twice.

**Cause.** A new etcd announces itself through Raft, and serves once it has applied that entry. If the entry is inside the snapshot that the leader
sends, it never applies it, and tries again after 5 s and two election timeouts. Neither that time nor the order of the two can be set.

**Fix.** None was built. It breaks no promise: the others have a majority all along, and the member neither votes nor answers early.
The supervisor could restart an etcd that has its snapshot and stays silent, but cannot tell that from one that is reading a large database.
Or it could ask for the member's vote without hearing from it, which is how [S7](S7-power-failure-in-promotion.md)'s state of doubt begins.

**Test.** Expected to fail: `a_member_that_misses_its_own_announcement_serves_as_soon_as_it_has_caught_up`.
The race with a snapshot cannot be forced from outside, so it loses the entry with its leader, which ends in the same wait.

**Cost.** For those 6 s a store of three has no member to spare.
