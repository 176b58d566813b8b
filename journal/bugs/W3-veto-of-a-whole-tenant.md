# W3: a host that missed one deletion carried nothing for that tenant after a reboot (partly open)

**How it showed.** A host was off, or lost its power, as a rule was deleted. It came back on an intact disk while no relay ran. The tenant's VMs on it had no network, even by other rules.

**Cause.** [Rb](Rb-old-host-disk.md)'s witnesses said only at which version something was last taken away. The host could not tell that from an old disk, nor which packets it concerned.

**Fix.** With each revocation, relays send the last 16 deleted rules' ids, and since which version nothing else has gone. Agents log that, and tell it as witnesses. A host within that run suspends those rules,
also for open flows, until its config is confirmed. A witness can only take rules away, so a thief gains nothing; passing config from host to host would let one write a tenant's rules.

They also name a port that has lost a group, which is then in none. Rules only allow, so that too can only drop packets. [W20](W20-named-rule-and-stale-sender.md) was a hole in the first version.

Removing an address, a route or a whole port from the tables could send packets another way, past a filter. So those stay there, and the packets that would use them are dropped.
A port that has gone down or lost an address is *closed*. Nothing is routed to or from the destination of a lost route, and a router that has lost an interface or a flag counts as a lost default route. Switching goes on.

**What is left.** More than 16 losses still stop the tenant, as does a network's going down, and a witness whose relay has started since. A closed port carries nothing, even if it lost only one address.
Only a comparison of all objects would do without the lists, and gateways do not hold them all. Taking one host's comparison over a gateway's veto would let a thief bring a deleted rule back. It was not built.

**Test.** `a_host_that_missed_one_deletion_*`, `a_late_witness_stops_an_open_flow_*`, `revocations::they_keep_the_last_deleted_rules_*`. `a_host_that_missed_the_loss_of_a_group_*`, `revocations::and_the_ports_*`. `a_host_that_missed_a_ports_going_down_*`, `one_that_missed_the_loss_of_a_route_*`, `revocations::and_where_lost_routes_led`. `a_host_that_missed_a_loss_that_nobody_can_name_*` is expected to fail.

**Cost.** Up to 400 bytes more in an update that takes something away, and in a snapshot. Optional fields. While a rule is suspended, that tenant's rules are asked for every packet.
