# Bundling the packets between machines

## The problem

No run of `corvale` at 250,000 connections a second has passed on [virtual machines whose network is a tunnel in user space](where-the-time-goes.md).
That tunnel's cost is for each packet, and its MTU is 60,000. A machine that loses half its cores cannot take the 20,000 to 30,000 datagrams a second that its 45 emulated hosts get.
Real hosts have a NIC each, and would get about 500 a second.

**The question for many machines:** does the full load hold once the machines' links carry a third as many packets, with the same work for Meshgate?

## Where the packets come from

From the agents' counters in [one run at the full load](runs/0.5.0/after-2.md). A capture between five loopback machines named the kinds that have no counter.

| between machines | for each connection | thousands a second |
|---|---|---|
| tenants' packets from hosts, 0.87 of them to a gateway | 4.78 | 1,195 |
| tenants' packets from gateways | 0.93 | 232 |
| the same packets between the gateways and the emulated outside | 1.80 | 451 |
| the gateways' probes of hosts, and their echoes (what the counters leave over) | 0.44 | 110 |
| the hosts' probes of gateways, and their replies | 0.16 | 39 |
| handshakes and state messages | 0.03 | 7 |
| the relays' streams, with their ACKs (estimated: five batches a second for a host, at 3.4 packets) | 0.27 | 68 |
| the outside's announcements, and the bare round trips (from their timers) | 0.25 | 63 |
| **all** | **8.7** | **2,165** |

Two thirds are tenants' packets that any design must send. Everything that Meshgate sends of its own accord is a tenth.

## The options

