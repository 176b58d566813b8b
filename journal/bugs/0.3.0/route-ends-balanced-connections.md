# A middlebox's route ends a load balancer's open connections (open)

- **Found by** the project's own review of its documents. It came with [Q3's fix](Q3-floating-ips-behind-a-middlebox.md). Before that, such a route stopped the floating IP altogether.
- **Seen:** Once the route is added, an open TCP connection's segments go to the middlebox, and the member's host drops them as `no_flow`.
- **Cause:** The member's flow is with the outside and the floating IP. By way of the middlebox, the same segments come from that VM and for the VIP. It is the reverse when the route goes.
- **Not attempted.** A VM's own host keeps its older connections clear of a new middlebox. For a balancer, each gateway would have to search the pool for every segment that is no SYN, and remember that no member has it.
- **Test:** `a_connection_to_a_floating_ip_outlasts_a_new_route_to_a_middlebox`, which is expected to fail.
