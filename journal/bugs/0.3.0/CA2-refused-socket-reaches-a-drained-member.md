# CA2. A socket that a limit had refused opened a flow at a drained member

- **Found by** an outside test of load balancers.
- **Seen:** A UDP socket that a listener's limit had only ever refused later opened a connection at a member of weight 0.
- **Cause:** The chooser had a hint for that member although no flow had opened, and each datagram renewed it.
- **Fix:** That of [CA1](CA1-drained-member-gets-new-flows.md), which has its cost. The chooser asks a member that would get no new flow whether it has this one.
- **Tests:** `tests/host/balancers/draining.rs`, and the case CA2.
