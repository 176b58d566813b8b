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

## Terms for a whole zone

**The problem.** With that line, [a zone's 26,000 terms](where-the-time-goes.md#a-lost-zone-again) took 7 s, and guests gave up. The aim is 2 s.

A term is one record, and a tenant's terms share their transactions. The causes below come from reading the code.
A relay gave each request to the next API server, and each repeat to another. So within 0.3 s all three servers had every port in their lines, and wrote the same tenants.
They failed each other's transactions, and each such failure broke up a group commit. A server that is behind in its line passes settled requests quickly, so it catches up with the first, and both then hold the same 128 ports.
128 ports in 36 ms would be the 3,500 a second that were seen.

| option | verdict |
|---|---|
| One request for all of a host's ports | They belong to twenty tenants, so it saves no transaction. |
| Each server walks the tenants in an order of its own | It ends the lockstep, but most group commits would still meet a rival. Not built. |
| Relays always give a tenant to one server | A server that is loading the store, as the returning zone's is, or is cut off from it, would hold up its tenants for good. |
| **In a storm, relays give a tenant to one server, and to the next each second** | Chosen. They agree by the names in the servers' certificates and by their wall clocks, so no message changes. Below 100 requests a second, a repeat still meets another server at once. |
| **A server skips a request whose port has its term already** | Chosen. Such a repeat took a place for a transaction's time, and asked for a turn. |
| **256 at a time** | Chosen. The rate is that number for each round trip to the store. |

**No gain has been shown.** The only machine had a load of 80 to 340 on 20 cores, a transaction often took hundreds of milliseconds, and many runs could not load their tenants.
Nearly all hosts came back with empty disks, beside three API servers. The build differed from the final one: relays changed servers every 2 s, and let 100 requests a second go round even in a storm.

| terms; store members | the pair ran | load | before: seconds until the last request | conflicts | other writes refused | after: seconds | conflicts | refused |
|---|---|---|---|---|---|---|---|---|
| 8,550; 1 | in turn | 80 to 90 | 3.3 | 214 | 0 | 2.2 | 158 | 0 |
| the same | side by side | 210 | 34.3 | 533 | 11 | 9.7 | 251 | 2 |
| the same | side by side | 180 | 27.2 | 340 | 11 | **31.6** | 429 | 31 |
| the same | side by side | over 100 | over 31.2 | 383 | 10 | 31.7 | 353 | 25 |
| 26,100; 3 | in turn | 90 to 110 | 10.1 | 544 | 0 | **26.6** | 434 | 81 |
| the same | side by side | 270 | 16,361 terms in 81 | 473 | 17 | 17,308 in 67 | 409 | 68 |

In both larger runs with the change, the store lost its leader just as the hosts started, and in neither without it. That is probably the load, but it was not traced. No change was measured by itself.

**Conflicts may not be the main cause.** The run of 10.1 s had the rate of the many machines. It had 199 conflicts in its first 1.5 s and 270 in its last 3, but only 75 in between, where the rate was no better.
There the places in the line seem to be the limit, so the skipping and the 256 may matter more than the relays' choice. A term cost 0.55 ms of CPU in the three API servers together, and as much in the three store members.
The relays' choice also has a weak side: once a line is over a second long, two servers hold each tenant again.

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

## What the run on 150 machines had found

**The floating IPs that took 3 s were the benchmark's.** The first guess, a wait for the lost gateways, was wrong: on one machine 273 such changes took 75 ms at most.
The two slowest on 150 machines were 3,036 and 3,234 ms, which is a write's time, 3,001 ms and a round trip. That is when a prober makes its last check.
A relaunched VM's floating IP is claimed just after its boot. The prober's machine heard of the claim at once, but of the boot only with the next batch, up to 100 ms later.
Without a VM the claim looked undone, so the prober stopped until that check. A machine now gets the notices of the changes that a change waits for, along with it.
This comes from reading the code and those figures. Two machines on one loopback did not show it, since the first gets every notice at once and also ran the outside.

**Connections failed because of what a host did in its first moments awake.** All five printed failures began 3.0 s before the zone woke, within 40 ms. A guest sends again after 3.0 and 6.2 s, and then gives up.
So these had lost their fifth try at the waking, and had one left. Thirty hosts, whose zone woke four times under 6,000 connections a second, broke two connections in that way. There were two causes:

| a host that has just woken | lost the packet because | now |
|---|---|---|
| sends | It was below its peers' floor, and they dropped what it sent. | It holds its guests' packets until the store has confirmed its config, for 500 ms at most. |
| receives | It held a packet for 200 ms, and needed longer to catch up, since its relay had been frozen too. | It holds such a packet for 900 ms. |

A host knows that it has stood still because it finds its relay's silence over 500 ms late. One that runs through an outage of the control plane finds it on time, and holds nothing.
In one run each of those thirty hosts, the packets that were dropped as `below_floor` fell from 247 to 0, and those as `lacks_change` from 769 to 317. The second run had half the traffic, a debug build and a machine at a load of 140.
**It still broke one connection,** whose last try came 140 ms after the waking. That was not traced.
The price is half a second more for a host that wakes in such an outage. **Why the sixth try failed too on 150 machines is not known.** No small run lost it.

**An address that changes tenants must wait for the lost gateways.** A lost zone may only be cut off. Its gateways then still draw the address from their border router, and its hosts still run the former owner's VM.
Nobody else can tell that from a dead zone. Nor can those gateways stop by themselves, because they see what they would see in an outage of the store, which promise 5 has them outlast.
So the claim gets 409 until they are back or retired. The workload moves addresses again: the release and a move within a tenant must be quick, and the claim is timed from its last 409. A move that follows such a claim of the same address waits for it, and one took 2.7 s so.
A lost zone's VMs still open no connection, as their machines stand still too. `restarts` and `slow-hosts` have agents that fail under running guests.

## DNS beside a dead gateway

**No record can let every new flow open there.** The first option above was to be built, but it breaks promise 5: a zone that is cut off has no store majority, and must go on opening flows.
Let it do so, and take two histories. In one, a host and a gateway die at once, and the host returns with an empty disk after 4 s. In the other, both are cut off for those 4 s, a stream opens through that gateway, and then the same happens.
Every living node has seen the same, and the guest's next datagram is the same. In the second history, a translation for it breaks promise 3. So `workloads/lost-tables.toml` cannot pass while both promises hold.
The store could record that a zone goes on alone. That would leave only a zone without the store to stop, and was not built.

**Letting DNS alone open was built in 5f9b4032, and taken out again before the release.** A DNS query begins an exchange, as a SYN does, and its server keeps nothing about the port that the last one came from.
So a well-formed query opened a flow from the fresh range, once half of the gateways had reported and the others had had 250 ms. A rule by port alone was not taken, since VPNs use port 53 too.
To make a second port rare, a second gateway recorded every flow from its first answer, where DNS and NTP are left out until their second exchange. The benchmark's short exchanges over UDP got DNS's header and a question.

| `lost-tables`, one run each | failed connections |
|---|---|
| without it | 170 |
| with it | 14: pings, and streams that were opened anew; no query |

But a socket that no living gateway knew still got a second public port, and a late answer could then reach another socket. That is the objection in the table above, made rarer and not removed.
Row 78 of the promises had to be weakened for it, and [an outside reader found that unjustified](promise-checks.md#the-tests-that-changed-between-777e8ba8-and-23c37e21). The row, the datapath and the benchmark's traffic are again as they were.

**The second record of each answered query went too.** It breaks no promise, but it costs a message for every DNS exchange in the cloud, at all times.
It brings back only a socket that has had exactly one exchange, and asks the same server again within 30 s. Most resolvers take a new socket for each query, and one that keeps its socket is recorded at its second exchange anyway.

## Standing connections' first try

Every run of `corvale-zones` also failed because only 97.6 to 97.9% of standing exchanges needed no second try, and so did one at a hundredth of the size. With the pause alone it was 94.8%, although 99% of the same exchanges took under 17 ms.
**That was the benchmark's mistake.** A guest that gives up during a long fault begins a new exchange, and that one inherited the mark of the last one's retransmissions. If the fault had ended by then, it was answered at once, had no excuse, and counted as a second try.
The mark is now cleared. The limit and the excuses are unchanged, and a new exchange that is itself sent again still counts.
