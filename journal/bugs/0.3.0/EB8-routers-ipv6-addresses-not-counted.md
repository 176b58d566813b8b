# EB8. Routers' IPv6 addresses counted as free

- **Found by** an outside test of the clients.
- **Seen:** `used_ips` was 0 for an external subnet on which three routers had an address.
- **Cause:** those addresses are in the routers' tenants, and only the owner's ports were counted.
- **Fix:** the routers of all tenants are counted too.
- **Test:** `a_routers_ipv6_address_counts_as_used`, and the case EB8.
