# Parts that are slow, lossy, or work one way only

Meshgate survived deaths, and not a part that half works. A stress test found five such faults, each an outage that lasted as long as the fault.
In each, health was judged by a sign of life and not by work done. Quiet tests had missed most of them.

| fault | before | now |
|---|---|---|
| 300 to 600 ms added to each sync of the store's leader | 30 to 60% of writes failed | 0 of 179 |
| a gateway is cut off with one host | 208 and 194 of 600 calls lost | 0 of 600 |
| a busy gateway receives and cannot send | 169 to 210 of 600 lost | 0 of 600, for each of three gateways |
| the API servers cannot reach one relay | its hosts' ports were `DOWN`, and a new one still after 30 s | they stay `ACTIVE` |
| nobody reads an API server's log | 4 of 4 writes hung | none |

Each figure of the last column is one run, from 2 to 10 s after the fault began. `benchmarks/half-dead` times the first seconds.
These are its seconds until another member leads, or the border router has left the gateway, in two runs on four cores of a busy machine.
The store's include up to 0.25 s for the gauge that is read.

| fault | seconds |
|---|---|
| the leader's syncs take 100, 300 and 500 ms | 0.69 and 0.76; 1.30 and 1.31; **2.25** and 1.76. No write failed |
| the leader gets a tenth of the time | 1.29 and 0.80. No write failed |
| all members' syncs take 300 ms | the leader stays; 5 of 14 and 4 of 21 writes failed |
| a gateway loses a fifth of what it sends; of what it receives | 0.85 and 1.26; 0.81 and 1.31 |
| it cannot send; it is cut off with its rack | 0.74 and 0.75; 0.73 and 0.77 |
| all gateways lose a fifth | all stay |

The aim of 2 s was missed once. Two slow syncs must end before they count, and the handover waits for a third. With one writer, and 0.6 s of
syncs required and not 0.4, syncs of 100 ms took 4.75 s to notice.

## Gateways

**One way only.** Each side took the other's traffic for proof. A gateway counted a host's data as an echo, "since hosts send only to a gateway
that they hear", and a host counted an answer by any gateway as proof of its own. The first rule is deleted. It was there for a flood that
crowds out all probes, but those have their own socket and priority. The second now also needs a sign from the host's own gateway within 1.4 s.
That costs a probe a second, and only for a host whose answers all come by other gateways.

**Loss.** Three ways to measure it were weighed, and the last was built.

- *Gaps in the hosts' data.* They show only one direction, and end when the gateway withdraws, so it could not see that it had recovered.
- *The share of probes that come back.* A dead host and a slow link both pass for loss, and gateways that probe different hosts cannot compare.
- *Numbered probes to one panel of hosts, lost only once a later one has come back.* Dead hosts and delay count for nothing.

With 128 probes in 1.6 s, a threshold of 8% finds a loss of 20% within 1.8 s in all of 200 seeded runs of a unit test. Requiring the other
gateway to lose under a fifth as much withdrew none in 250 runs where both lost 1 to 40%. Between 5 and 10% on all gateways, chance can still
withdraw one for a few seconds. It costs each gateway 70 more probes a second.

**The rack.** No rule of a gateway's own can be right. One that hears a third of the hosts, no relay and no other gateway is either in a zone
that is cut off, or in the only zone that is left. Failing `/healthz` would mend the first and black out the second, which promise 5 forbids. So
`/healthz` is as it was, and the gateway gives the border router a metric. The router sees all gateways, and needs no agreement among them.

The metric has few steps, because a router shares traffic only among equal routes. A metric from the measured loss or reach would have sent
everything to whichever gateway had been luckiest. For the same reason it is raised only while some gateway is silent: among gateways that
hear each other the comparison decides. Routes in a kernel table would save the daemon's side a script, but would stay while the agent is frozen.

## The store's leader

Raft replaces a leader that sends no heartbeat for 600 ms. So a disk that took 700 ms did less harm than one that took 300.

- *Hand over whenever commits are slow, and back off.* It needs nothing of etcd. But an overloaded store, or one whose disks are all slow, would
  change its leader at the worst time. Not built.
- *Have the supervisor time a sync of its own.* That measures another file, and misses an etcd that is throttled by itself. Not built.
- *Ask etcd how long its syncs take, and compare the members.* Chosen. Its metrics page is optional and long, so our `etcd/` answers one small call.

Members log the same entries, so their times in syncs compare without regard to the load. That does not hold for CPU: a leader that is
saturated by its clients answers late too, and so would the next. So a late answer counts only from a leader that uses under half of a core.
A follower could force an election, but loses it if another has one more entry. Asking the leader costs one more of its slow syncs, and cannot fail that way.

## A relay without an API server

A relay knew only that its stream to an API server was open. The servers now acknowledge its reports. The existing flag for a starved relay would
have moved its agents with no new message. But when all API servers are down, all relays would have said so, and agents race no starved relays.
So it is a flag of its own, which only ever chooses between relays that are otherwise well.

## Looked at, and left

- A relay that only some API servers reach keeps its hosts. `status` on the others names it.
- A gateway whose link loses only large frames, or that loses packets toward the border router, stays. The probes are small, and stay in the underlay.
- A relay on a lossy link is left only when it falls 240 ms behind its peers, or is silent for 1.3 s.
- A slow API server is its load balancer's to leave. Its `/healthz` does not show that it is slow.
