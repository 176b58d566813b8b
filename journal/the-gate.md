# One gate for a host that knows it is behind

**The problem.** [The floor](stale-hosts.md) binds only where a packet meets a current agent, and only a VM's own IP packets waited after a pause. Outside tests found each other way into a port:
the wire, the tunnel after a pause, and two VMs on one host. A revocation from just before an outage bound nowhere.

## What closes it

| option | verdict |
|---|---|
| A timer: no relay for 3 s | Not built. It breaks promise 5. |
| Any objection that names a floor | Not built. A gateway also names a version for one packet that its rules forbid, and an outage would then close the gate. |
| **A peer's `BelowFloor`, which now names the floor** | Chosen. No floor rises in an outage. The peer's whole version would not do: a host that had reached the floor as the relays died would stay closed. |

A stolen host could forge that word. So only a host without a fresh relay believes it, and the store's next confirmation refutes it.

A host with only local or physical peers would never be told. It could show each tenant's version to a gateway on a timer, but in an outage that is every host times its tenants, each second.
So it probes one gateway, only while it has traffic, and shows its versions only if that gateway has had a relay for 2 s. An outage costs three probes a second for each busy host.
A host that was idle passes the frames of that first round trip. Holding them would put a gateway into every first packet in an outage.

## The far end

| option | verdict |
|---|---|
| Raise floors by a timer in an outage | Not built. Hosts that differ by any deleted rule would lose the whole tenant. |
| Send the stale host the ids of the deleted rules | Not built. It covers every path, but only one kind of revocation, and a rule that was replaced would cut its connections. |
| The verdicts of release 0.4.0, on every packet to a host that is behind | They were written five times, and cost time whenever rules changed. |
| **The pipeline's ACL for the far port, only while floors do not rise** | Chosen. It is one function for hosts and gateways, and a healthy agent pays one comparison. |

A sender holds a packet that the far port's rules forbid, and asks that host for its version. If the host is current after all, it gets the packet and logs the drop itself.
The sender cannot use the objection that asks for its whole version, since the answer "that is enough" releases every packet that waits.

**Not measured:** the gateways' memory for rules, and the packet path. The gate adds three comparisons to each pass.
