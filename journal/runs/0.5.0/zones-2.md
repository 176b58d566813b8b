# Where the time goes: corvale-zones (scale 1, seed 2108, seed=2108, traffic.connections_per_s=50000)

4,000 hosts, 18 gateways, 90,000 VMs, 6,000 networks, 150 machines; started and loaded in 22.9 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

FAILED: 4 broken_connections, 119 wrongly_dropped, first try 98.7884% is below 99%, tenant 726's first try 89.2682% is below 95%, standing connections' first try 97.6173% is below 99%

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 6,971 | 59; 1,076 | 54; 1,076 | 14; 108 | 4.1; 10.0 | 3,051 from 39 s | 59; 1,089 | 39; 681 | 59; 707 |
| boot | 3,109 | 61; 592 | 56; 574 | 14; 54 | 4.3; 11.0 | 1,460 from 50 s | 60; 330 | 52; 681 | 61; 592 |
| move | 1,067 | 30; 822 | 28; 801 | 9.9; 75 | 3.0; 11.0 | 1,392 from 12 s | 29; 885 | 30; 701* | 30; 822 |
| rule | 2,074 | 68; 1,460 | 67; 1,460 | 17; 186 | 4.0; 7.8 | 2,199 from 43 s | 95; 1,689 | 31; 419 | 65; 382 |
| route | 11 | 96; 303* | 96; 303* | 14; 193* | 6.7; 1.6 | 303 from 34 s | 303; 303* | 17; 17* | 96; 303* |
| floating_ip | 203 | 31; 3,230 | 28; 3,230 | 16; 53 | 2.0; 61.1 | 3,234 from 34 s | 29; 3,092 | 68; 80* | 50; 3,230 |
| group | 507 | 74; 1,682 | 72; 1,682 | 17; 174 | 4.5; 9.7 | 2,237 from 43 s | 97; 1,745* | 32; 335* | 71; 398 |
| edit on most hosts | 694 | 99; 1,997 | 99; 1,997 | 21; 210 | 4.8; 9.5 | 2,377 from 43 s | 96; 1,714 | - | 94; 641 |
| edit on fewer hosts | 1,898 | 56; 971 | 55; 967 | 15; 153 | 3.7; 6.3 | 1,649 from 44 s | - | 31; 403 | 53; 335 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 2.07 ms, and 3.26 within the control plane),
a sync of the store's disk (0.107 ms), a packet on a relay's link (3.01 µs) and a host's wake-up (31.7 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 167 | 3,109 |
| the API server has it | 4.1 | 181 | 3,109 |
| it is parsed | 4.2 | 181 | 3,109 |
| its transaction leaves | 6.8 | 242 | 3,109 |
| the store answers | 19 | 401 | 3,109 |
| the caller has its answer | 24 | 405 | 3,109 |
| relays have it: half | 21 | 362 | 3,109 |
| relays have it: the last | 65 | 10,707 | 3,109 |
| relays have sent it: half | 22 | 422 | 3,109 |
| relays have sent it: the last | 76 | 10,844 | 3,109 |
| its own host applies it | 27 | 388 | 3,109 |
| gateways apply it: half | 23 | 369 | 3,109 |
| gateways apply it: the last | 39 | 519 | 3,109 |
| probes between VMs: half | 38 | 442 | 3,099 |
| probes between VMs: the last | 50 | 449 | 3,099 |
| probes by a gateway: half | 47 | 492 | 3,109 |
| probes by a gateway: the last | 47 | 492 | 3,109 |
| the read that shows ACTIVE leaves | 39 | 432 | 3,109 |
| ACTIVE is read | 56 | 569 | 3,109 |
| **in effect** | 61 | 592 | 3,109 |
| the limit | 14 | 54 | 3,109 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 4.4 | 7.0 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 2.8 | 4.4 |
| the store: disk and round trips | 15 | 23.5 |
| sending to its host | 8.2 | 12.9 |
| probes | 25 | 38.8 |
| waiting for ACTIVE | 8.4 | 13.3 |

What came last: ACTIVE in 1886, a probe between VMs in 813, a probe by a gateway in 410.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 23 | 801 | 1,067 |
| probes between VMs: half | 5.9 | 44 | 1,062 |
| probes between VMs: the last | 11 | 96 | 1,062 |
| probes by a gateway: half | 9.5 | 90 | 1,067 |
| probes by a gateway: the last | 9.5 | 104 | 1,067 |
| **in effect** | 30 | 822 | 1,067 |
| the limit | 9.9 | 75 | 1,067 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 8.2 | 21.3 |
| the other probes | 11 | 27.7 |
| waiting for an API call | 20 | 51.0 |

