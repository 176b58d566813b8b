# EA6: a route for an outside client's address cut its balanced connections

**Found by** an outside test of the core, without any fault.

**How it showed.** A router got a static route whose prefix had a client on the outside. That client's open connection to a load balancer's floating IP was cut, and one to a VM's went on.

**Cause.** A member's host judges an open flow with the checks for a new one, and those include the reverse path.

**Fix.** That check is only for a new flow, as on any other port. The check against posing as one of the tenant's subnets still holds for both.

**Tests.** `a_new_route_for_an_outside_clients_address_refuses_only_its_new_connections`, and the case EA6.
