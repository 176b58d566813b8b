# Where the time goes: corvale (scale 1, seed 1107, seed=1107)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 100 machines; started and loaded in 21.2 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

FAILED: 5063 applied_late, 28989 broken_connections, 2121835 wrongly_dropped, first try 81.4355% is below 99%, tenant 1762's first try 0.1577% is below 95%, newly ACTIVE ports' first try 86.138% is below 95%, spot check full_mtu: 84.6592% is below 95%, spot check fragments: 84.9613% is below 95%, spot check order: 89.4073% is below 95%, spot check callee_first: 89.9304% is below 95%, spot check icmp_error: 81.1215% is below 95%, standing connections' first try 93.318% is below 99%, 1% or more of the boot changes were refused or never took effect, 1% or more of the floating_ip changes were refused or never took effect, 1% or more of the move changes were refused or never took effect

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,200 | 364; never | 340; never | 40; 34,172 | 9.2; - | never from 0 s | 452; never | 87; never | 364; never |
| boot | 946 | 593; never | 564; never | 50; 33,605 | 11.9; - | never from 0 s | 904; never | 91; never* | 593; never |
| move | 2,945 | 304; never | 261; never | 32; 35,051 | 9.6; - | never from 0 s | 954; never | 90; never | 304; never |
| rule | 179 | 266; never | 266; never | 155; 20,282 | 1.7; - | never from 0 s | 208; never* | 27; never* | 266; never |
| route | 59 | 149; never* | 149; never* | 141; 8,427* | 1.1; - | never from 18 s | 149; never* | - | 149; never* |
| floating_ip | 38 | never; never* | never; never* | 58; 2,396* | -; - | never from 0 s | 67; never* | 510; never* | never; never* |
| group | 33 | 69; never* | 69; never* | 51; 16,902* | 1.4; - | never from 0 s | 111; 440* | 18; 30* | 69; never* |
| edit on most hosts | 135 | 174; never | 174; never | 150; 8,777 | 1.2; - | never from 12 s | 173; never | - | 174; never |
| edit on fewer hosts | 136 | 365; never | 365; never | 79; 20,282 | 4.6; - | never from 0 s | - | 27; never* | 365; never |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 11.5 ms, and 2.4 within the control plane),
a sync of the store's disk (0.178 ms), a packet on a relay's link (4.11 µs) and a host's wake-up (25.5 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.6 | 946 |
| the API server has it | 2.5 | 9.7 | 946 |
| it is parsed | 2.6 | 10 | 946 |
| its transaction leaves | 4.0 | 53 | 946 |
| the store answers | 13 | 74 | 946 |
| the caller has its answer | 16 | 78 | 946 |
| relays have it: half | 13 | 62 | 946 |
| relays have it: the last | 16 | 69 | 946 |
| relays have sent it: half | 13 | 63 | 946 |
| relays have sent it: the last | 18 | 70 | 946 |
| its own host applies it | 21 | 101 | 946 |
| gateways apply it: half | 22 | 74 | 946 |
| gateways apply it: the last | 33 | 89 | 946 |
| probes between VMs: half | 44 | never | 946 |
| probes between VMs: the last | 142 | never | 946 |
| probes by a gateway: half | 119 | never | 945 |
| probes by a gateway: the last | 119 | never | 945 |
| the read that shows ACTIVE leaves | 70 | 841 | 946 |
| ACTIVE is read | 85 | 850 | 946 |
| **in effect** | 593 | never | 946 |
| the limit | 50 | 33,605 | 946 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.7 | 1.6 |
| computing in the API server | 0.2 | 0.1 |
| waiting in its queue, and deciding | 5.3 | 3.1 |
| the store: disk and round trips | 8.8 | 5.1 |
| sending to its host | 6.6 | 3.8 |
| probes | 118 | 68.3 |
| waiting for ACTIVE | 31 | 18.0 |

