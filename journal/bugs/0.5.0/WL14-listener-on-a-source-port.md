# WL14, RP8. A listener on a high port could not bind

- **Found by** an outside test of web load balancers.
- **Seen:** the load balancer was `ERROR` while a connection to a member had that number as its source port.
- **Cause:** those sockets lacked `SO_REUSEADDR`.
- **Fix:** each server names the proxy's address as its `source`, for which HAProxy sets that. The namespace also has `tcp_tw_reuse`, without which short connections used up its ports (RP9).
- **Test:** `a_listener_can_have_the_port_from_which_a_member_is_called`.
