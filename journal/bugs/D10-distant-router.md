# D10 (A10): source NAT by a router behind static routes carried nothing

**How it showed.** All pings were lost, and ten of them grew the VM to 131,072 ports on another router.

**Cause.** Only the routers of the VM's subnets granted ranges, and a request named no router.

**Fix.** The request names the router. One that has source NAT and any static route grants to a port that asks, and takes its
ranges back when it loses its gateway. Granting ahead would have every write of a port walk the routes.

**Test.** `a_vm_asks_for_ports_on_the_router_that_static_routes_lead_it_to`,
`a_router_behind_static_routes_grants_when_asked_until_it_loses_its_gateway`.

**Cost.** The VM's first connection that way waits for the store. An API server of 0.1.0 takes such ranges back at the port's next
write.
