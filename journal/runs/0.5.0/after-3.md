# Where the time goes: corvale (scale 1, seed 1107, seed=1107)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 100 machines; started and loaded in 23.8 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

FAILED: 3275 applied_late, 22721 broken_connections, 1646137 wrongly_dropped, first try 83.1932% is below 99%, tenant 2856's first try 6.3354% is below 95%, newly ACTIVE ports' first try 84.2251% is below 95%, spot check full_mtu: 86.7335% is below 95%, spot check fragments: 86.6025% is below 95%, spot check order: 91.4871% is below 95%, spot check callee_first: 91.5842% is below 95%, spot check icmp_error: 83.9787% is below 95%, standing connections' first try 93.9038% is below 99%, 1% or more of the boot changes were refused or never took effect, 1% or more of the floating_ip changes were refused or never took effect, 1% or more of the move changes were refused or never took effect, 1% or more of the rule changes were refused or never took effect

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,200 | 319; never | 285; never | 46; 22,642 | 6.9; - | never from 0 s | 425; never | 84; never | 319; never |
| boot | 946 | 498; never | 475; never | 51; 30,739 | 9.8; - | never from 0 s | 549; never | 98; never* | 498; never |
| move | 2,945 | 235; never | 189; never | 38; 22,004 | 6.1; - | never from 0 s | 294; never | 84; never | 235; never |
| rule | 179 | 372; never | 364; never | 237; 11,468 | 1.6; - | never from 0 s | 318; never* | 27; never* | 372; never |
| route | 59 | 282; never* | 282; never* | 271; 8,135* | 1.0; - | never from 18 s | 299; never* | - | 282; never* |
| floating_ip | 38 | 572; never* | 572; never* | 64; 2,500* | 9.0; - | never from 0 s | 75; never* | never; never* | 572; never* |
| group | 33 | 141; never* | 141; never* | 114; 8,604* | 1.2; - | never from 3 s | 389; 440* | 14; 21* | 141; never* |
| edit on most hosts | 135 | 311; never | 311; never | 279; 4,150 | 1.1; - | never from 18 s | 303; never | - | 311; never |
| edit on fewer hosts | 136 | 299; never | 285; never | 144; 15,751 | 2.1; - | never from 0 s | - | 26; never* | 299; never |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 12.1 ms, and 2.59 within the control plane),
a sync of the store's disk (0.161 ms), a packet on a relay's link (3.09 µs) and a host's wake-up (25.9 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 3.9 | 946 |
| the API server has it | 3.8 | 18 | 946 |
| it is parsed | 4.1 | 18 | 946 |
| its transaction leaves | 5.3 | 52 | 946 |
| the store answers | 16 | 101 | 946 |
| the caller has its answer | 20 | 130 | 946 |
| relays have it: half | 14 | 79 | 946 |
| relays have it: the last | 18 | 91 | 946 |
| relays have sent it: half | 15 | 80 | 946 |
| relays have sent it: the last | 18 | 107 | 946 |
| its own host applies it | 23 | 125 | 946 |
| gateways apply it: half | 23 | 87 | 946 |
| gateways apply it: the last | 41 | 126 | 946 |
| probes between VMs: half | 51 | never | 946 |
| probes between VMs: the last | 141 | never | 946 |
| probes by a gateway: half | 210 | never | 946 |
| probes by a gateway: the last | 210 | never | 946 |
| the read that shows ACTIVE leaves | 37 | 200 | 946 |
| ACTIVE is read | 53 | 251 | 946 |
| **in effect** | 498 | never | 946 |
| the limit | 51 | 30,739 | 946 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 4.7 | 0.7 |
| computing in the API server | 0.2 | 0.0 |
| waiting in its queue, and deciding | 2.3 | 0.3 |
| the store: disk and round trips | 12 | 1.7 |
| sending to its host | 7.1 | 1.0 |
| probes | 680 | 96.2 |
| waiting for ACTIVE | 0.5 | 0.1 |

What came last: a probe by a gateway in 541, a probe between VMs in 394, ACTIVE in 11.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 13 | 74 | 2,945 |
| probes between VMs: half | 24 | never | 2,945 |
| probes between VMs: the last | 103 | never | 2,945 |
| probes by a gateway: half | 62 | never | 2,945 |
| probes by a gateway: the last | 63 | never | 2,945 |
| **in effect** | 235 | never | 2,945 |
| the limit | 38 | 22,004 | 2,945 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 133 | 6.3 |
| the other probes | 1,979 | 93.7 |
| waiting for an API call | 0.4 | 0.0 |

