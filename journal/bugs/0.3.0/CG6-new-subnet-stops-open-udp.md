# CG6: a new subnet stops open UDP at a host without relays

- **Found by** an outside test of the late fixes.
- **Seen:** A VM with a pair outside its router's subnets got 0 of 20 answers, after that router had only gained a subnet.
- **Cause:** A regression of 514acbaa. If any of a port's addresses was not plainly routed, the gateway doubted the datagrams for all of them. And a new interface counted as a change that may have diverted them.
- **Fix:** The gateway [names one address](answers-to-a-lost-address.md) that is plainly routed, and doubts only the others. A new interface holds only new flows.
- **Test:** `a_routers_new_subnet_stops_no_answers_at_a_host_that_has_missed_it`, `a_route_that_a_host_has_missed_stops_only_the_answers_to_its_own_address`, and the case CG6.
- **Cost:** A missed edit of a route or of the port still stops datagrams for such a port's further addresses.
