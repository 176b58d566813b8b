# I19. An address could not go from a pair to a physical machine

- **Found by** an outside test of isolation.
- **Seen:** 243 of 300 datagrams went to the VM that had given it up.
- **Cause:** The host answered ARP from pairs and claims, and nothing on the wire ended that.
- **Fix:** A machine's ARP suspends those answers, until a VM announces the address or the machine is silent. Questions go to the wire too, so a host that missed it learns.
- **Test:** `provider::a_virtual_ip_goes_to_a_physical_machine_and_back`.
- **Cost:** ARP for a virtual IP is broadcast on the wire.
