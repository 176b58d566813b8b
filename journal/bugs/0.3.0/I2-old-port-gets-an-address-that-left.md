# A fixed IP goes to another VM, and the old VM still gets its packets

- **Found by:** an outside test of isolation.
- **Showed as:** 358 of 600 datagrams for another project's new VM reached the address's former port, which had an unrelated pair. Without a pair they were dropped until the sender's ARP entry ran out.
- **Cause:** a port with any pair took every frame for its MAC. Nothing checked a destination. A guest's cache was corrected only for a MAC that nobody had.
- **Fix:** `Target::vm` is the only way to a VM's device, and gives a secured port unicast only for its addresses and pairs. The sender's host drops such a frame too, and tells its guest the right MAC.
- **Test:** `an_address_that_has_left_a_running_vm_is_announced_and_brings_that_vm_nothing`.
- **Cost:** the guest loses the frame that shows its stale entry.

Delivering that frame to the address's new port would lose nothing, but the guest may have meant the old port as a firewall.
