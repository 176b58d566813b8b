# Where the time goes: corvale (scale 1, seed 1105, seed=1105)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 92 machines; started and loaded in 39.2 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

FAILED: 601 applied_late, 10368 broken_connections, 543866 wrongly_dropped, first try 95.297% is below 99%, tenant 469's first try 32.6688% is below 95%, spot check icmp_error: 93.8997% is below 95%, standing connections' first try 98.24% is below 99%, 1% or more of the boot changes were refused or never took effect, 1% or more of the floating_ip changes were refused or never took effect, 1% or more of the group changes were refused or never took effect, 1% or more of the move changes were refused or never took effect, 1% or more of the rule changes were refused or never took effect

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,202 | 64; never | 54; never | 29; 1,648 | 2.2; - | never from 11 s | 79; never | 49; never | 64; never |
| boot | 952 | 79; never | 72; never | 37; 404 | 2.1; - | never from 8 s | 82; never | 62; never* | 79; never |
| move | 2,938 | 52; never | 41; never | 25; 1,854 | 2.1; - | never from 11 s | 54; never | 46; never | 52; never |
| rule | 178 | 108; never | 108; never | 38; 2,071 | 2.8; - | never from 14 s | 140; never* | 28; 305* | 108; never |
| route | 58 | 118; never* | 118; never* | 48; 4,763* | 2.5; - | never from 18 s | 119; 1,460* | 24; 24* | 118; never* |
| floating_ip | 43 | 89; never* | 82; never* | 43; 71* | 2.1; - | never from 5 s | 137; never* | 54; 54* | 89; never* |
| group | 33 | 88; never* | 88; never* | 43; 1,414* | 2.0; - | never from 53 s | 82; 200* | - | 88; never* |
| edit on most hosts | 135 | 140; never | 140; never | 46; 1,460 | 3.1; - | never from 46 s | 132; never | - | 140; never |
| edit on fewer hosts | 134 | 74; never | 72; never | 30; 3,884 | 2.5; - | never from 14 s | - | 27; 305* | 74; never |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 11.5 ms, and 2.13 within the control plane),
a sync of the store's disk (0.183 ms), a packet on a relay's link (7.38 µs) and a host's wake-up (28.4 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 3.6 | 952 |
| the API server has it | 2.9 | 7.9 | 952 |
| it is parsed | 3.0 | 8.1 | 952 |
| its transaction leaves | 3.8 | 11 | 952 |
| the store answers | 11 | 21 | 952 |
| the caller has its answer | 14 | 27 | 952 |
| relays have it: half | 11 | 22 | 952 |
| relays have it: the last | 13 | 29 | 952 |
| relays have sent it: half | 12 | 23 | 952 |
| relays have sent it: the last | 14 | 32 | 952 |
| its own host applies it | 18 | 53 | 952 |
| gateways apply it: half | 17 | 31 | 952 |
| gateways apply it: the last | 26 | 51 | 952 |
| probes between VMs: half | 43 | 208 | 952 |
| probes between VMs: the last | 69 | never | 952 |
| probes by a gateway: half | 67 | never | 952 |
| probes by a gateway: the last | 67 | never | 952 |
| the read that shows ACTIVE leaves | 28 | 95 | 952 |
| ACTIVE is read | 38 | 109 | 952 |
| **in effect** | 79 | never | 952 |
| the limit | 37 | 404 | 952 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.0 | 3.6 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 0.8 | 1.0 |
| the store: disk and round trips | 7.6 | 9.2 |
| sending to its host | 8.3 | 10.1 |
| probes | 62 | 75.9 |
| waiting for ACTIVE | 0.0 | 0.0 |

