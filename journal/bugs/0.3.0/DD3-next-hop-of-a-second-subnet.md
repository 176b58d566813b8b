# DD3: a guest on two subnets was taken to use the second one's gateway

- **Found by:** an outside test of [DA1's fix](DA1-next-hop-of-a-ports-options.md). The bug is older.
- **Showed as:** such a guest lost all of 50 datagrams when its gateway's VM was replaced, and `trace` named a gateway that it does not use.
- **Cause:** the host merged the routes of both subnets, although only the first gives a lease.
- **Fix:** one function picks the lease, for DHCP and for the next hop.
- **Test:** `a_guest_on_two_subnets_is_told_of_the_next_hop_of_its_lease`, and the case DD3.
