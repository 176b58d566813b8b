# DB1: metadata and DNS waited for a stopped appliance

- **Found by:** an outside test of the guests' services.
- **Showed as:** a guest that booted had neither for 11 to 14 s, after a VM that had announced the subnet's gateway was stopped.
- **Cause:** its lease routed both by the gateway's address, for which a host does not answer while it knows of a guest that has it.
- **Fix:** the routes are on-link if the lease's router is its server. Hosts of 0.3.0 answer ARP for both services too.
- **Test:** `a_lease_with_a_gateway_leads_to_the_hosts_services_by_no_next_hop`, and the case DB1.
