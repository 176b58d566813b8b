# Load balancers without an appliance

## The problem

Kubernetes' cloud controller exits at its start without a `load-balancer` service, and Cluster API, Gardener and Magnum need one too.
Octavia boots a VM for each. Ours had to be only config, and to keep the five promises: a connection keeps its member through a change of the
pool, a restart, a gateway's death and a move of either end, or is dropped. Gateways share no state, and may be stale.

## Who translates

| option | what speaks against it |
|---|---|
| The client's host, for traffic inside a tenant | Outside traffic needs a second implementation on the member's host. Two clients' hosts would pick the same port of the VIP. The flow would belong to a run, so every client would need the hook and terms. |
| **The member's host, always** | The packet must name the member. The MACs have room, since that host fills them in anyway. |

The client's flow then has no translation, and moves as any firewall flow does. No rule of [NAT state](nat-state.md) changed.

## How a gateway finds a connection's member

The plan was buckets that list current and earlier members, with a segment passed along that list. It was not built:

- The list must be in the store, and a monitor's verdict must count with the store down. A connection that began while a member was out is in no list.
- A bounded list breaks connections once a pool has changed often enough. Rolling 100 nodes of a cluster does that.
- Passing a packet from host to host weakens promise 4, and ends at the first dead host.

| option | what speaks against it |
|---|---|
| The member in TCP's timestamps | Not every client sends them. |
| Hosts tell all gateways of each connection | State leaves the hosts of the flow, and a restarted gateway must still ask. |
| A hash alone, and a search when its member says no | Every change of the pool sets off searches, and UDP changes members. |
| **A cache, and a search when that misses** | A search that finds nobody asks every member, so it needs a budget. |

All safety lies in one rule on the member's host, and all that a gateway holds is a hint. The order of the search matters: if the pool has only grown,
a connection's member is one that the hash picked at some earlier size, and there are about ln(new size / old size) of those.

Attacking the rule gave two cases, and each has a test. A member may hold a dead connection with the same tuple as a live one elsewhere, so the
question carries the segment's numbers. And a guest may still send on a VIP's port whose flow was lost, which would reach the next client to get that port.

## Datagrams, and a second gateway

The first version took a datagram that was not in the cache for new. But a host changes gateways without any fault: with a pool grown from one member to two,
3 of 60 flows changed members within a minute, and about half did at a restart of the client's agent.

| option | what speaks against it |
|---|---|
| A host keeps each flow on one gateway | The border router does not, and a gateway must be able to drain. |
| Search, as for TCP | Every new flow finds nobody, so it asks the whole pool, and waits for each dead host. |
| Search only the members that a smaller pool picked | It misses a change of weights, a drain and a recovery. |
| Gateways copy their caches to each other | With one gateway, or after all have restarted, nobody knows. |
| **Members' hosts report to all gateways, and list their flows for one that starts** | One message for each gateway and flow, and again every 11 s. A lost report is made good only by the next. |

## Which of two flows a move keeps

`Flow::precedence` had four comparisons, three of them under conditions of their own. It still let an old host's flow replace a member's new connection,
because that host's clock had stood still.

| option | what speaks against it |
|---|---|
| Go by the order of the bindings alone | That is not the order of the guest's hosts. 2 of 400 seeds failed: in one a host handed over an old table for a binding that the guest never used, and in one a restore had erased a binding. |
| Stamp each flow with its binding | A generation has 64 bits, and the record 16 spare. |
| The later flow stays, by version and then time, and none that is handed over is later than the port's arrival (8f6634d6) | A flow from the guest's earlier visit beat the one that was handed over, if its host's clock had stood still. That was a case of the unit test, and the test was changed to fit. |
| A host drops a port's flows when a new run begins | After a quick move there and back, they are the only copy. |
| One bit marks a flow as left over | It cannot tell which of two earlier runs is the parent. |
| **Each flow has 16 bits of its run's name** | Two names may share them. |

The first four options all guess the order of the guest's hosts, which the hypervisor had been reporting all along. The name also showed a leak that no order mends:
while the last host was silent, a member's flow from its earlier visit would carry its data to a client that no longer had that port of the VIP.
Refusing all data through another run's flow lost a connection in 1 seed of 70, since a SYN can come before the run's report, and still in 3 of 1,000 with that mended. So the segment's numbers decide, as they do for the client's.

## Picking

| option | what speaks against it |
|---|---|
| True round robin | After a gateway's death, each of its connections costs a search of half the pool. Several choosers take no exact turns anyway. |
| A ring, or Maglev's table | Each host of the tenant holds every pool, and an edit rebuilds a table. |
| A tree of weights | One member's failure moves other members' persistent clients. |
| Rendezvous hashing | Its cost grows with the pool. |
| **The same in blocks of 64** | Beyond 64 members, a change moves up to twice the least possible. |

`LEAST_CONNECTIONS` was refused at first, and that failed 100 of octavia-tempest-plugin's tests.

