# Where the time goes: corvale-zones (scale 1, seed 2103, seed=2103, traffic.connections_per_s=50000)

4,000 hosts, 18 gateways, 90,000 VMs, 6,000 networks, 93 machines; started and loaded in 20 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

FAILED: 155 applied_late, 5997 broken_connections, 39988 wrongly_dropped, first try 94.0317% is below 99%, tenant 2448's first try 51.1363% is below 95%, standing connections' first try 95.3567% is below 99%, 1% or more of the boot changes were refused or never took effect, 1% or more of the floating_ip changes were refused or never took effect, 1% or more of the group changes were refused or never took effect, 1% or more of the move changes were refused or never took effect, 1% or more of the route changes were refused or never took effect, 1% or more of the rule changes were refused or never took effect

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 6,937 | 320; never | 313; never | 28; 857 | 11.4; - | never from 43 s | 422; never | 113; never | 338; never |
| boot | 3,137 | 350; never | 343; never | 28; 592 | 12.7; - | never from 43 s | 428; never | 122; never | 350; never |
| move | 1,052 | 151; never | 146; never | 19; 953 | 8.1; - | never from 13 s | 199; never | 78; never* | 151; never |
| rule | 2,006 | 315; never | 315; never | 44; 1,054 | 7.1; - | never from 19 s | 451; never | 118; never | 308; never |
| route | 7 | 908; never* | 908; never* | 33; 410* | 27.3; - | never from 50 s | 1,143; never* | 42; 42* | 908; never* |
| floating_ip | 256 | 196; never | 173; never | 27; 457 | 7.1; - | never from 13 s | 240; never | 323; never* | 737; never |
| group | 479 | 344; never | 344; never | 45; 1,089 | 7.6; - | never from 24 s | 588; never* | 74; never* | 340; never |
| edit on most hosts | 435 | 451; 3,518 | 451; 3,105 | 78; 1,158 | 5.8; 3.0 | 5,211 from 17 s | 386; 3,518 | - | 444; 3,518 |
| edit on fewer hosts | 2,057 | 294; never | 293; never | 37; 1,044 | 7.9; - | never from 19 s | never; never* | 113; never | 287; never |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 3 ms, and 6.14 within the control plane),
a sync of the store's disk (0.16 ms), a packet on a relay's link (2.38 µs) and a host's wake-up (34.5 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 33 | 1,432 | 2,627 |
| the API server has it | 41 | 1,412 | 2,604 |
| it is parsed | 41 | 1,412 | 2,604 |
| its transaction leaves | 82 | 1,672 | 2,604 |
| the store answers | 179 | 1,898 | 2,604 |
| the caller has its answer | 187 | 1,966 | 2,604 |
| relays have it: half | 177 | 1,812 | 2,604 |
| relays have it: the last | 351 | 11,323 | 2,604 |
| relays have sent it: half | 183 | 1,833 | 2,604 |
| relays have sent it: the last | 365 | 11,394 | 2,604 |
| its own host applies it | 187 | 1,805 | 2,604 |
| gateways apply it: half | 181 | 1,811 | 2,604 |
| gateways apply it: the last | 193 | 1,840 | 2,604 |
| probes between VMs: half | 214 | 2,009 | 2,602 |
| probes between VMs: the last | 274 | 4,749 | 2,602 |
| probes by a gateway: half | 228 | 3,092 | 2,604 |
| probes by a gateway: the last | 228 | 3,092 | 2,604 |
| the read that shows ACTIVE leaves | 194 | 1,985 | 2,604 |
| ACTIVE is read | 261 | 2,037 | 2,604 |
| **in effect** | 350 | never | 3,137 |
| the limit | 28 | 592 | 3,137 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 83 | 26.9 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 29 | 9.4 |
| the store: disk and round trips | 66 | 21.2 |
| sending to its host | 13 | 4.1 |
| probes | 96 | 30.9 |
| waiting for ACTIVE | 24 | 7.6 |

