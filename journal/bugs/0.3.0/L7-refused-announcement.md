# L7. A virtual IP stayed with a guest that had given it up

- **Found by** an outside test of balancers and virtual IPs.
- **Seen:** After a failover before the pair was added, or while the network was down, nobody answered for 62 s.
- **Cause:** A guest was asked only when it arrived, and a network's edit reviewed no port.
- **Fix:** Any change of policy reviews the tenant's local ports. A review compares what the port may announce with what it could before.
- **Test:** `virtual_ips::a_guest_whose_announcement_was_refused_is_asked_once_the_config_allows_it`.
- **Cost:** one review of each of the tenant's local ports for each change of policy.
