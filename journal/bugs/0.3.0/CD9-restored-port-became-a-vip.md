# CD9. A restored port became a VIP while its address led to another project

- **Found by:** an outside test of the fix for [BA8](BA8-restored-port-is-bound.md).
- **How it showed:** a stale host gave another project's VM the datagrams for the new load balancer.
- **Cause:** `vip_port_id` puts a port into use without binding it.
- **Fix:** it has the check of a first binding.
- **Test:** `a_restored_port_is_not_bound_while_a_host_delivers_its_address_to_another_project`, and the case CD9.
- **Cost:** that load balancer waits for that host.
