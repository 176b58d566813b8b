# One rule for stale hosts

**The problem.** A host that heard no relay stayed stale for as long as that lasted, and its peers guessed what it would have decided. A receiver repeated a stale sender's checks, a sender applied a stale receiver's rules,
and a gateway did both. So a feature's verdict was written up to five times. That had cost 29 fixed bugs in release 0.4.0, and nine known issues were still open. Four of those were leaks, and two of them between projects.
Each fix had made the guess more exact, and the next test had found a further kind of change.

[The manual's page](../docs/internals/stale-hosts.md) has the three rules that replaced this. Two tests were written before them: an outage of the store cuts nothing, and the death of every relay amid 45 rule edits a second breaks no connection.

## Carrying a stream

| option | verdict |
|---|---|
| **TCP to the peer's tunnel address, which the peer splices to its relay** | Chosen. Its whole protocol is a greeting of one byte, and the caller's TLS ends at the relay. It needs one more open port. |
| The stream inside the tunnel | Not built. It needs no new port and only agents could use it. But it needs a reliable transport over datagrams, through the packet threads of both ends. |
| A peer hands over its own copy of the config | Not built. It lacks the other host's details and keys, and a stolen host could forge it. |

The carrier is no further relay for the selector, whose choices rest on probes that a carrier does not answer. A carried stream enters the existing race of rivals once its handshake is over. So the selector did not change.

A first plan had every host with a stale relay dial. In an outage of the store that is all 4,000, each with a handshake. So at first such a host dialled only if a peer had shown a version that it lacked.
That left a quiet host stale for ever, and another project's VM passed a deleted rule for all 12 s of a case. The mistake was to put the condition at the caller, which cannot know. A carrier knows whether its own relay is fresh, and now says so in one byte before TLS begins.
Every host on a stale relay dials, the tracking of versions is deleted, and the case's rule binds after 1.3 s. An outage costs each host one short TCP connection a second.
At first a stale carrier simply hung up, which needed no byte. But a host that had lost its relays as well then stayed without the last edits for the whole outage, and an existing test caught that.

## The floor

A floor alone had failed before ([J3](bugs/0.3.0/J3-cut-off-host-refuses-too-much.md)), because a host could not catch up. It still could not if every relay died in the middle of an edit: hosts would then differ for the whole outage.

| option | verdict |
|---|---|
| A timer makes a revocation the floor after 2 s | It cuts the hosts apart 2 s into such an outage. |
| The same, and a current host hands a stale one the missing versions under a relay's signature | Not built. A batch is merged for one host and holds that host's own details. Relays would have to sign each version apart, and every host to keep those. |
| The relay computes the floor | Not built. It needs a second batch for each revocation, and a restarted relay must guess it. |
| **The agent raises it at the first fresh batch that comes 1.7 s after the revocation** | Chosen. When relays or the store fail, floors stop rising by construction, so nothing has to be handed over. The datapath has no timer for it. |

The price is that a revocation from the last 1.7 s before such an outage binds only at the hosts that have it, until the outage ends. In release 0.4.0 it bound as soon as either end had it.

### Telling a stale receiver

A stale sender shows its version in every packet. A stale receiver shows nothing, and the header has no room for the sender's floor. A new layout would need to know each peer's release, before any handshake.
So the floor travels as the objections of release 0.4.0 did, and only to a peer that has yet to show a version at the floor. That release obeys "you need my whole version" for every packet, but "you need this floor" only for a new flow.
Open flows therefore get the first form, and an upgrade leaks nothing.

**What went wrong.** At first a receiver only answered that form with its own version, after which the sender stopped objecting. The held packet was lost whenever the receiver lacked any later version, such as a port's move.
Six existing tests failed for it. The sender now answers that the version is enough, and the receiver releases what it holds.

### What the old verdicts had covered by accident

Of 1,017 tests of the datapath, 40 failed at first. Most asserted that a stale host keeps the traffic that a revocation does not concern, which now holds only during the grace. But five showed a real hole.
A new subnet and an edit of a listener's `allowed_cidrs` were no revocations, since senders had judged them. Both decide whether the outside may use a source in the tenant's ranges behind a middlebox. They are revocations now.

Two repeated checks stay, because they decide whose a packet is, and promise 2 has no grace. A receiver still checks a stale sender's route for an address that is not its port's own. A gateway still names the private end of a floating IP,
whose change goes only to the port's own host and so is in no floor.

## An isolated host

The proofs for [V9](bugs/0.3.0/V9-announced-address-at-a-stale-host.md) and [BA8](bugs/0.3.0/BA8-restored-port-is-bound.md) said that a cut-off host cannot tell its state from an outage. It can if a gateway answers in one and not in the other.
A timer that probes the gateways would wake every idle host in each outage. So only a packet between two projects starts a probe, and waits for it if nobody has spoken for 3 s.
A restarted agent starts as if it had heard nobody. Otherwise each restart of an isolated host would leak for 3 s.

At first any packet of a gateway counted. But a gateway that has a relay proves the opposite of an outage, and with TCP between agents blocked the leak was back (the cases V9b and BA8c). A flag in its answer would not do: one that was given just before an outage ended would count for 3 s more, and one from just after would cut hosts that have yet to reconnect.
So the answer says for how long the gateway has been current, and the host takes the start of that span as its last contact. This narrows row 28 further than was planned: a host that hears only current gateways now stops between projects too.
V9b then ended as unplayable, since nobody got its datagrams. It now accepts that, if they reach the heir once the host has caught up.

## What it costs

The floor removed 1,464 lines of the product and added 762. The carrier added 634 with its unit tests, and the cut-off 120. Gateways no longer keep any tenant's rules.

`corvale.toml` ran at `--scale 0.01` for 15 s: 40 hosts, 2,000 connections a second, four boots and one rule edit a second, and 40 moves. The programs were development builds on four cores of a busy machine, so only the comparison counts.
The two agents ran in turn under one control plane. All six runs passed, and every connection opened at its first try.

| agent | time to effect, p50 in ms | p99, of only 115 changes | CPU for a connection, in µs | an agent's memory, in MiB |
|---|---|---|---|---|
| with the carrier alone | 14.4, 17.6, 15.8 | 46, 52, 35 | 1,279, 1,346, 1,286 | 1.89, 1.88, 1.88 |
| with the floor and the cut-off too | 22.9, 15.0, 16.0 | 79, 30, 37 | 1,333, 1,196, 1,255 | 1.88, 1.87, 1.87 |

No difference shows above the noise. The carrier was not measured against its absence: while all is well it is one idle listener. The cut-off was not measured apart from the floor. Nothing was run at full size.

**Under churn it may be worse.** [With 1,000 hosts on full cores](rounds.md#1000-hosts-on-one-machine-worse), a build with the floor and several other changes lost to the one before them. The suspect was a floor that keeps rising,
which gives each packet to a quiet peer an objection, and has a receiver that is behind ask its relay. One pair of runs with 40 hosts and 45 rule edits a second did not show that: 536 requests to relays against 678, and 12 messages between agents against none.
Its time to effect was 15.0 ms against 11.3, and every role used a fifth more CPU, the unchanged store too. But among 40 hosts no peer is quiet for long, so this does not clear the floor.
If it is the cause, a receiver could wait for its sender's answer and not ask its relay, and could leave TCP's own reply to show its version. A host that is seconds behind for lack of CPU also loses its traffic now, by design.

## What its review found

Somebody who wrote none of it tried to make it leak, on real processes.

| finding | now |
|---|---|
| An agent that first got a tenant had no floor for its own grace. A host that had long been stale passed about 155 datagrams by a deleted rule. | The relay sends a floor with each snapshot. |
| A stream that was never answered named only the floor, which a stale host of 0.4.0 ignores for a flow that it has. It leaked without end. | Only a flow's first packet names the floor. |
| Idle strangers from 256 addresses kept every carrier full. | A new address takes the place of a stream that may be a stranger's. |
| A host that hears only a stale relay dials no carrier until a peer shows it a newer version. | Every host on a stale relay dials, and goes on if the peer's relay is fresh. |
| If every relay dies in an upgrade, a one-way stream to a host of 0.4.0 that lacks any change stalls. | [Fixed in 0.6.0.](bugs/0.5.0/KN7-an-old-host-in-an-outage.md) |
| With TCP between agents blocked, a host that hears a gateway still delivers between projects by its last config. | A gateway's answer says for how long it has been current. |
| A host that is rolled back to 0.4.0 lets its open flows to stale hosts pass again. | [Fixed in 0.6.0.](bugs/0.5.0/KN5-a-rollback-beside-a-stale-host.md) |

**Mistakes on the way.** The carrier's TCP port was the one on which `meshgate up` served an agent's metrics. Those moved to the port of its proxy's, and every test with a proxy failed for 45 minutes.
The simulator then lost connections between projects in outages of all relays and gateways. That was the cut-off at work, and its audit now knows the rule.

**What the checks cover.** The simulator carries no stream, so the floor alone must keep its promises there. The scripted episodes of the promise checker forbid a carrier too. Its random storms, the benchmark's `cut` and most cases do not, so their hosts are carried and seldom meet the floor.