| option | packets saved | why, or why not |
|---|---|---|
| [Several packets in one of the agent's datagrams](shared-datagrams.md) | 1% at most, measured | Built, for other reasons. A host seldom has two packets for one peer at once. |
| No probe of a host whose own packets show that it hears the gateway | 0.3% | A gateway probes each host that it sends to once a second. But a host answers through one gateway of 16, so only that one would be spared. |
| The outside, emulated beside each gateway | 21% | Not enough alone. A flow that changes gateway would also reach a thread that does not know it. |
| Bundles between each pair of machines | two thirds, by the arithmetic below | **Chosen.** |

With `N` machines a pair carries 2,100,000 / `N`² packets a second, and a machine gets at most (`N` - 1) / gap bundles. So fewer machines are better, until their cores are full: the load needs about 200.

| by arithmetic, for each machine | packets a second in | mean wait, each way |
|---|---|---|
| 102 machines, no bundles | 21,000 | 0 |
| 102 machines, a gap of 8 ms | 11,000 | 3.6 ms |
| 76 machines, a gap of 4 ms | 16,000 | 1.7 ms |
| **76 machines, a gap of 8 ms** | 9,000 | 3.9 ms |
| 81 machines in a grid, two hops, a gap of 2 ms | 8,000 | 1.8 ms, and a second trip of 1 to 3 |

The grid is no better, sends every byte twice, and lets a slow machine delay packets that do not need it. It was not built.

Agents could have handed their datagrams to the switch through rings. That would have spared them their system calls, and left the streams and the bare round trips another way.
So each machine's share runs in a network namespace whose one device is a TUN, and no program inside has changed. It costs root, and about 12 µs of the benchmark's own CPU for a packet, by `perf`.

**A fixed gap would only move the cliff.** So the gap is at least half of the pair's last round trip, up to 50 ms. A machine that falls behind then gets fewer and larger bundles, as a NIC's interrupts thin out under load.
My first model of that let the link be slow from its first packet, and the queue reached 2 s before any round trip had been measured. A link that slows down later stays under 0.5 s.

## On one machine

Five namespaces on a bridge, 80 hosts, 1,500 connections a second, one run each. For 10 s, one machine's link took 1,000 packets a second of any size, and was offered 3,400.

| | verdict | first try | time to effect: p50; max, ms | longest bare round trip, ms |
|---|---|---|---|---|
| no switch | invalid: 1,052 connections broke | 60.8% | 3,463; never | 7,773 |
| `--switch 1000` | passed | 99.92% | 37; 88 | 33 |
| no slow link, no switch (on loopback) | passed | 100% | 9.1; 53 | 7.9 |
| no slow link, `--switch 1000` (on loopback) | passed | 100% | 26; 116 | 17 |

The last two rows are its price where links are fast and the four cores are nearly full: the switches took 0.6 cores, and the median change nearly three times as long.
With nine machines at 4,000 a second those cores were full, and the run failed on its first tries.

## What a run with the switch shows

- Every agent sends, receives, decrypts and judges each datagram itself, by the same system calls. No verdict or limit of the benchmark differs.
- The wait in a bundle counts in every time. The bare round trips wait too, so the limit rises with it: read a ratio beside the absolute times.
- A lost bundle loses all its packets, and nothing sends it again.

It does **not** show:

- What Meshgate does on a link that is full of packets. `benchmarks/full-link` has that.
- A relay's cost on a real link, since its packets for one machine's hosts may share a bundle. Those wait for no gap.
- An agent's CPU on a NIC. Packets come in bursts, so a busy agent takes more at each wake-up, and the switch pays for waking it.

## On many machines

`corvale` at 250,000 connections a second, with a47efcfa and its plain `release` agent in the first two runs, and a later build in the third. Fourteen machines of 4 cores had the control plane, and the others had 8.
Their network is a tunnel in user space, and their processors differ by a factor of 2. Each row is one run, and times are p50 and p99 in ms. The first row is the best earlier run at that load, on other machines.

| run | gap | machines with hosts | packets; bundles a second, in thousands | longest bare round trip | time to effect | the limit | first try | broken; failed | verdict |
|---|---|---|---|---|---|---|---|---|---|
| [after 2](runs/0.5.0/after-2.md) | no switch | 86 | about 2,165 | 15 s | 78; 23,952 | 27; 1,919 | 94.4% | 4,515; 287,788 | failed |
| [switch 1](runs/0.5.0/switch-1.md) | 8 ms | 62 | 2,129; 654 | 1.7 s | 67; 2,296 | 29; 443 | 96.4% | 512; 27,221 | invalid |
| [switch 2](runs/0.5.0/switch-2.md) | 16 ms | 54 | 2,118; 353 | 1.0 s | 101; 1,187 | 38; 212 | 97.9% | 156; 6,429 | failed |
| [switch 3](runs/0.5.0/switch-3.md) | 12 ms | 125 | 2,105; 965 | 0.8 s | 51; 304 | 22; 135 | 99.66% | **0; 0** | failed, on one tenant's first tries |

[Two more runs](where-the-time-goes.md#the-full-load) like the third had no violation either, and one of them passed. The rest of this section is about the three above.

**The links no longer jam, and no run passed.** No bundle was lost. In the first two runs, the tunnel's share of the hosts' machines fell from 17% of their cores' time to 11% and 7%, and the benchmark's rose from 5% to 14%, on fewer machines.

**What stands in the way now is the cores of the one worst machine.** In those two runs a machine's share took about 4 cores. In each, one was left with 2.2 or 2.5 by its hypervisor, and it had 82% of the broken connections and over 99% of the located failures.
Its guests, its switch and its tunnel go first, so its agents were starved and shed, as they should. In the first run, 76 connections broke and 25 failed while bare packets passed. Those were not traced. Their ten examples all go by way of a gateway, and two gateways' machines had lost about 3 cores.

**A wrong guess: that stolen time would fall with the packets.** It was 11.5% before, and 11.4% and 12.0% with a third and a sixth of them. Machines with equal shares lost from 0.05 to 5 cores, and the first nine seconds of the first run were clean.
So it is probably the hypervisor's other guests, and no trial before a run can find the machine. I had also advised few machines, for the bundles' sake. That left each too little slack.

**With twice the machines, no violation occurred.** A share then took about 2 cores, and a change took 2.3 and 2.2 times its limit. The run still failed: one tenant's first try was 89.2%, and must be 95%.
That is also the first try on the worst machine, which lost 6.3 of its 8 cores in its worst second. No run without the switch was made at that size, so the switch's part in this is not known. The machines and the build differed too.
