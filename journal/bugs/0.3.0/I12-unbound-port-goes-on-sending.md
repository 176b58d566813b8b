# A removed subport goes on sending from a stale host

- **Found by:** an outside test of isolation.
- **Showed as:** 15 s after the removal, 20 of 20 datagrams reached a server on a current host.
- **Cause:** losing a binding did not count as taking anything away, and no check of a stale sender asked for one.
- **Fix:** it counts. `Sender::of` and the gateways require a binding, and a host refuses a stale sender whose port has been bound elsewhere since.
- **Test:** `a_port_that_has_lost_its_binding_reaches_nobody`.
- **Cost:** after a port is unbound, the packets of hosts that have yet to hear of it are checked twice.

A subport that goes to another trunk on the same stale host cannot be told from a move that was rolled back, and still passes under its present rules.
