# A5. A load balancer that nobody can see or delete

- **Found by:** an outside test of the API.
- **How it showed:** A VIP's port was given to a router and removed from it. The balancer then got 404, and still counted.
- **Cause:** `remove_router_interface` removed the port without a port's own deletion.
- **Fix:** The pass that ends every write ([A3](A3-vip-loses-its-subnet.md)) refuses a router on a VIP's port, and a QoS policy on an interface, and deletes any removed port's logs. A balancer that has lost its port is shown again, and can be deleted.
- **Test:** `a_vips_port_becomes_no_routers_interface`, `a_routers_interface_brings_no_qos_policy_and_leaves_no_log`.
- **Cost:** None.
