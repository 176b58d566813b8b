# A10: a remote group matched the next hop

**How it showed.** A VM whose only egress rule was "to group web" reached an outside address, because a member of web was the route's next hop.

**Cause.** The ACL took the groups of the peer port, whatever address the packet had. Neutron matches the members' addresses.

**Fix.** The peer's groups count only if the address is one of its fixed IPs, or in one of its pairs. That holds in both directions.
The converse stays stricter than Neutron: a member's address that is reached through a port outside the group is refused. `a_member_of_a_remote_group_is_admitted_by_way_of_a_router_vm` is expected to fail.

**Test.** `a_remote_group_matches_its_members_addresses_and_not_a_member_that_is_the_next_hop`.

**Cost.** One more lookup for each new or revalidated flow.
