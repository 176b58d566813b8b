# M2b. A guest kept its port's former name server

- **Found by** an outside test of guests' services.
- **Seen:** a guest that had migrated from a host without relays was never told that an IPv6 name server had left its port's options.
- **Cause:** only the host that had advertised it knew of it.
- **Fix:** the pass that ends every write lists a port's last four former name servers and search lists in its detail, and any host withdraws those. The network's list would have shown them to other projects' guests.
- **Test:** `a_ports_former_name_server_is_withdrawn_by_a_host_that_never_advertised_it`, `a_port_keeps_the_name_servers_that_its_last_options_have_advertised`, and the case M2b.
- **Cost:** up to 2 kB for a port whose options have been edited.