What came last: ACTIVE in 1309, a probe between VMs in 1044, a refusal in 533, a probe by a gateway in 251.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 104 | 5,867 | 1,052 |
| probes between VMs: half | 8.6 | 542 | 907 |
| probes between VMs: the last | 26 | 5,249 | 907 |
| probes by a gateway: half | 14 | 2,421 | 913 |
| probes by a gateway: the last | 15 | 3,090 | 913 |
| **in effect** | 151 | never | 1,052 |
| the limit | 19 | 953 | 1,052 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 24 | 9.4 |
| the other probes | 71 | 27.7 |
| waiting for an API call | 162 | 63.0 |

What came last: an API call in 600, a probe between VMs in 230, a refusal in 139, a probe by a gateway in 83.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 3.0 | 2,342 | 256 |
| the API server has it | 18 | 1,935 | 246 |
| it is parsed | 18 | 1,935 | 246 |
| its transaction leaves | 194 | 2,168 | 246 |
| the store answers | 321 | 2,310 | 246 |
| the caller has its answer | 341 | 2,336 | 246 |
| relays have it: half | 326 | 2,305 | 246 |
| relays have it: the last | 1,266 | 10,691 | 246 |
| relays have sent it: half | 343 | 2,384 | 246 |
| relays have sent it: the last | 1,271 | 10,761 | 246 |
| gateways apply it: half | 331 | 2,307 | 246 |
| gateways apply it: the last | 353 | 2,330 | 246 |
| probes by a gateway: half | 132 | 3,800 | 246 |
| probes by a gateway: the last | 186 | never | 246 |
| **in effect** | 196 | never | 256 |
| the limit | 27 | 457 | 256 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 179 | 56.4 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 47 | 14.8 |
| the store: disk and round trips | 55 | 17.3 |
| sending to gateways | 6.6 | 2.1 |
| probes | 30 | 9.4 |

What came last: a probe by a gateway in 246, a refusal in 10.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 5.9 | 435 |
| the API server has it | 5.8 | 71 | 435 |
| it is parsed | 5.8 | 71 | 435 |
| its transaction leaves | 9.5 | 977 | 435 |
| the store answers | 28 | 1,723 | 435 |
| the caller has its answer | 39 | 1,731 | 435 |
| relays have it: half | 28 | 1,011 | 435 |
| relays have it: the last | 45 | 12,455 | 435 |
| relays have sent it: half | 34 | 1,024 | 435 |
| relays have sent it: the last | 53 | 12,534 | 435 |
| gateways apply it: half | 41 | 1,013 | 435 |
| gateways apply it: the last | 58 | 1,022 | 435 |
| each machine's first host: half | 30 | 1,007 | 435 |
| hosts apply it: half | 59 | 1,024 | 435 |
| hosts apply it: 90% | 93 | 1,045 | 435 |
| hosts apply it: the last | 426 | 1,878 | 435 |
| machines finish: half | 97 | 1,050 | 435 |
| machines finish: 90% | 105 | 1,057 | 435 |
| machines finish: the last | 426 | 1,878 | 435 |
| probes between VMs: half | 58 | 1,027 | 435 |
| probes between VMs: the last | 126 | 3,518 | 435 |
| **in effect** | 451 | 3,518 | 435 |
| the limit | 78 | 1,158 | 435 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 15 | 2.6 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 20 | 3.5 |
| the store: disk and round trips | 46 | 8.2 |
| sending to 90% of the hosts | 47 | 8.4 |
| the long tail | 434 | 77.3 |

What came last: the last host in 382, a probe between VMs in 48, a cold probe in 5.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 7.0 | 2,057 |
| the API server has it | 5.0 | 31 | 1,531 |
| it is parsed | 5.1 | 31 | 1,531 |
| its transaction leaves | 7.9 | 1,183 | 1,531 |
| the store answers | 39 | 1,902 | 1,531 |
| the caller has its answer | 46 | 1,924 | 1,532 |
| relays have it: half | 41 | 1,857 | 1,532 |
| relays have it: the last | 59 | 12,290 | 1,532 |
| relays have sent it: half | 43 | 1,857 | 1,532 |
| relays have sent it: the last | 68 | 12,368 | 1,532 |
| gateways apply it: half | 47 | 1,864 | 1,532 |
| gateways apply it: the last | 62 | 1,874 | 1,532 |
| each machine's first host: half | 44 | 1,862 | 1,532 |
| hosts apply it: half | 52 | 1,863 | 1,532 |
| hosts apply it: 90% | 79 | 1,871 | 1,532 |
| hosts apply it: the last | 183 | 2,017 | 1,532 |
| machines finish: half | 68 | 1,864 | 1,532 |
| machines finish: 90% | 83 | 1,871 | 1,532 |
| machines finish: the last | 183 | 2,017 | 1,532 |
| probes between VMs: half | 58 | 2,113 | 1,532 |
| probes between VMs: the last | 115 | 5,915 | 1,532 |
| **in effect** | 294 | never | 2,057 |
| the limit | 37 | 1,044 | 2,057 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 8.4 | 2.8 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 9.7 | 3.2 |
| the store: disk and round trips | 58 | 19.1 |
| sending to 90% of the hosts | 28 | 9.3 |
| the long tail | 199 | 65.7 |

