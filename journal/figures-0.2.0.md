# The figures up to release 0.2.0

The performance page as it stood at 70bddfae. [Earlier runs](earlier-figures.md) have their own entry.

*Corvale* is the cloud that Meshgate is sized for, and `workloads/corvale.toml` describes it: 4,000 hosts, 90,000 VMs,
6,000 networks and 250,000 new connections per second, while 3,000 VMs are evacuated and 1,000 boot.

| term | meaning; [the workload format](../workloads/FORMAT.md) has the exact ones |
|---|---|
| time to effect | From the API call to working packets, and for a rule or a route also until the last host has it (`effect_ms`). |
| apply time | From the write's acknowledgement until the last connected host has applied it. |
| first try | The share of connections that work without a repeated packet. |
| CPU per connection | The CPU time of all Meshgate's processes, divided by the completed connections. |
| PSS, RSS | An agent's memory. PSS divides the program's code among the agents on a machine. On a host of its own an agent is charged all of it, which is RSS. |

Times are in milliseconds. Every agent is a real process. Guests are emulated and use shared-memory rings, except under
[One host](#one-host). All machines were virtual and shared their hardware with others, which near saturation decides the p99.

## What the fixes cost

`corvale-failover` at 4,000 hosts and 20,000 connections a second, on a 32-vCPU EPYC. The rows of each block ran on one machine. All later sections are of release 0.1.0 or earlier.

| build | time to effect, p50 and p99 | slowest apply | µs per connection | hosts' cores | PSS, MiB, median and largest | result |
|---|---|---|---|---|---|---|
| with R23's fixes; five runs | 64 to 105, 397 to 821 | 572 to 1,699 | 1,270 to 1,358 | 15.6 to 17.4 | 4.4, 124 | four passed, one **failed:** 180 dropped |
| | | | | | | |
| with R51's too; five runs | 58 to 133, 440 to 651 | 574 to 802 | 1,252 to 1,383 | 16.0 to 17.8 | 4.4, 124 | all passed; first try 99.3 to 99.9% |
| | | | | | | |
| a608fe2 | 123, 7,761 | 1,113 | 1,333 | 17.5 | 3.6, 66 | **invalid:** 11,633 dropped |
| ce59862 | 203, 1,518 | 1,427 | 1,385 | 18.0 | 4.4, 122 | **failed:** 30 dropped, 3 broken |
| a608fe2 | 43, 368 | 582 | 1,309 | 16.8 | 3.5, 56 | passed |
| ce59862 | 122, 902 | 1,527 | 1,400 | 18.2 | 4.4, 110 | passed |
| a608fe2 | 38, 375 | 795 | 1,289 | 16.3 | 3.3, 49 | passed |
| ce59862 | 751, never | 2,042 | 1,408 | 17.7 | 4.4, 122 | **invalid:** 57,744 dropped |
| | | | | | | |
| a608fe2 | 108, 3,701 | 896 | 1,314 | 17.2 | 3.5, 64 | **invalid:** 2,455 dropped, 114 broken |
| 3c012ea | 122, 614 | 786 | 1,389 | 17.7 | 4.5, 120 | passed |
| a608fe2 | 17, 744 | 1,630 | 1,127 | 14.4 | 3.2, 65 | passed |
| 3c012ea | 79, 507 | 584 | 1,301 | 16.6 | 4.4, 120 | passed |
| a608fe2 | 26, 366 | 638 | 1,185 | 15.0 | 3.6, 49 | passed |
| 3c012ea | 67, 474 | 574 | 1,269 | 16.3 | 4.4, 120 | passed |
| | | | | | | |
| a608fe2 | 48, 428 | 724 | 1,318 | 16.8 | 3.5, 65 | passed |
| 4c521db | 121, 690 | 649 | 1,376 | 17.8 | 4.5, 120 | **failed:** first try 98.4% |
| a608fe2 | 23, 351 | 603 | 1,170 | 15.0 | 3.5, 49 | passed |
| 4c521db | 93, 845 | 579 | 1,363 | 17.7 | 4.5, 119 | **failed:** 2,917 dropped, 49 late, 1 log contradicted, first try 96.9% |
| a608fe2 | 23, 361 | 599 | 1,208 | 15.4 | 3.2, 65 | passed |
| 4c521db | 95, 511 | 517 | 1,347 | 17.3 | 4.5, 120 | passed |

The hosts have 18 or 19 cores, so [little is left](bugs/R23-host-cpu.md). **4c521db failed two of three runs on a quiet machine,** where a608fe2 passed all three.
Its runs lost under 0.02 cores to the hypervisor on average, whereas the four bad runs of the two blocks before lost 2 to 4. The cause is not traced.
By the medians it takes 13% more CPU per connection than a608fe2, and 3c012ea took 10% more. Those two ran on different machines, so the runs do not show whether it is worse than 3c012ea.
Nearly all earlier runs with the fixes failed, as did two of three at 15,000. 0.1.0 failed one of three there.

`corvale-faults` at 20,000 a second was invalid in every run of every build, because the generator ran late. It had no violation at a608fe2, and took 605 µs per connection.
The first two blocks' builds took 793 and 811, and had **2 and 17 broken connections.** An earlier one had 77.

## 4,000 hosts on many machines

72 machines of 8 vCPUs, at 250,000 connections per second. The command is in
[the workload format](../workloads/FORMAT.md), and [the reports](runs) are kept.

| commit | workload | time to effect: median, p99 | slowest apply | first try | µs per connection | bare round trip: p99, longest | result |
|---|---|---|---|---|---|---|---|
| 6954baa | `corvale` | 30, **115** | 307 | 99.945% | 299 | 33, 545 | passed |
| 6954baa | `corvale` | 39, 1,224 | 468 | 98.78% | 312 | 78, 5,392 | failed: 2 late changes, 30,072 connections lost |
| 6954baa | `corvale` | 41, 178 | 408 | 99.79% | 319 | 52, 1,359 | failed: 318 connections lost |
| 6954baa | `corvale-faults` | 39, 11,154 | 935 | 99.03% | 306 | 56, 7,727 | failed: 12 late changes, 95,711 connections lost |

The target is a p99 of 80 ms, or three times the bare round trip's, and 99.99% at the first try. **Both are missed.**
In each failed run one machine lost over half its cores to its hypervisor. Config keeps flowing then, but that machine's
connections are lost. The p99 of `corvale-faults` is its time without a store majority. No run leaked, looped or
mistranslated a packet.

The latest runs had only 36 such machines, and so 126,000 connections per second. Tunnels were encrypted. In each run one or two
machines lost 2.5 to 4 of their 8 cores to their hypervisors.

| commit | workload | time to effect: median, p99 | slowest apply | first try | µs per connection | bare round trip: p99, longest | result |
|---|---|---|---|---|---|---|---|
| 4c2bdc6 | `corvale` | 32, **152** | 326 | 99.90% | 360 | 42, 389 | passed |
| 4c2bdc6 | `corvale` | 47, **219** | 314 | 99.75% | 368 | 70, 726 | passed |
| 4c2bdc6 | `corvale` | 33, **157** | 310 | 99.95% | 353 | 44, 462 | passed |
| 4c2bdc6 | `corvale-faults` | 41, 9,372 | 667 | 99.78% | 352 | 61, 1,047 | passed |
| 4c2bdc6 | `corvale-failover` | 80, 928 | 935 | 97.79% | 439 | 143, 1,719 | **failed:** 17 late changes, 310 broken connections, 4,787 wrongly dropped, and one effect later than the logs say |

The calm runs' p99 is 3.1 to 3.6 times the bare round trip's, so **both targets are missed here too.** In the failover run the slowest
change took 2,338, 732 and 1,002 ms after the three deaths, and 562, 7,048 and 994 after the freezes.

## 4,000 hosts on one machine

```sh
sudo bin/meshgate bench workloads/corvale.toml --set traffic.connections_per_s=20000 --out /tmp/run
```

A 32-vCPU EPYC, one run each unless said. The benchmark gives the hosts [cores of their own](../workloads/FORMAT.md). That
[shortens the tail several times](scheduling.md), and the gain is the lab's and not the product's.
How much of the fall from [160 ms](earlier-figures.md) is the product's has not been measured; most of it is probably the lab's.

| commit | connections/s | time to effect, p99 | target | µs per connection | result |
|---|---|---|---|---|---|
| b3b641c | 20,000 | 53: boots 62, moves 29, rules 64, routes 74 | 40: **missed** | 701 | passed; first try 100%; set-up p99 24, against a target of 10 |
| b3b641c | 50,000 | 14,240 | 80: **missed** | 514 | invalid: the hypervisor withheld 5 cores, and at worst 12. First try 80%; slowest apply 2.5 s |

Shortened to 20 s, at a later commit:

| commit | connections/s | time to effect, p99 | target | µs per connection | result |
|---|---|---|---|---|---|
| e78d0d8 | 50,000, shortened, three runs | 136, 74, 71 | 80: met in two | 519, 413, 418 | passed |
| the same without [prefetching](prefetching.md), alternately | 50,000, shortened | 432, 103, 90 | | 534, 475, 439 | the first failed, with a first try of 97.6% |
| e78d0d8 | 100,000, shortened | 294 | | 263 | passed; first try 99.19% |
| e78d0d8 | 150,000, shortened | 7,798 | 250, and 140 µs: **missed** | 179 | failed: first try 90%, 57 late changes, 17,794 connections lost |

The tail is the largest tenants' edits, each of which [fills the hosts' cores](fan-out.md) for 30 ms or more.
At 50,000 per second those cores are 70 to 90% busy already: each packet wakes two processes with cold caches, and
[the journal](one-machine.md) has the profile. An agent's median memory, at e78d0d8, was 3.1 MiB as PSS and
8.7 MiB as RSS, so the target of 6 is met as PSS and **missed** as RSS.

