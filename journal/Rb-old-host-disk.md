# Rb = P2: a host on an old disk applied a deleted rule

**How it showed.** With no relay, a host rebooted on a disk from before a rule's deletion. Ten of ten new flows passed the rule, from a host that had the deletion.

**Cause.** An unconfirmed host forwarded on its log, and asked nobody.

**Fix.** Relays note each tenant's last version that took a permission away, and agents log it. An unconfirmed host asks the gateways and its tenants' hosts for it, and also
the sender of any packet with a newer version. If it is behind that version, the tenant carries nothing there and is left out of `versions`.
A change that only adds or moves something vetoes nothing, so a host that merely lagged comes back.

**What is left.** With no witness in reach this is [R2](R2-old-gateway-disks.md)'s case. A host's version can still go back over changes that took nothing away.

**Test.** `witnesses::a_host_on_an_old_disk_*`, `a_host_that_the_old_disk_does_not_list_*`, `a_host_that_lacks_only_harmless_*`, `revocations::hosts_and_gateways_keep_*`.

**Cost.** Packets wait one round trip after an unconfirmed start, or 0.4 s if a witness is dead. A host that lacks a revocation drops all of that tenant's packets until it hears a relay,
even if its disk is intact. A relay that has just started takes every earlier version for a revocation.
