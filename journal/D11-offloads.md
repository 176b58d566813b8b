# D11: two offloads were dropped

**How it showed.** TCP in a guest's own VXLAN ran at 0.2 Mbit/s. UDP that an old guest left to its device to fragment (UFO) never arrived.

**Cause.** The first reads as a TCP offload on a UDP packet, which was refused as malformed. The second never reaches the agent: a packet socket cannot
express it in a virtio header, so the kernel drops it and returns `EINVAL`.

**Fix.** TCP in a UDP tunnel is cut by its inner header, over IPv4 or IPv6. **UFO is still open.** Every TAP offers it, and only the hypervisor that holds the TAP's file
can decline it. Left to try: a second packet socket without virtio headers, filtered to such datagrams.

**Test.** `tcp_in_a_guests_tunnel_is_cut_by_its_inner_header`. `a_datagram_that_an_old_guest_leaves_to_its_device_to_fragment_arrives` is expected to fail.

**Cost.** None.
