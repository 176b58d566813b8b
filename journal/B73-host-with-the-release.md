# B73: a host that has an address's release may have no veto against a gateway's old disk (partly open)

**How it showed.** Simulator seed 5000052014836, as `early-reuse`. A tenant gave up an address, and the lone gateway said that this was on its disk. It was cut off together with one of the tenant's hosts,
the address went to another tenant, and 0.8 s later the gateway rebooted on an old disk. It reached that host, which had the release, and entered service. No packet went astray: that takes a second, stale host on the same island.

**Cause.** [R2](R2-old-gateway-disks.md)'s veto rests on `released`, which the store writes after the gateways have spoken. Neither had heard of that. A host's newer config alone is no veto, since intact disks lack the last changes after a power cut.

**Fix.** A gateway without current config now tells hosts what all gateways' disks have had, as it tells the other gateways. A host without a relay then has a veto after 1.3 s, or some more in a large fleet, even if it lacks the release.

**Test.** `gateways_without_a_relay_tell_hosts_what_their_disks_have_had` failed before.

**Cost.** After an outage of over 1.3 s, a gateway that reboots on any older disk stays out until a relay is back, even if it has missed no release. One that comes straight from 0.1.0 can be taken for such (W10). No new format.

**Still open.** The gateway goes down sooner, as in that seed, which still fails. `a_host_that_has_the_release_vetoes_old_disks_although_nobody_has_told_it_that` is expected to fail.
Unlike the rest of R2, this has a fix left to try: a rebooted gateway could ask hosts for their tenants' losses, as a rebooted host does, and do without those. That needs a question for tenants that the old disk
does not place on that host, as in the seed, and a rule for losses that nobody can name (W3). It has not been built.
