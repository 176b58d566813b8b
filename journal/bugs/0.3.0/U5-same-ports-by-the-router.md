# Without its route to a VPN VM, a VM cannot call that site by its router

- **Found by:** an outside test of the first fixes after 0.3.0.
- **Showed as:** between the same UDP ports, the VM's datagrams were dropped as `flow_cut`, and the site's as `tuple_taken`.
- **Cause:** [an earlier fix](F18-answer-becomes-a-call.md) refused every answer that needed a new translation. The site's half was in 0.3.0 too: a flow was in use although no route led to its peer.
- **Fix:** such a datagram opens a flow if its egress rule and its old flow's rule both allow it. A call from the outside replaces a flow whose peer no route leads to.
- **Test:** `without_its_route_a_site_talks_between_the_same_ports_by_the_floating_ip`.
- **Cost:** an answer whose route is gone takes the default route, as in 0.3.0, and is the VM's own call from then on.
