# L13. The outside could not reach a public IPv6 virtual IP

- **Found by** an outside test of balancers and virtual IPs.
- **Seen:** Without a pair or a reserving port, only neighbours reached it.
- **Cause:** Such an address was only cached, and gateways hear only of claims.
- **Fix:** An announcement in a routed prefix makes a claim.
- **Test:** `virtual_ips::a_public_ipv6_address_that_no_config_names_is_claimed_by_its_announcement`.
- **Cost:** one write for each such address.