What came last: a probe between VMs in 463, a probe by a gateway in 332, ACTIVE in 151.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 13 | 72 | 2,945 |
| probes between VMs: half | 22 | never | 2,945 |
| probes between VMs: the last | 68 | never | 2,945 |
| probes by a gateway: half | 61 | never | 2,945 |
| probes by a gateway: the last | 62 | never | 2,945 |
| **in effect** | 304 | never | 2,945 |
| the limit | 32 | 35,051 | 2,945 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 32 | 24.5 |
| the other probes | 97 | 75.5 |
| waiting for an API call | 0.1 | 0.0 |

What came last: a probe by a gateway in 1561, a probe between VMs in 1376, an API call in 8.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 2.4* | 38 |
| the API server has it | 2.2 | 22* | 38 |
| it is parsed | 2.4 | 22* | 38 |
| its transaction leaves | 3.0 | 29* | 38 |
| the store answers | 11 | 50* | 38 |
| the caller has its answer | 13 | 72* | 38 |
| relays have it: half | 11 | 56* | 38 |
| relays have it: the last | 12 | 58* | 38 |
| relays have sent it: half | 11 | 56* | 38 |
| relays have sent it: the last | 12 | 58* | 38 |
| gateways apply it: half | 19 | 66* | 38 |
| gateways apply it: the last | 27 | 81* | 38 |
| probes by a gateway: half | 61 | never* | 38 |
| probes by a gateway: the last | never | never* | 38 |
| **in effect** | never | never* | 38 |
| the limit | 58 | 2,396* | 38 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.6 | 0.4 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 0.6 | 0.1 |
| the store: disk and round trips | 8.7 | 1.3 |
| sending to gateways | 18 | 2.7 |
| probes | 636 | 95.5 |

What came last: a probe by a gateway in 38.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.3 | 135 |
| the API server has it | 2.7 | 18 | 135 |
| it is parsed | 2.8 | 18 | 135 |
| its transaction leaves | 4.4 | 32 | 135 |
| the store answers | 14 | 40 | 135 |
| the caller has its answer | 17 | 56 | 135 |
| relays have it: half | 14 | 44 | 135 |
| relays have it: the last | 17 | 50 | 135 |
| relays have sent it: half | 21 | 50 | 135 |
| relays have sent it: the last | 27 | 66 | 135 |
| gateways apply it: half | 37 | 112 | 135 |
| gateways apply it: the last | 50 | 127 | 135 |
| each machine's first host: half | 21 | 51 | 135 |
| hosts apply it: half | 28 | 56 | 135 |
| hosts apply it: 90% | 41 | 75 | 135 |
| hosts apply it: the last | 135 | 315 | 135 |
| machines finish: half | 40 | 77 | 135 |
| machines finish: 90% | 53 | 82 | 135 |
| machines finish: the last | 135 | 315 | 135 |
| probes between VMs: half | 39 | 75 | 135 |
| probes between VMs: the last | 61 | never | 135 |
| **in effect** | 174 | never | 135 |
| the limit | 150 | 8,777 | 135 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.1 | 1.3 |
| computing in the API server | 0.2 | 0.1 |
| waiting in its queue, and deciding | 3.6 | 1.5 |
| the store: disk and round trips | 9.6 | 4.0 |
| sending to 90% of the hosts | 28 | 11.5 |
| the long tail | 197 | 81.6 |

