# DB2: a new gateway took a running guest's metadata and DNS (open)

- **Found by:** an outside test of the guests' services.
- **Showed as:** an isolated subnet got a `gateway_ip`. A guest that had been idle for a minute then reached neither service.
- **Cause:** its lease routed both by the server's address. That follows the gateway, and a host answers ARP only for the present one.
- **Fixed in part:** [DB1's fix](DB1-services-behind-a-stopped-appliance.md) covers a gateway that changes or goes, unless [the port has its own router](DH7-more-ways-to-lose-the-next-hop.md).
- **Failed attempt:** 3c00339c made the routes on-link in every lease, and the case held. But `a_lease_gives_glibc_a_resolver_and_curl_the_metadata_on_a_network_without_a_router` failed, since its client names no device for a route.
  Nor does CirrOS's script, so without a default route that guest would have had no metadata at all. That is worse.
- **Not tried:** keeping the former server's address in the subnet's `metadata_hop`.
- **Test:** the case DB2.
