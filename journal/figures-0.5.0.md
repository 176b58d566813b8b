# The figures of 0.5.0

Every run here had a virtual machine of 32 cores that ran nothing else. There were two such machines, both AMD EPYC: one for a2d41ff2, and one for 1755f7ae.
Those two commits precede the release's last fixes. Programs came from `make build`, unless it says otherwise. There was no warm-up, and no run was discarded.
Each machine first touched 80 or 60 GiB of its memory. Times are in ms, unless it says otherwise. No real NIC was used.

## Beside 0.4.0

A third such machine ran 40c742f5 and the release's 3c011450 alternately, with the seeds 50201 to 50206. `corvale-churn` had `--set fleet.hosts=1000 --set traffic.connections_per_s=2000 --threads 6 --set duration_s=24`.
All eleven runs passed. The twelfth was not started, because the builds had used its time. In the first, the machine's cores waited 28 s for their host, against 0.3 to 4 in the others.

| | 0.4.0 | 0.5.0 | target |
|---|---|---|---|
| `corvale` at 20,000 a second | 14.9, 104; 7.5, 62; 6.7, 58 | 8.6, **63**; 6.9, **46**; 6.7, **52** | a p99 of 30 |
| its CPU per connection, µs | 1,157; 958; 921 | **936; 846; 822** | 600 |
| `corvale-churn` | 124, 370; 106, 372; 91, 312 | 38, **236**; 35, **265** | a p99 of 100 |

- Each release had its own benchmark, and the newer reads a boot's status more often. That flatters its boots by an amount that was not measured.
- The churn's boots fell from a p99 of 325 to 384 ms to 105 and 142. **Its rules got slower,** from 238 and 260 to 304 and 373, and they are what stands in the way of the 100 ms. Meshgate and the generator use 25 of the 32 cores there.
- **The release takes longer to start and load:** 36 to 42 s against 25 to 29. Its benchmark starts the hosts only after the load.

## Beside the first version

`bin/meshgate bench workloads/corvale.toml --set traffic.connections_per_s=20000 --set seed=SEED`, with 4,000 hosts. The two commits ran alternately, in the table's order, and each with its own benchmark.

| commit | seed | time to effect: p50, p99, longest | first try, % | µs a connection | cores of hosts, gateways, the control plane | apply: p50, p99 | start and load, s | result |
|---|---|---|---|---|---|---|---|---|
| a608fe2a, the first version | 50101 | 14.5, 159, 257 | 99.990 | 935 | 12.1, 2.0, 3.7 | 180, 266 | 18 | passed |
| a2d41ff2 | 50101 | 9.3, 95, 200 | 99.9999 | 982 | 12.2, 2.3, 4.2 | 160, 402 | 42 | passed |
| a608fe2a | 50102 | 7.5, 78, 107 | 100 | 835 | 10.7, 1.9, 3.3 | 174, 228 | 17 | passed |
| a2d41ff2 | 50102 | 8.6, 78, 183 | 100 | 967 | 12.0, 2.3, 4.1 | 151, 400 | 38 | passed |
| a608fe2a | 50103 | 5.6, 50, 108 | 100 | 713 | 9.0, 1.7, 2.8 | 166, 219 | 16 | passed |
| a2d41ff2 | 50103 | 7.4, 52, 138 | 100 | 920 | 11.3, 2.3, 3.9 | 144, 399 | 34 | passed |

**At this load the release is no faster than the first version, and it needs 5%, 16% and 29% more CPU for a connection.** It also takes twice as long to start and load.
The release won only the first pair, in which the hypervisor took 0.9 cores from the first version. It took at most 0.02 in the other runs.
Both commits got faster from run to run, so compare only within a pair.