What came last: the last host in 873, a probe between VMs in 634, a refusal in 525, a cold probe in 25.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 103 | 1,363 | 20,063 |
| a write: outside the server | 11 | 43 | 20,063 |
| a write: receive | 0.1 | 0.5 | 20,063 |
| a write: queue | 6.2 | 698 | 20,063 |
| a write: store | 67 | 845 | 20,063 |
| a write: answer | 0.4 | 104 | 20,063 |
| a read | 37 | 374 | 2,607 |
| a read: outside the server | 10 | 39 | 2,607 |
| a read: receive | 0.0 | 0.3 | 2,607 |
| a read: store | 23 | 271 | 2,607 |
| a read: answer | 0.1 | 0.7 | 2,607 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 0.0 | 810 | 6,937 |
| the pause before the slowest probe | 5.3 | 883 | 5,730 |
| the pause before the read that shows ACTIVE | 0.0 | 101 | 2,607 |
| that, and the read before it | 0.0 | 144 | 2,607 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 15 with control | 7.1 | 4.3 | 0.7 | 15.7 | 12.2 | 0.3 | 59.7 |
| 18 with gateways | 2.1 | 1.7 | 0.2 | 13.9 | 7.8 | 0.0 | 74.3 |
| 60 with hosts | 7.2 | 4.4 | 3.0 | 12.3 | 11.7 | 0.0 | 61.4 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 1.76 | 29.8 | 138 | 76.9 |
| gateway | 5.41 | 46.6 | 230 | 17 |
| host | 55.3 | 38.4 | 87.8 | 164 |
| relay | 2.8 | 41.5 | 231 | 61.5 |
| store | 2.26 | 34.4 | 169 | 209 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a refusal: a fault of an agent | 23 | |
| rule, ended by a refusal: a fault in the control plane | 23 | |
| group, ended by a refusal: a fault in the control plane | 5 | |
| rule, ended by a probe between VMs: waiting for others, on sound machines | 5 | |
| floating_ip, ended by a probe by a gateway: a fault of an agent | 3 | |
| boot, ended by a refusal: a fault in the control plane | 2 | |
| floating_ip, ended by a refusal: a fault of an agent | 2 | |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 2 | 64 (2) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 1 | 64 (1) |
| floating_ip, ended by a refusal: a fault in the control plane | 1 | |
| group, ended by a probe between VMs: waiting for others, on sound machines | 1 | |
| move, ended by a refusal: a fault of an agent | 1 | |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 5,997 | 5,997 | 5,987 | 2 | 8 | 0 | 3,111; 5,190 | 49 (2931), 64 (1397), 51 (990), 47 (341), 2 more |
| applied_late | 155 | 155 | 149 | 0 | 6 | 0 | 2,523; 5,190 | 51 (109), 64 (18), 20 (14), 49 (6), 1 more |
| wrongly_dropped | 39,988 | 37,546 | 25,769 | 2,670 | 9,107 | 0 | 2,611; 5,190 | 51 (10226), 64 (7547), 49 (5787), 52 (553), 20 more |

