# F15. The outside sent ICMPv6 errors from a tenant's address

- **Found by** an outside test of the firewall.
- **Seen:** 20 of 20 reached a stateless port that admitted only its own /64.
- **Cause:** Errors skipped the source's check because they must quote a flow, which such a port does not have.
- **Fix:** Without a flow, an error's source is checked as any packet's. Gateways refuse one from a bound port's address.
- **Test:** `public_ipv6::an_error_that_needs_no_flow_comes_from_no_address_of_the_tenant`.
- **Cost:** none that was measured.
