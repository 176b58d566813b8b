# Forwarding after a reboot, without the store

This is the first design, and releases up to 0.2.0 grew from it. [Three rules](three-rules.md) replaced it.

Promise 5 says that hosts keep forwarding without a store majority. It did not survive a reboot. With two
of three members dead, a rebooted host carried nothing for all 45 s that it was watched, and once both
gateways had rebooted the whole cloud had no outside. The shipped units kept the config under `/run`, a log
from an earlier boot was refused anyway, and a relay sent nothing until the store's leader had confirmed it.

The same wait was the known gap in promise 1: if elections followed one another, it lasted over 3 s.

## What the wait was for

A reboot loses the witness, which is the only proof of what the agent held. Older config does two kinds of harm.

- **A gateway** has confirmed the release of an address, which another tenant now has. On older config it
  delivers that tenant's packets to the former owner, if the former owner's host is stale too.
- **A host** takes a VM that its first config does not show for one that never ran there. When the VM turns
  up in later config, its live connections get a second translation.

## Hosts: stay suspicious for longer

A stale host is something that the datapath is built for. So a host forwards at once, and the rule for its
first config now holds for all config until that is confirmed. It also answers no request for a VM's flows
from a host that is ahead of it, since "I have none" would pass for proof.

My first version applied the saved log and then the relay's first batch. Between the two the host acted on
bindings that had been replaced: it froze a peer and asked for flows. Two simulated runs that failed had
that in their traces, though I did not prove it the cause. The two are now merged, and applied as one snapshot.

A test then hung. With a store that takes writes but confirms nothing, the host asked for a spare range, took the
new one for another that it might have used, and asked again. It now asks for no ranges until it is confirmed.

## Gateways: who else knows what I confirmed?

These were argued, not built.

| evidence | verdict |
|---|---|
| Its own log, synced before it confirms. | Covers a power loss, but not a disk that was rolled back. |
| A relay's copy that is younger than the hold-down. | Safe for 20 minutes. Outages last longer, and the gateway cannot know that the store is down and granting nothing. |
| A majority of relays. | No relay has to see anything, so a majority proves nothing. Making reuse wait for them would, but relays share machines with the store, and two of three are gone just when this is needed. |
| **All relays.** | Exact: whatever it held came from one of them. Beacons already carry their revisions. Kept, but one dead relay defeats it. |
| Another gateway, asked once. | Looks right, since reuse needs every gateway. It is not. The API still has this gateway's confirmation from before the reboot, so when the other catches up, the address is cleared. |
| The same, with a second round of confirmations in the API. | Sound, but needs a store write for each round and a new state in the ledger. |
| **Another gateway, asked all the time.** | Kept at first, and [later replaced](vouching.md). A good answer is a lease of 450 ms, and an address is reused no sooner than a hold-down after the other gateway has its release. It needs clocks that run at about the same rate, and nothing else. |

If every gateway has rebooted and no relay has a copy, only disks are left, and no protocol can tell current
ones from a set that was rolled back together. We take a majority, and at least two. So one rolled-back disk
is always harmless, and the operator's guide says to delete the log after restoring an image.

Gateways compare the sum of their tenants' versions, not revisions. Heartbeats advance a revision without
being logged, so two gateways with the same config would have disagreed.

## Syncing

A gateway's disk is evidence only if it holds all that the gateway confirmed. Syncing before each confirmation
would put a disk on the path to `ACTIVE`. So a thread syncs at most twice a second, and the gateway reports that
separately. Only the reuse of addresses waits for it. A checkpoint keeps the old log under a second name until
the new one is on disk, because not every file system orders a rename after the data. (The log has since moved to memory,
and the disk holds [a copy](config-disk.md).)

## Results

With Linux guests and the store dead (`crates/cli/tests/linux/reboots.rs`, on a machine with a load above 100):

| who reboots | relays | log | forwards after |
|---|---|---|---|
| a host | up | kept, lost or old | 1.1 to 1.2 s, at its old versions |
| a host | restarted, empty | torn | 1.5 s |
| both gateways | up | lost | 1.0 s |
| both gateways | one dead | kept | 1.2 s |
| both gateways | restarted, empty | kept, torn | 1.6 s |
| one or both gateways | one stale, one dead | one lost or old | that one: never, and the former owner gets nothing |

Those figures are from when an agent waited 1 s for the leader and 1.5 s for any relay. With 450 ms more to prove a guest's boot,
`reboot_in_outage` then took 2.05 s of its 2 s in two runs of four. Both waits are now 250 ms shorter (e13e526).

The simulator now cuts agents' power, in its storm and in its outage. It checks a gateway's config whenever
that enters service, as well as at each grant.

It also showed that an agent could miss the 3 s while leaving a stale relay: one late beacon reply undid its
first look at a better one. A reply that is missing no longer counts against a relay.
