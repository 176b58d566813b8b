# G11. On a provider network, names and metadata needed a physical router

- **Found by** an outside test of guests' services.
- **Seen:** `dig` and `curl` got no answer.
- **Cause:** Their routes led by the gateway.
- **Fix:** There they are on-link, and the lease names the metadata address as its server.
- **Test:** `provider::a_lease_on_a_wire_needs_no_router_for_its_renewal_or_the_hosts_services`.
- **Cost:** none that was measured.
