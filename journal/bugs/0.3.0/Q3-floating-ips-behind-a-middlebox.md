# A route to a middlebox kills the floating IP of a virtual IP or a balancer

- **Found by:** an outside test of NAT.
- **Showed as:** 0 of 4 calls from the outside were answered.
- **Cause:** a translated packet came back from the middlebox only to a fixed IP. A balancer's floating IP needs a connected route.
- **Fix:** for a virtual IP, its holder counts as a fixed IP's port does. A balancer's floating IP is lent to the middlebox, whose host translates it. What that VM forwards is then balanced like any client's packet.
- **Test:** `a_virtual_ips_floating_ip_works_by_way_of_a_middlebox`, and `a_balancers_floating_ip_leads_to_the_middlebox_that_a_route_names`.
- **Cost:** a route lookup at the gateway for each packet of a balancer's floating IP.

Letting a balancer's packets ignore the route is one line, but would take them round a firewall. A VM's own host translates before the middlebox, and a balancer has no such host.
