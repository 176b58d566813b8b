# L1: two balancers with the same addresses were taken for one

**Found by** an outside test of load balancers.

**How it showed.** One stack was deployed twice in a project. Any edit then cut the younger balancer's connections, and the older one's limit and statistics applied to them.

**Cause.** `of_flow` took the first balancer with that VIP whose pool had that address and port, on any network.

**Fix.** It takes only a member on the flow's own port.

**Test.** `a_balancer_is_not_taken_for_an_older_one_with_its_addresses_on_another_network`.

**Cost.** None.

**One port in both.** Its host now takes a flow for the balancer to which its client has a way, and which would translate it so:
`a_member_of_two_balancers_with_the_same_addresses_keeps_the_connections_of_both`.

**Open.** The table counts open connections by their addresses, so each twin also counts the other's. No limit is passed by that.
A flow's record has two spare bits. A twin's rank changes when the other gets or loses the member, two bits of its id collide, and a count for each client's port costs 700 bytes. None was built.
`a_member_of_two_balancers_with_the_same_addresses_counts_their_connections_apart` is expected to fail.
