# Where the time goes: corvale (scale 1, seed 1102, seed=1102)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 108 machines; started and loaded in 18.3 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

INVALID: the generator ran late, by 160 ms at p99 and 3690 ms at most; lower the load, or give it more cores. That may explain 10 applied_late, 1275 broken_connections, 14851 wrongly_dropped, first try 92.4865% is below 99%, tenant 529's first try 50.8399% is below 95%, standing connections' first try 95.616% is below 99%

## Beside the limit

| p50; p99 in ms | timed | time to effect | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|
| all | 4,196 | 160; 3,639 | 36; 402 | 4.4; 9.0 | 5,212 from 31 s | 315; 5,338 | 80; 1,403 | 160; 3,639 |
| boot | 937 | 377; 5,338 | 51; 508 | 7.4; 10.5 | 11,922 from 38 s | 423; 6,356 | 174; 3,027* | 377; 5,338 |
| move | 2,950 | 100; 2,710 | 29; 339 | 3.4; 8.0 | 3,852 from 40 s | 108; 3,498 | 70; 814 | 100; 2,710 |
| rule | 179 | 259; 3,352 | 61; 306 | 4.3; 10.9 | 4,149 from 44 s | 435; 4,149* | 28; 93* | 259; 3,352 |
| route | 61 | 379; 11,382* | 64; 380* | 6.0; 29.9 | 11,382 from 36 s | 421; 11,382* | 139; 139* | 379; 11,382* |
| floating_ip | 37 | 156; 12,438* | 16; 17* | 10.0; 726.2 | 12,438 from 39 s | 127; 8,987* | 68; 169* | 156; 12,438* |
| group | 32 | 211; 1,532* | 48; 330* | 4.4; 4.6 | 1,532 from 25 s | 304; 1,532* | 82; 243* | 211; 1,532* |
| edit on most hosts | 134 | 421; 4,888 | 65; 380 | 6.5; 12.9 | 11,382 from 36 s | 421; 4,888 | - | 421; 4,888 |
| edit on fewer hosts | 138 | 155; 2,036 | 48; 282 | 3.2; 7.2 | 2,170 from 10 s | - | 41; 243* | 155; 2,036 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 9.61 ms, and 2.92 within the control plane),
a sync of the store's disk (0.213 ms), a packet on a relay's link (4.44 µs) and a host's wake-up (25.6 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 5.0 | 937 |
| the API server has it | 1.2 | 19 | 937 |
| it is parsed | 1.3 | 19 | 937 |
| its transaction leaves | 2.6 | 85 | 937 |
| the store answers | 17 | 113 | 937 |
| the caller has its answer | 18 | 116 | 937 |
| relays have it: half | 17 | 112 | 937 |
| relays have it: the last | 48 | 160 | 937 |
| relays have sent it: half | 18 | 114 | 937 |
| relays have sent it: the last | 53 | 217 | 937 |
| its own host applies it | 34 | 190 | 937 |
| gateways apply it: half | 26 | 124 | 937 |
| gateways apply it: the last | 84 | 197 | 937 |
| probes between VMs: half | 65 | 1,009 | 937 |
| probes between VMs: the last | 166 | 3,763 | 937 |
| probes by a gateway: half | 132 | 3,987 | 937 |
| probes by a gateway: the last | 132 | 3,987 | 937 |
| the read that shows ACTIVE leaves | 253 | 1,005 | 937 |
| ACTIVE is read | 275 | 1,029 | 937 |
| **in effect** | 377 | 5,338 | 937 |
| the limit | 51 | 508 | 937 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.1 | 0.5 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 12 | 3.0 |
| the store: disk and round trips | 12 | 3.0 |
| sending to its host | 16 | 4.0 |
| probes | 213 | 53.1 |
| waiting for ACTIVE | 146 | 36.4 |

What came last: ACTIVE in 539, a probe between VMs in 256, a probe by a gateway in 142.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 15 | 92 | 2,950 |
| probes between VMs: half | 28 | 413 | 2,950 |
| probes between VMs: the last | 80 | 2,644 | 2,950 |
| probes by a gateway: half | 58 | 758 | 2,950 |
| probes by a gateway: the last | 59 | 758 | 2,950 |
| **in effect** | 100 | 2,710 | 2,950 |
| the limit | 29 | 339 | 2,950 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 46 | 38.9 |
| the other probes | 71 | 60.5 |
| waiting for an API call | 0.7 | 0.6 |

