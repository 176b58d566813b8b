# Zones

**The problem.** A zone was only a preference of hosts for gateways. Hosts drew their relays from all zones, so a lost zone took a third of the *other* zones' hosts from their relays,
and that was noticed only after the store's election. The API showed one zone, and the benchmark had none.

## In the benchmark

`target = "zone"` is two faults that begin together: one on the zone's agents, and one on its share of the control plane. So the oracle needed no new excuse.
The store's members are dealt to the zones when the fault begins, so that the leader is always lost. Moving the leadership beforehand would have counted as an election.

With a third of the hosts gone and eight probes for each change, nearly every change would have needed a dead host. So the planner schedules around the zone, as Nova does.
A relaunch is a deletion and a boot with the same addresses. Nova would bind the same port again, which the benchmark cannot yet judge.
At first the lost VMs went on calling, and 12 s of their calls arrived at once when the zone woke. They no longer do.
A killed process resets its connections, which a machine without power does not. The pause is the nearer of the two faults.

## On many machines

The question was what a zone's loss and return cost at full size. One run had 4,000 hosts on 93 machines, at 50,000 connections a second, before the [quicker detectors](quick-elections.md).
**It failed,** with 155 late changes, 5,997 broken connections and 39,988 that never completed, and no other violation. It cannot judge the 300 ms: machines lost up to 6 cores to their hypervisor,
bare round trips took up to 5.2 s, and each calm second before the first fault had a change of 0.4 to 2.5 s. In 39 calm seconds it had 2 elections and 8,868 moves between relays.

One thing in it was plainly ours. From the moment that the zone came back with empty disks until the run ended 18 s later, 20 to 85% of each second's writes were refused.
Each of its ports had lost its table, so 26,000 asked for a term, and repeated that every second to one API server after another. Those requests counted towards their tenants' shares of the backlog.

| option | why not |
|---|---|
| a share of their own in the backlog | thousands of tenants would still stand in line for the store, ahead of each write |
| a small limit, and drop the rest | hosts repeat in step, so each second would get only the limit's worth |
| **a line in front of the write queues** | chosen. It keeps one request for each port, and passes on 128 at a time, tenant by tenant |

On one machine, 5,000 ports of 600 tenants came back under 13 writes a second. Other work took over half of the four cores, so the benchmark called these runs invalid. Each is one run.

| | saved | refused | unknown | p99 of a write, ms |
|---|---|---|---|---|
| before | 94 | 160, of which those that were read were mostly 429 | 24 | 4,068 |
| with the line | 212 | 17, within about 2 s; those that were read were 503 | 0 | 1,974 |

All 5,000 got their terms in both. An earlier pair, with boots and their probes too, was so short of CPU that it showed no gain: 160 were refused before, and 190 after.
Why the store confirmed nothing for those 2 s was not traced.

## How a relay's zone reaches an agent

| option | why not |
|---|---|
| in the agent's list of relays | every installer would have to carry it, and a change would need all lists rewritten |
| in the store | relays are not enrolled, and an agent needs no store to choose one |
| **in the reply to a probe** | chosen. Eight bytes of a digest lie in a field that replies left empty, and that 0.4.0 reads as absent |

The agent knows its own zone only from its config. So it first follows any relay, and goes home over a standby stream 3 to 10 s later.
Its last standby stream leads to another zone: in memory, all four relays of a zone then fail without one handshake.

**API servers and relays do not prefer their zone's member of the store.** Every write passes the leader, so a nearer follower only adds a hop, and its disk to each watch.
An API server must hear every relay in any case.

## The record of NAT

A stream's copy went to the gateway with the next id, which may be in the same zone. It now goes to another zone. So an *open* stream outlasts its host together with its zone's gateways.

**New flows of datagrams still wait beside a dead gateway,** for up to 193 s on a host that has lost its tables. [K37](bugs/0.3.0/K37-stream-beside-a-dead-gateway.md) has the reason:
a flow that only the dead gateway saw looks like one that opens now. These ways round it were worked out, and none was built.

| option | what it costs |
|---|---|
| A flow's first datagram waits until gateways of two zones have confirmed it, and its timer restarts only on two confirmations. A host then needs the reports of all zones but one. | It is exact. Each DNS query waits a round trip between zones and takes twice the tunnel packets. With only one zone's gateways left, all new UDP stops, where today it goes on. It needs a field in the flow's record, and a model with more than one gateway. |
| An unanswered flow's datagrams go by way of a second gateway, so that the answer proves both records. | No wait, but the same stop, and a host must track two gateways' health. A copy that later renewals fail to reach still expires unnoticed. |
| The public port is a keyed hash of the socket and its server, so that it can be found again. | After a collision it cannot, and the answer would reach another socket. |
| DNS alone opens at once, from the fresh range. | A query that is repeated after the loss leaves by a second port. Resolvers do not mind, but promise 3 forbids it. |

The first is the one to build, for clouds with three zones or more.
