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
