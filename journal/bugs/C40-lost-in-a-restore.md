# C40: a restore ends connections that a healthy host still holds (open)

**How it showed.** About 8 in 10,000 ordinary seeds of the simulator lose a connection that has met a restore (`broken-by-restore`). Until [C32](C32-simulator-excuses.md) all of those were excused.

**Cause.** In most of the seeds that were read, the guest had moved, the restore took the move back, and the guest then ran on the backup's host. Its table stays on the host that it left, which config no longer names.
In others a handover was not over when the restore came.

**Fix.** One was built and undone. The erased host offered its table, and a TCP connection went on if its sequence numbers fitted. With [C31](C31-echo-of-an-old-clock.md)'s second fix, that took
the seeds that lost a connection from 72 to 44 in 49,500. But numbers can repeat, and it gave [a second translation](C41-offers-and-doubts.md), which is worse than a drop.
The erased host cannot show that no other erased binding came later, and so that its translations are the latest.
UDP comes back from the gateways' record. They keep none for TCP. A guest that stays on its device keeps its connections ([K1](K1-two-restores.md)).

**Test.** `a_guest_that_is_moved_back_to_the_backups_host_keeps_its_connections` is expected to fail. The simulator has a ceiling of 20 in 10,000.

**Cost.** None.
