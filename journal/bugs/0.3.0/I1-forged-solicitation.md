# I1. A secured VM took another project's IPv6 traffic

- **Found by** an outside test of isolation.
- **Seen:** One router solicitation from another VM's address made the physical router send it 50 of 50 packets.
- **Cause:** Frames for servers skipped the pipeline, and only their MAC was checked.
- **Fix:** `Request::new` runs one source guard, and only a `Request` can be copied to others. It checks the MAC, the source, and the address and MAC that ARP or discovery would teach.
- **Test:** `provider::a_secured_port_puts_no_other_address_or_mac_on_the_wire`.
- **Cost:** a few comparisons for each frame; not measured.
- **Tried or rejected:** Allowing only the port's link-local address would have cut RFC 7217 guests off from their own DHCPv6 servers. `local/opaque.rs` stands in for them.
