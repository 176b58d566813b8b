# When a gateway should get no traffic

A gateway counted as healthy for as long as it answered. With its default route deleted it went on
answering, and the hosts that used it lost all outside traffic for as long as anyone watched, while
`/healthz` said 200. One that was cut off from the relays stopped answering probes, but `/healthz` did
not show that, and hosts took each packet that it passed in as a sign of life.

Measured with Linux guests, TUN gateways and a border router (`crates/cli/tests/linux/health.rs`), in
five runs at load averages of 60 to 170 on 32 cores. The second column ends when every guest's flow has
carried ten more packets each way, which itself takes 100 ms.

| fault | `/healthz` says why after | all flows are back after |
|---|---|---|
| default route deleted | 56 to 111 ms | 173 to 387 ms |
| TUN device down | 39 to 232 ms | 271 to 455 ms |
| no carrier | 14 to 131 ms | 250 to 356 ms |
| forwarding off | 39 to 145 ms | 159 to 349 ms |
| next hop dead | up to 509 ms | up to 628 ms |
| cut from the relays | 438 to 543 ms | unused after 612 ms to 1.0 s |
| heard, and not reached | it is healthy | 203 to 677 ms |

## Seeing that the uplink is gone

- **Ping something outside.** It tests the whole way. But it needs an address that an operator must
  supply, and when that one machine is down, all gateways leave together.
- **Watch for traffic that gets no replies.** Replies come back through any gateway, so silence means nothing.
- **Ask the kernel what it would do with a tenant's packet.** Chosen. A route lookup with the TUN device
  as the incoming interface covers policy routing, `ip_forward` and `rp_filter`, needs no setting, and
  sends nothing. It cannot see past the next hop.

My first plan was "no default route means no uplink". Our own test network has no default route, and
neither has a cloud whose outside is a few private ranges. So losing a default route is a certain fault,
and never having had one counts only against a gateway that has. Such a machine is judged by the
destinations that tenants use. Only one that had a route gets on that list, or a tenant could take
gateways out of service by sending to nowhere.

The kernel takes most of a minute to give up on a dead neighbour, so the check makes it send an ARP
request eight times a second. A router that limits ARP would look dead to all gateways at once.
Therefore a silent next hop, too, counts only against a gateway whose next hop answers.

Netlink calls wait for a lock that the kernel holds while it changes devices, so they have a thread of their own.

## Staler than its peers

Comparing store revisions looked obvious, and is wrong twice. A gateway that is only busy is also behind,
and if it left, the next would be busier. And when all relays die under steady writes, the gateways stop at
slightly different revisions, so all but one would leave. What is compared is time: how long a relay has
been silent, and how long ago the config was last known to be current. Both grow alike on all gateways in a
common outage. Relays now speak to gateways every 200 ms instead of 600, because noticing took 1.3 s.
Gateways probe each other only while they have a reason to.

## What a host may believe

A packet from a gateway does not show that the gateway can be reached, or is of any use.

- **Probe the gateway in use all the time.** At 2.5 a second from 4,000 hosts, that is 20,000 more datagrams a second.
- **Have gateways acknowledge hosts in their data.** It costs no datagram, but a reply usually comes by another gateway.
- **Count the first answer on a new connection as proof, and probe only without it.** Chosen.

On `workloads/gateways.toml --scale 0.01` with four gateways, hosts sent 1,735 probes instead of 1,002,
among 505,000 datagrams, in one run each.

Hosts used to drift to whichever gateway they heard, which spread the load by accident. Without that, a
rolling restart would have left all of them on one gateway, so each now returns to its first choice.

Two mistakes were caught by existing tests. A packet from the gateway renewed the host's trust without
releasing the packets that were waiting for a probe, so later ones overtook them. And a host whose own
gateway had died waited 60 ms longer than before, because it probed only that one. It now also probes
the one that it has just heard.

## A gateway that hears nobody

