# X3. Anyone beyond a router passed all groups from a DHCP server's port

- **Found by** an outside test of other reports' leads.
- **Seen:** 20 of 20 datagrams from port 67 or 547 reached a VM in no group.
- **Cause:** A server's packet was known by its ports alone.
- **Fix:** It must also come from the link, and name its client. Any other is judged by the rules, where a renewal's answer has a flow.
- **Test:** `provider::only_a_dhcp_server_on_the_link_passes_every_group`.
- **Cost:** a relay agent that sends unicast from outside the network's subnets needs a rule.
