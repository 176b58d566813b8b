# Where a surge breaks open connections

**The problem.** 202 agents share one core, and get ten times their 2,000 connections a second for 12 s. No open connection should break, but 1,323 and 1,378 did on 3223d004.
On 777e8ba8, before [the flood queues](floods.md), 737 to 1,268 did. **The target is still missed.**

All figures are from plain release builds, on six cores of a virtual machine whose other 26 were busy. Those slowed it so much that the one core seldom carried even the 2,000.
Runs of one build differed by a factor of 75, so only the traces and the alternating runs prove anything.

## Where the packets were lost

A throw-away agent logged its CPU time, waits and drops four times a second, by queue and by reason. It showed three causes.

**1. The fair queue took the time that it was meant to share out.** A gateway gets 2.8% of the full core, which is 7 ms in each 250. It read up to 2,000 packets in that time, mostly SYNs, queued them all, and served about 70.
In a profile, the queue and its allocations were about half of its time. Packets were up to 0.4 s old when it read them, and open flows' packets then waited in the queue for 2 to 14 s, and were dropped as `overdue`.
The two gateways made 80% of those drops, and a few busy hosts the rest, in the same way. Shedding freed nothing, because a SYN was shed only in its turn, after its place in the queue had been paid for.

**2. Shedding began too gently.** It let half of the first tries pass, so a surge's first second opened 3,000 to 6,000 connections, each with several packets to follow.

**3. Open UDP flows were shed as retries.** A host remembers the datagrams that it has shed, to refuse their retries cheaply. A retry that passed while the host was on time stayed on that list.
The flow's later datagrams were then shed as `overloaded`, and each renewed the entry. In one run with only 49 `overdue` drops, 50 connections broke, and all 12 examples were such flows.

**Wrong guess:** the gateways' second record of each DNS flow. Without it 1,644 still broke.

## What was tried

Most runs were two side by side. From the second group on, the third cause is fixed.

| change | open connections broke |
|---|---|
| none | 1,875 |
| no fair queue at all | 669 |
| a turn serves the queue for 5 ms and not 0.25, and open flows' packets may wait for 1 s | 1,394 |
| a starved worker refuses new connections before the queue, and sends fewer notices | 1,411, in an invalid run |
| the same, and it forwards all else without a queue. Not kept, since nothing would then hold back a tenant with costly packets | 532 |
| refusing before the queue, and shedding sooner, harder and in idle agents too | 369; with a time slice of 0.3 ms 967 |
| | |
| the third cause alone is fixed | 1,644 |
| and new connections are refused before the queue | 1,175, in an invalid run |
| **and shedding begins at a wait of 85 ms, not 48** (2358981d) | 762, in an invalid run; 38; 19 |
| and a gateway sends a third as many notices | 1,540; 655 with two further small changes |
| or hosts admit every datagram flow that another agent has forwarded, to end its retries | 1,007 |

A lane also begins with room for one packet now, and not four. That was not measured by itself.

## Before and after

| | a2d41ff2 | 2358981d |
|---|---|---|
| in turn, with the machine at its busiest: open connections broke | 1,680; 1,582; 1,829 | 953; 1,448; 1,057 |
| the same runs: new ones failed after the surge | 2,424; 2,498; 2,803 | **3,568; 3,432;** 1,728 |
| the gateways on another core, not in turn: broke | 460, in an invalid run | 8 |
| a calm fleet of 132 hosts, in turn: µs of CPU for a connection | 1,237; 1,278 | 1,064; 1,189 |

The second build has other changes too, so the last row shows only that nothing became slower.

**What stands in the way** is the gateways' 7 ms. In each 250 ms a gateway must read and refuse about 1,400 packets, at 1.7 µs each, and queue and forward about 450, at 16 µs. That is 9.6 ms.
Over half of the 450 come from the outside, and by the workload's mix most of those are retries of new UDP flows. A gateway keeps no flows, so it cannot tell them from open ones.
The runs that broke 19 and 38 probably had a faster core. In the three runs in turn, every example of a broken connection crossed a gateway.

**The price.** Without the pipeline, a host only guesses whether a datagram is new. So a starved one also refuses, when they would have to queue, datagrams of a moved VM whose flows have not come yet.

## The other faults, on 2358981d

| fault | result |
|---|---|
| a machine stalls for 100 to 600 ms, again and again | **Broken in both builds.** In turn, 3, 14 and 1 open connections broke, against 6, 57 and 1 on a2d41ff2, and no new one failed. At busier times 8 to 385 broke, against 11 and 1,534. Packets were dropped for an age of 1 s or a backlog, probably because the slow cores do not catch up between stalls |
| 100,000 stray ACKs a second at a load balancer | no call failed |
| as many SYNs at a floating IP | Open connections survive. **124 of 196 new calls to the flooded port itself failed,** and 119 of 197 on a2d41ff2. `benchmarks/floods/run.py`, which calls another port, passes |
| 40,000 datagrams a second at a floating IP, just before that commit | one call failed during the flood, and none after it |
| a power cut, with one store member dead | the last VM had its first answer after 3.3 s |
| a zone is cut off, frozen or dead | **Broken: some changes never took effect.** See below |
| `benchmarks/full-link` | passed: 104% of the capacity completed, nothing broke, and the slowest config took 0.37 s |
| `benchmarks/slow-link/run` | no connection failed, and nothing was shed |

Four further runs looked at the cut zone, one of them on a2d41ff2. In the two quietest, the loss itself delayed `ACTIVE` by 219 and 244 ms at most.
**But after the zone's return, all four had gaps of 8 to 12 s in the other zones' open connections,** which lasted about until the run's end. Hosts left one relay after another as silent.
In the one run that was watched, the six cores were then nearly full, and the agents seemed to have 3.5 of them. The cause was not found, nor whether more cores would hide it.

## The other faults, on the release and on idle cores

Each ran once. Stalls of up to 592 ms silenced an open connection for 866 ms at most, where the target is 1.2 times the stall, and nothing failed. With twelve cores, a zone's cut held, and the slowest change in the other zones took 199 ms.
So the silence above probably came from the six full cores. A flood of 100,000 SYNs a second still failed 115 of 198 new calls to the flooded address itself.

The first version of the refusal also dropped VRRP, neighbour discovery, DHCP's answers and a middlebox's datagrams, since those have no flow. A reader of the code found that, and b2d49ac1 mends it.
