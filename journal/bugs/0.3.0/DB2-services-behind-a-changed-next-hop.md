# DB2: a new gateway took a running guest's metadata and DNS

- **Found by:** an outside test of the guests' services.
- **Showed as:** an isolated subnet got a `gateway_ip`. A guest that had been idle for a minute then reached neither service.
- **Cause:** its lease routed both by the server's address. That follows the gateway, and a host answers ARP only for the present one.
- **Fix:** the routes are on-link everywhere, as they were on provider networks. Hosts of 0.3.0 answer ARP for both services too.
- **Test:** `a_lease_leads_to_the_hosts_services_by_no_next_hop`, and the case DB2.
- **Limit:** a guest keeps the routes of a lease from 0.3.0 until it takes a new one.