What came last: the last host in 82, a cold probe in 31, a probe between VMs in 22.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.3 | 136 |
| the API server has it | 2.3 | 10 | 136 |
| it is parsed | 2.5 | 10 | 136 |
| its transaction leaves | 2.8 | 12 | 136 |
| the store answers | 10 | 39 | 136 |
| the caller has its answer | 12 | 49 | 136 |
| relays have it: half | 10 | 38 | 136 |
| relays have it: the last | 12 | 39 | 136 |
| relays have sent it: half | 11 | 39 | 136 |
| relays have sent it: the last | 13 | 40 | 136 |
| gateways apply it: half | 24 | 88 | 136 |
| gateways apply it: the last | 34 | 102 | 136 |
| each machine's first host: half | 15 | 40 | 136 |
| hosts apply it: half | 16 | 41 | 136 |
| hosts apply it: 90% | 25 | 62 | 136 |
| hosts apply it: the last | 53 | 247 | 136 |
| machines finish: half | 17 | 55 | 136 |
| machines finish: 90% | 28 | 64 | 136 |
| machines finish: the last | 53 | 247 | 136 |
| probes between VMs: half | 25 | never | 136 |
| probes between VMs: the last | 55 | never | 136 |
| **in effect** | 365 | never | 136 |
| the limit | 79 | 20,282 | 136 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.8 | 1.8 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.6 | 0.4 |
| the store: disk and round trips | 8.9 | 5.8 |
| sending to 90% of the hosts | 13 | 8.3 |
| the long tail | 128 | 83.6 |

What came last: a probe between VMs in 82, the last host in 36, a cold probe in 18.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 12 | 58 | 11,456 |
| a write: outside the server | 3.5 | 22 | 11,456 |
| a write: receive | 0.1 | 0.7 | 11,456 |
| a write: queue | 0.4 | 27 | 11,456 |
| a write: store | 7.6 | 28 | 11,456 |
| a write: answer | 0.1 | 2.7 | 11,456 |
| a read | 13 | 43 | 948 |
| a read: outside the server | 3.9 | 13 | 948 |
| a read: receive | 0.1 | 0.5 | 948 |
| a read: store | 8.8 | 30 | 948 |
| a read: answer | 0.1 | 1.0 | 948 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 6.0 | 2,674 | 4,200 |
| the pause before the slowest probe | 13 | 10,746 | 4,200 |
| the pause before the read that shows ACTIVE | 0.0 | 34 | 948 |
| that, and the read before it | 14 | 46 | 948 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 5.5 | 3.3 | 0.6 | 16.1 | 7.0 | 0.3 | 67.2 |
| 16 with gateways | 4.6 | 4.0 | 0.2 | 20.5 | 5.4 | 0.0 | 65.3 |
| 70 with hosts | 10.7 | 9.3 | 5.9 | 15.5 | 10.4 | 0.0 | 48.2 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 1.13 | 28.8 | 106 | 24.9 |
| gateway | 10.8 | 46.4 | 1,024 | 48.3 |
| host | 111 | 46.4 | 55.1 | 159 |
| relay | 2.12 | 39.1 | 138 | 22 |
| store | 1.69 | 42.3 | 72.5 | 31.2 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 18 | 70 (10), 31 (8) |
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 8 | 70 (5), 31 (3) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 8 | 31 (6), 70 (2) |
| floating_ip, ended by a probe by a gateway: a slower machine: its cores were stolen | 4 | 31 (3), 70 (1) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 2 | 31 (1), 70 (1) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 1 | 70 (1) |
| group, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 31 (1) |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 28,989 | 28,783 | 23,122 | 5,595 | 66 | 0 | 16,940; 56,507 | 70 (3544), 68 (3223), 39 (3048), 31 (2814), 23 more |
| applied_late | 5,063 | 4,955 | 4,875 | 6 | 74 | 0 | 33,117; 56,507 | 70 (2552), 68 (667), 54 (650), 39 (546), 16 more |
| wrongly_dropped | 2,121,835 | 561,022 | 549,455 | 10,658 | 909 | 0 | 31,626; 56,507 | 70 (142292), 54 (99313), 31 (97202), 68 (95173), 23 more |

