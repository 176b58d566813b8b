# EA1. Open flows outlived their pair at a host without relays

- **Found by** an outside test of the core.
- **Seen:** a route led a prefix to a VM, whose pair for it was then removed. Its host heard no relay. 10 s later it still got 20 of 20 datagrams of an open flow, and TCP's data, from a host that had the removal.
- **Cause:** a sender judged an open flow by the receiver's rules alone. Whether the port may have the destination was left to its own host, if a router lay between them.
- **Fix:** the sender objects to a destination that the port may not have.
- **The same elsewhere:** a gateway did not ask either, for an IPv6 address or a balancer's floating IP that a route leads to a middlebox. It now does.
- **Test:** `a_flow_that_is_open_at_a_stale_host_ends_with_its_pair`, `a_middlebox_whose_host_has_missed_the_loss_of_its_pairs_gets_no_open_flow_of_the_outside`, and the case EA1.
