# Where the time goes: corvale (scale 1, seed 1106, seed=1106)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 116 machines; started and loaded in 24 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

FAILED: 126 applied_late, 4515 broken_connections, 287788 wrongly_dropped, first try 94.3896% is below 99%, tenant 1753's first try 9.4558% is below 95%, standing connections' first try 97.593% is below 99%

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,196 | 78; 23,952 | 69; 20,006 | 27; 1,919 | 2.9; 12.5 | 67,869 from 0 s | 130; 16,950 | 54; 24,734 | 78; 23,952 |
| boot | 948 | 130; 23,128 | 123; 19,283 | 32; 463 | 4.1; 50.0 | never from 0 s | 144; 10,176 | 90; never* | 130; 23,128 |
| move | 2,943 | 58; 23,318 | 49; 19,433 | 22; 3,101 | 2.6; 7.5 | 39,419 from 0 s | 72; 20,791 | 52; 22,926 | 58; 23,318 |
| rule | 171 | 163; never | 160; never | 71; 1,884 | 2.3; - | never from 0 s | 211; never* | 35; 23,148* | 163; never |
| route | 61 | 142; never* | 142; never* | 64; 1,984* | 2.2; - | never from 55 s | 149; 8,863* | 17; 17* | 142; never* |
| floating_ip | 40 | 121; never* | 114; never* | 74; 256* | 1.6; - | never from 9 s | 116; 37,678* | 95; 244* | 121; never* |
| group | 33 | 96; 417* | 96; 417* | 45; 417* | 2.1; 1.0 | 417 from 0 s | 139; 245* | 29; 294* | 96; 417* |
| edit on most hosts | 136 | 182; never | 182; never | 80; 1,520 | 2.3; - | never from 48 s | 178; 8,863 | - | 182; never |
| edit on fewer hosts | 129 | 80; never | 80; never | 46; 1,884 | 1.7; - | never from 0 s | - | 29; 23,148* | 80; never |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 8.38 ms, and 2.18 within the control plane),
a sync of the store's disk (0.138 ms), a packet on a relay's link (5.33 µs) and a host's wake-up (28 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 2.6 | 948 |
| the API server has it | 2.6 | 7.9 | 948 |
| it is parsed | 2.8 | 8.2 | 948 |
| its transaction leaves | 3.5 | 11 | 948 |
| the store answers | 12 | 24 | 948 |
| the caller has its answer | 14 | 30 | 948 |
| relays have it: half | 11 | 23 | 948 |
| relays have it: the last | 14 | 31 | 948 |
| relays have sent it: half | 12 | 25 | 948 |
| relays have sent it: the last | 14 | 34 | 948 |
| its own host applies it | 16 | 64 | 948 |
| gateways apply it: half | 21 | 37 | 948 |
| gateways apply it: the last | 36 | 103 | 948 |
| probes between VMs: half | 34 | 222 | 948 |
| probes between VMs: the last | 64 | 10,918 | 948 |
| probes by a gateway: half | 106 | 10,176 | 948 |
| probes by a gateway: the last | 106 | 10,176 | 948 |
| the read that shows ACTIVE leaves | 33 | 122 | 948 |
| ACTIVE is read | 43 | 135 | 948 |
| **in effect** | 130 | 23,128 | 948 |
| the limit | 32 | 463 | 948 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.8 | 2.0 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.9 | 0.6 |
| the store: disk and round trips | 8.4 | 5.9 |
| sending to its host | 6.8 | 4.9 |
| probes | 122 | 86.5 |
| waiting for ACTIVE | 0.0 | 0.0 |

What came last: a probe by a gateway in 717, a probe between VMs in 231.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 12 | 34 | 2,943 |
| probes between VMs: half | 15 | 449 | 2,943 |
| probes between VMs: the last | 32 | 22,426 | 2,943 |
| probes by a gateway: half | 51 | 7,745 | 2,943 |
| probes by a gateway: the last | 52 | 7,993 | 2,943 |
| **in effect** | 58 | 23,318 | 2,943 |
| the limit | 22 | 3,101 | 2,943 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 25 | 30.6 |
| the other probes | 55 | 69.2 |
| waiting for an API call | 0.1 | 0.1 |

What came last: a probe by a gateway in 2200, a probe between VMs in 729, an API call in 14.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 1.3* | 40 |
| the API server has it | 2.0 | 7.6* | 40 |
| it is parsed | 2.1 | 7.7* | 40 |
| its transaction leaves | 2.5 | 11* | 40 |
| the store answers | 10 | 22* | 40 |
| the caller has its answer | 12 | 31* | 40 |
| relays have it: half | 10 | 20* | 40 |
| relays have it: the last | 13 | 26* | 40 |
| relays have sent it: half | 11 | 20* | 40 |
| relays have sent it: the last | 13 | 27* | 40 |
| gateways apply it: half | 20 | 34* | 40 |
| gateways apply it: the last | 39 | 74* | 40 |
| probes by a gateway: half | 63 | never* | 40 |
| probes by a gateway: the last | 121 | never* | 40 |
| **in effect** | 121 | never* | 40 |
| the limit | 74 | 256* | 40 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.0 | 1.6 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.4 | 0.3 |
| the store: disk and round trips | 7.7 | 5.9 |
| sending to gateways | 28 | 21.5 |
| probes | 92 | 70.6 |