What came last: a probe by a gateway in 1463, a probe between VMs in 1455, an API call in 27.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 1.7* | 38 |
| the API server has it | 2.4 | 14* | 38 |
| it is parsed | 2.5 | 14* | 38 |
| its transaction leaves | 3.1 | 15* | 38 |
| the store answers | 10 | 34* | 38 |
| the caller has its answer | 13 | 47* | 38 |
| relays have it: half | 10 | 31* | 38 |
| relays have it: the last | 13 | 35* | 38 |
| relays have sent it: half | 10 | 32* | 38 |
| relays have sent it: the last | 13 | 37* | 38 |
| gateways apply it: half | 18 | 41* | 38 |
| gateways apply it: the last | 31 | 61* | 38 |
| probes by a gateway: half | 66 | never* | 38 |
| probes by a gateway: the last | 572 | never* | 38 |
| **in effect** | 572 | never* | 38 |
| the limit | 64 | 2,500* | 38 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.7 | 0.5 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 0.8 | 0.1 |
| the store: disk and round trips | 9.4 | 1.3 |
| sending to gateways | 23 | 3.1 |
| probes | 690 | 95.0 |

What came last: a probe by a gateway in 38.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 1.9 | 135 |
| the API server has it | 3.4 | 9.0 | 135 |
| it is parsed | 3.5 | 9.1 | 135 |
| its transaction leaves | 4.9 | 30 | 135 |
| the store answers | 14 | 46 | 135 |
| the caller has its answer | 18 | 55 | 135 |
| relays have it: half | 14 | 44 | 135 |
| relays have it: the last | 18 | 133 | 135 |
| relays have sent it: half | 24 | 54 | 135 |
| relays have sent it: the last | 30 | 141 | 135 |
| gateways apply it: half | 40 | 97 | 135 |
| gateways apply it: the last | 53 | 114 | 135 |
| each machine's first host: half | 23 | 53 | 135 |
| hosts apply it: half | 32 | 61 | 135 |
| hosts apply it: 90% | 47 | 78 | 135 |
| hosts apply it: the last | 222 | 561 | 135 |
| machines finish: half | 44 | 83 | 135 |
| machines finish: 90% | 63 | 184 | 135 |
| machines finish: the last | 222 | 561 | 135 |
| probes between VMs: half | 39 | 75 | 135 |
| probes between VMs: the last | 68 | never | 135 |
| **in effect** | 311 | never | 135 |
| the limit | 279 | 4,150 | 135 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 4.0 | 1.3 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 1.9 | 0.6 |
| the store: disk and round trips | 10 | 3.2 |
| sending to 90% of the hosts | 34 | 10.5 |
| the long tail | 271 | 84.4 |

What came last: the last host in 88, a probe between VMs in 24, a cold probe in 23.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.5 | 136 |
| the API server has it | 2.4 | 9.5 | 136 |
| it is parsed | 2.5 | 9.6 | 136 |
| its transaction leaves | 2.8 | 13 | 136 |
| the store answers | 9.9 | 24 | 136 |
| the caller has its answer | 12 | 29 | 136 |
| relays have it: half | 10 | 25 | 136 |
| relays have it: the last | 14 | 47 | 136 |
| relays have sent it: half | 11 | 27 | 136 |
| relays have sent it: the last | 14 | 47 | 136 |
| gateways apply it: half | 23 | 81 | 136 |
| gateways apply it: the last | 36 | 89 | 136 |
| each machine's first host: half | 15 | 35 | 136 |
| hosts apply it: half | 16 | 35 | 136 |
| hosts apply it: 90% | 26 | 81 | 136 |
| hosts apply it: the last | 85 | 579 | 136 |
| machines finish: half | 17 | 36 | 136 |
| machines finish: 90% | 28 | 70 | 136 |
| machines finish: the last | 85 | 579 | 136 |
| probes between VMs: half | 26 | 114 | 136 |
| probes between VMs: the last | 74 | never | 136 |
| **in effect** | 299 | never | 136 |
| the limit | 144 | 15,751 | 136 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.8 | 0.5 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 0.5 | 0.1 |
| the store: disk and round trips | 7.8 | 1.5 |
| sending to 90% of the hosts | 16 | 3.0 |
| the long tail | 495 | 94.9 |

What came last: a probe between VMs in 82, the last host in 38, a cold probe in 16.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 13 | 62 | 11,456 |
| a write: outside the server | 4.1 | 25 | 11,456 |
| a write: receive | 0.1 | 0.8 | 11,456 |
| a write: queue | 0.3 | 11 | 11,456 |
| a write: store | 7.5 | 31 | 11,456 |
| a write: answer | 0.1 | 4.2 | 11,456 |
| a read | 14 | 110 | 946 |
| a read: outside the server | 6.1 | 31 | 946 |
| a read: receive | 0.1 | 1.2 | 946 |
| a read: store | 7.3 | 60 | 946 |
| a read: answer | 0.1 | 1.6 | 946 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 12 | 7,896 | 4,200 |
| the pause before the slowest probe | 18 | 10,502 | 4,200 |
| the pause before the read that shows ACTIVE | 0.0 | 0.4 | 946 |
| that, and the read before it | 11 | 43 | 946 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 5.2 | 3.2 | 0.6 | 15.3 | 8.3 | 0.3 | 67.1 |
| 16 with gateways | 5.1 | 3.9 | 0.2 | 19.9 | 7.7 | 0.0 | 63.3 |
| 70 with hosts | 14.8 | 9.4 | 5.7 | 14.8 | 12.0 | 0.0 | 43.2 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 1.07 | 34.5 | 66.3 | 9.35 |
| gateway | 11.3 | 43.1 | 1,237 | 61.9 |
| host | 134 | 38.8 | 69.1 | 225 |
| relay | 1.94 | 39.7 | 155 | 26.9 |
| store | 1.69 | 39.9 | 78.9 | 33.9 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 25 | 28 (25) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 8 | 28 (5), 70 (3) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 4 | 70 (3), 92 (1) |
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 3 | 28 (3) |
| floating_ip, ended by a probe by a gateway: a slower machine: its cores were stolen | 1 | 70 (1) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 28 (1) |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 22,721 | 22,724 | 20,072 | 2,618 | 34 | 0 | 17,675; 41,130 | 76 (3028), 70 (2885), 92 (2849), 28 (2759), 10 more |
| applied_late | 3,275 | 3,271 | 3,263 | 5 | 3 | 0 | 22,267; 41,130 | 70 (1598), 28 (589), 92 (531), 47 (194), 6 more |
| wrongly_dropped | 1,646,137 | 545,799 | 535,870 | 8,983 | 946 | 0 | 20,681; 41,130 | 28 (131449), 70 (105829), 76 (89367), 92 (79399), 10 more |

