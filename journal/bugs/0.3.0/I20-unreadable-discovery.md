# I20. Discovery from the wire gave a VM's address another MAC

- **Found by** an outside test of isolation.
- **Seen:** An advertisement with two link-layer options passed the guard.
- **Cause:** What the guard could not parse, it passed. It read no router messages either.
- **Fix:** `Discovery::of` reads ARP and all five messages for every door, and fails on what it cannot read.
- **Test:** `provider::no_discovery_from_the_wire_gives_a_vms_address_another_mac`.
- **Cost:** none that was measured.
