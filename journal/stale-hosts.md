# One rule for stale hosts

**The problem.** A host that heard no relay stayed stale for as long as that lasted, and its peers guessed what it would have decided. A receiver repeated a stale sender's checks, a sender applied a stale receiver's rules,
and a gateway did both. So a feature's verdict was written up to five times. That had cost 29 fixed bugs in release 0.4.0, and nine known issues were still open. Four of those were leaks, and two of them between projects.
Each fix had made the guess more exact, and the next test had found a further kind of change.

[The manual's page](../docs/internals/stale-hosts.md) has the three rules that replaced this. Two tests were written before them: an outage of the store cuts nothing, and the death of every relay amid 45 rule edits a second breaks no connection.

## Carrying a stream

| option | verdict |
|---|---|
| **TCP to the peer's tunnel address, which the peer splices to its relay** | Chosen. It has no protocol of its own: the caller's TLS ends at the relay. It needs one more open port. |
| The stream inside the tunnel | Not built. It needs no new port and only agents could use it. But it needs a reliable transport over datagrams, through the packet threads of both ends. |
| A peer hands over its own copy of the config | Not built. It lacks the other host's details and keys, and a stolen host could forge it. |

The carrier is no further relay for the selector, whose choices rest on probes that a carrier does not answer. A carried stream enters the existing race of rivals once its handshake is over. So the selector did not change.

A first plan had every host with a stale relay dial. In an outage of the store that is all 4,000, each with a handshake. Now such a host dials only if a peer has shown a version that it lacks.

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