A later review cut one gateway from the underlay and left its uplink up. It stayed healthy, and half of all outside flows
died, because it withdrew only on a better gateway's reply. The opposite mistake was there too: when all gateways lost their
default route, all withdrew, even from peering partners that they still reached. There is now one rule. A gateway withdraws
if it can carry nothing, or if another that it hears is better off.

The difficulty is that a gateway which is cut off sees the same as the last survivor: no relay, and no other gateway.

- **Withdraw whenever no relay and no gateway answers.** The last survivor would leave too, against promise 5.
- **Ask hosts whether they have a relay and another gateway.** Two gateways that are cut from each other would each hear
  yes, and both leave.
- **Have a host pass the probe on.** Chosen. The gateways then compare themselves by the usual rule, and a probe that a
  gateway addresses to itself shows whether it reaches hosts at all. A host needs no state for it.

Gateways now probe all the time. With 16 of them, each sends 30 requests a second to the others, 150 while it is in trouble,
and 10 to one host. Silence is
counted in rounds and not in time, so that a gateway which was paused does not blame the network. A host's data counts as an
echo, so that a flood which crowds out the probes withdraws nobody.

## A gateway that is slow

- **Hosts time their probes.** Probes have a socket of their own, so a gateway with a long queue still answers at once. And the
  border router would go on using it.
- **Withdraw when overloaded.** Its load then overloads the next one, and a flood walks through the whole fleet. It also
  misses a gateway that keeps up, but adds 20 ms to everything.
- **Withdraw when packets wait here, and not on half of all gateways that carry a similar load.** Chosen. The same count
  keeps more than half from leaving, so hosts need no limit of their own.

Only the last was built. A withdrawn gateway has no traffic by which to see that it has recovered, so it tries again after
5, 10, 20 s and so on. Hosts used to try the next gateway by id, which would have doubled that one's load. Each now has its own order.

`meshgate bench workloads/slow-gateway.toml --scale 0.01 --set fleet.gateways=8 --set event.0.count=1 --set
traffic.connections_per_s=4000`, one run each, on four cores of a busy machine:

| | at `2f11008` | now |
|---|---|---|
| connection set-up, p99 of the whole run | 21.5 ms | 8.2 ms |
| the same for each second of the fault | 20 to 34 ms | 6 to 9 ms, but 21 and 19 ms when it tried again |
| the slow gateway withdraws after | never | 0.41 s, timed at its two retries |
| other gateways that withdrew | 0 | 0 |

At this load the slow gateway still kept up, so no connection failed in either run. It was not measured at full scale.

That run also caught a mistake that no test had. Protecting every private range had cut off the benchmark's emulated
outside, which is in 100.64.0.0/10.

## A firewall that forwards nothing

After an install of Docker, a gateway's machine drops every forwarded packet. Its routes and its next hop are sound, so it said that it was well, and 0 of 20 calls worked.
Only a packet that takes the real way shows that. The question was how to see it pass. Only the last option was built.

| option | why not |
|---|---|
| The kernel's count of forwarded packets | It is for the whole machine, and whether it counts before or after the firewall has changed between kernels. |
| A probe from the TUN device back into it | A correct firewall, which forwards only between that device and the uplink, would fail it. |
| A probe that dies at the next hop, seen by a packet socket | The gateway would need `CAP_NET_RAW`. Each probe would earn an ICMP error for a tenant's address, several times a second and for ever. |
| Watching the tenants' own packets leave | A withdrawn gateway has none, and a tenant could withdraw gateways by calling what the firewall forbids. |
| **A probe that the agent's own nftables rule counts and drops, after all other rules** | Chosen. Nothing leaves the machine, and the rule ends with the process. |

Every packet that leaves the machine now passes one more rule, which compares eight bytes. That cost was not measured.
The way *in* is not tested: nothing but a router can put a packet on the uplink's receiving side, and it sends none to a withdrawn gateway.
