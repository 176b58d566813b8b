# L1: two balancers with the same addresses were taken for one

**Found by** an outside test of load balancers.

**How it showed.** One stack was deployed twice in a project. Any edit then cut the younger balancer's connections, and the older one's limit and statistics applied to them.

**Cause.** `of_flow` took the first balancer with that VIP whose pool had that address and port, on any network.

**Fix.** It takes only a member on the flow's own port.

**Test.** `a_balancer_is_not_taken_for_an_older_one_with_its_addresses_on_another_network`.

**Cost.** None.

**Open.** One port that is a member of both is still taken for the older one's. No fix was attempted: a flow's record has no room for its member's id.
`a_member_of_two_balancers_with_the_same_addresses_keeps_the_connections_of_both` is expected to fail.