What came last: a probe between VMs in 478, a probe by a gateway in 467, ACTIVE in 7.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 12 | 29 | 2,938 |
| probes between VMs: half | 25 | 1,287 | 2,938 |
| probes between VMs: the last | 42 | never | 2,938 |
| probes by a gateway: half | 44 | never | 2,938 |
| probes by a gateway: the last | 44 | never | 2,938 |
| **in effect** | 52 | never | 2,938 |
| the limit | 25 | 1,854 | 2,938 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 28 | 51.0 |
| the other probes | 27 | 48.8 |
| waiting for an API call | 0.1 | 0.2 |

What came last: a probe by a gateway in 1720, a probe between VMs in 1207, an API call in 11.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 1.4* | 43 |
| the API server has it | 1.8 | 4.9* | 43 |
| it is parsed | 1.9 | 5.1* | 43 |
| its transaction leaves | 2.4 | 6.4* | 43 |
| the store answers | 9.8 | 20* | 43 |
| the caller has its answer | 11 | 24* | 43 |
| relays have it: half | 9.4 | 21* | 43 |
| relays have it: the last | 11 | 25* | 43 |
| relays have sent it: half | 9.5 | 22* | 43 |
| relays have sent it: the last | 12 | 25* | 43 |
| gateways apply it: half | 15 | 27* | 43 |
| gateways apply it: the last | 24 | 77* | 43 |
| probes by a gateway: half | 42 | never* | 43 |
| probes by a gateway: the last | 89 | never* | 43 |
| **in effect** | 89 | never* | 43 |
| the limit | 43 | 71* | 43 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.9 | 1.8 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.5 | 0.5 |
| the store: disk and round trips | 7.4 | 7.0 |
| sending to gateways | 15 | 14.1 |
| probes | 81 | 76.5 |

What came last: a probe by a gateway in 43.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.1 | 135 |
| the API server has it | 2.5 | 5.1 | 135 |
| it is parsed | 2.6 | 5.2 | 135 |
| its transaction leaves | 3.5 | 11 | 135 |
| the store answers | 11 | 27 | 135 |
| the caller has its answer | 14 | 32 | 135 |
| relays have it: half | 11 | 20 | 135 |
| relays have it: the last | 14 | 31 | 135 |
| relays have sent it: half | 20 | 28 | 135 |
| relays have sent it: the last | 26 | 50 | 135 |
| gateways apply it: half | 26 | 49 | 135 |
| gateways apply it: the last | 39 | 75 | 135 |
| each machine's first host: half | 18 | 30 | 135 |
| hosts apply it: half | 27 | 43 | 135 |
| hosts apply it: 90% | 39 | 59 | 135 |
| hosts apply it: the last | 117 | 1,460 | 135 |
| machines finish: half | 39 | 67 | 135 |
| machines finish: 90% | 51 | 74 | 135 |
| machines finish: the last | 117 | 1,460 | 135 |
| probes between VMs: half | 36 | 65 | 135 |
| probes between VMs: the last | 62 | never | 135 |
| **in effect** | 140 | never | 135 |
| the limit | 46 | 1,460 | 135 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.6 | 1.5 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 1.0 | 0.6 |
| the store: disk and round trips | 8.0 | 4.5 |
| sending to 90% of the hosts | 28 | 15.9 |
| the long tail | 138 | 77.5 |

What came last: the last host in 97, a probe between VMs in 29, a cold probe in 9.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.3 | 134 |
| the API server has it | 1.9 | 5.8 | 134 |
| it is parsed | 2.1 | 5.9 | 134 |
| its transaction leaves | 2.4 | 6.3 | 134 |
| the store answers | 9.2 | 20 | 134 |
| the caller has its answer | 11 | 21 | 134 |
| relays have it: half | 9.3 | 20 | 134 |
| relays have it: the last | 11 | 31 | 134 |
| relays have sent it: half | 9.9 | 20 | 134 |
| relays have sent it: the last | 12 | 36 | 134 |
| gateways apply it: half | 21 | 110 | 134 |
| gateways apply it: the last | 30 | 146 | 134 |
| each machine's first host: half | 14 | 27 | 134 |
| hosts apply it: half | 16 | 30 | 134 |
| hosts apply it: 90% | 23 | 117 | 134 |
| hosts apply it: the last | 47 | 233 | 134 |
| machines finish: half | 17 | 45 | 134 |
| machines finish: 90% | 24 | 92 | 134 |
| machines finish: the last | 47 | 233 | 134 |
| probes between VMs: half | 25 | 67 | 134 |
| probes between VMs: the last | 46 | never | 134 |
| **in effect** | 74 | never | 134 |
| the limit | 30 | 3,884 | 134 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.1 | 2.6 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.3 | 0.4 |
| the store: disk and round trips | 6.8 | 8.3 |
| sending to 90% of the hosts | 18 | 21.8 |
| the long tail | 55 | 66.8 |

