# DH1: metadata waits for a stopped appliance on a subnet without a gateway (open)

- **Found by:** an outside test of the guests' services.
- **Shows as:** [DB1](DB1-services-behind-a-stopped-appliance.md), for 13 s, where the lease has no default route.
- **Cause:** such a lease still leads to the services by its server's address.
- **Failed attempt:** [on-link routes in every lease](DB2-services-behind-a-changed-next-hop.md).
- **Test:** the case DH1.