### While the control plane fails

`corvale-failover.toml` at 20,000 connections per second, one run at b3b641c. It passed, and its slowest apply took 1,357 ms.

| the slowest change after | the store's leader | one relay | half of the relays and API servers | target |
|---|---|---|---|---|
| a death | 203 | 147 | 255 | 400 |
| a freeze | 545 | **1,307** | 479 | 800 |

Calls that went to a frozen API server are left out. The miss was one agent that no relay called. Its cause is [fixed](failover.md#at-4000-hosts-again), but the run has not been repeated.

## Storms on one machine

4,000 hosts, one run each. These are older than the rest.

| commit | workload | result | violations |
|---|---|---|---|
| d051604 | `move-storm`: 3,000 moves at once | all live in 1.02 s; slowest apply 0.95 s | 0 |
| d051604 | `relay-loss`: half the relays and API servers killed | slowest apply 2.2 s; first try 99.97% | 0 |
| 25ed0e8 | `fleet-restart`: every process killed at once | packets flow again 6 s after the kill, and writes after 12 s | 1 answer over 3 s late |
| 25ed0e8 | `write-storm` | 5,000 writes/s to one tenant, then 10,000 to the fleet, all saved; p99 577 ms; slowest apply 2.8 s | 1 probe late |

An idle fleet takes 0.86 cores.

## Boot storms

`bin/meshgate bench workloads/boot-storm.toml`, shortened to 8 s: 1,000 boots at once in a tenant of 40,000 VMs, three times. A 32-vCPU
EPYC, just before a512ff9. The targets are 200 ms and 50 ms, and **both are missed** ([why](boot-storm.md)).

| hosts | boots: median, p99 | writes: median, p99 | result |
|---|---|---|---|
| 400, with 45,000 VMs and 200 connections/s | 166, 270 | 105, 150 | passed |
| the same | 170, 257 | 96, 163 | invalid: the generator ran late |
| the same | 145, 236 | 86, 132 | passed |
| 4,000 | 746, 1,019 | 146, 201 | no violation, but failed: first try 82.5% |

## 40,000 subscribers

`cargo bench -p meshgate-cli --bench subscribers`, on the same machine and commit. Real relays and a store of three send a rule edit to real
followers over TLS, which have no datapath. The time runs from the commit's start, without an API server. With 900,000 VMs and 32 relays, the
slowest of 20 edits reached the last subscriber in **137 and 161 ms** in two runs. The target is 250: met.

![Subscribers](plots/subscribers.png)

A relay then holds 640 MiB, and all 32 took 53 s to load the store and serve everyone. [The other sizes](runs/subscribers.csv) had one run each.

## A flood of writes

`workloads/write-overload.toml` at scale 0.05, shortened to 12 s, with floods that aim at 150,000 writes a second. A 32-vCPU EPYC, with
the API servers of bd9c0ca. `benchmarks/slow-store` gives the store one core, so that the flood is up to 9 times what it takes. Before the
flood a bystander's time to effect is 6 to 8 ms at the median and 11 to 16 at p99. The target is twice that, and is **missed.**

| store | flooders | sent, saved a second | a refusal, median | least-served flooder | bystanders: median, p99 |
|---|---|---|---|---|---|
| unconfined | 1 | 149,000, 24,400 | 9 | | 7.4, 22 |
| | 200 | 126,000, 109,300 | 44 | 92% of the mean | 15, 35 |
| on one core | 1 | 150,000, 19,600 | 3 | | 14, 41 |
| | 200 | 150,000, 44,900 | 7 | 93% | 16, 59 |
| the same again | 1 | 150,000, 16,200 | 3 | | 17, 68 |
| | 200 | 150,000, 22,200 | 2 | 82% | 33, 87 |

No bystander or move was refused, no run had a violation, and the p99 of moves was 62 ms at most. [The journal](write-overload.md#on-32-cores) has the worse runs before.

## A greedy tenant

`benchmarks/greedy-tenant`, on four cores of a busy machine, at ce9455a; one run. A bystander edits a rule ten times a second. When all is quiet,
its edits reach its last host in 5.3 to 6.2 ms at the median, and 10 to 23 at worst. None was refused.

| members | what happens | bystander: median, worst |
|---|---|---|
| fill a store of 256 MiB with tags, from 13 projects | They get 503, and others write on. Once an admin has filled it too, moves and deletes still work, and it heals. | 11, 192 |
| ask for replies of megabytes under new `Idempotency-Key`s | 429; the store does not grow | 6.1, 18 |
| toggle a router of 4,096 routes | 429; a host gets 530 kB a second, and is current 16 ms after a restart | 9.2, 61 |
| leave 300 large lists unread | the server peaks at 578 MiB | 5.5, 34 |
| guess passwords | 11 tries a second, all in the audit log | 5.8, 23 |
| replace 3,000 VMs on a /27 while a gateway is dead | They take 13 addresses, and others keep their way out. Their own next VM has one 244 s after the gateway's return. | |

The target is twice the quiet time. The medians meet it, and the worst cases mostly do not. The pool
[cannot recover in seconds](shares.md#the-public-pool) without risking promise 2.

## Real Nova

`make openstack ARGS='-k opened_the_tap'`: eight boots each, on four cores of a busy machine. The target is 50 ms from the TAP's appearance.
It is **missed,** because QEMU opens the TAP later than that, and nothing can be sent or announced before.

| least, median, most | ce9455a | a512ff9 |
|---|---|---|
| from the TAP's appearance until QEMU opens it | 76, 90, 113 | 72, 82, 107 |
| from then until a ping to the outside is answered | 2.3, 4.9, 7.4 | 2.8, **101, 174** |
| from then until `network-vif-plugged` is at Nova's API | 1.4, 7.1, 13 | 1.2, 1.9, 14 |
| from there until nova-compute has it | 25, 33, 90 | 20, 32, 54 |

## Growth with the fleet

One machine, at 20,000 connections per second or fewer and without the boot storm. Time to effect is by the probes alone.
`benchmarks/campaign /tmp/runs && benchmarks/plot /tmp/runs` repeats it.

![Growth with the fleet](plots/growth.png)

| tenants | hosts | effect p99, ms | bytes per change per host | relays, cores | store, cores | agent (PSS), MiB | violations |
|---|---|---|---|---|---|---|---|
| even | 250 | 9 | 65 | 0.07 | 0.32 | 0.5 | 0 |
| even | 1,000 | 8 | 66 | 0.16 | 0.59 | 0.5 | 0 |
| even | 4,000 | 11 | 66 | 0.90 | 1.58 | 0.6 | 0 |
| giant | 250 | 13 | 21 | 0.28 | 1.11 | 6.4 | 0 |
| giant | 1,000 | 20 | 18 | 0.55 | 1.18 | 4.8 | 0 |
| giant | 4,000 | 26 | 17 | 1.87 | 1.16 | 4.1 | 0 |

One run each, at c073688 (the first at d051604). Bytes include heartbeats.

With even tenants the fleet, its tenants and its load grow together. With the giant they stay the
same, and only the hosts grow. The giant is on every host, so each change to it is sent to each: bytes
grow with hosts times changes, and memory with hosts times its VMs. Sends do not grow with changes,
because a host gets five merged batches a second, besides urgent ones. Every relay reads every change,
so that small part of their CPU grows with relays times changes; relays stop at 32. The store has 10 watches at 4,000 hosts: one
for each relay and API server, and the benchmark runs a relay for every 500 hosts.

## Small fleets under faults

At c073688, five seeds each on 8-vCPU machines: `corvale` and `corvale-faults` at scale 0.1; `restarts`,
`migrations`, `gateways`, `nat` and `reuse` at 0.05; `hostile` at 0.02. **All 40 runs had no violation.**

| | result | target |
|---|---|---|
| first try | 99.99% or more in 37 runs; 99.988%, 99.3% and 99.0% in three whose guests ran 16 to 147 ms late | 99.99% |
| gap when a gateway dies, p99 | 205 to 250 ms; 3 s in `migrations`, which has other faults at the same time | 500 ms |
| gap in a prepared move, p99, the VM's own pause included | 2 to 7 ms in 5 runs; 27 to 207 ms in 4; seconds when its hosts are under a fault | 20 ms |

## One tenant against another

`sudo benchmarks/one-host/run.py --parts neighbours --seconds 4`, with Linux guests, on 16 cores, while other benchmarks ran on the machine's other 16.
A bystander sends 8,000 datagrams, half of them through NAT, from a second after the flood begins. Its p99 is that of its worse path.
Time to effect is the median for 40 floating IPs. Each cell has the run before the gateway's kernel filter, and then the run with it.

| the flood | lost (target: 8) | p99 delay (target: 5 more than quiet) | time to effect (target: twice quiet) |
|---|---|---|---|
| none | 0; 0 | 0.7; 0.9 | 6.0; 6.1 |
| one VM's UDP through NAT | 0; 0 | 3.3; 3.1 | 6.2; 7.1 |
| SYNs from the outside | 0; 0 | 3.7; **10.3** | 7.2; 7.5 |
| UDP from the outside, from two cores | **2,699**; 0 | **24.9**; **16.7** | **24.9**; 9.3 |
| 60 KB frames into a route loop, in a tenant with 316,800 address pairs | 0; 0 | 3.0; 4.1 | 7.2; 7.6 |
| TCP with 88-byte segments | 0; 0 | 4.9; **6.0** | 7.7; 7.8 |
| four VMs' UDP to a fifth | 0; 0 | **6.2**; **7.3** | 9.1; 10.7 |

Loss and time to effect now meet their targets. **The delay misses its target** under four of the six floods.

## Overload

**Too few cores:** three times the capacity for 30 s, and then 70% of it, at e7a737f. Eight such runs shared a 32-core machine.

```sh
sudo REAL_TIME=1 benchmarks/few-cores 1 /tmp/run --scale 0.05 --set traffic.connections_per_s=5600
benchmarks/few-cores 1 /tmp/run --scale 0.05 --set traffic.connections_per_s=2800
```

| on one core | capacity; surge | completed a second: mean, worst | broken connections | slowest apply | first try from 5 s after |
|---|---|---|---|---|---|
| 200 hosts, in real time; 3 seeds | under 8,000; 24,000 | 10,600 to 12,100; 6,000 to 7,200 | 0 | 287 | 99.992% or more |
| the gateways too, ordinary scheduling; 2 seeds | under 4,000; 12,000 | 6,400 and 6,700; 4,700 and 5,100 | **223 and 47** | 287 | 99.95% |

The capacity is the rate at which 99.9% work at the first try; 8,000 gave 99.65%, and 4,000 gave 97.9%. No run had a wrong answer. In three of the five, one
second after the recovery was under 99.9%. **The benchmark fails all five.** Its probes are new connections, and are shed like any others during the surge.
So new ports miss their first try, and some changes are never seen to take effect, although every host had them within 0.3 s.

**Full links:** `sudo benchmarks/full-link /tmp/run FLAGS`, with 50 hosts on six links that buffer a minute. One run each; [the journal](overload.md#a-stall-is-no-overload) has the others.

| flags | completed, of the capacity | slowest apply | broken connections | first try outside the surge | result |
|---|---|---|---|---|---|
| `--load 1.5` | 106% | 259 | 0 | 100% | passed |
| `--load 2`, at cb7b8e8 | 111% | 664 | 0 | 100% | passed |
| `--load 3` | 95% | **15,904** | **556** | **76%** | **failed** |
| `--stall 0.5 --calm 0.5` | | 198 | 0 | 97.6%, and 97.5% without shedding | no first try was shed |

**Slow machines,** at e7a737f, with `bin/meshgate bench workloads/NAME.toml`. All of these passed.

| workload | first try | |
|---|---|---|
| `slow-hosts`, at full size; and twice with `--scale 0.13` | 100.000% | slowest apply 272 ms |
| `slow-gateway --scale 0.02 --set fleet.gateways=8 --set event.0.count=1`, at 4,000 connections a second | 100.000% | three withdrawals, which is what the slow gateway makes alone. [One takes 0.41 s](gateway-health.md#a-gateway-that-is-slow) |
| the same at 16,000, on four cores | 99.989% | three withdrawals |

A calm `corvale` at 20,000 connections a second, on one machine, had a first try of 99.96%, which **misses** 99.99%. Nothing was shed.
Nearly all misses were in three seconds, and 1,023 packets were dropped for having waited over 100 ms.

## Beside OVN

OVN 25.03 with three Raft members for each database, on the same 8-vCPU machine, one after the other,
without traffic. Every change is to a tenant that is on all hosts. OVN's time is until its slowest host
has installed the change, so compare it with our apply time. Times are in ms.

| | OVN, 100 hosts | Meshgate, 100 | OVN, 200 | Meshgate, 200 |
|---|---|---|---|---|
| route | 300 to 348 | 6.2, 8.7 | 724 to 840 | 8.5, 12 |
| rule | 229 to 282 | 6.2, 10 | 607 to 710 | 7.6, 12 |
| new port | 361 to 890 | 6.2, 28 | 3,493 to 6,760 | 6.4, 15 |
| move | 1,306 to 1,696 | 6.1, 8.1 | 10,009 to 11,774 | 6.2, 13 |
| apply time, all kinds | | 108, 200 | | 116, 200 |
| memory per host, MiB | 63 | 0.6 | 82 | 0.6 |

OVN's cells are the range of three edits. Ours are the median and p99 of time to effect by the probes alone, at c073688, from
`corvale.toml` at scale 0.025 and 0.05 with no traffic, two changes of each kind a second and
`churn.tenant_zipf=20`. On 12 faster cores OVN has given 210 and 490 ms for a route, and 529 ms and 3.3 s for a move.

## One host

Two Linux namespaces through a router and a firewall, alternately with OVN's userspace datapath, five
rounds on a busy machine (`sudo benchmarks/one-host/run.py`; [all rounds](one-host.md)).

| | Meshgate | against OVN | target |
|---|---|---|---|
| TCP | 1.6 to 4.5 Gbit/s | 3.6 to 7.2 times | 3: met |
| new connections | 7,400 to 13,600 a second | 1.2 to 2.0 times | 3: **missed** |
| CPU for each | 83 to 189 µs | 0.38 to 0.96 times | 0.33: **missed** |
| first packet, from 10 to 1,000 rules and 40,000 VMs | within 11% | | flat: met |
| restart with 154,000 flows and 40,000 VMs | 27 to 37 ms with a free core; up to 147 without | | 50 |
| packets a second, one host; one gateway | at least 173,000; 203,000 | | |

The time goes to the guests' own TCP, which runs inside the write to the TAP, and to sending UDP.