What came last: a probe by a gateway in 40.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.0 | 136 |
| the API server has it | 2.2 | 8.2 | 136 |
| it is parsed | 2.3 | 8.3 | 136 |
| its transaction leaves | 3.5 | 12 | 136 |
| the store answers | 11 | 22 | 136 |
| the caller has its answer | 14 | 27 | 136 |
| relays have it: half | 12 | 27 | 136 |
| relays have it: the last | 14 | 37 | 136 |
| relays have sent it: half | 21 | 36 | 136 |
| relays have sent it: the last | 26 | 42 | 136 |
| gateways apply it: half | 31 | 59 | 136 |
| gateways apply it: the last | 52 | 125 | 136 |
| each machine's first host: half | 16 | 29 | 136 |
| hosts apply it: half | 27 | 49 | 136 |
| hosts apply it: 90% | 39 | 61 | 136 |
| hosts apply it: the last | 156 | 1,377 | 136 |
| machines finish: half | 40 | 64 | 136 |
| machines finish: 90% | 49 | 73 | 136 |
| machines finish: the last | 156 | 1,377 | 136 |
| probes between VMs: half | 32 | 54 | 136 |
| probes between VMs: the last | 57 | never | 136 |
| **in effect** | 182 | never | 136 |
| the limit | 80 | 1,520 | 136 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.5 | 1.1 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 1.0 | 0.5 |
| the store: disk and round trips | 8.3 | 3.8 |
| sending to 90% of the hosts | 29 | 13.3 |
| the long tail | 178 | 81.3 |

What came last: the last host in 112, a probe between VMs in 19, a cold probe in 5.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.3 | 129 |
| the API server has it | 1.8 | 4.9 | 129 |
| it is parsed | 2.0 | 5.0 | 129 |
| its transaction leaves | 2.3 | 9.2 | 129 |
| the store answers | 9.5 | 18 | 129 |
| the caller has its answer | 11 | 25 | 129 |
| relays have it: half | 9.6 | 20 | 129 |
| relays have it: the last | 12 | 29 | 129 |
| relays have sent it: half | 10 | 24 | 129 |
| relays have sent it: the last | 13 | 33 | 129 |
| gateways apply it: half | 23 | 88 | 129 |
| gateways apply it: the last | 44 | 118 | 129 |
| each machine's first host: half | 13 | 29 | 129 |
| hosts apply it: half | 14 | 30 | 129 |
| hosts apply it: 90% | 22 | 132 | 129 |
| hosts apply it: the last | 58 | 688 | 129 |
| machines finish: half | 14 | 37 | 129 |
| machines finish: 90% | 23 | 132 | 129 |
| machines finish: the last | 58 | 688 | 129 |
| probes between VMs: half | 20 | 149 | 129 |
| probes between VMs: the last | 42 | never | 129 |
| **in effect** | 80 | never | 129 |
| the limit | 46 | 1,884 | 129 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.1 | 1.6 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.4 | 0.3 |
| the store: disk and round trips | 7.3 | 5.4 |
| sending to 90% of the hosts | 15 | 11.0 |
| the long tail | 110 | 81.6 |

What came last: a probe between VMs in 71, the last host in 54, a cold probe in 4.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 11 | 27 | 11,456 |
| a write: outside the server | 3.0 | 11 | 11,456 |
| a write: receive | 0.1 | 0.5 | 11,456 |
| a write: queue | 0.3 | 2.8 | 11,456 |
| a write: store | 7.1 | 15 | 11,456 |
| a write: answer | 0.1 | 1.1 | 11,456 |
| a read | 8.9 | 25 | 948 |
| a read: outside the server | 3.7 | 12 | 948 |
| a read: receive | 0.1 | 0.7 | 948 |
| a read: store | 4.4 | 16 | 948 |
| a read: answer | 0.1 | 0.9 | 948 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 7.5 | 3,829 | 4,196 |
| the pause before the slowest probe | 7.8 | 3,829 | 4,196 |
| the pause before the read that shows ACTIVE | 0.0 | 0.5 | 948 |
| that, and the read before it | 8.6 | 21 | 948 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 5.0 | 3.0 | 0.6 | 15.0 | 5.5 | 0.2 | 70.7 |
| 16 with gateways | 4.7 | 3.6 | 0.2 | 19.3 | 12.7 | 0.0 | 59.4 |
| 86 with hosts | 12.0 | 7.3 | 5.2 | 17.4 | 11.5 | 0.0 | 46.6 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 1.06 | 32.6 | 71.7 | 12 |
| gateway | 10.6 | 43.5 | 1,182 | 89.7 |
| host | 132 | 38.0 | 70.3 | 145 |
| relay | 1.87 | 39.8 | 149 | 23.9 |
| store | 1.59 | 38.3 | 70.9 | 25.5 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 13 | 29 (9), 93 (4) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 5 | 29 (5) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 5 | 29 (5) |
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 4 | 93 (4) |
| floating_ip, ended by a probe by a gateway: a slower machine: its cores were stolen | 4 | 29 (4) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 4 | 93 (4) |
| boot, ended by a probe by a gateway: waiting for others, on sound machines | 3 | |
| floating_ip, ended by a probe by a gateway: waiting for others, on sound machines | 1 | |
| move, ended by a probe between VMs: waiting for others, on sound machines | 1 | |
| route, ended by a probe between VMs: waiting for others, on sound machines | 1 | |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 4,515 | 4,516 | 4,485 | 0 | 31 | 0 | 14,721; 14,721 | 29 (2637), 93 (1766), 55 (43), 61 (38), 1 more |
| applied_late | 126 | 126 | 125 | 0 | 1 | 0 | 8,049; 14,721 | 29 (65), 93 (60) |
| wrongly_dropped | 287,788 | 121,526 | 121,206 | 0 | 320 | 0 | 6,628; 14,721 | 93 (70570), 29 (50501), 101 (74), 55 (42), 2 more |