The targets of a p99 of 30 ms and of 600 µs are **missed.** The hosts alone take 590 to 640 µs, and [hosts that only pass packets on](figures-0.3.0.md#beside-020) took 262.
The tail is the largest tenant's, whose changes go to most hosts: its p99 was 135, 116 and 63, and the small tenants' 32, 35 and 26. These runs were not profiled.

## More load, and faults

One run each, with 4,000 hosts for the first two rows, and 1,000 for the others.

| workload, connections a second | commit | seed | p50, p99 | first try, % | µs a connection | hosts' cores | result |
|---|---|---|---|---|---|---|---|
| `corvale`, 50,000 | a2d41ff2 | 50105 | 76, 337 | 99.970 | 553 | 19.0 | passed |
| `corvale-failover`, 20,000 | a2d41ff2 | 50106 | 85, 776 | 99.845 | 1,410 | 17.7 | passed |
| `corvale-churn` with its burst, 2,000 | 40c742f5, which is 0.4.0 | 50107 | 1,682, never | 77.1 | 8,544 | 14.5 | **failed:** 213,762 applied late, 80,395 broken, 4,769 dropped |
| the same | 1755f7ae | 50107 | 157, 7,707 | 94.6 | 8,030 | 13.7 | **failed:** 228 applied late, 4 broken, 849 dropped |

- The first two **miss** their targets of 50 and 150 ms. Their hosts' cores are nearly full, and a connection's set-up alone has a median of 62 and 54 ms, against 3 in the table above.
  0.3.0 had 116 to 221 and 321 to 506 on other such machines. It did not run beside these.
- After the deaths of the store's leader, of a relay and of half the control plane, the slowest changes took 276, 426 and 500 ms. The target is 300, so two **miss** it.
  After their freezes they took 527, 470 and 1,315, against a target of 600. The last is 424 without the 54 calls that met a frozen API server.
- The churn had `--set fleet.hosts=1000 --threads 6`. **One machine does not carry its burst of 20,000 ports.** In the two runs Meshgate and the generator used 28 of the 32 cores on average.
  At 1755f7ae a write's p99 was only 237 ms, and the other seconds were not traced. The hypervisor made 0.4.0 wait 61 s of CPU, and 1755f7ae 5.

## Beside OVN

OVN 25.03.0 and Open vSwitch 3.5.0 came from Debian 13's packages. Each database had three Raft members, and each host a network namespace with 22 ports and the userspace datapath.
Both systems ran on the same machine, one after the other. Each change is to a tenant that is on nearly all hosts.

| | OVN, 100 hosts | Meshgate, 100 | OVN, 200 | Meshgate, 200 |
|---|---|---|---|---|
| route | 150; 161; 187 | 6.7, 12 | 366; 393; 404 | 8.5, 16 |
| rule | 107; 115; 119 | 7.8, 9 | 299; 281; 248 | 9.1, 16 |
| new port | 419; 215; 247 | 8.4, 12 | 1,030; 847; 1,407 | 8.7, 12 |
| move | 501; 378; 597 | 4.0, 5 | 2,439; 826; 2,544 | 4.2, 7 |
| memory per host, MiB of PSS | 66 | 1.1 | 80 | 1.2 |

OVN's cells are three edits, from the write to its northbound database until the slowest host has installed its flows, so without Neutron. It had no traffic.
Meshgate's are the median and the longest time to effect at a2d41ff2, with emulated VMs. Both of its runs passed. They had 100 connections a second, because a run that judges none is invalid.

```sh
bin/meshgate bench workloads/corvale.toml --scale 0.025 --set seed=50104 \
  --set traffic.connections_per_s=100 --set traffic.standing_connections=0 \
  --set churn.tenant_zipf=20 --set churn.vm_boots_per_s=2 --set churn.route_edits_per_s=2
```

The scale was 0.05 for 200 hosts. A port's or a move's time to effect ends when its packets work, and does not wait for every host, as OVN's does.
Until the last host had applied any kind of change, Meshgate took 57 and 78 ms at the median, and 601 and 510 at the p99.

## Small packets

`benchmarks/one-host/packets.py --rounds 3`, at 1755f7ae, on 4 cores, or on 16 for the second table. The systems took turns. Each cell is a median and its range.
Open vSwitch 3.1 had DPDK, guests on vhost-user and an underlay of shared memory, and no cipher. Meshgate had TAP devices and the kernel's UDP. The kernel does both hosts' work on the client's core.

| one forwarding core on each host | `kernel` | `ovs` | 0.4.0 (40c742f5) | 1755f7ae |
|---|---|---|---|---|
| `one`: one flow, thousands of packets a second | 93 (92 to 94) | 1,723 (1,523 to 1,984) | 232 (221 to 250) | 340 (243 to 414) |
| `many`: 120,000 flows | 74 (73 to 77) | 650 (627 to 724) | 126 (110 to 130) | 307 (252 to 382) |
| `cps`: thousands of connections a second | 17 (15 to 17) | 100 (92 to 105) | 22 (14 to 22) | 27 (23 to 32) |
| `rr`: a round trip's median, µs | 27 (23 to 27) | 8.4 (6.9 to 8.4) | 49 (48 to 94) | 56 (42 to 59) |
| its p99 | 48 (41 to 56) | 18 (15 to 23) | 264 (222 to 536) | 388 (233 to 399) |
| `rrbusy`, with `vms=2`: its median beside a flood, µs | | 1,685 (130 to 1,844) | 3,990 (3,890 to 4,002) | 2,612 (1,551 to 7,136) |
| its p99 | | 1,685 (840 to 2,277) | 9,676 (9,346 to 11,870) | 6,125 (3,519 to 26,150) |
| round trips lost | | 35 (17 to 35) | 0 | 0 |
| thousands of the flood's packets delivered a second | | 567 (536 to 656) | 121 (105 to 122) | **47** (14 to 90) |

| `many`, in thousands a second | one worker | `w=4` | cores that those four used |
|---|---|---|---|
| between hosts | 307, from above | 628 (564 to 707) | 3.3 and 4.0 |
| `gateway` | 238 (236 to 245) | 231 (222 to 264), and 1 to 47 lost | 4.0 on the host, and 3.4 on the gateway |
| `ovs` | 650, from above | 483 (477 to 505), and about 1,000 lost | 4.0 and 4.0 |

With no I/O at all (`cargo bench -p meshgate-datapath --bench host -- workers`, one run on 4 cores), one worker sent 1.50 million packets a second, and 1.41 under 50 changes a second.
Two sent 1.41, and four 1.00. Without the cache of verdicts those were 0.79, 0.63, 0.70 and 0.74. One worker received 1.11, and 1.00 without the cache.

| ratio of the medians | 0.4.0 | 1755f7ae | target | what stands in the way |
|---|---|---|---|---|
| packets to Open vSwitch's, by TAP | 0.19 | 0.47 | 0.8: **missed** | Both workers' cores are full, at 3.1 µs a packet, of which the datapath needs 0.7 to 0.9. The target allows 1.9, and [a TAP's write](mapped-rings.md#what-stands-in-the-way) alone takes about that. |
| connections, by TAP | 0.22 | 0.27 | 0.5: **missed** | A connection's seven frames take 32 µs of each worker, or 4.6 each. The target allows 2.9. |
| both by vhost-user | | | 2.5 and 0.7: **missed** | It was not built. |
| four workers to one | | 2.0 | 3.5: **missed** | The lock: with no I/O, four do 1.0 million, and the target needs 1.07. The receiver's four cores are full at 0.63. |
| the same through a gateway | | 0.97 | 3.5: **missed** | Four times the CPU gives no more packets. That was not traced. The host, whose guests are behind veths here, is as full as the gateway. |
| a round trip to the kernel's | 1.8 | 2.1 | 1.3: **missed** | Not traced. The two releases' ranges overlap. Below, the system calls alone take 0.9 of the kernel's time. |
| p99 beside a flood, to Open vSwitch's | 5.7 | 3.6 | 0.25: **missed** | Not traced. Nothing was lost, so the quiet VM's packets wait in some queue. |
| under 50 changes a second | | 0.94 | 0.9: met in one run, with no I/O | |

Beside the flood, Open vSwitch spent most of each test waiting for lost round trips, so its percentiles rest on few samples.

**One figure got worse:** a flooding VM gets 47,000 packets a second through, where 0.4.0 delivered 121,000, and where it gets 307,000 if it keeps to a window. The cause is not known.

## Streams

`benchmarks/one-host/ratio.py --seconds 1 kernel wire meshgate`, at 1755f7ae. Each ratio is the median of three rounds' ratios to the kernel, and the ceiling is the system `wire`.
No connection failed, and the hypervisor took at most 0.2 cores. Misses are bold.

| | 5 cores: kernel; Meshgate | ratio | ceiling | target | 16 cores: kernel; Meshgate | ratio | ceiling | target |
|---|---|---|---|---|---|---|---|---|
| one stream, Gbit/s | 9.3; 8.8 | 0.95 | 1.12 | 0.5 | 9.9; 7.7 | 0.75 | 0.88 | 0.5 |
| streams from four VMs | 38.0; 12.8 | 0.34 | 0.56 | 0.25 | 35.7; 22.3 | 0.62 | 0.81 | 0.5 |
| thousands of connections a second | 22.9; 12.8 | **0.60** | 0.85 | 0.65 | 57.4; 24.2 | **0.42** | 0.56 | 0.8 |
| a round trip, µs | 132; 263 | **2.05** | 0.85 | 1.5 | 127; 231 | **1.90** | 0.94 | 1.5 |
| a gateway's streams, outwards | 38.8; 11.7 | 0.32 | 0.54 | 0.2 | 33.6; 23.5 | 0.70 | 0.87 | 0.5 |
| the same, inwards | 39.8; 11.1 | 0.29 | 0.53 | | 32.8; 19.1 | 0.58 | 0.92 | |
| a gateway's connections | 21.3; 11.7 | **0.57** | 0.77 | 0.6 | 46.5; 22.9 | **0.49** | 0.57 | 0.8 |

The same six targets are missed as before. The two for connections on 16 cores lie above their ceilings, and no ceiling explains the other four.
At d9f99727, on a busy machine, 16 cores gave ratios of 1.23, 0.77 and 0.59 for the first three rows, with ceilings of 1.42, 1.07 and 0.62. That commit did not run here, so the fall may be the machine's or ours.

## Web load balancers

`benchmarks/balancers/web.py` with `start`, `rate`, `edits` and `zone`, once each at 1755f7ae, on all 32 cores.

| | measured | target |
|---|---|---|
| from the POST to the first TLS answer, 100 one at a time | p50 73, p99 128 | a p99 of 1 s: met |
| the same, 100 at once | p50 1,959, p99 3,818 | **missed** |
| requests a second to the bridge's, in three pairs: HTTP | 1.02; 1.44; 1.11, at 32,900 to 41,700 | 0.7: met |
| HTTPS | 1.33; 1.25; 1.27, at 29,900 to 34,700 | met |
| HTTPS, with a connection for each | 1.08; 1.00; 1.05, at 312 to 331 | met |
| an edit until `ACTIVE`, 50 each of three kinds | p50 44 to 45, and 75 at most. None of 532,980 requests failed | 250 ms: met |
| three lost zones, with 800 requests each | 1, 0 and 1 open ones failed, and no later one. 34, 32 and 29 took 1 to 2.1 s | only open ones fail: met |
| an idle proxy | 8.2 MiB | |

A ratio above 1 does not mean less work. Here the agents have idle cores to run on, whereas the bridge forwards on the core of the one proxy. [With every core shared](web-proxies.md#the-two-missed-targets) the ratio was about half.

**Wrong guess: that a hundred at once only lacked cores.** The 300 proxies need 7.5 s of CPU, which is a quarter of a second of this machine. What they wait for was not traced. It may be the benchmark's own client, whose hundred threads share one Python process.

## A million ports

`benchmarks/growth/run.py up grow`, then `starts` and `join` three times each and `lists` once, at 1755f7ae with the programs of `make programs`. The store's three members shared the machine.
Growing to 1,000,570 ports, 30,000 tenants and 40,000 hosts took 251 s beside compilers. They had ended before anything else was timed.

| | seconds | its CPU, s | the store's CPU, s | peak MiB | target |
|---|---|---|---|---|---|
| a relay starts | 7.1; 5.9; 5.7 | 9.7; 10.1; 9.9 | 22; 13; 18 | 2,962 to 3,081 | 3: **missed** |
| an API server starts | 10.0; 11.0; 10.7 | 26; 28; 27 | 19; 20; 19 | 6,014 to 6,236 | 8: **missed** |
| 500 hosts start empty on one relay | 4.9; 5.3; 6.4 | 4.9; 5.3; 6.4 | | 2,971 to 3,042 | 1.5: **missed** |

- **Wrong guess: that the starts only [lacked cores](starts.md).** Each kept only four or five of the 32 busy, the store's included. What they wait for was not traced.
- For the 500 hosts, the relay's CPU time equals the time taken. So [its one thread](packs.md), which sends 4.64 MB to each, is what stands in the way. It was faster on four shared cores of another machine, at 3.4 to 4.2 s.
- Of 23 queries, each by an admin and by a member, 44 medians of 46 were within the target of 10 ms, at 1.3 to 7.0. Two of the admin's **miss** it: a search for part of an address took 29 ms, and all ports of one project, with no page limit, 17.
  The slowest single call took 37 ms. Beside a scan of all ports, a page took 4.1 ms against 4.0 alone, and a write 4.0 against 3.9.