- `broken_connections` while bare packets passed, from 51.222 to 59.150 s: host-3021 on machine 16, host-3564 on machine 26
- `broken_connections` while bare packets passed, from 51.175 to 59.152 s: host-3021 on machine 16, host-3564 on machine 26
- `broken_connections` while bare packets passed, from 51.179 to 59.152 s: host-3021 on machine 16, host-3564 on machine 26
- `broken_connections` while bare packets passed, from 63.879 to 73.879 s: host-806 on machine 21, host-1921 on machine 26
- `broken_connections` while bare packets passed, from 63.879 to 73.879 s: host-535 on machine 21, host-1921 on machine 26
- `applied_late` while bare packets passed, from 55.224 to 59.224 s: host-1218 on machine 21, host-1380 on machine 26
- `applied_late` while bare packets passed, from 55.222 to 59.222 s: host-1380 on machine 26, host-1218 on machine 21
- `applied_late` while bare packets passed, from 61.702 to 72.706 s: host-827 on machine 26, host-389 on machine 21
- `wrongly_dropped` while bare packets passed, from 61.609 to 71.610 s: host-865 on machine 16, host-2856 on machine 26
- `wrongly_dropped` while bare packets passed, from 61.802 to 71.803 s: host-3822 on machine 16, host-1361 on machine 26
- `wrongly_dropped` while bare packets passed, from 61.847 to 71.848 s: host-25 on machine 16, host-3366 on machine 26
- `wrongly_dropped` while bare packets passed, from 61.893 to 71.893 s: host-652 on machine 16, host-374 on machine 26
- `wrongly_dropped` while bare packets passed, from 61.931 to 71.932 s: host-1748 on machine 16, host-785 on machine 26

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|---|---|---|
| 28: 56 hosts | 165; 32,015; 41,130 | 1848 | 20; 3635 | 9 of 9 | 3.1 | 4.00; 5.24 | 3.1 | 1.00 | 38 | 2.8488% |
| 76: 60 hosts | 44; 22,122; 24,069 | 413 | 362; 2549 | 9 of 9 | 1.6 | 3.52; 5.80 | 2.8 | 1.00 | 109 | 43.5461% |
| 70: 59 hosts | 142; 19,685; 27,382 | 582 | 132; 3686 | 9 of 9 | 2.5 | 4.80; 5.78 | 2.2 | 1.00 | 78 | 19.5119% |
| 92: 59 hosts | 46; 16,470; 22,353 | 911 | 10; 3536 | 9 of 9 | 1.5 | 2.24; 4.88 | 3.9 | 1.00 | 19 | 23.8105% |
| 47: 59 hosts | 14; 7,734; 9,754 | 8 | 3; 2591 | 9 of 9 | 1.3 | 1.03; 4.55 | 4.2 | 1.00 | 13 | 47.254% |
| 86: 59 hosts | 14; 6,482; 8,875 | 17 | 13; 1609 | 9 of 9 | 1.3 | 1.90; 5.25 | 3.9 | 1.00 | 19 | 65.0593% |
| 51: 1 gateways | 24; 2,800; 6,606 | 178 | 1566; 20 | 6 of 9 | 2.0 | 2.78; 4.22 | 1.8 | 1.00 | 0.0 | 100% |
| 38: 58 hosts | 17; 2,526; 6,318 | 96 | 281; 1029 | 9 of 9 | 1.0 | 2.00; 4.47 | 4.3 | 1.00 | 15 | 44.5014% |
| 53: 59 hosts | 10; 378; 904 | 329 | 556; 210 | 8 of 9 | 1.9 | 1.25; 4.91 | 3.3 | 1.00 | 8.4 | 84.5775% |
| 27: 56 hosts | 14; 135; 20,015 | 139 | 308; 44 | 6 of 9 | 1.2 | 1.84; 4.61 | 3.4 | 1.00 | 8.4 | 86.577% |
