# A10: a remote group matched the next hop

**How it showed.** A VM whose only egress rule was "to group web" reached an outside address, because a member of web was the route's next hop.
After the first fix the converse was left: a member's packets were refused if they came by way of a router VM.

**Cause.** The ACL took the groups of the peer port, whatever address the packet had. Neutron matches the members' addresses.

**Fix.** If the address is one of the peer port's fixed IPs, that port's groups count. Any other is looked up in an index of all members' fixed IPs and pairs.
That holds in both directions. Going by the port where it can keeps a stale host from taking a new VM for the deleted member whose address it has.
So two things stay stricter than Neutron, on purpose: a member's pair of `0.0.0.0/0` admits neither the outside nor other ports' own addresses, and a port does not
pass for a member that has the same address on another network.
A port's deletion does not count as a revocation. So a stale host's packet can still reach that member's address by way of a router VM, if the rules of the address's next VM admit it.

**Test.** `a_remote_group_matches_its_members_addresses_and_not_a_member_that_is_the_next_hop`, `a_member_of_a_remote_group_is_admitted_by_way_of_a_router_vm`,
`a_member_of_a_remote_group_can_be_called_by_way_of_a_router_vm`.

**Cost.** One more lookup for each new or revalidated flow. The index has an entry for each address: see [Y10](Y10-one-packet-builds-an-index.md).
