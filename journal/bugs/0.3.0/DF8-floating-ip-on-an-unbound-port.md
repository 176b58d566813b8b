# DF8. A restored floating IP on an unbound port got a VM while it led to another project

- **Found by** an outside test of the fix for [V8](V8-uses-without-a-new-port.md).
- **Seen:** a stale host gave red's VM 30 of 30 datagrams for blue's floating IP, once that was moved to a running VM, or its port was bound.
- **Cause:** any association counted as a use from before the backup. And a first binding checked only the port's own addresses.
- **Fix:** only a bound port or a load balancer counts. A first binding also checks the public addresses that lead to the port.
- **Test:** `a_restored_floating_ip_gets_no_vm_while_a_host_delivers_it_to_another_project`, and the cases DF8a and DF8b.
- **Cost:** after a lost store, a floating IP on a virtual IP's port cannot be moved until every host has caught up.