What came last: a probe between VMs in 1683, a probe by a gateway in 1199, an API call in 68.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 5.7* | 37 |
| the API server has it | 1.3 | 35* | 37 |
| it is parsed | 1.4 | 35* | 37 |
| its transaction leaves | 1.9 | 42* | 37 |
| the store answers | 13 | 57* | 37 |
| the caller has its answer | 14 | 84* | 37 |
| relays have it: half | 12 | 70* | 37 |
| relays have it: the last | 30 | 75* | 37 |
| relays have sent it: half | 13 | 70* | 37 |
| relays have sent it: the last | 32 | 81* | 37 |
| gateways apply it: half | 21 | 78* | 37 |
| gateways apply it: the last | 62 | 204* | 37 |
| probes by a gateway: half | 65 | 234* | 37 |
| probes by a gateway: the last | 156 | 12,438* | 37 |
| **in effect** | 156 | 12,438* | 37 |
| the limit | 16 | 17* | 37 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.6 | 0.9 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 2.5 | 0.9 |
| the store: disk and round trips | 11 | 3.8 |
| sending to gateways | 45 | 16.0 |
| probes | 221 | 78.4 |

What came last: a probe by a gateway in 37.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 3.9 | 134 |
| the API server has it | 1.3 | 15 | 134 |
| it is parsed | 1.4 | 15 | 134 |
| its transaction leaves | 2.4 | 103 | 134 |
| the store answers | 14 | 120 | 134 |
| the caller has its answer | 15 | 122 | 134 |
| relays have it: half | 15 | 120 | 134 |
| relays have it: the last | 35 | 187 | 134 |
| relays have sent it: half | 23 | 130 | 134 |
| relays have sent it: the last | 47 | 257 | 134 |
| gateways apply it: half | 33 | 132 | 134 |
| gateways apply it: the last | 72 | 217 | 134 |
| each machine's first host: half | 22 | 128 | 134 |
| hosts apply it: half | 31 | 140 | 134 |
| hosts apply it: 90% | 67 | 249 | 134 |
| hosts apply it: the last | 405 | 1,532 | 134 |
| machines finish: half | 72 | 296 | 134 |
| machines finish: 90% | 113 | 316 | 134 |
| machines finish: the last | 405 | 1,532 | 134 |
| probes between VMs: half | 46 | 175 | 134 |
| probes between VMs: the last | 118 | 4,888 | 134 |
| **in effect** | 421 | 4,888 | 134 |
| the limit | 65 | 380 | 134 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.9 | 0.5 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 4.5 | 1.1 |
| the store: disk and round trips | 11 | 2.6 |
| sending to 90% of the hosts | 54 | 13.3 |
| the long tail | 334 | 82.5 |

What came last: the last host in 116, a probe between VMs in 16, a cold probe in 2.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 18 | 138 |
| the API server has it | 1.3 | 49 | 138 |
| it is parsed | 1.4 | 50 | 138 |
| its transaction leaves | 1.7 | 50 | 138 |
| the store answers | 11 | 69 | 138 |
| the caller has its answer | 13 | 76 | 138 |
| relays have it: half | 11 | 42 | 138 |
| relays have it: the last | 30 | 130 | 138 |
| relays have sent it: half | 12 | 42 | 138 |
| relays have sent it: the last | 32 | 161 | 138 |
| gateways apply it: half | 26 | 88 | 138 |
| gateways apply it: the last | 60 | 167 | 138 |
| each machine's first host: half | 16 | 67 | 138 |
| hosts apply it: half | 18 | 67 | 138 |
| hosts apply it: 90% | 41 | 139 | 138 |
| hosts apply it: the last | 109 | 671 | 138 |
| machines finish: half | 21 | 67 | 138 |
| machines finish: 90% | 49 | 150 | 138 |
| machines finish: the last | 109 | 671 | 138 |
| probes between VMs: half | 29 | 190 | 138 |
| probes between VMs: the last | 80 | 1,854 | 138 |
| **in effect** | 155 | 2,036 | 138 |
| the limit | 48 | 282 | 138 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.1 | 1.9 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.5 | 0.3 |
| the store: disk and round trips | 10 | 6.2 |
| sending to 90% of the hosts | 32 | 19.2 |
| the long tail | 120 | 72.4 |

