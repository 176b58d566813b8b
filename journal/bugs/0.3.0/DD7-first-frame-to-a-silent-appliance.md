# DD7: a guest's first frame to a silent appliance is lost (open)

- **Found by:** an outside test of [DB4's fix](DB4-static-guest-without-a-router.md), which brought it to subnets without DHCP. Those with DHCP had it before.
- **Shows as:** each of five guests lost its first datagram by way of a VM without port security that had the gateway's address.
- **Cause:** the host answers ARP for that address at once, and only then asks the ports that may have it.
- **Why that fix stays:** without it, such a guest never gets metadata or DNS if nobody has the address. Holding the answer until the search ends was not attempted.
- **Test:** the case DD7.
