# I14. Two isolated ports reached each other by IPv6

- **Found by** an outside test of isolation.
- **Seen:** With a router each, 20 of 20 datagrams arrived.
- **Cause:** The packet turned round at a gateway, and the outside is in no community.
- **Fix:** Both hosts look the other address up on their own network.
- **Test:** `public_ipv6::isolated_ports_do_not_reach_each_other_by_way_of_a_gateway`.
- **Cost:** none that was measured.
