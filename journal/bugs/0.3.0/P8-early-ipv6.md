# P8. IPv6 pairs and DHCPv6 options are taken during an upgrade

- **Found by:** an outside test of the promises.
- **How it showed:** Both got 201 beside agents of 0.2.0.
- **Cause:** Neither asked for format 3.
- **Fix:** The pass that ends every write ([A3](A3-vip-loses-its-subnet.md)) asks when a port newly has either.
- **Test:** `a_port_gets_nothing_of_ipv6_during_an_upgrade`.
- **Cost:** None.
