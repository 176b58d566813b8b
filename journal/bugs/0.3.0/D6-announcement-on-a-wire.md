# D6. A VM without port security took a bound port's address on a wire

- **Found by** an outside review of the causes.
- **Seen:** One gratuitous ARP drew 50 of 50 of the router's datagrams.
- **Cause:** `advertised` put every announcement on the wire, whether or not the address was free.
- **Fix:** `Request::new` runs one source guard, and only a `Request` can be copied to others. Its rules of ownership apply without port security too.
- **Test:** `provider::a_port_without_port_security_takes_nothing_of_another_project_or_the_router_on_the_wire`.
- **Cost:** a guest project's port can no longer be another project's DHCP server, IPv6 router or unlisted gateway.
- **Remains:** such a VM can still pose as a physical machine, and as a router's MAC until its host has overheard that router.
