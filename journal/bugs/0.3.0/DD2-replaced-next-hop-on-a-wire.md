# DD2. On a provider network, a guest kept the MAC of a replaced next hop

- **Found by** an outside test of [DA2's fix](DA2-heir-on-a-wire.md).
- **Seen:** 50 of 50 datagrams were lost after a next hop's VM was made anew, or after a neighbour's address had gone from a port that still existed.
- **Cause:** that fix knew only deleted ports, and looked only at a packet's destination.
- **Fix:** a host remembers each address that a port loses. Any other packet for such a MAC still goes to the wire, and its sender is told its next hop's MAC, if one of those addresses is another port's.
- **Test:** `a_guest_is_told_of_the_port_that_has_got_the_address_of_its_next_hop_or_of_an_unbound_port`, and the cases DD2a to DD2c.
- **Limits:** those of DA2's cache.
- **Rejected:** checking the next hop for every unbound port's MAC. Such ports reserve physical routers, so most packets would pay for it.
