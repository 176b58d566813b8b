# A load balancer's proxy can call the resolver and the metadata service

- **Found by** an outside test of the connectors.
- **Seen:** a socket in a proxy's namespace got a VM's address from 169.254.169.253, although its port may call only the VIP.
- **Cause:** that limit was two rules, and the host takes packets for its own services ahead of all rules.
- **Fix:** the one function that hands such packets over refuses a proxy's port, as `egress_denied`. `trace` calls it too.
- **Test:** `a_load_balancers_proxy_reaches_neither_the_resolver_nor_the_metadata_service`, and the case SV6.