- `broken_connections` while bare packets passed, from 60.820 to 70.821 s: host-3738 on machine 16, host-3913 on machine 85, host-896 on machine 31
- `broken_connections` while bare packets passed, from 60.820 to 70.821 s: host-80 on machine 16, host-3913 on machine 85, host-896 on machine 31
- `broken_connections` while bare packets passed, from 60.820 to 70.820 s: host-666 on machine 17, host-3913 on machine 85, host-896 on machine 31
- `broken_connections` while bare packets passed, from 61.020 to 71.021 s: host-43 on machine 21, host-3913 on machine 85, host-3256 on machine 31
- `broken_connections` while bare packets passed, from 61.120 to 71.120 s: host-1003 on machine 22, host-3913 on machine 85, host-896 on machine 31
- `applied_late` while bare packets passed, from 70.044 to 74.044 s: host-889 on machine 18, host-3468 on machine 54
- `applied_late` while bare packets passed, from 61.278 to 72.279 s: host-8 on machine 28, host-1976 on machine 31
- `applied_late` while bare packets passed, from 61.259 to 72.260 s: host-3132 on machine 28, host-975 on machine 31
- `applied_late` while bare packets passed, from 61.733 to 72.735 s: host-2503 on machine 29, host-1822 on machine 31
- `applied_late` while bare packets passed, from 61.054 to 72.059 s: host-3812 on machine 31, host-1744 on machine 28
- `wrongly_dropped` while bare packets passed, from 57.925 to 67.926 s: host-1899 on machine 28, host-274 on machine 31
- `wrongly_dropped` while bare packets passed, from 57.945 to 67.945 s: host-982 on machine 28, host-270 on machine 31
- `wrongly_dropped` while bare packets passed, from 57.964 to 67.965 s: host-2058 on machine 28, host-3080 on machine 31
- `wrongly_dropped` while bare packets passed, from 57.999 to 67.999 s: host-982 on machine 28, host-270 on machine 31
- `wrongly_dropped` while bare packets passed, from 58.049 to 68.049 s: host-3478 on machine 28, host-2965 on machine 31

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|---|---|---|
| 70: 59 hosts | 1,541; 44,405; 56,507 | 3651 | 8; 2854 | 9 of 9 | 5.5 | 3.72; 5.06 | 2.8 | 1.00 | 32 | 2.8986% |
| 54: 60 hosts | 113; 25,957; 36,280 | 1900 | 16; 2850 | 9 of 9 | 3.2 | 1.73; 5.10 | 4.0 | 1.00 | 17 | 15.6611% |
| 68: 59 hosts | 107; 25,636; 36,333 | 2110 | 17; 2903 | 9 of 9 | 3.8 | 2.68; 4.83 | 3.4 | 1.00 | 18 | 16.4154% |
| 39: 58 hosts | 77; 23,722; 37,880 | 2109 | 9; 2558 | 9 of 9 | 2.2 | 2.14; 4.30 | 3.7 | 1.00 | 18 | 25.0455% |
| 69: 59 hosts | 10; 20,453; 32,943 | 382 | 485; 5 | 6 of 9 | 2.4 | 0.73; 2.00 | 3.8 | 1.00 | 3.0 | 88.4875% |
| 31: 57 hosts | 34; 19,573; 39,276 | 1149 | 10; 2397 | 9 of 9 | 2.8 | 2.13; 4.34 | 3.8 | 1.00 | 13 | 16.2951% |
| 55: 59 hosts | 8.7; 9,775; 22,980 | 466 | 704; 1 | 3 of 9 | 2.5 | 0.32; 0.98 | 3.8 | 1.00 | 2.2 | 87.5788% |
| 93: 59 hosts | 8.1; 9,492; 18,240 | 512 | 1126; 2 | 2 of 9 | 1.8 | 0.63; 3.02 | 2.9 | 1.00 | 2.9 | 87.1227% |
| 60: 60 hosts | 18; 7,465; 9,234 | 203 | 24; 1127 | 6 of 9 | 1.0 | 2.40; 4.79 | 3.3 | 1.00 | 10 | 65.5347% |
| 95: 60 hosts | 18; 1,693; 4,862 | 645 | 354; 424 | 6 of 9 | 1.8 | 2.47; 3.91 | 3.2 | 1.00 | 8.1 | 82.7873% |
