# A removed subport goes on sending from a stale host

- **Found by:** an outside test of isolation.
- **Showed as:** 15 s after the removal, 20 of 20 datagrams reached a server on a current host.
- **Cause:** losing a binding did not count as taking anything away, and no check of a stale sender asked for one.
- **Fix:** it counts. `Sender::of` and the gateways require a binding, and a host refuses a stale sender whose port has been bound elsewhere since.
- **Test:** `a_port_that_has_lost_its_binding_reaches_nobody`.
- **Cost:** after a port is unbound, the packets of hosts that have yet to hear of it are checked twice.

A subport that went to another trunk on the same stale host at first still passed from the old one: to other hosts, its new binding looked like a move that was rolled back.
Only the port's history tells them apart, and they are not sent that. So the relay now leaves them the generation of such a binding, and they refuse a stale sender's earlier ones. The same test shows it.
So a port that is unbound and bound again on a host without relays stays cut off until that has caught up.
