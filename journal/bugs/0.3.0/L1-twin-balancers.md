# L1: two balancers with the same addresses were taken for one

**Found by** an outside test of load balancers.

**How it showed.** One stack was deployed twice in a project. Any edit then cut the younger balancer's connections, and the older one's limit and statistics applied to them.

**Cause.** `of_flow` took the first balancer with that VIP whose pool had that address and port, on any network.

**Fix.** It takes only a member on the flow's own port.

**Test.** `a_balancer_is_not_taken_for_an_older_one_with_its_addresses_on_another_network`.

**Cost.** None.

**One port in both.** Its host now takes a flow for the balancer to which its client has a way, and which would translate it so:
`a_member_of_two_balancers_with_the_same_addresses_keeps_the_connections_of_both`.

**Counting.** The table counted open connections by their addresses, so each twin also counted the other's. No limit was passed by that.
Now each balancer has a *tag* of four bits, which follows from its id and which the API shifts to one that no twin has. A member's flow keeps it in bits that 0.3.0 ignores.
Tests: `a_member_of_two_balancers_with_the_same_addresses_counts_their_connections_apart` and `balancers_with_one_vip_get_different_tags`.

A rank among the twins was rejected, since it changes when one comes or goes, and a stale one would pass a limit. A count for each client's port costs 700 bytes,
and cannot tell the twins apart for a client that has a way to both. Three bits were built first, and the test's two ids collided.

**Open.** The record has no further bit, and a wider one could not be read after a rollback. So twins still count each other's flows if their tags are the same, or 0.3.0 has carried those.
A live balancer's tag cannot be changed, because its flows would become its twin's. `a_member_of_two_balancers_with_the_same_tag_too_counts_their_connections_apart` is expected to fail.
