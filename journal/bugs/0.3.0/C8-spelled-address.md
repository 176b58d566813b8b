# C8. A port is not found by the IPv6 address that it was made with

- **Found by:** an outside test with real clients.
- **How it showed:** `fd00:7:0:0::10` found nothing.
- **Cause:** Filters compared text.
- **Fix:** They compare addresses, for each attribute that is one.
- **Test:** `an_ipv6_address_is_found_however_it_is_spelled`.
- **Cost:** None.
