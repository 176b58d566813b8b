# A guest's deleted port went on talking to other projects, and other gaps of the gate

- **Found by** an outside test of [the gate](../../the-gate.md), within half an hour of its landing.
- **Seen:** the owner of a shared network deleted a guest's port, whose host heard a gateway but no relay. That port still reached the owner's VM on its host. Also, one dead gateway delayed the gate by 300 ms, and one without a relay ended a restart's hold.
- **Cause:** a port's deletion was no revocation, since every current agent refuses that port. The fence had covered its own host. The gate asked one gateway at a time, and believed one.
- **Fix:** deleting a guest project's bound port is a revocation. An idle host asks all gateways, and a restart needs the word of all.
- **Test:** `a_guests_deleted_port_loses_the_vms_of_its_own_host_at_once_beside_a_dead_gateway`.
- **Cost:** a host that misses such a deletion, and that no peer carries, loses the tenant.
- **Not built:** every deleted port as a revocation. The floors of a busy tenant would rise all the time, which was not measured.
- **Open:** the owner's own deleted port, an idle host's first round trip, a restart of a closed host in an outage, an agent that was killed during an outage and returns after it, and gateways of 0.5.0.
