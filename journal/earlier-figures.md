# Earlier figures

[docs/performance.md](../docs/performance.md) has one table for each setting, with its latest runs. This entry keeps
the runs that those replaced, the failed ones too.

**Unless a section says otherwise, time to effect here is the report's `probed_effect_ms`:** what the
benchmark's probers see. They counted as busy hosts, which then heard first. Moves were then timed from the
`activate` call. `effect_ms` is [stricter](time-to-effect.md), so the two cannot be compared. Runs that name no scheduling
had `--scheduling shared`, as root. The same build cost 364 to 418 µs a connection from one run to the next.

## 4,000 hosts on one machine

By today's measure, at 7449871 on a 32-vCPU EPYC, the p99 was 115 and 194 ms at 20,000 connections per second,
and the runs at 50,000 failed. [The baseline](baseline.md#the-stricter-measure) has all twelve runs.
The rest of this section is older.

```sh
bin/meshgate bench workloads/corvale.toml --set traffic.connections_per_s=50000 --out /tmp/run
benchmarks/campaign /tmp/runs && benchmarks/plot /tmp/runs    # all of this entry's one-machine runs
```

90,000 VMs, 6,000 networks and 50,000 connections a second, while 3,000 VMs are evacuated and 1,000
boot. A 32-vCPU Xeon, commit c073688, three runs in a row:

| | run 1 | run 2 | run 3 | target |
|---|---|---|---|---|
| time to effect, median, ms | 12.2 | 8.6 | 7.6 |  |
| time to effect, p99, ms | 1,352 | 132 | 132 | 100: **missed** |
| - boot | 1,619 | 150 | 167 | 100 |
| - move | 1,291 | 130 | 85 | 100 |
| - rule | 567 | 99 | 114 | 100 |
| - route | 1,002 | 140 | 185 | 100 |
| - floating IP | 409 | 15 | 8 | 100 |
| apply time, p99 and slowest, ms | 976, 1,163 | 230, 368 | 232, 344 | 250, 1,000: met in two |
| first try | 95.807% | 99.998% | 99.995% | 99.99%: met in two |
| - small tenants | 95.855% | 99.999% | 99.999% | 99.99%: met in two |
| set-up, p99, ms | 770 | 35 | 25 | 10: **missed** |
| CPU a connection, µs | 418 | 402 | 382 |  |
| agent memory (PSS), median, MiB | 2.9 | 2.8 | 2.8 | 6: met as PSS, **missed** as RSS |
| start and load, s | 11 | 10 | 9 | 60: met |
| violations | 63 `applied_late` | 0 | 0 | 0: met in two |

In run 1 the machine was at its slowest. Every host applied every change within 1.2 s, but packets
queued for so long that some last probes got no answer in time, which counts as `applied_late`.

![Time to effect in each second](plots/effect.png)

**50,000 a second is the ceiling on this machine, not a rate with room to spare.** In quiet seconds the
slowest change takes 10 to 20 ms. The p99 comes from the boot storm, at 30 to 40 s, when the cores run
out. Each packet wakes two processes with cold caches, and that is the bottleneck;
[its entry](one-machine.md) has the profile and each attack on it. With more room,
at 4,000 hosts and 20,000 a second and without the storm, p99 is 11 to 26 ms: see [growth](figures-0.2.0.md#growth-with-the-fleet).

### Against the baseline

A 32-vCPU AMD EPYC, which is slower at this. Commits alternated, three runs each.

| commit | connections/s | time to effect, median | p99 | runs with violations |
|---|---|---|---|---|
| 3ed79c6, the [baseline](baseline.md) | 35,000 | 12.5 to 34 s | never | 3 |
| 25ed0e8 | 35,000 | 11 to 22 ms | 187 to 234 ms | 0 |
| 25ed0e8, first 42 s | 50,000 | 123 to 181 ms | 1.3 to 2.2 s | 3 |
| d051604, first 42 s | 50,000 | 497 to 515 ms | 2.3 to 3.3 s | 3 |

Most of the baseline's time is its generator's lag. **That machine cannot carry 50,000 a second:** its
cores are full, answers come over 3 s late, and the runs fail. The last two rows differ mainly in how far
the control plane ranks above the hosts, which helped on the Xeon and hurt here.

### Storms

4,000 hosts on the Xeon, one run each.

| workload | commit | result | violations |
|---|---|---|---|
| `idle` | 25ed0e8 | 1.35 cores: hosts 0.46, relays 0.49, store 0.35. **The target is 1.** | 0 |
| `move-storm`: 3,000 moves at once | d051604 | all live in 1.02 s; slowest apply 0.95 s | 0 |
| | 25ed0e8 | slowest apply 3.4 s, which broke promise 1; fixed by d051604 | 216,323 |
| `relay-loss`: half the relays and API servers killed | d051604 | slowest apply 2.2 s; first try 99.97% | 0 |
| | 25ed0e8 | one connection changed its NAT port; see [its entry](one-machine.md) | 6 |
| `fleet-restart`: every process killed at once | 25ed0e8 | packets flow again 6 s after the kill, and writes after 12 s | 1 answer over 3 s late |
| `write-storm` | 25ed0e8 | 5,000 writes/s to one tenant, then 10,000 to the fleet, all saved; p99 577 ms; slowest apply 2.8 s | 1 probe late |

### A soak

`soak.toml` for 30 minutes at a tenth of its size (400 hosts, 5,000 connections/s; e4b1024): no
violations, first try 100%, time to effect p99 47 ms. Relays and API servers shrank, and etcd levelled at
58 MiB. **Two things were not flat.** A host's agent grew steadily from 790 to 963 KiB, and the store's
file from 8 to 16 MB, in steps. [Its entry](soak.md) has the causes and their fixes. An hour's
run after them levelled off, but its machine was overloaded, so it is not a clean result.

### When the control plane fails

With half of the relays dead or frozen, the slowest apply time was 1.5 and 1.8 s at 8,000 connections a second, and
15 and 11 s at 20,000, where the machine's cores were full. **Neither run passed.** An idle fleet now takes 0.86 cores
on that EPYC. [Its entry](failover.md) has each run.

## Many machines

These runs took turns on the same 72 machines of 8 vCPUs, at 250,000 connections per second. Times are `effect_ms`, in
milliseconds. `2f11008` was judged by its own benchmark, which is less strict. [The reports](runs/) are kept.

| workload | commit | median, p99 | slowest apply | first try | µs per connection | bare round trip: p99, longest | result |
|---|---|---|---|---|---|---|---|
| `corvale` | 6954baa | 30, **115** | 307 | 99.945% | 299 | 33, 545 | passed |
| `corvale` | 2f11008 | 27, 107 | 282 | 99.986% | 283 | 34, 341 | passed |
| `corvale` | 6954baa | 39, 1,224 | 468 | 98.78% | 312 | 78, 5,392 | failed: 2 late changes, 30,072 connections lost |
| `corvale` | 2f11008 | 45, never | 57,396 | 94.93% | 316 | 2,228, 35,218 | failed and invalid: 123,131 late changes, 600 wrongly allowed |
| `corvale` | 6954baa | 41, 178 | 408 | 99.79% | 319 | 52, 1,359 | failed: 318 connections lost |
| `corvale-faults` | 6954baa | 39, 11,154 | 935 | 99.03% | 306 | 56, 7,727 | failed: 12 late changes, 95,711 connections lost |

The target is a p99 of 80 ms, or three times the bare round trip's, and 99.99% at the first try. **Both are missed,** and a
calm run is no faster than it was. Its first try is worse: agents shed 4,040 packets as `congested` in the run that passed.
In each failed run one machine lost over half its cores to its hypervisor. Config now
keeps flowing then, but that machine's connections are lost. No run leaked, looped or mistranslated a packet.

On 14 such machines at 35,000 per second, with one run each, `cbc8423` had a p99 of 106 ms and `2f11008` of 193, while the bare
round trip's p99 was 28 and 52. With `corvale-failover`, the slowest apply took 831 ms and 2,707. But at `cbc8423` the slowest
*effect* took 3.6 s after half the control plane died.

The command is in [the workload format](../workloads/FORMAT.md#many-machines). Earlier, on 64 machines of 6 vCPUs,
at Corvale's full 250,000 connections per second and by the stricter `effect_ms`, **one run of three
passed**: median 37 ms, p99 104 ms, first try 99.897%, and no violation, while the bare network's round
trip had a p99 of 38 ms. The other two were invalid, and one run of `corvale-faults` failed; in each, one
machine's network fell seconds behind. [Its entry](many-machines.md) has all four.

The older runs below had all 4,000 hosts on 20 to 22 machines of 8 vCPUs. The network is a userspace
tunnel that carries about 50,000 packets a second for each machine, so they could not carry the full load.

| workload | connections/s | commit | time to effect, median and p99 | first try | violations |
|---|---|---|---|---|---|
| `corvale` unchanged | 250,000 | e4b1024 | 38 s, never; the tunnels were saturated | 8.7% | millions |
| `corvale` | 80,000 | e4b1024 | 46 ms, 155 ms | 99.97% | 0 |
| `corvale` | 80,000 | d051604 | 116 ms, 1.4 s; a few busy hosts fell seconds behind | 95.6% | 14,376 |
| `corvale` | 80,000 | 195cf07 | 135 ms, never; guests ran up to 7 s late | 87.1% | 95,421 |
| `corvale` | 80,000 | c073688 | 6.9 s, never; guests ran 3.5 s late | 74.1% | 372,609 |
| `corvale-faults` | 50,000 | d051604 | 33 ms, 12 s | 99.998% | 0 |
| `corvale-faults` | 50,000 | 195cf07 | 37 ms, 12 s | 99.95% | 0 |

The fault workload's p99 is its 20 s without a store majority. During the later runs some machines lost
up to 3 of their 8 cores to their neighbours, so we cannot tell whether the three bad runs at 80,000 are
theirs or a regression of ours. A further one is left out: other work of ours had six of its machines.

The violations were late changes and connections that broke or never completed. No run leaked, looped or
duplicated a packet, or lost a write. The first also had 165 `mistranslated` and 199 `wrongly_allowed`,
with packets and config delayed by many seconds; one cause is fixed (8d7cb4a). The fourth had 1 and 5,
and the fifth 9 and 12. The one that we examined was a SYN under the port of a connection that had been heard from just before. That fits
[a mistake of the oracle's](oracle.md#false-accusations), since corrected; these counts are also of frames, not of causes.

## Small fleets under faults

Before the 40 runs at c073688, two rounds of the same 40 failed three times. `reuse` dropped 6 connections in two runs, which
20f4ec5 fixed. One `corvale-faults` had 4 answers over 3 s late while its guests ran 639 ms late.

## One machine, before handshakes had their own thread

| commit | connections/s | time to effect, p99 | target | µs per connection | result |
|---|---|---|---|---|---|
| ec44f23 | 20,000 | 160 | 40: **missed** | 1,019 | passed; first try 99.93% |
| ec44f23 | 35,000, shortened | 106 | | 689 | passed |
| ec44f23 | 50,000, shortened | 2,937 | 80: **missed** | 519 | failed: 6,745 late changes, 1 packet wrongly allowed |

## One machine, before b3b641c

| commit | connections/s | time to effect, p99 | target | µs per connection | result |
|---|---|---|---|---|---|
| 6e83b27, with idle cores polling | 20,000, shortened | 94 and 46, on two machines | 40: **missed** | 843, 739 | passed |
| the same | 50,000, shortened | 214 | 80: **missed** | 490 | passed |

# From the manual, before 0.5.0 was measured

## 4,000 hosts on one machine

```sh
make build
sudo bin/meshgate bench workloads/corvale.toml --set traffic.connections_per_s=20000 --out /tmp/run
```

The machine is a virtual one with 32 EPYC cores, and runs nothing else. It cannot carry Corvale's full rate. The benchmark gives the hosts
[cores of their own](../workloads/FORMAT.md#scheduling), which shortens the tail. Times are in milliseconds.

These are three runs of df0affb7 on new seeds, with the plain agent of `make programs`. All passed. The first ran while the machine was disturbed.
`corvale-churn` had 1,000 hosts, 2,000 connections a second, `--threads 6` and no burst.

| | p50 | p99 | CPU per connection, µs | target |
|---|---|---|---|---|
| `corvale`, 20,000 a second | 14; 10; 9.2 | 138; 88; 79 | 1,191; 1,100; 1,083 | 600 µs: **missed** |
| `corvale-churn` | 62; 38; 55 | 286; 200; 303 | | a p99 of 100: **missed** |

The other workloads were last timed for 0.3.0. Each row's commit ran alternately with 0.2.0 on the same new seeds, and each figure is one run. F marks a run that failed. A row is the p99 time to effect, unless it says otherwise.

| | 0.2.0 (70bddfae) | 0.3.0 | its commit | target | floor |
|---|---|---|---|---|---|
| `corvale`, 20,000 a second | 982 F; 262 F; 255 | 46; 37; 37 | 68a820b1 | 30: **missed** | 20 |
| its first try, % | 98.25; 99.44; 99.76 | 100; 100; 100 | 68a820b1 | 99.99: met | |
| its CPU per connection, µs | 1,117; 850; 856 | 854; 761; 751 | 68a820b1 | 450: **missed** | 262 for the hosts alone |
| `corvale`, 50,000 a second | 2,401 F | 116 | 68a820b1 | 50: **missed** | 20; bare hosts use 9.7 of their 20 cores |
| the same, on another such machine | 2,605 F; 2,368 F; 374 F | 221; 189; 183 | 46014c22 | 50: **missed** | |
| `corvale`, 100,000 a second | 23,005 F | 627 | 46014c22 | 120: **missed** | 20; bare hosts use 17 cores |
| `corvale-failover`, 20,000 a second | 638; 518; 421 F | 360; 506; 321 | 68a820b1 | 150: **missed** | a frozen leader is given 275 |
| its slowest change after a death | 613; 668; 410 | 314; 320; 234 | 68a820b1 | 300: **missed** in two runs | not measured |
| its slowest change after a freeze | 853; 636; 2,162 | 566; 1,503; 464 | 68a820b1 | 600: **missed** in one run | 275 |
| its hosts' cores | 18.2; 16.7; 16.0 | 15.1; 14.1; 13.8 | 68a820b1 | 11: **missed** | 5.2 for the connections alone |
| `corvale-faults`, 20,000 a second | invalid | valid, no violation | 46014c22 | the same: met in its one run | |
| `boot-storm`: 1,000 boots at once | 775 F; 603 F; 664 F | 491; 560; 535 | 68a820b1 | 200: **missed** | about 200, by arithmetic |
| a gateway's MiB at the end of a run | 109 to 116 | 79 to 83 | 68a820b1 | 50: **missed** | 64 as today's records |
| an API server's MiB | 519 to 691 | 525 to 642 | 68a820b1 | 300: **missed** | 275 are live |
| 40,000 subscribers: the median edit | not run | 50, and the slowest 61 | 46014c22 | 50: met only at the median | 38, by arithmetic |
| their 32 relays start and serve all | not run | 46 s; one alone loads in 2.6 s | 46014c22 | 5 s: **missed** | not measured |

The slowest change after a freeze leaves out calls to a frozen API server. The benchmark's client gives those up only after 800 ms, so they **miss that target** too.
The 1,503 ms came after half of the control plane froze. They were not traced, but fit [a bug of 0.3.0](bugs/0.3.0/K61-third-frozen-relay.md).

**The floors** of `corvale` come from processes that do no work, on such a machine. The example `wake_floor` takes 16 to 18 ms to wake 4,000 over TCP, and a write takes 4 more.
In `bare_hosts` they only pass packets on. [The journal](figures-0.3.0.md#beside-020) has the other floors' sources, and the seeds.
**No floor explains the size of any miss.** From 50,000 a second, and in `corvale-failover`, the hosts' cores are over 70% busy, and each step of a change waits for one.

**That table's figures are of 0.3.0.** Release 0.4.0 [needs more CPU for a connection](bugs/0.3.0/what-the-fixes-cost.md#the-last-fixes).

**Two runs of slightly earlier commits failed,** one of `boot-storm` and one of `corvale-failover`. Connections went [unanswered for seconds](../docs/known-issues.md#seconds-of-silence-on-a-crowded-machine), and the cause is not known.

On that machine `make demo` takes 89 to 97 s from a fresh checkout of e7261ae7.

## Beside OVN

OVN 25.03 had three Raft members for each database, and a network namespace for each host. Both systems ran on one 32-core machine, one after the other, without traffic.
Each change is to a tenant that is on nearly all hosts. Times are in milliseconds.

| | OVN, 100 hosts | Meshgate, 100 | OVN, 200 | Meshgate, 200 |
|---|---|---|---|---|
| route | 169 to 177 | 7.9, 11 | 306 to 341 | 8.9, 36 |
| rule | 117 to 126 | 6.6, 8.2 | 226 to 236 | 8.4, 34 |
| new port | 136 to 484 | 10, 14 | 514 to 902 | 11, 43 |
| move | 482 to 659 | 4.4, 8.5 | 746 to 1,937 | 4.2, 9.2 |
| memory per host, MiB | 66 | 0.9 | 81 | 1.0 |

OVN's cells are the range of three edits, from its northbound database until the slowest host has installed its flows, so without Neutron. Meshgate's are the median and the longest time to effect at a872504e, with emulated VMs.
They are from `corvale.toml` at `--scale 0.025` and `0.05`, with `churn.tenant_zipf=20`, and two boots and two route edits a second.

## A real host and gateway

`sudo benchmarks/one-host/ratio.py` runs Linux guests over veth with an MTU of 1,500, and compares Meshgate with the kernel's bridge, VXLAN and conntrack, which do not encrypt.
Guests, hosts and the gateway share the given cores of a virtual EPYC whose other cores were busy. There is no real NIC. Each cell is the median of three runs of 1 s, as a ratio to the kernel.
The *ceiling* is the system `wire`: an agent's system calls and cipher, with no decisions. Misses are bold.

| at d9f99727 | 5 cores | ceiling | target | 16 cores | ceiling | target |
|---|---|---|---|---|---|---|
| one TCP stream | 0.88 | 1.05 | 0.5 | 1.23: 10.9 Gbit/s | 1.42 | 0.5 |
| streams from four VMs | 0.34 | 0.57 | 0.25 | 0.77: 30 Gbit/s | 1.07 | 0.5 |
| new connections | **0.53** | 0.82 | 0.65 | **0.59:** 35,600 a second | 0.62 | 0.8 |
| a round trip's time | **2.55** | 1.01 | 1.5 | **2.54:** 283 µs | 0.95 | 1.5 |
| a gateway's streams | 0.38 | 0.60 | 0.2 | 0.81: 31 Gbit/s | 1.06 | 0.5 |
| a gateway's connections | **0.50** | 0.82 | 0.6 | **0.46:** 25,000 a second | 0.55 | 0.8 |

**Six of the twelve targets are missed,** and only the two for connections on 16 cores lie above their ceilings.
The ratios depend on the machine: [on a Xeon](the-lock.md#the-result) the kernel was twice as fast, four streams got 0.47, and a round trip 1.6.

A veth passes 64 KiB at once. With the underlay cut to its MTU in software (`loss=0`), on 5 cores of which the hypervisor took up to 0.7, or 1.8 in the last row:

| Gbit/s, at 46014c22 | Meshgate | ceiling | kernel |
|---|---|---|---|
| one TCP stream | 2.5 | 2.4 | 2.6 |
| streams from four VMs | 4.6 | 5.1 | 2.4 |
| a gateway's streams | 4.1 | 5.4 | 2.3 |
| one stream at 1% loss | 1.25 | | 1.20 |

Open vSwitch in user space, on 16 cores of the Xeon, got 0.05 of the kernel's rate for one stream, 0.02 for four and 0.11 for connections. Its round trip took 7.8 times as long.
It had one thread for each host, without DPDK or AF_XDP. For each core that it used it opened 5,800 connections a second, and Meshgate 3,200 (0513f65f).

## A shared network

`benchmarks/shared-network.py --hosts 1000` puts 20 VMs of each project on one [shared network](../docs/sharing.md), and sends no packets. This is one run of the `dev` build, on 16 cores of a virtual Xeon whose others were busy.
The times in ms are a member's medians. For the last two columns, 32 callers add and delete the rules of different projects.

| VMs | projects | new port | list of ports | deleted rule | rule changes a second | longest time until every agent has a deletion |
|---|---|---|---|---|---|---|
| 1,000 | 50 | 3.2 ms | 1.5 ms | 3.5 ms | 2,097 | 0.44 s |
| 40,000 | 2,000 | 4.1 ms | 2.0 ms | 4.4 ms | 1,969 | 0.54 s |
