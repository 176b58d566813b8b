# D3. A public IPv6 address on a shared network had no quarantine

- **Found by:** a review of the causes of other bugs.
- **How it showed:** another project got it within a second, and the outside's packets with it.
- **Cause:** only addresses of external networks were claimed.
- **Fix:** the key of [K11](K11-address-on-a-stale-host.md) stays for the quarantine if the outside reaches the address.
- **Test:** `a_public_ipv6_address_has_its_quarantine_on_any_network_and_although_its_subnet_is_made_again`.
- **Cost:** one key for 20 minutes for each such address.
