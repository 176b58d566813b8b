# N9. A router keeps its empty addresses when `snat_address_count` is cleared

- **Found by:** an outside test of NAT.
- **How it showed:** It kept 8 for two VMs, until some port was deleted.
- **Cause:** Only freeing a retired range looked for spare addresses.
- **Fix:** Clearing the count does too.
- **Test:** `a_router_gives_up_its_empty_addresses_when_its_count_is_cleared`.
- **Cost:** None.
