# Register 13: a wiped member's return could take 6 s

**How it showed.** In [a benchmark](../keeper.md#results) a wiped member voted again after 1.0 to 1.5 s five times, and after 6.3 s twice.

**Cause.** A new etcd announces itself through Raft, and serves once it has applied that entry. If the entry is inside the snapshot that the leader
sends, it never applies it, and tries again after 5 s and two election timeouts. Neither that time nor the order of the two can be set.

**Fix.** [The project's `main`](Y13-strangers-at-etcd.md) for etcd opens the client port, and so decides when. It does once that entry is applied, or else once a linearizable read
has succeeded, which it tries every 500 ms. Either shows that the member has caught up.

**Test.** `a_member_that_misses_its_own_announcement_serves_as_soon_as_it_has_caught_up`.
The race with a snapshot cannot be forced from outside, so it loses the entry with its leader, which ends in the same wait.

**Cost.** For those 6 s the member list can lack a new member's client address, so a client that was not given it does not find it yet. A stock etcd still waits.
