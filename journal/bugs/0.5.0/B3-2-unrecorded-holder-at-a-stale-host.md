# An address that the store did not know to be held brought another project's packets

- **Found by** an outside test of the fence's removal, which had covered for it.
- **Seen:** on a cut-off host, red's standby with a pair for a range announced a virtual IP. Red deleted its idle port, and blue got the address. So it did a free address that a VM of the network's owner was using there. Each time red got 30 of 30 datagrams from blue's VM on that host.
- **Cause:** a cut-off host cannot save a claim, so no release named it.
- **Fix:** an idle port's release names the hosts of all its project's ports that could announce the address. And a free address that the owner uses takes packets only from the owner's own VMs.
- **Tests:** `an_idle_ports_address_waits_for_the_host_of_a_wide_pair` and `a_free_address_that_the_owner_uses_gets_no_other_projects_packets`.
- **Cost:** the owner must reserve an address for other projects' VMs to reach it. Deleting an idle port on a shared network looks at each of its project's ports with a pair there.
- **What remains:** at a stale host, the owner's own VMs and physical machines still reach the owner's VM at such an address.