| option | what speaks against it |
|---|---|
| Ask every member | Each choice costs in proportion to the pool, and so does a gateway's search. |
| Each chooser counts its own connections | A gateway does not see them close, since replies take any gateway. A thousand clients with one connection each would all count zero. |
| **The lesser of two that the hash draws, by counts that come with leases** | It is not the least of all. A quiet chooser's connection waits one round trip. |

## Connection limits

They were refused at first, and that failed 207 of octavia-tempest-plugin's 632 tests.

| option | what speaks against it |
|---|---|
| Each member gets a fixed part | A limit of 1 over 9 members refuses 8 in 9 first connections, and a persistent client gets only one part. |
| Choosers add up counts that come with leases | Two choosers both admit the last connection. |
| One member's host keeps the books | It needs an election, and its successor must ask everyone anyway. |
| **Any member claims, and then asks all the others** | Near the limit a connection costs a question for each member. Far below it, each member asks once. |

## Statistics

Saving counts in the store would make them last, but each save is a version that all of the tenant's hosts and all gateways must apply, for 5,000 balancers and without end.
So the API asks the hosts for each read.

## Health

| option | what speaks against it |
|---|---|
| Verdicts in the store | They freeze in an outage, and a dead host reports nothing. |
| Each member's host sends heartbeats to all choosers | A cluster of 1,000 nodes sends a million messages in each period, also when idle. |
| **Choosers ask for leases** | A quiet chooser's connection waits one round trip. |

A lease lasts until the first instant at which the monitor could change its verdict. So no verdict need be pushed, and a dead host is out no later than a dead member.

TCP and UDP checks are single packets, made in the datapath: they work on emulated hosts, and while the proxy is down. HTTP needs a TCP stack, so the proxy makes those requests.
The first version failed every HTTP check of a member on another subnet. Its replies go to its router's MAC, and the proxy knows a conversation by its MACs too.

## What the simulator found

Its kind `balancers` changes pools through every fault, and sends each packet from the outside to any gateway. Before the last three fixes, 16 of 600 seeds lost a connection.

| case | fix |
|---|---|
| A chooser that had missed a monitor's deletion kept asking for leases, and the member's host no longer answered. | That host calls a member without a monitor healthy. |
| A search lost its member's "yes". Much later, the next packet took it up beyond that member, and found nobody. | A search that is taken up again goes round once more. |
| Every host gave out the VIP's ports from 1024 up. While a moved member's flows were still on the way, its first new connection took an old one's port. | Each agent starts at a random port. A clash is now as likely as the share of ports in use, and still cuts the old connection. |
| A client moved between two copies of its SYN, which went to two members. The first host's flow came late, and won because its config was newer. | An answered flow won over a bare SYN. [One rule](#which-of-two-flows-a-move-keeps) has replaced that. |

Four of its first checks were wrong. Its guests accepted a SYN on a tuple that they had open, it called members that had just booted and had yet to pass a check,
it expected a search to pass a silent host with one packet, and it missed a member that one commit deleted and made again.
With all that mended, 500 seeds gave no wrong answer and lost no balanced connection. One lost a datagram flow through NAT after a restore.

Those checks skipped security groups, weights, health, deleted members and the stability of datagrams. With them added, and with `allowed_cidrs` and backups in the workload,
one seed of 400 gave a segment to a second member. The client had used its socket twice and lost the later flow with a disk, and the first member had just moved, so its host trusted no sequence numbers
and took any. That host now asks its guest with a keepalive instead.

Faults planted in the product failed so many of 40 seeds: backups ignored 33, groups 29, deletions 22, `allowed_cidrs` 14, leases 8, and reports of datagrams 2.
A gateway that skips the list gave no wrong answer there, and only host tests catch it. Ignored weights passed a test of each run's own picks, which are too few, so a sweep now adds them up.

## What larger sweeps found

Three seeds of 400 had failed, and we guessed that the check was at fault. It was in two: a host had picked for a datagram that got no further, before the check first saw that socket.
The third was real, and some 30,000 further seeds showed more. Nearly all were a fact that had outlived what it was about.

| case | fix |
|---|---|
| A balancer of the other provider replaced one on the same VIP, and carried its connections under rules for the wrong source. | A flow is cut if its source is not the one that it would get now. |
| A member failed a check on another host, and came back before its first host had noticed. | A verdict belongs to one binding. |
| Another port got a member's address while a lease was on its way. | A lease belongs to one port. |
| A client's repeated SYN went to its first member, whatever had become of that. | It keeps only a member that it might get now, as on a gateway. |
| After two quick moves or a fall back, a client's host picked before it had the flows. | It waits for them, and picks for no frame that another host passes on. |
| A host that lacked a moving member's flows gave a gateway an empty list. | It does not answer yet. |
| A gateway knew only which VM a reply was from, and passed a deleted member's. We first loosened the check, and the next sweep showed that it had been right. | A reply names its member. That fix forgot the host's own "too big" errors, which a test with Linux guests caught only by chance. |
| In any kind of seed: an agent learnt that a batch deletes a route only after the batch had released its held packets. | It learns that first. |

The checks gained four excuses, so the later rates do not compare with the earlier ones:

| excuse | seeds that failed without it |
|---|---|
| A pick for datagrams dates from the socket's first use. | 2 of 400 |
| A moved client's datagrams may change members if tables hold 64 flows. | 1 of about 1,300 |
| So may the outside's, if a gateway restarts during a partition or with such tables. | 2 of about 8,900 |
| Hosts have room for 16,384 flows, not 4,096. | Of about 8,900, 14 lost a connection outside a restore. With it and three of the fixes above, 4 of 9,000 did. |

One more excuse was written and withdrawn: a socket that is used again after its flow was lost. Those seeds count as wrong answers.

## A client's host that lacks the flow

A sweep of 7,000 seeds still gave 7 wrong answers. In three, a moved client's host picked again after 500 ms without the last host's table. In four, a guest used a socket's port again: the two that were traced to the end followed a fall back and a boot.

| option | what speaks against it |
|---|---|
| Pick nothing for 193 s | One lost table or failed migration stops all new UDP to balancers for that long. |
| Search for each new flow | Every flow asks the whole pool. |
| Ask after a boot too | An evacuated VM would wait for the members of its dead host, for sockets that no longer exist. |
| **Members list the client's flows once, as for a gateway, and nobody is passed over** | A dead host with an unmonitored member holds such a client up for 193 s. |

The check now ends a socket at its guest's boot. It also judges a moved client's answered flow under every fault, and not only while the underlay is calm.
Without any excuse for tables of 64 flows, 10 of the 7,000 seeds failed, so that excuse stays where the member has moved too.
Those seeds then gave no wrong answer, and 20,000 new ones gave one, 7000005210875. Its client was its own member and fell back, so the destroyed copy had both ends. It still counts.

The half-open port of seed 3500004102424 needed no restore. A late table's flow gave way to a repeated SYN's, the table counted as complete, and a host whose config was older than the table's term used the old range.

## A list that may lack a flow is no answer

In seed 7000005210875 the surviving guest had never known the flow: it opened a new socket on the destroyed copy's port. So an excuse in the check would have been fair.
But the same rule failed where the guest does know. A host that had lost its member's flows listed none, and a gateway that had just started took 200 ms of silence for none.

| option | what speaks against it |
|---|---|
| Excuse a flow of which only destroyed copies knew | One lost table still changes the member of a VM that calls itself. |
| Withhold the list after a lost table, but not after a fall back | A full table sets the same flag as a fall back, so it needs another saved field. |
| A gateway never passes a silent host over | One dead host stops the first UDP of every new pool. |
| **A host lists only when it lacks nothing, and a gateway insists on the pools from before its start** | New flows wait for up to 193 s: a member's own after one fall back, and the outside's after a gateway's restart beside a dead host without a monitor, or beside a lost table. |

A guest that has once lost flows counts as lacking some for 193 s after each later move too, until it boots. The table does not carry the time of the loss.
Three excuses left the check: a lost table, tables of 64 flows, and a gateway's restart.

A lost report has no such fix. The gateway does not know that it lacks anything, so it would have to ask about each new flow.
Asking the members costs in proportion to the pool, and a dead host looks like one that is cut off with the flow. Asking the other gateways stops at a dead one in the same way.
Repeating a report until it is acknowledged would only shorten the 11 s, and was not built.

The check then excused a boot only beside a move or a lost table. 39,000 seeds of all kinds had shown no wrong answer, but 30,000 of this kind alone showed four:

| seed | case | fix |
|---|---|---|
| 7000008303072 | A flow had left a member, which came back. A restarted gateway believed the first of the two lists. | It waits for all lists and drops a flow that two have, as a client's host does. So listed flows now wait for a silent host too. |
| 7000008315135 | A gateway restarted on a config that lacked the flow's member, and had all its lists at once. | A list from a newer config does not count, as on a host, and a member that joins is asked. |
| 7000008316514 | A client came back to a host that had its earlier life's flow, and sent before its table came. | Such a flow picks nothing while the host may lack a later one. |
| 7000008329216 | A member was made again on its port, and another port then got its address. The check let a flow stay through either, but not both. | The check follows both. |

Deleting a flow when it leaves its member would not replace the first fix: a host does not know that a chooser has found it silent.
The second fix at first only waited for the newer config. A gateway is not sent every version, so it must ask.

The next sweep showed one more guess, in 7000008520305: a host without the member's guest listed what the last binding's host had given it. We had exempted such a port, so that a stopped VM would hold nobody up.
But a host cannot tell a stopped guest from one that is on its way, so the exemption is gone.
In 7000008604123 the third fix proved too narrow: the copy from before a move can be as outdated as an earlier visit's flow. Only a run's own flows count now.

The drop of a flow that two members list is the likely cause of a failure of `features_in_a_storm`, seed 3: a monitor had moved a flow half a minute before a gateway restarted.
Lists could say when each flow was last renewed. That was not built: it is exact only to 11 s, and an old member that goes on sending renews its flow too.
The time of the client's last datagram would decide, and the flow's record does not have it.

Seed 7000009000087 showed the same once more. A run without a name left the earlier visit's table in place, so that visit's flows counted as its own. Its flows now have the bits of its binding.
