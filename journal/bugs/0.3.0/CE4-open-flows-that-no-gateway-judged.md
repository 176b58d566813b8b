# CE4. Open flows from the outside outlived a rule at a host without relays

- **Found by** an outside test of [BC1's fix](BC1-a-host-without-relays-admits-too-much.md).
- **Seen:** 20 of 20 datagrams came after their rule's deletion, at a stateless port behind source NAT and at one with over 16 address groups. [CE5](CE5-datagrams-go-round-a-new-middlebox.md) is the same for a route.
  The same test found that a new network, beside any lost permission, stopped running streams to ports without flows.
- **Cause:** where a gateway could not judge, it only held new flows. And every write of a network or a subnet counted as a change that it could not judge.
- **Fix:** a gateway applies any number of address groups. For a stateless port's source NAT, which it cannot judge, it names a second version, which holds open flows too.
  A write counts only if `Object::may_have_taken_away` says so.
- **Test:** `a_deleted_rule_ends_the_open_flows_of_a_stateless_port_or_of_one_with_many_address_groups`, `a_new_network_stops_nothing_at_a_host_that_has_missed_another_ports_change`, and the case CE4.
- **Cost:** a gateway may search 4,096 address groups for each packet, in that tenant's share of its CPU. At a host without relays, any rule's deletion stops a stateless port's source NAT.
