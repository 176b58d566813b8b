# DA1: a guest lost its packets for half a minute when its next hop was replaced (fixed in part)

**Found by** an outside check of row 244.

**How it showed.** A guest's next hop was a VM, whose address went to a new port. The guest lost 287 to 447 frames, until its own ARP entry aged out. The row allows one.

**Cause.** A host works out a guest's next hop to correct its cache, and for `trace`. It read only the subnet's gateway and routes, although the port's `router` and `classless-static-route` options replace those in the lease.

**Fix.** It reads the lease's routes.

**Test.** `a_guest_is_told_of_the_new_mac_of_a_next_hop_that_its_ports_options_name`, and the cases DA1a and DA1b.

**What remains.** A route that the guest has added itself (DA1c). The frame names only the old MAC, so the host would have to remember each ARP answer that it has given, through restarts and moves. That was not attempted.