What came last: a probe between VMs in 92, the last host in 35, a cold probe in 7.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 11 | 24 | 11,454 |
| a write: outside the server | 3.3 | 11 | 11,454 |
| a write: receive | 0.1 | 0.5 | 11,454 |
| a write: queue | 0.3 | 2.1 | 11,454 |
| a write: store | 6.7 | 14 | 11,454 |
| a write: answer | 0.1 | 1.1 | 11,454 |
| a read | 8.7 | 21 | 953 |
| a read: outside the server | 4.1 | 12 | 953 |
| a read: receive | 0.1 | 0.4 | 953 |
| a read: store | 3.9 | 13 | 953 |
| a read: answer | 0.1 | 0.6 | 953 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 9.3 | 1,851 | 4,202 |
| the pause before the slowest probe | 10.0 | 7,338 | 4,202 |
| the pause before the read that shows ACTIVE | 0.0 | 0.1 | 953 |
| that, and the read before it | 8.6 | 21 | 953 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 5.1 | 3.0 | 0.6 | 14.8 | 5.1 | 0.2 | 71.2 |
| 16 with gateways | 4.3 | 3.3 | 0.2 | 18.0 | 4.2 | 0.0 | 70.0 |
| 62 with hosts | 15.7 | 9.8 | 6.4 | 17.7 | 10.0 | 0.0 | 40.3 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 1.05 | 31.3 | 65.5 | 8.21 |
| gateway | 9.42 | 43.7 | 909 | 46.3 |
| host | 125 | 38.3 | 66.3 | 223 |
| relay | 1.91 | 39.8 | 152 | 23.8 |
| store | 1.6 | 38.2 | 70.6 | 23.8 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| move, ended by a probe between VMs: a slower machine: bare packets were slow too | 15 | 73 (15) |
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 7 | 73 (6), 66 (1) |
| move, ended by a probe by a gateway: a slower machine: bare packets were slow too | 7 | 73 (7) |
| boot, ended by a probe between VMs: a slower machine: bare packets were slow too | 3 | 73 (3) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 3 | 73 (3) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 3 | 73 (2), 66 (1) |
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 73 (1) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 1 | 66 (1) |
| floating_ip, ended by a probe by a gateway: waiting for others, on sound machines | 1 | |
| route, ended by a probe between VMs: a slower machine: bare packets were slow too | 1 | 73 (1) |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| broken_connections | 10,368 | 10,278 | 10,127 | 0 | 151 | 0 | 6,228; 22,544 | 66 (3855), 30 (3340), 73 (2932) |
| applied_late | 601 | 538 | 525 | 0 | 13 | 0 | 15,356; 22,544 | 73 (301), 30 (131), 66 (93) |
| wrongly_dropped | 543,866 | 227,894 | 198,491 | 0 | 29,403 | 0 | 12,295; 22,544 | 73 (97050), 66 (71999), 30 (29442) |

