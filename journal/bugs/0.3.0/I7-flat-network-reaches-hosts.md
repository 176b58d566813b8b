# I7. A VM on a flat network reached the hosts' kernels

- **Found by** an outside test of isolation.
- **Seen:** A socket on a host's underlay address got 20 of 20 datagrams.
- **Cause:** The agent only listened on the device, and the kernel's default `rp_filter` is 0.
- **Fix:** A tc filter drops untagged IP and ARP while the device has no address. The agent also turns `rp_filter` on, for a device that has only IPv6. Packets from no address, which it would pass, leave a VM only for DHCP and the like.
- **Test:** `provider::a_flat_network_reaches_no_socket_of_a_host`.
- **Cost:** none that was measured.
- **Tried or rejected:** `rp_filter` alone, since a tc filter can cut a host off. The case still failed: it sets `rp_filter` to 0 afterwards, as a reload of the host's settings does.
- **Later:** `rp_filter` passes DHCP broadcasts, so they reached a server on a host whose device had only IPv6's link-local address. Such a device now gets a filter for packets from no address.
  Dropping all its IPv4 would stop the host's own DHCP client. Test: `a_dhcp_request_reaches_no_server_on_a_host_that_has_no_address_on_that_network`.
- **Remains:** IPv6 must still be turned off on that device, as documented. A host with an IPv4 address there is one of the network's machines, and may be the DHCP server that `--no-dhcp` is for.
