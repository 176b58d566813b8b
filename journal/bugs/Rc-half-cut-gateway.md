# Rc: a gateway that was cut off from one host lost its packets

**How it showed.** Half of that host's flows failed, in both directions, for as long as the cut lasted, although another gateway reached it.

**Cause.** The outside chooses the gateway, and that gateway did not notice.

**Fix.** A gateway probes each host that it sends to. After three misses it asks the other gateways, and sends the host's packets to one that reaches it. That one checks the address against its own config.
A mark keeps anyone from passing the packet on again. Probing only hosts in use lost the first half second after a silence, so idle ones are now probed in turn.

**Test.** `a_detour_is_found_to_a_host_that_has_a_new_address_and_ends_with_the_cut`, `gateways::a_host_that_one_gateway_cannot_reach_gets_its_packets_once_by_way_of_another`.

**Cost.** One map look-up for each inbound packet. One probe and its echo each second for each gateway and host in use, and up to 80 a second for idle hosts.
Up to 1.5 s of loss when the cut begins. The two gateways must reach each other directly, and both be upgraded.
