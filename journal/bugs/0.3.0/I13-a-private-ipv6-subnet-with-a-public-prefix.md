# I13. A private IPv6 subnet with a public prefix reached the outside

- **Found by** an outside test of isolation.
- **Seen:** its VM's datagrams left, and the answers went to the VM with that address on the public subnet.
- **Cause:** the host asked only whether some router has the source's prefix, and the gateway only whether the tenant has.
- **Fix:** both refuse a source that the sender's own network has as a private address, unless a route leads it back there.
- **Test:** `a_private_subnet_with_a_public_prefix_does_not_reach_the_outside`, and the case I13.
- **Rejected:** requiring the router to be on the public subnet. A middlebox may leave by another, and a chain of routers would still let the private VM out.
