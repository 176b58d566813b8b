# G1. An idle VM got another project's packets, and was billed for them

- **Found by** an outside test of guests' services.
- **Seen:** A port without port security got 1,000 of 1,000 frames that a neighbour sent to the physical router.
- **Cause:** Hosts did not learn MACs on a wire, and gave such ports every unknown unicast.
- **Fix:** A host learns which MACs are behind its ports, and floods nothing. For an unknown MAC it asks the guest by ARP.
- **Test:** `provider::a_port_without_port_security_gets_only_the_unicast_for_macs_behind_it`.
- **Cost:** after an agent's restart, a silent nested VM loses its first packet.
- **Tried or rejected:** Flooding within the network owner's project: a frame from the wire does not show whose it is. The first fix asked only for addresses in subnets, which left out networks that have none.
