# T1-3. A new route to a middlebox ended a VM's connections to a load balancer

- **Found by:** an outside check of every promise.
- **How it showed:** a route for the VIP by way of a middlebox made a VM's open TCP connections hang. Those from the outside went on.
- **Cause:** [the earlier fix](../0.4.0/middlebox-route-ended-balanced-connections.md) covered only the outside. Both ends of a VM's connection asked for the best route alone.
- **Fix:** an open TCP connection keeps any of its first router's routes to the VIP, by the same function as the outside's.
- **Test:** `a_vms_connection_outlasts_a_new_route_to_a_middlebox`.
