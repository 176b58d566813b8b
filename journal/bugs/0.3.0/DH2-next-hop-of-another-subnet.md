# DH2: a next hop of a port's second subnet is not corrected (open)

- **Found by:** an outside test of [DD3's fix](DD3-next-hop-of-a-second-subnet.md), which caused it.
- **Shows as:** a guest that has the second subnet's `host_routes`, as by a config drive, lost all of 50 datagrams when their next hop was replaced.
- **Cause:** the host now goes by the lease alone.
- **Why that fix stays:** the old way gave every guest with DHCP on two subnets the wrong gateway, and a wrong trace. Announcing both subnets' next hops was not attempted.
- **Test:** the case DH2.
