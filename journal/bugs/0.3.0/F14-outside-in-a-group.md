# F14. By way of a middlebox, the outside matched a remote group

- **Found by** an outside test of the firewall.
- **Seen:** With a member's pair for `::/0`, 20 of 20 datagrams passed.
- **Cause:** A forwarded address was in the groups of every pair that covered it.
- **Fix:** In `groups_of`, a public address outside the tenant's subnets and routes needs a pair of /8 or longer. Where the outside's IPv6 can enter, it needs an exact one.
- **Test:** `projects::a_members_default_route_pair_does_not_put_the_outside_in_its_group`.
- **Cost:** such addresses need a rule with a prefix, unlike in Neutron.
- **Tried or rejected:** No group for any address that a router sends outside: Calico's pods have such addresses, and rely on the group.
- **Remains:** an outside with private IPv4 addresses still matches a pair that covers them, if a middlebox forwards it from its own floating IP.
