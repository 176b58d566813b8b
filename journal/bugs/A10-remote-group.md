# A10: a remote group matched the next hop (partly open)

**How it showed.** A VM whose only egress rule was "to group web" reached an outside address, because a member of web was the route's next hop.
After the first fix the converse was left: a member's packets were refused if they came by way of a router VM.

**Cause.** The ACL took the groups of the peer port, whatever address the packet had. Neutron matches the members' addresses.

**Fix.** If the address is one of the peer port's fixed IPs, that port's groups count. Any other is looked up in an index of all members' fixed IPs and pairs.
That holds in both directions. Going by the port where it can keeps a stale host from taking a new VM for the deleted member whose address it has.
So two things stay stricter than Neutron, on purpose: a member's pair of `0.0.0.0/0` admits neither the outside nor other ports' own addresses, and a port does not
pass for a member that has the same address on another network.

**Test.** `a_remote_group_matches_its_members_addresses_and_not_a_member_that_is_the_next_hop`, `a_member_of_a_remote_group_is_admitted_by_way_of_a_router_vm`,
`a_member_of_a_remote_group_can_be_called_by_way_of_a_router_vm`.

**Cost.** One more lookup for each new or revalidated flow. The index has an entry for each address: see [Y10](Y10-one-packet-builds-an-index.md).

**Broken again.** A port's deletion is no revocation, so witnesses said nothing of it. A host on an old disk admitted the address's next VM as a member, by way of a router VM, and carried the deleted port's own packets.
A stale host could also call that address by way of a router VM on a current host.

Now a rebooted host that hears of a later version holds a *roll call*: it asks two hosts which of its ports they lack, and closes those. It asks two gateways the same of its own ports with NAT ranges.
Until a host has answered for that version, a port is in a group only by its own addresses and pairs. A current host applies the rules of a sender that lacks a deletion, to forwarded packets for the first address of one of the last 64 members that it has seen deleted.
Counting each deletion as a revocation was rejected: every update would carry the list, and a host that was off while 17 VMs ended would go dark.

Test: `deleted_ports::*`, and `a_host_on_an_old_disk_closes_a_deleted_port_and_carries_the_others` on real processes.

Cost: two optional messages, and one more round trip after an unconfirmed start, with a packet for each 96 ports. While only a gateway is ahead of a rebooted host, remote groups there admit nothing by way of a router VM (promise 5).
The gateway says the same whether that change added a VM or deleted a member, and admitting would be a wrong answer in the second case. Only [sending it every port](Rb-old-host-disk.md) would tell.
`a_member_is_admitted_by_way_of_a_router_vm_although_only_a_gateway_is_ahead` is expected to fail.
A gateway cannot name another host's port, so with no other witness a deleted port that still runs on a stale host is still heard ([Rb](Rb-old-host-disk.md)).