- `broken_connections` while bare packets passed, from 64.933 to 74.933 s: host-3443 on machine 15, host-105 on machine 73
- `broken_connections` while bare packets passed, from 56.840 to 66.840 s: host-1448 on machine 16, host-2064 on machine 62, host-452 on machine 73
- `broken_connections` while bare packets passed, from 59.040 to 69.041 s: host-1693 on machine 16, host-2069 on machine 73, host-2320 on machine 26
- `broken_connections` while bare packets passed, from 56.840 to 66.841 s: host-289 on machine 17, host-2064 on machine 62, host-452 on machine 73
- `broken_connections` while bare packets passed, from 56.840 to 66.841 s: host-3105 on machine 18, host-2064 on machine 62, host-452 on machine 73
- `applied_late` while bare packets passed, from 61.904 to 65.904 s: host-1278 on machine 21, host-267 on machine 73
- `applied_late` while bare packets passed, from 57.958 to 61.958 s: host-532 on machine 29, host-3063 on machine 73
- `applied_late` while bare packets passed, from 60.630 to 64.630 s: host-200 on machine 29, host-2750 on machine 73
- `applied_late` while bare packets passed, from 66.587 to 70.587 s: host-1128 on machine 29, host-3686 on machine 73
- `applied_late` while bare packets passed, from 57.235 to 61.235 s: host-2493 on machine 45, host-1616 on machine 73
- `wrongly_dropped` while bare packets passed, from 54.303 to 64.306 s: host-3844 on machine 14, host-105 on machine 73
- `wrongly_dropped` while bare packets passed, from 54.314 to 64.314 s: host-3844 on machine 14, host-105 on machine 73
- `wrongly_dropped` while bare packets passed, from 54.318 to 64.319 s: host-3844 on machine 14, host-105 on machine 73
- `wrongly_dropped` while bare packets passed, from 54.331 to 64.332 s: host-3844 on machine 14, host-105 on machine 73
- `wrongly_dropped` while bare packets passed, from 54.352 to 64.353 s: host-3844 on machine 14, host-105 on machine 73

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|---|---|---|
| 73: 76 hosts | 20; 9,861; 22,544 | 426 | 5; 757 | 9 of 9 | 1.5 | 1.33; 4.53 | 4.6 | 0.91 | 11 | 41.3378% |
| 66: 78 hosts | 48; 5,663; 14,692 | 196 | 35; 2455 | 9 of 9 | 1.0 | 2.96; 5.84 | 3.3 | 0.95 | 44 | 43.694% |
| 30: 73 hosts | 16; 3,221; 7,656 | 303 | 39; 327 | 9 of 9 | 2.4 | 2.36; 5.77 | 3.7 | 0.87 | 36 | 85.4925% |
| 36: 30 hosts | 18; 149; 302 | 0 | 5; 40 | 9 of 9 | 1.9 | 3.82; 5.29 | 2.0 | 0.35 | 15 | 97.101% |
| 43: 45 hosts | 8.1; 53; 120 | 29 | 105; 8 | 1 of 9 | 1.6 | 1.19; 3.00 | 3.3 | 0.53 | 6.5 | 98.0833% |
| 16: 57 hosts | 11; 50; 154 | 4 | 39; 16 | 3 of 9 | 1.0 | 0.36; 1.08 | 4.3 | 0.68 | 3.7 | 98.0144% |
| 51: 70 hosts | 9.2; 48; 139 | 0 | 0; 3 | 1 of 9 | 1.0 | 1.04; 3.61 | 3.9 | 1.00 | 4.5 | 96.9364% |
| 41: 77 hosts | 9.7; 48; 106 | 0 | 0; 0 | 0 of 9 | 1.6 | 0.54; 3.01 | 5.1 | 0.93 | 4.6 | 96.9051% |
| 80: 74 hosts | 13; 48; 116 | 0 | 0; 2 | 1 of 9 | 2.1 | 1.08; 3.70 | 4.3 | 0.89 | 5.2 | 96.5658% |
| 57: 46 hosts | 8.6; 46; 108 | 0 | 0; 0 | 0 of 9 | 1.5 | 1.19; 3.45 | 3.1 | 0.55 | 7.8 | 98.4017% |
