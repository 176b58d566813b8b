# Rb = P2: a host on an old disk applied a deleted rule

**How it showed.** With no relay, a host rebooted on a disk from before a rule's deletion. Ten of ten new flows passed the rule, from a host that had the deletion.

**Cause.** An unconfirmed host forwarded on its log, and asked nobody.

**Fix.** Relays note each tenant's last version that took a permission away, and agents log it. An unconfirmed host asks the gateways and its tenants' hosts for it, and also
the sender of any packet with a newer version. If it is behind that version, the tenant carries nothing there and is left out of `versions`.
A change that only adds or moves something vetoes nothing, so a host that merely lagged comes back.

A host that had been told of a revocation kept that to itself, so another that reached only this one applied the rule. It now passes it on (`a_host_passes_on_what_a_witness_has_told_it`). Deleted ports are in [A10](A10-remote-group.md).

**What is left.** With no witness in reach this is [R2](R2-old-gateway-disks.md)'s case. A host's version can still go back over changes that took nothing away.

**No fix is possible** from what peers hold. In one history the host applied version 9, sent nothing, and came back on a disk with 8. In the other it lost its power just before 9 came. Only a relay saw the difference,
and none can be reached. Promise 1 forbids version 8 in the first, and promise 5 demands it in the second. Peers could note each sender's version of each tenant, and so expose some old disks. That would cost
every packet a write, and only turn a host that drops a new VM's packets into one that drops all. `a_host_on_an_old_disk_uses_no_version_below_one_that_it_has_had` is expected to fail.

If only gateways are ahead, a deleted port is still heard unless it is the host's own and has a NAT range. A gateway holds only ports with a way out, and a host is not told which of the others have one.
So a gateway's lack of a port proves nothing. Sending gateways every port, or keeping every deletion, was not built. `a_deleted_port_is_not_heard_although_only_gateways_have_newer_config` is expected to fail.

**Test.** `witnesses::a_host_on_an_old_disk_*`, `a_host_that_the_old_disk_does_not_list_*`, `a_host_that_lacks_only_harmless_*`, `revocations::hosts_and_gateways_keep_*`.

**Cost.** Packets wait one round trip after an unconfirmed start, or 0.4 s if a witness is dead. A host that lacks a revocation drops all of that tenant's packets until it hears a relay,
even if its disk is intact, unless that is [a few rules](W3-veto-of-a-whole-tenant.md). A relay that has just started takes every earlier version for a revocation.
