# I4. A VM on the public network got the packets for another project's floating IP

- **Found by** an outside test of isolation.
- **Seen:** A leftover pair, or one gratuitous ARP, drew 50 of 50 datagrams.
- **Cause:** The network's tenant does not know other tenants' floating IPs and routers, and took their addresses for free.
- **Fix:** `Ports::may_hold` filters claims, pairs and learnt addresses alike. On an external network it needs a port of the same project that reserves the address.
- **Test:** `projects::on_an_external_network_a_port_holds_only_what_its_project_reserves`.
- **Cost:** a public virtual IP needs its reserving port.
