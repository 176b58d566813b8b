# DB2: a new gateway took a running guest's metadata and DNS (partly open)

- **Found by:** an outside test of the guests' services.
- **Showed as:** an isolated subnet got a `gateway_ip`. A guest that had been idle for a minute then reached neither service.
- **Cause:** its lease routed both by the server's address. That follows the gateway, and a host answers ARP only for the present one.
- **Fix:** every lease has on-link routes to both services, which depend on no address. Where they had led by the server, a wider route does so too, and serves a client that cannot add the others.
- **Failed attempt:** 3c00339c made the routes on-link in every lease, and the case held. But `a_lease_gives_glibc_a_resolver_and_curl_the_metadata_on_a_network_without_a_router` failed, since its client names no device for a route.
  Nor does CirrOS's script, so without a default route that guest would have had no metadata at all. That is worse.
- **Test:** `a_lease_without_a_gateway_does_so_too_and_has_a_wider_route_for_clients_that_cannot`, and the case DB2. The client of the test above now takes a prefix of any length, and still adds no on-link route.
- **Cost:** 9 bytes of such a lease.
- **Open** for a client like CirrOS, which is the case DH7c, and for a lease that 0.3.0 gave. Those need an answer for the former server's address.
  The subnet's `metadata_hop` could keep it, which was not built: it holds one address, an import needs it too, and a host would answer for that address for good.
