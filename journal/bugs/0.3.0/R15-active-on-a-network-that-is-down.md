# R15: active on a network that is down

**Found by** an outside test of the connectors.

**Cause,** by reading. A port's status does not look at its network's.

**How it showed.** A port read `ACTIVE`, and passed nothing.

**Fix.** `ports::status` reads the network too. Trunks and load balancers' members now go by that one function. Nova still gets its plug, so a VM can be started on such a network.

**Test.** The case R15.
