# DH7: two more changes took a running guest's metadata and DNS

- **Found by:** an outside test of the guests' services.
- **Showed as:** [DB2](DB2-services-behind-a-changed-next-hop.md), when a port with its own `router` option got another gateway, or a subnet without a gateway lost its DHCP.
- **Cause, fix and what stays open:** DB2's.
- **Test:** the cases DH7a and DH7b.
