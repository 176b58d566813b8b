# D7: packets skipped a VM that should filter them

**How it showed.** A guest sent a neighbour's traffic to a firewall VM's MAC. While that port was down, unbound, or had port security and no
pairs, the frame went straight to the neighbour. And new connections to a floating IP ignored a `/32` route through such a VM.

**Cause.** Any MAC that no *working* port had was taken for a stale ARP entry, and corrected. Every packet from the outside was pinned to its VM,
as only those of an open TCP connection should be.

**Fix.** Hosts index the MACs of all ports and pairs, and correct only one that none has. From the outside, only an open TCP connection is pinned.
Anything else that a route sends elsewhere is dropped, because the VM's host cannot hand a translated packet to another port.

**Test.** `a_frame_for_one_ports_mac_never_goes_to_another_port`, `a_new_connection_from_the_outside_does_not_skip_a_route_to_another_vm`, and the two after them. `a_floating_ips_packets_follow_a_route_to_another_vm` is expected to fail.

**Cost.** A third index of ports on each host, about 6 bytes a port. A floating IP carries nothing new while a route for its VM leads to another port.
