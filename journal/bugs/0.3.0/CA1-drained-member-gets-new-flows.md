# CA1. A drained member or a backup got new UDP flows

- **Found by** an outside test of load balancers.
- **Seen:** A socket whose flow had timed out opened a connection at its old member of weight 0.
- **Cause:** A chooser's hint outlasts the member's flow, and each datagram renews it.
- **Fix:** Before it uses a hint for a member that would get no new flow, the chooser asks that member. Only a sure "no" ends the hint, so silence moves no flow.
- **Not taken:** A check at the member's host would lose the datagram, and cannot tell whether a backup is needed.
- **Cost:** One more round trip for such a flow: once from a VM, and after each 20 s of rest from the outside.
- **Tests:** `tests/host/balancers/draining.rs`, and the case CA1. [CA2](CA2-refused-socket-reaches-a-drained-member.md) has the same cause.
