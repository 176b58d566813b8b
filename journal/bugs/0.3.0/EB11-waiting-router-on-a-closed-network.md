# EB11. A waiting router got no address on a network that its project may not choose

- **Found by:** an outside test of the clients.
- **How it showed:** an admin put a project's router on an external network that had no subnet and was not open to that project. The subnet came, and the router stayed without an address.
- **Cause:** [mending](K18-waiting-router.md) set the gateway again as a member, so that quotas hold. A member cannot see that network.
- **Fix:** it finds the network as an admin, and still claims the address as a member.
- **Test:** the case EB11.
- **Left:** a router that has got an IPv6 address gets no IPv4 address from a later subnet until its gateway is set again, as docs/ipv6.md says. Neutron gives one when that subnet is made. Mending knows no such moment: at the upgrade, it would give scarce public addresses and a way out to every such router, and go on taking each one that comes free.