What came last: an API call in 791, a probe between VMs in 180, a probe by a gateway in 96.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 153 | 203 |
| the API server has it | 4.5 | 155 | 203 |
| it is parsed | 4.5 | 156 | 203 |
| its transaction leaves | 8.5 | 190 | 203 |
| the store answers | 21 | 216 | 203 |
| the caller has its answer | 26 | 220 | 203 |
| relays have it: half | 24 | 218 | 203 |
| relays have it: the last | 2,691 | 10,112 | 203 |
| relays have sent it: half | 25 | 219 | 203 |
| relays have sent it: the last | 2,699 | 10,245 | 203 |
| gateways apply it: half | 25 | 225 | 203 |
| gateways apply it: the last | 39 | 241 | 203 |
| probes by a gateway: half | 20 | 3,219 | 203 |
| probes by a gateway: the last | 31 | 3,230 | 203 |
| **in effect** | 31 | 3,230 | 203 |
| the limit | 16 | 53 | 203 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 4.7 | 14.1 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 4.5 | 13.7 |
| the store: disk and round trips | 10.0 | 30.2 |
| sending to gateways | 7.8 | 23.5 |
| probes | 6.0 | 18.2 |

What came last: a probe by a gateway in 203.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 4.2 | 694 |
| the API server has it | 3.9 | 39 | 694 |
| it is parsed | 4.0 | 39 | 694 |
| its transaction leaves | 4.9 | 634 | 694 |
| the store answers | 17 | 880 | 694 |
| the caller has its answer | 22 | 892 | 694 |
| relays have it: half | 18 | 668 | 694 |
| relays have it: the last | 39 | 11,468 | 694 |
| relays have sent it: half | 21 | 678 | 694 |
| relays have sent it: the last | 54 | 11,609 | 694 |
| gateways apply it: half | 25 | 677 | 694 |
| gateways apply it: the last | 41 | 949 | 694 |
| each machine's first host: half | 20 | 676 | 694 |
| hosts apply it: half | 36 | 687 | 694 |
| hosts apply it: 90% | 64 | 700 | 694 |
| hosts apply it: the last | 99 | 1,997 | 694 |
| machines finish: half | 65 | 703 | 694 |
| machines finish: 90% | 76 | 772 | 694 |
| machines finish: the last | 99 | 1,997 | 694 |
| probes between VMs: half | 39 | 702 | 694 |
| probes between VMs: the last | 70 | 719 | 694 |
| **in effect** | 99 | 1,997 | 694 |
| the limit | 21 | 210 | 694 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 4.5 | 3.9 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 4.1 | 3.5 |
| the store: disk and round trips | 18 | 15.4 |
| sending to 90% of the hosts | 40 | 34.8 |
| the long tail | 48 | 42.2 |

What came last: the last host in 649, a probe between VMs in 45.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 4.6 | 1,898 |
| the API server has it | 3.5 | 34 | 1,898 |
| it is parsed | 3.6 | 34 | 1,898 |
| its transaction leaves | 4.3 | 216 | 1,898 |
| the store answers | 15 | 474 | 1,898 |
| the caller has its answer | 19 | 477 | 1,898 |
| relays have it: half | 16 | 357 | 1,898 |
| relays have it: the last | 38 | 11,746 | 1,898 |
| relays have sent it: half | 18 | 448 | 1,898 |
| relays have sent it: the last | 44 | 11,891 | 1,898 |
| gateways apply it: half | 23 | 399 | 1,898 |
| gateways apply it: the last | 38 | 634 | 1,898 |
| each machine's first host: half | 19 | 359 | 1,898 |
| hosts apply it: half | 22 | 395 | 1,898 |
| hosts apply it: 90% | 40 | 461 | 1,898 |
| hosts apply it: the last | 52 | 967 | 1,898 |
| machines finish: half | 26 | 400 | 1,898 |
| machines finish: 90% | 42 | 510 | 1,898 |
| machines finish: the last | 52 | 967 | 1,898 |
| probes between VMs: half | 26 | 396 | 1,898 |
| probes between VMs: the last | 46 | 431 | 1,898 |
| **in effect** | 56 | 971 | 1,898 |
| the limit | 15 | 153 | 1,898 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 4.2 | 7.0 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 1.1 | 1.8 |
| the store: disk and round trips | 17 | 27.5 |
| sending to 90% of the hosts | 20 | 33.6 |
| the long tail | 18 | 30.0 |

