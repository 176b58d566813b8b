# Rd: a host that missed a restore opened no new UDP through NAT

**How it showed.** A host heard no relay during a restore. Gateways refused its guests' new UDP flows until it did.

**Cause.** Gateways assumed of every port that the restore might have erased a move.

**Fix.** They note which ports a restore has found on their way or under another binding, and refuse only those.

**Test.** `a_host_that_misses_a_restore_opens_flows_unless_that_has_erased_a_move` failed before.

**Cost.** One epoch for each port on a gateway.
