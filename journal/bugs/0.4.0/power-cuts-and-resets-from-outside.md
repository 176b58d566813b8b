# Power cuts and resets, tried from the outside

The manual's promises were played on real processes, as a review from outside, with [the cases](../../../tests/cases/README.md) `PW1` to `PW7`. The evidence is what guests receive and what the API answers.
Most cases ran once, on a busy machine. A power cut here kills the processes and swaps their disks, so it loses no unsynced write.

## What did not hold

| case | what happened | state |
|---|---|---|
| PW1a, PW1b | A leader was cut off with writes that never committed, while the other two deleted a rule. After the cut one of those was dead, and the other's disk was old. The stranded writes raised the copy's revision to the agents', so no relay objected. Hosts with empty disks let in what the rule had, `give-up` was obeyed, and the dead member's return did not start the store. | Fixed: relays also compare each tenant's version. |
| PW1c | The same, with a stranded write in the rule's own project. Two histories then have the same version, so intact agents take the copy too. Those with empty disks let in what the rule had. `give-up` loses the deletion without a sign. | Fixed. Agents now keep [the term of Raft](../../power-cut.md#what-went-wrong) of their last change. The tester did not see that fix. |
| PW2 | Only a host's disk showed that the copy was old. Its relay refused the copy, and told the members. The other two relays served it all the same, and the outside got in by the deleted rule. | Fixed: members that know this hand out no copy. |
| PW3 | The copy ended in a leader's stranded writes, and was pinned. After a second cut that leader was the dead member. VMs stayed dark until it returned, although every disk was intact, and `/healthz` gave no reason. | Open. Nothing is lost or let in. |
| PW4 | A host had reset 29 connections, and its metrics had no `resets_sent`. | Fixed: the counter was not in the list of those that a host reports. |

## What held

- **The start (PW5):** a lagging member beside a dead relay and gateway, with old and empty disks of agents, through three cuts and two uses of `give-up`. One gateway's disk as the only witness. A project without a router. An address that had changed projects.
  Five members with two dead. Hosts and a dead member of 0.4.0. Late hosts, restarted relays, and machines that kept their power. A member that returned after `give-up`. A disk put back to how it was in its probation.
- **Resets (PW6):** none of 40 busy connections of ten kinds was reset or left silent. They met every kind of move, a fallback, tables that came 43 s late, agents' restarts in an outage of the store, edits of a balancer, and random faults.
  A host that had really lost its table reset its connections, so the scripts do see resets.
- **Between projects (PW7):** after a rule's deletion, the last answer from a host on a stale relay was to a call at 1.3 s, and from one without a carrier at 2.0 s. With both faults its own VMs went on talking, as the manual says.

Not tried: a live member or a relay of 0.4.0 beside the interim copy, and resets over IPv6 or on a provider network.
