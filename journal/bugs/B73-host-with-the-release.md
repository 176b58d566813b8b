# B73: a host that has an address's release may have no veto against a gateway's old disk

**How it showed.** Simulator seed 5000052014836, as `early-reuse`. A tenant gave up an address, and the lone gateway said that this was on its disk. It was cut off together with one of the tenant's hosts,
the address went to another tenant, and 0.8 s later the gateway rebooted on an old disk. It reached that host, which had the release, and entered service. No packet went astray: that takes a second, stale host on the same island.

**Cause.** [R2](R2-old-gateway-disks.md)'s veto rests on `released`, which the store writes after the gateways have spoken. Neither had heard of that. A host's newer config alone is no veto, since intact disks lack the last changes after a power cut.

**Fix.** A gateway without current config now tells hosts what all gateways' disks have had, as it tells the other gateways. A host without a relay then has a veto after 1.3 s, or some more in a large fleet, even if it lacks the release.

**Test.** `gateways_without_a_relay_tell_hosts_what_their_disks_have_had` failed before.

**Cost.** After an outage of over 1.3 s, a gateway that reboots on any older disk stays out until a relay is back, even if it has missed no release. One that comes straight from 0.1.0 can be taken for such (W10). No new format.

**Second fix.** That left a gateway that goes down sooner, as in the seed. Asking hosts for their tenants' losses would not do: a release is not among those, and only the VM's own hosts see its addresses.
Nor may a host's newer version be a veto, for a power cut leaves the same. So relays count each tenant's uses of each public address. When the last one goes, they name the address and the revision with that tenant's update.
Agents log the newest 32 that `released` does not cover, and hosts add them to what they tell gateways, asked or not. An unconfirmed gateway whose config is older carries nothing to or from those addresses, and serves the rest.
The simulator's `early-reuse` now leaves out the addresses that a gateway does without, and checks each when it is taken up again.

**Its tests.** `a_host_that_has_the_release_vetoes_old_disks_although_nobody_has_told_it_that`, whose relay now names the address. `rebooted_gateways_do_without_only_*`, `a_stolen_host_takes_no_address_*`, `revocations::they_keep_the_public_addresses_*`, and the seed.

**Its cost.** The optional field `given_up` in batches, logs and answers: about 20 bytes an address, and nothing once `released` has passed. Relays keep a count for each address, and 32 entries for each tenant.
If a tenant gave an address up and took it again just before a power cut, and a gateway's disk has neither, the address is dark there until a relay is back.
A stolen host can take addresses from an unconfirmed gateway, which it could already veto altogether. A stranger cannot, since this is said only under a key.

**What that left** is closed by one rule: a witness's list leaves nothing out, and what it cannot name is covered by a wider entry. See [B150](B150-ports-within-a-tenant.md), [B151](B151-long-lists.md), [B152](B152-losses-that-no-relay-saw.md),
[B153](B153-gateways-tell-each-other.md) and [B154](B154-named-before-its-config.md). If nobody who has the release can be reached, it is R2.

**Attacked** again: B240 to B243. Its seed has since moved, and no longer gives the address to another tenant. B150's seed shows the same rule.
