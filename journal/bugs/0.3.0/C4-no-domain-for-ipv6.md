# C4. An IPv6 guest was never told its domain

- **Found by** an outside test with real clients.
- **Seen:** Neither DHCPv6 nor advertisements had one.
- **Cause:** Only the IPv4 lease looked it up.
- **Fix:** Both carry it, from the same lookup.
- **Test:** `advertisements::an_ipv6_guest_is_told_its_domain`.
- **Cost:** none that was measured.
