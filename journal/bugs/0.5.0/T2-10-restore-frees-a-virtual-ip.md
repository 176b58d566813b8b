# A virtual IP went to another project beside its holder's stale host

- **Found by** an outside test of the operator's tools.
- **Seen:** a restore erased the idle port that reserved a virtual IP, while its holder's host was cut off. Blue got that address, and red's VM got 30 of 30 datagrams for it. With only a pair and no reserving port, that needed no restore.
- **Cause:** a restore's releases named only a port's own hosts, and an idle port has none. And a request for exactly an address that another project's pair names was granted at once.
- **Fix:** a restore and a deletion find those hosts by one function. That request gets 409 while the pair's port is bound. Removing the pair is a release, which waits for its host.
- **Design that lost, unbuilt:** granting it while the holder's host is connected. That host may be cut off just before the write.
- **Tests:** `a_restore_that_erases_a_virtual_ips_port_waits_for_its_holders_host`, `a_virtual_ip_goes_to_no_other_project_while_its_holders_host_may_deliver_it`, and the case T2-10.
- **Cost:** an admin must remove such a pair first.
