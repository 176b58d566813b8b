# DB4: a guest without DHCP or a router got no metadata

- **Found by:** an outside test of the guests' services.
- **Showed as:** on a subnet with DHCP off, a `gateway_ip` and no router, a guest's default route led to neither metadata nor DNS.
- **Cause:** a host answered ARP for the gateway's address only as a lease's server.
- **Fix:** a host with a proxy answers for it without a lease too, under the same conditions.
- **Test:** `a_guest_without_dhcp_or_a_router_finds_the_next_hop_of_its_default_route`, and the case DB4.
