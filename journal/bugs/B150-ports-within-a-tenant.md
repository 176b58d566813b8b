# B150: a gateway on an old disk served NAT ports that had gone to another VM

**How it showed.** Simulator seed 63219134, as `early-reuse`. A VM was deleted at 5.64 s, and the lone gateway said at 5.74 s that this was on its disk. It was then cut off with that VM's host, before either had heard of `released`.
The ports went to another VM of the tenant at 7.04 s. The gateway rebooted on an old disk, reached that host, and entered service with the deleted VM's range.

**Cause.** [B73](B73-host-with-the-release.md)'s second fix named only addresses of which a tenant had no part left.

**Fix.** Relays name every floating IP, forwarded port and NAT range that a VM loses. The gateway does without the claims that overlap those, and serves the address's other VMs.
Holding the ports back until hosts have the proof was weighed. It is the host that is cut off which matters, so one dead host would keep ports for ever.

**Tests.** `they_keep_the_ports_that_a_vm_has_lost_*`, `rebooted_gateways_do_without_only_the_nat_ports_*` and the seed. The simulator's `early-reuse` now follows what a gateway withholds claim by claim, and holds each packet's port against that.

**Cost.** `given_up` has the optional field `ports`, and an entry of about 30 bytes goes to a tenant's agents with each deleted VM. A rebooted gateway that has missed a floating IP's move drops its packets, where it led them to the earlier VM.
With B151 to B154, 57 of 30,500 seeds lost a connection, against 59 before, and none gave a wrong answer. In none of the nine new ones did a gateway withhold a packet.

**Attacked.** Each test fails with its part of the fix taken out, and so does the seed. Fragments on a kept range were dropped: [B243](B243-fragments-on-a-kept-range.md).
