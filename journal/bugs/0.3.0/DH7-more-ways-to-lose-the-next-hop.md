# DH7: two more changes take a running guest's metadata and DNS (open)

- **Found by:** an outside test of the guests' services.
- **Shows as:** [DB2](DB2-services-behind-a-changed-next-hop.md), when a port with its own `router` option gets another gateway, or a subnet without a gateway loses its DHCP.
- **Cause and failed attempt:** DB2's.
- **Test:** the case DH7.
