# A new route to a middlebox ended a load balancer's open connections

- **Seen:** once a static route led a VIP to a middlebox, gateways sent the segments of open connections there too, and the member's host dropped them. It was [a known issue](../0.3.0/route-ends-balanced-connections.md).
- **Fix:** a gateway notes at each SYN which way its connection takes, and keeps it on that. The member's host lets an open TCP connection use the route that it had, as a VM's own host does.
- **A gateway that has not seen the SYN** holds the segment, and asks all members' hosts whether one has that connection straight from the outside. It goes to the middlebox once all have said no.
- **Rejected:** diverting such a segment while the question is out. The middlebox would get a stray segment, and might answer it with a reset.
- **Cost:** an entry in the gateway's cache for each connection through the middlebox, and one round trip when such a connection changes gateways. Beside a member's dead host it loses the segments of its first 0.1 s there. Only a pool's first 256 members are asked.
- **Not changed:** a connection that passes the middlebox ends when that route is deleted. A deleted route is a permission that is taken away.
- **Test:** `a_connection_to_a_floating_ip_outlasts_a_new_route_to_a_middlebox`, which was expected to fail.
