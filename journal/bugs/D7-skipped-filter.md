# D7: packets skipped a VM that should filter them

**How it showed.** A guest sent a neighbour's traffic to a firewall VM's MAC. While that port was down, unbound, or had port security and no
pairs, the frame went straight to the neighbour. And new connections to a floating IP ignored a `/32` route through such a VM.

**Cause.** Any MAC that no *working* port had was taken for a stale ARP entry, and corrected. Every packet from the outside was pinned to its VM,
as only those of an open TCP connection should be.

**Fix.** Hosts index the MACs of all ports and pairs, and correct only one that none has. From the outside, only an open TCP connection is pinned.
The first fix dropped anything else that a route sends elsewhere, so such a floating IP carried nothing.

Now the VM's host translates the packet and sends it on to that other VM, the filter. When the filter passes a packet out whose source is such a VM, its host hands it back to be translated. So a connection has one
flow and one translation, whether the VM answers through the filter or straight to its router. `pipeline/filters.rs` has the rules. Two other ways were rejected. Giving the floating IP to the filter's port would cut open
connections and the VM's direct answers. Having the filter's host remember what to hand back would give a second translation when it forgot.

**Test.** `a_frame_for_one_ports_mac_never_goes_to_another_port`, `a_new_connection_from_the_outside_does_not_skip_a_route_to_another_vm`, the three after them, and `filters::*`.

**Cost.** A third index of ports on each host, about 6 bytes a port. One more hop through the tunnel each way, and two marks in its header. A host of 0.1.0 ignores them, so the way out through a filter is broken
until the VM's host is upgraded. It also drops the TCP segments of such a flow after a rollback. The VM's own ingress rules are applied before the filter too.

**Broken again.** A reply to source NAT for an address off the router's subnets was dropped if a route led it to another VM than its sender. It now follows any static route, but never goes to the next VM that has the address.
Tests: `a_reply_for_an_address_behind_router_vms_goes_where_its_route_leads`, `but_not_to_the_next_vm_that_has_the_address`. The fix also caused [A40](A40-second-translation-by-a-filter.md),
[A41](A41-outside-in-a-remote-group.md) and [A42](A42-handed-back-to-a-draining-range.md).
