# DH1: metadata waits for a stopped appliance on a subnet without a gateway (partly open)

- **Found by:** an outside test of the guests' services.
- **Shows as:** [DB1](DB1-services-behind-a-stopped-appliance.md), for 13 s, where the lease has no default route.
- **Cause:** such a lease still led to the services by its server's address.
- **Fix:** [DB2's](DB2-services-behind-a-changed-next-hop.md).
- **Test:** the case DH1.
- **Open** for a client that adds no on-link route, which is the case DH1b. It needs a next hop, and DB2's failed attempt left it none.
