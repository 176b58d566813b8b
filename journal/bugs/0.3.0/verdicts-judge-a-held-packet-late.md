# The check of verdicts judged a held packet by a later config

- **Found by** the simulator's seed 10000020001668, at 40f59d4d.
- **Seen:** A datagram reached a route's former next hop, from a host that had just applied the new route.
- **Cause:** The check's. The datagram was sent 0.7 s before the route was saved. It had passed its sender's rules, and waited on that host for its receiver's move. The change that released it came together with the route.
- **Fix:** The check accepts each version that the host has had between its reading of the packet and the packet's leaving. A first fix began at the guest's sending, which an outside reader found too early. A change that the receiver has still binds it.
- **Wrong guess:** that the version at the reading is enough. That host had just rebooted, and had none.