- `broken_connections` while bare packets passed, from 33.398 to 39.604 s: host-3531 on machine 18, host-1498 on machine 73
- `broken_connections` while bare packets passed, from 33.039 to 38.883 s: host-2466 on machine 21, host-1498 on machine 73
- `broken_connections` while bare packets passed, from 33.039 to 38.883 s: host-183 on machine 21, host-1498 on machine 73
- `broken_connections` while bare packets passed, from 40.418 to 43.603 s: host-3104 on machine 65, a gateway, an outside server on machine 47
- `broken_connections` while bare packets passed, from 37.235 to 40.268 s: host-3223 on machine 64, host-1192 on machine 79
- `applied_late` while bare packets passed, from 38.245 to 42.245 s: host-3561 on machine 48, host-3790 on machine 64
- `applied_late` while bare packets passed, from 34.938 to 38.938 s: host-952 on machine 49, host-1646 on machine 29
- `applied_late` while bare packets passed, from 37.770 to 41.770 s: host-43 on machine 49, host-17 on machine 44
- `applied_late` while bare packets passed, from 39.038 to 43.038 s: host-2233 on machine 49, host-3999 on machine 42
- `applied_late` while bare packets passed, from 37.295 to 41.295 s: host-568 on machine 64, host-3945 on machine 48
- `wrongly_dropped` while bare packets passed, from 59.101 to 69.101 s: host-1612 on machine 16, a gateway, an outside server on machine 88
- `wrongly_dropped` while bare packets passed, from 59.106 to 69.107 s: host-3628 on machine 16, a gateway, an outside server on machine 16
- `wrongly_dropped` while bare packets passed, from 59.110 to 69.111 s: host-2923 on machine 16, a gateway, an outside server on machine 21
- `wrongly_dropped` while bare packets passed, from 59.116 to 69.117 s: host-2410 on machine 16, a gateway, an outside server on machine 81
- `wrongly_dropped` while bare packets passed, from 59.117 to 69.118 s: host-2923 on machine 16, a gateway, an outside server on machine 40

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|---|---|---|
| 51: 67 hosts | 45; 1,903; 2,611 | 9 | 38; 1245 | 12 of 12 | 1.2 | 4.93; 5.88 | 1.4 | 1.00 | 61 | 69.6218% |
| 64: 68 hosts | 11; 1,825; 3,111 | 86 | 37; 822 | 12 of 12 | 2.0 | 3.98; 5.87 | 1.7 | 1.00 | 41 | 53.5813% |
| 49: 67 hosts | 2.3; 1,711; 5,190 | 93 | 22; 479 | 12 of 12 | 1.0 | 0.99; 5.02 | 2.4 | 1.00 | 30 | 69.6518% |
| 20: 43 hosts | 2.6; 784; 2,322 | 178 | 420; 552 | 12 of 12 | 1.1 | 2.02; 5.98 | 1.8 | 1.00 | 68 | 73.8236% |
| 47: 75 hosts | 5.1; 257; 1,681 | 12 | 13; 274 | 12 of 12 | 1.2 | 2.40; 5.57 | 2.2 | 1.00 | 36 | 90.3027% |
| 60: 68 hosts | 3.2; 136; 634 | 13 | 3; 94 | 10 of 12 | 2.4 | 1.93; 5.18 | 2.2 | 1.00 | 25 | 94.0772% |
| 63: 68 hosts | 5.9; 107; 1,302 | 10 | 242; 12 | 11 of 12 | 2.5 | 2.96; 5.57 | 2.2 | 1.00 | 13 | 97.0609% |
| 37: 67 hosts | 2.2; 106; 637 | 80 | 79; 25 | 12 of 12 | 1.2 | 0.70; 2.14 | 2.0 | 1.00 | 2.1 | 88.4006% |
| 79: 68 hosts | 2.2; 94; 364 | 40 | 3; 46 | 12 of 12 | 1.6 | 0.75; 3.67 | 2.1 | 1.00 | 3.0 | 90.9374% |
| 16: 61 hosts | 2.4; 87; 1,167 | 48 | 131; 34 | 12 of 12 | 1.2 | 0.34; 1.84 | 2.3 | 1.00 | 2.0 | 91.177% |
| 72: 68 hosts | 3.8; 86; 271 | 12 | 60; 4 | 9 of 12 | 1.2 | 2.15; 5.13 | 1.9 | 1.00 | 13 | 98.0077% |
| 73: 68 hosts | 2.1; 81; 299 | 43 | 38; 44 | 12 of 12 | 1.4 | 0.41; 3.21 | 2.3 | 1.00 | 2.0 | 91.3937% |

Only the twelve worst machines are kept here.