What came last: a probe between VMs in 71, the last host in 65, a cold probe in 2.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 13 | 87 | 11,450 |
| a write: outside the server | 2.0 | 45 | 11,450 |
| a write: receive | 0.1 | 0.2 | 11,450 |
| a write: queue | 0.3 | 51 | 11,450 |
| a write: store | 9.7 | 28 | 11,450 |
| a write: answer | 0.1 | 1.0 | 11,450 |
| a read | 16 | 57 | 937 |
| a read: outside the server | 2.2 | 30 | 937 |
| a read: receive | 0.0 | 0.2 | 937 |
| a read: store | 13 | 52 | 937 |
| a read: answer | 0.1 | 0.3 | 937 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| the pause between two probes | 16 | 756 | 4,196 |
| the pause before the read that shows ACTIVE | 0.0 | 36 | 937 |
| that, and the read before it | 20 | 57 | 937 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 5.3 | 3.3 | 0.6 | 13.4 | 15.9 | 0.3 | 61.3 |
| 16 with gateways | 8.5 | 6.5 | 0.4 | 31.7 | 14.0 | 0.0 | 38.9 |
| 78 with hosts | 14.7 | 12.3 | 7.1 | 29.0 | 14.0 | 0.0 | 22.9 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.864 | 28.5 | 90 | 3.26 |
| gateway | 9.38 | 43.3 | 657 | 160 |
| host | 83.7 | 45.6 | 51.2 | 597 |
| relay | 2.21 | 40.8 | 167 | 55.1 |
| store | 1.73 | 39.1 | 86.6 | 54.6 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 9 | 91 (9) |
| boot, ended by a probe between VMs: more work: its cores were full | 8 | 89 (7), 91 (1) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 8 | 90 (6), 84 (1), 91 (1) |
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 4 | 91 (4) |
| floating_ip, ended by a probe by a gateway: waiting for others, on sound machines | 3 | |
| move, ended by a probe between VMs: more work: its cores were full | 3 | 89 (3) |
| boot, ended by a probe by a gateway: more work: its cores were full | 1 | 58 (1) |
| boot, ended by a probe by a gateway: waiting for others, on sound machines | 1 | |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 1 | 91 (1) |
| route, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 91 (1) |
| route, ended by a probe between VMs: more work: its cores were full | 1 | 91 (1) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 91 (1) |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|
| broken_connections | 1,275 | 1,275 | 991 | 132 | 152 | 938; 2,120 | 91 (720), 89 (133), 68 (77), 58 (36), 5 more |
| applied_late | 10 | 10 | 4 | 2 | 4 | 604; 2,120 | 91 (3), 58 (1) |
| wrongly_dropped | 14,851 | 13,113 | 7,897 | 2,414 | 2,802 | 938; 2,120 | 91 (4803), 89 (2146), 68 (401), 59 (178), 10 more |

- `broken_connections` while bare packets passed, from 40.754 to 43.999 s: host-2152 on machine 17, host-849 on machine 89
- `broken_connections` while bare packets passed, from 41.110 to 44.289 s: host-2152 on machine 17, host-849 on machine 89
- `broken_connections` while bare packets passed, from 46.296 to 49.383 s: host-288 on machine 20, host-2865 on machine 89
- `broken_connections` while bare packets passed, from 46.869 to 49.996 s: host-288 on machine 20, host-2865 on machine 89
- `broken_connections` while bare packets passed, from 46.973 to 50.034 s: host-288 on machine 20, host-2865 on machine 89
- `applied_late` while bare packets passed, from 41.608 to 45.608 s: host-524 on machine 18, host-1807 on machine 89
- `applied_late` while bare packets passed, from 40.063 to 44.063 s: host-1675 on machine 89, host-2838 on machine 16
- `applied_late` while bare packets passed, from 41.637 to 45.637 s: host-1807 on machine 89, host-524 on machine 18
- `applied_late` while bare packets passed, from 41.051 to 45.051 s: host-2865 on machine 89, host-3278 on machine 103
- `wrongly_dropped` while bare packets passed, from 39.950 to 49.951 s: host-657 on machine 15, host-2865 on machine 89
- `wrongly_dropped` while bare packets passed, from 48.898 to 58.898 s: host-388 on machine 15, host-1204 on machine 89
- `wrongly_dropped` while bare packets passed, from 42.229 to 53.388 s: host-3261 on machine 18, host-2865 on machine 89
- `wrongly_dropped` while bare packets passed, from 42.018 to 53.388 s: host-3261 on machine 18, host-2865 on machine 89
- `wrongly_dropped` while bare packets passed, from 46.133 to 56.133 s: host-1271 on machine 18, host-2865 on machine 89

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | stolen cores: mean; worst second | busy cores | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|
| 91: 53 hosts | 49; 767; 2,120 | 190 | 1.83; 2.76 | 1.8 | 3,146 | 55.7381% |
| 68: 54 hosts | 21; 411; 797 | 53 | 1.32; 2.78 | 2.2 | 573 | 70.9481% |
| 84: 1 gateways | 36; 278; 603 | 9 | 1.93; 2.73 | 1.2 | 0.0 | 100% |
| 105: 54 hosts | 13; 271; 540 | 41 | 1.27; 2.36 | 2.1 | 434 | 88.204% |
| 58: 53 hosts | 14; 264; 462 | 46 | 1.16; 2.54 | 2.3 | 1,212 | 80.7652% |
| 59: 53 hosts | 13; 173; 399 | 7 | 1.25; 2.43 | 2.2 | 270 | 86.9769% |
| 90: 1 gateways | 20; 161; 783 | 14 | 1.55; 2.34 | 1.4 | 0.0 | 100% |
| 54: 53 hosts | 32; 160; 288 | 9 | 1.63; 2.51 | 2.0 | 311 | 85.8636% |
| 89: 54 hosts | 28; 149; 544 | 37 | 0.70; 1.04 | 3.0 | 2,294 | 73.5518% |
| 34: 51 hosts | 17; 144; 284 | 5 | 1.41; 2.16 | 2.1 | 242 | 86.5439% |
