# No floor binds on a provider network

- **Found by** an outside test of relays and stale hosts.
- **Seen:** at a host that nobody carried, a deleted rule admitted a physical machine and a VM's multicast for all 12 s of the case.
- **Cause:** a frame from the wire has no version, and the host did nothing with a peer's word that it was below the floor.
- **Fix:** that word names the floor, and closes [the gate](../../the-gate.md) for the tenant. A host without a relay also asks a gateway for it, so one with only physical peers learns it too.
- **Test:** `a_host_that_a_peer_has_found_below_the_floor_passes_no_frame_until_it_has_caught_up`, `a_host_with_only_physical_peers_learns_from_a_gateway_whether_it_is_below_the_floor`, and the case SH8.
- **Cost:** such a host also loses the traffic between its own VMs of that tenant, and their DHCP, names and metadata.
- **Wrong guess:** that a flow's first packet would close the gate like any other. Its objection names the floor, so the host did not show its version, and was never told.
