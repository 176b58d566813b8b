# W3: a host that missed one deletion carried nothing for that tenant after a reboot (partly open)

**How it showed.** A host was off, or lost its power, as a rule was deleted. It came back on an intact disk while no relay ran. The tenant's VMs on it had no network, even by other rules.

**Cause.** [Rb](Rb-old-host-disk.md)'s witnesses said only at which version something was last taken away. The host could not tell that from an old disk, nor which packets it concerned.

**Fix.** With each revocation, relays send the last 16 deleted rules' ids, and since which version nothing else has gone. Agents log that, and tell it as witnesses. A host within that run suspends those rules,
also for open flows, until its config is confirmed. A witness can only take rules away, so a thief gains nothing; passing config from host to host would let one write a tenant's rules.

They also name a port that has lost a group, which is then in none. Rules only allow, so that too can only drop packets. [W20](W20-named-rule-and-stale-sender.md) was a hole in the first version.

**What is left.** Any other revocation still stops the tenant, as does a witness whose relay has started since. Doing without an address, a route or a whole port does not only drop packets: it can send them another way, past a filter. So those are not named.
Taking one witness's list over another's veto would let a thief bring a deleted rule back.

**Test.** `a_host_that_missed_one_deletion_*`, `a_late_witness_stops_an_open_flow_*`, `revocations::they_keep_the_last_deleted_rules_*`. `a_host_that_missed_the_loss_of_a_group_*`, `revocations::and_the_ports_*`. `a_host_that_missed_a_ports_going_down_*` is expected to fail.

**Cost.** Up to 400 bytes more in an update that deletes a rule or takes a group, and in a snapshot. Optional fields. While a rule is suspended, that tenant's rules are asked for every packet.