- `broken_connections` while bare packets passed, from 35.199 to 38.238 s: host-3303 on machine 30, a gateway, an outside server on machine 15
- `broken_connections` while bare packets passed, from 35.523 to 38.736 s: host-2501 on machine 17, a gateway, an outside server on machine 21
- `broken_connections` while bare packets passed, from 35.691 to 38.760 s: host-971 on machine 25, a gateway, an outside server on machine 15
- `broken_connections` while bare packets passed, from 45.374 to 48.435 s: host-41 on machine 29, a gateway, an outside server on machine 104
- `broken_connections` while bare packets passed, from 47.067 to 50.125 s: host-1229 on machine 29, a gateway, an outside server on machine 101
- `applied_late` while bare packets passed, from 22.321 to 26.321 s: host-3079 on machine 93, host-3067 on machine 107
- `wrongly_dropped` while bare packets passed, from 45.459 to 55.460 s: host-2984 on machine 29, a gateway, an outside server on machine 16
- `wrongly_dropped` while bare packets passed, from 45.614 to 55.615 s: host-3611 on machine 29, a gateway, an outside server on machine 16
- `wrongly_dropped` while bare packets passed, from 46.017 to 56.017 s: host-3759 on machine 29, a gateway, an outside server on machine 16
- `wrongly_dropped` while bare packets passed, from 46.301 to 56.302 s: host-1744 on machine 29, a gateway, an outside server on machine 16
- `wrongly_dropped` while bare packets passed, from 46.346 to 56.346 s: host-3307 on machine 29, a gateway, an outside server on machine 16

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|---|---|---|
| 29: 45 hosts | 42; 9,489; 14,721 | 324 | 142; 2042 | 9 of 9 | 2.1 | 3.82; 6.01 | 2.5 | 1.00 | 48 | 46.2743% |
| 93: 49 hosts | 96; 3,233; 6,953 | 60 | 215; 2302 | 9 of 9 | 2.4 | 5.19; 5.98 | 1.7 | 1.00 | 72 | 19.0431% |
| 61: 48 hosts | 35; 222; 672 | 10 | 32; 260 | 9 of 9 | 1.0 | 4.24; 5.35 | 2.2 | 1.00 | 17 | 87.9716% |
| 55: 48 hosts | 14; 207; 670 | 3 | 16; 146 | 8 of 9 | 1.6 | 2.75; 4.94 | 2.8 | 1.00 | 20 | 89.5289% |
| 84: 1 gateways | 23; 156; 426 | 1 | 63; 57 | 9 of 9 | 0.8 | 2.50; 4.40 | 1.9 | 1.00 | 0.0 | 100% |
| 96: 1 gateways | 30; 139; 358 | 5 | 5; 35 | 9 of 9 | 1.1 | 2.85; 4.58 | 1.8 | 1.00 | 0.0 | 100% |
| 76: 49 hosts | 19; 138; 528 | 1 | 56; 73 | 8 of 9 | 2.3 | 3.02; 4.33 | 2.8 | 1.00 | 8.7 | 94.6329% |
| 100: 49 hosts | 11; 93; 323 | 1 | 0; 36 | 7 of 9 | 0.9 | 1.79; 4.38 | 3.4 | 1.00 | 7.6 | 94.8365% |
| 41: 47 hosts | 13; 86; 165 | 0 | 0; 22 | 2 of 9 | 1.5 | 2.61; 4.41 | 2.9 | 1.00 | 14 | 93.8802% |
| 14: 1 gateways | 18; 74; 135 | 46 | 504; 0 | 3 of 9 | 2.2 | 2.34; 4.45 | 1.8 | 1.00 | 0.0 | 100% |
