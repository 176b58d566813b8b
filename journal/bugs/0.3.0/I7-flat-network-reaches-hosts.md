# I7. A VM on a flat network reached the hosts' kernels

- **Found by** an outside test of isolation.
- **Seen:** A socket on a host's underlay address got 20 of 20 datagrams.
- **Cause:** The agent only listened on the device, and the kernel's default `rp_filter` is 0.
- **Fix:** The agent turns that filter on for the device. Packets from no address, which it would pass, leave a VM only for DHCP and the like.
- **Test:** `provider::a_flat_network_reaches_no_socket_of_a_host`.
- **Cost:** none that was measured.
- **Tried or rejected:** A tc filter, as on TAPs. It would cut off a host whose device gets its address later, or carries a macvlan.
- **Remains:** IPv6 must still be turned off on that device, as documented. DHCP broadcasts still reach a server that runs on a host.
