# L6: closed connections came back when a member returned to a host

**Found by** an outside test of load balancers.

**How it showed.** The old host restarted just after a move, and the member later moved back. Connections that had closed meanwhile filled the listener's limit.

**Cause.** The restarted host kept the flows that it had handed over, and an import only added to them.

**Fix.** A run that takes its whole past from its own parent first removes the flows of earlier visits.

**Test.** `connections_that_have_closed_elsewhere_do_not_count_when_their_member_returns`.

**Cost.** One pass over the port's flows at a move. A guest whose run has no name keeps such flows until they expire.