What came last: the last host in 1096, a probe between VMs in 802.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 22 | 311 | 22,142 |
| a write: outside the server | 6.5 | 30 | 22,142 |
| a write: receive | 0.1 | 0.4 | 22,142 |
| a write: queue | 0.6 | 100 | 22,142 |
| a write: store | 10 | 194 | 22,142 |
| a write: answer | 0.2 | 4.7 | 22,142 |
| a read | 13 | 151 | 3,109 |
| a read: outside the server | 5.2 | 27 | 3,109 |
| a read: receive | 0.1 | 0.3 | 3,109 |
| a read: store | 6.5 | 142 | 3,109 |
| a read: answer | 0.1 | 0.5 | 3,109 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 0.0 | 37 | 6,971 |
| the pause before the slowest probe | 3.0 | 26 | 6,971 |
| the pause before the read that shows ACTIVE | 0.0 | 0.9 | 3,109 |
| that, and the read before it | 7.8 | 47 | 3,109 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 15 with control | 7.1 | 4.0 | 0.7 | 15.6 | 10.2 | 0.3 | 62.1 |
| 18 with gateways | 1.5 | 1.5 | 0.1 | 12.3 | 9.1 | 0.0 | 75.5 |
| 117 with hosts | 2.6 | 2.2 | 1.9 | 8.4 | 10.7 | 0.0 | 74.2 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 1.86 | 28.6 | 125 | 38.8 |
| gateway | 4.27 | 51.7 | 152 | 12.9 |
| host | 44.9 | 47.0 | 72.7 | 42.1 |
| relay | 2.83 | 41.8 | 211 | 69.7 |
| store | 1.99 | 34.6 | 93.5 | 51.4 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| rule, ended by the last host: a fault of an agent | 30 | |
| floating_ip, ended by a probe by a gateway: a fault of an agent | 10 | |
| group, ended by the last host: a fault of an agent | 9 | |
| boot, ended by ACTIVE: a fault of an agent | 6 | |
| boot, ended by a probe by a gateway: a fault of an agent | 4 | |
| rule, ended by a probe between VMs: a fault of an agent | 3 | |
| rule, ended by the last host: a slower machine: its cores were stolen | 3 | 34 (3) |
| group, ended by a probe between VMs: a fault of an agent | 2 | |
| boot, ended by a probe between VMs: a fault of an agent | 1 | |
| move, ended by an API call: a fault of an agent | 1 | |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 4 | 4 | 4 | 0 | 0 | 0 | 1,719; 1,806 | 34 (3), 25 (1) |
| wrongly_dropped | 119 | 119 | 17 | 65 | 37 | 0 | 221; 1,806 | 61 (9), 25 (4), 34 (3), 49 (1) |

- `wrongly_dropped` while bare packets passed, from 24.007 to 34.008 s: host-929 on machine 35, host-1720 on machine 124
- `wrongly_dropped` while bare packets passed, from 23.981 to 33.981 s: host-3765 on machine 39, host-3628 on machine 100
- `wrongly_dropped` while bare packets passed, from 23.997 to 33.997 s: host-2360 on machine 41, host-553 on machine 106
- `wrongly_dropped` while bare packets passed, from 24.006 to 34.007 s: host-3426 on machine 42, host-478 on machine 76
- `wrongly_dropped` while bare packets passed, from 24.021 to 34.021 s: host-1184 on machine 44, host-418 on machine 142

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|---|---|---|
| 34: 33 hosts | 1.8; 268; 1,806 | 60 | 49; 70 | 9 of 9 | 2.1 | 1.50; 5.35 | 0.9 | 1.00 | 16 | 88.3494% |
| 25: 26 hosts | 11; 253; 554 | 32 | 48; 30 | 9 of 9 | 3.4 | 4.27; 5.65 | 0.9 | 1.00 | 24 | 90.6493% |
| 69: 36 hosts | 2.4; 199; 394 | 0 | 23; 44 | 9 of 9 | 1.7 | 1.73; 5.58 | 1.5 | 1.00 | 11 | 98.9901% |
| 118: 36 hosts | 1.8; 93; 208 | 3 | 1; 4 | 5 of 9 | 2.6 | 1.29; 5.30 | 1.3 | 1.00 | 13 | 96.6149% |
| 139: 37 hosts | 1.4; 93; 437 | 0 | 8; 23 | 9 of 9 | 3.0 | 0.92; 5.90 | 1.1 | 1.00 | 16 | 95.4989% |
| 43: 35 hosts | 1.6; 85; 256 | 2 | 17; 11 | 7 of 9 | 2.6 | 0.51; 3.74 | 0.8 | 1.00 | 2.8 | 97.9952% |
| 76: 36 hosts | 2.1; 75; 159 | 8 | 2; 0 | 8 of 9 | 3.6 | 1.61; 5.04 | 1.1 | 1.00 | 10 | 96.7476% |
| 10: relay-3 | 7.9; 72; 247 | 9 | 4; 1 | 7 of 9 | 1.8 | 1.40; 2.46 | 1.1 | 1.00 | 0.0 | 100% |
| 143: 1 gateways | 2.4; 66; 1,166 | 19 | 0; 56 | 9 of 9 | 2.9 | 1.38; 3.88 | 1.6 | 1.00 | 0.0 | 100% |
| 97: 37 hosts | 1.7; 55; 139 | 18 | 0; 0 | 9 of 9 | 1.9 | 0.89; 3.60 | 1.2 | 1.00 | 3.1 | 96.3399% |
| 81: 1 gateways | 2.4; 54; 904 | 13 | 7; 53 | 7 of 9 | 2.6 | 1.37; 4.08 | 1.3 | 1.00 | 0.0 | 100% |
| 90: 37 hosts | 2.7; 53; 179 | 11 | 1; 5 | 2 of 9 | 2.1 | 2.46; 5.50 | 1.5 | 1.00 | 12 | 99.3224% |

Only the twelve worst machines are kept here.
