# CE4, CE5. Open flows from the outside outlived a change at a host without relays

- **Found by** an outside test of [BC1's fix](BC1-a-host-without-relays-admits-too-much.md).
- **Seen:** 20 of 20 datagrams came after their rule's deletion, at a stateless port behind source NAT and at one with over 16 address groups (CE4). So they did round a new middlebox (CE5).
  The same test found that a new network, beside any lost permission, stopped running streams to ports without flows.
- **Cause:** where a gateway could not judge, it only held new flows. And every write of a network or a subnet counted as a change that it could not judge.
- **Fix:** a gateway applies any number of address groups. Where it cannot judge, it names a second version, which holds open flows too: for a stateless port's source NAT, and for datagrams to an address that is routed elsewhere.
  A write counts only if `Object::may_have_taken_away` says so.
- **Test:** three at the end of `missed_changes.rs`, and the cases CE4 and CE5.
- **Cost:** a gateway may search 4,096 address groups for each packet, in that tenant's share of its CPU. At a host without relays, any rule's deletion stops a stateless port's source NAT, and any edit of a router stops the outside's datagrams for a VM behind a middlebox.
