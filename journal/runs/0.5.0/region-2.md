# Where the time goes: region (scale 1, seed 1, duration_s=28, event.0.at_s=16, traffic.connections_per_s=25000)

12,000 hosts, 16 gateways, 400,000 VMs, 16,000 networks, 126 machines; started and loaded in 73.2 s, measured for 28 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 4 ms: 1,235,637 packets a second crossed between machines in 949,465 bundles. A packet waited 0.667 ms on average, and 0 bundles were lost.

FAILED: 1652269 applied_late, 248 broken_connections, 4 wrongly_allowed, 72 wrongly_dropped, first try 98.9454% is below 99%, tenant 1131's first try 82.5136% is below 95%, newly ACTIVE ports' first try 93.9772% is below 95%

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 2,885 | 419; 4,347 | 412; 3,871 | 51; 133 | 8.2; 32.7 | 4,518 from 18 s | 829; 4,380 | 69; 69* | 419; 4,347 |
| boot | 2,574 | 468; 3,885 | 450; 3,368 | 51; 133 | 9.2; 29.2 | 4,337 from 15 s | 855; 4,272 | 69; 69* | 468; 3,885 |
| move | 99 | 44; 298* | 40; 284* | 44; 82* | 1.0; 3.6 | 298 from 15 s | 83; 163* | - | 44; 298* |
| rule | 119 | 554; 5,578 | 554; 5,578 | 54; 119 | 10.2; 46.8 | 5,578 from 12 s | 493; 4,965* | - | 554; 5,578 |
| route | 10 | 994; 4,441* | 994; 4,441* | 56; 155* | 17.6; 28.6 | 4,441 from 13 s | 994; 4,441* | - | 994; 4,441* |
| floating_ip | 12 | 88; 115* | 73; 105* | 55; 60* | 1.6; 1.9 | 115 from 5 s | 76; 115* | - | 88; 115* |
| group | 71 | 488; 4,939* | 488; 4,939* | 55; 108* | 8.8; 45.8 | 4,939 from 12 s | 564; 4,455* | - | 488; 4,939* |
| edit on most hosts | 160 | 575; 5,578 | 575; 5,578 | 55; 155 | 10.4; 35.9 | 5,578 from 12 s | 564; 4,965 | - | 575; 5,578 |
| edit on fewer hosts | 40 | 429; 4,712* | 429; 4,712* | 53; 119* | 8.1; 39.6 | 4,712 from 11 s | - | - | 429; 4,712* |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 5.29 ms, and 14.8 within the control plane),
a sync of the store's disk (0.332 ms), a packet on a relay's link (0 µs) and a host's wake-up (27.8 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 859 | 2,574 |
| the API server has it | 5.4 | 1,005 | 2,574 |
| it is parsed | 5.5 | 1,005 | 2,574 |
| its transaction leaves | 78 | 1,354 | 2,574 |
| the store answers | 119 | 1,397 | 2,574 |
| the caller has its answer | 125 | 1,636 | 2,574 |
| relays have it: half | 120 | 1,620 | 2,574 |
| relays have it: the last | 164 | 1,642 | 2,574 |
| relays have sent it: half | 420 | 1,917 | 2,574 |
| relays have sent it: the last | 5,133 | 11,299 | 2,574 |
| its own host applies it | 189 | 2,299 | 2,574 |
| gateways apply it: half | 133 | 1,634 | 2,574 |
| gateways apply it: the last | 197 | 1,664 | 2,574 |
| probes between VMs: half | 217 | 2,562 | 2,574 |
| probes between VMs: the last | 457 | 3,885 | 2,574 |
| probes by a gateway: half | 249 | 2,569 | 2,574 |
| probes by a gateway: the last | 249 | 2,569 | 2,574 |
| the read that shows ACTIVE leaves | 239 | 2,387 | 2,574 |
| ACTIVE is read | 281 | 2,405 | 2,574 |
| **in effect** | 468 | 3,885 | 2,574 |
| the limit | 51 | 133 | 2,574 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 53 | 16.4 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 80 | 24.7 |
| the store: disk and round trips | 21 | 6.5 |
| sending to its host | 56 | 17.5 |
| probes | 101 | 31.4 |
| waiting for ACTIVE | 11 | 3.4 |

What came last: a probe between VMs in 1222, ACTIVE in 1069, a probe by a gateway in 283.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 33 | 158* | 99 |
| probes between VMs: half | 13 | 141* | 99 |
| probes between VMs: the last | 23 | 298* | 99 |
| probes by a gateway: half | 19 | 244* | 99 |
| probes by a gateway: the last | 19 | 244* | 99 |
| **in effect** | 44 | 298* | 99 |
| the limit | 44 | 82* | 99 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 16 | 36.2 |
| the other probes | 14 | 32.1 |
| waiting for an API call | 14 | 31.7 |

What came last: an API call in 65, a probe between VMs in 22, a probe by a gateway in 12.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 0.5* | 12 |
| the API server has it | 2.4 | 3.7* | 12 |
| it is parsed | 2.5 | 3.7* | 12 |
| its transaction leaves | 8.9 | 21* | 12 |
| the store answers | 23 | 42* | 12 |
| the caller has its answer | 26 | 46* | 12 |
| relays have it: half | 27 | 49* | 12 |
| relays have it: the last | 68 | 96* | 12 |
| relays have sent it: half | 71 | 218* | 12 |
| relays have sent it: the last | 1,736 | 11,279* | 12 |
| gateways apply it: half | 35 | 57* | 12 |
| gateways apply it: the last | 73 | 186* | 12 |
| probes by a gateway: half | 54 | 106* | 12 |
| probes by a gateway: the last | 88 | 115* | 12 |
| **in effect** | 88 | 115* | 12 |
| the limit | 55 | 60* | 12 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.2 | 3.1 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 8.2 | 11.6 |
| the store: disk and round trips | 15 | 21.0 |
| sending to gateways | 35 | 49.7 |
| probes | 10 | 14.6 |

What came last: a probe by a gateway in 12.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 1.2 | 160 |
| the API server has it | 2.4 | 19 | 160 |
| it is parsed | 2.5 | 19 | 160 |
| its transaction leaves | 15 | 405 | 160 |
| the store answers | 30 | 454 | 160 |
| the caller has its answer | 33 | 467 | 160 |
| relays have it: half | 34 | 462 | 160 |
| relays have it: the last | 65 | 484 | 160 |
| relays have sent it: half | 67 | 1,163 | 160 |
| relays have sent it: the last | 1,856 | 11,013 | 160 |
| gateways apply it: half | 40 | 468 | 160 |
| gateways apply it: the last | 73 | 539 | 160 |
| each machine's first host: half | 33 | 458 | 160 |
| hosts apply it: half | 76 | 531 | 160 |
| hosts apply it: 90% | 168 | 1,602 | 160 |
| hosts apply it: the last | 575 | 5,578 | 160 |
| machines finish: half | 370 | 4,338 | 160 |
| machines finish: 90% | 440 | 5,201 | 160 |
| machines finish: the last | 575 | 5,578 | 160 |
| probes between VMs: half | 76 | 554 | 160 |
| probes between VMs: the last | 208 | 2,995 | 160 |
| **in effect** | 575 | 5,578 | 160 |
| the limit | 55 | 155 | 160 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.6 | 0.4 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 19 | 3.0 |
| the store: disk and round trips | 16 | 2.6 |
| sending to 90% of the hosts | 127 | 20.0 |
| the long tail | 470 | 74.0 |

What came last: the last host in 160.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 0.7* | 40 |
| the API server has it | 2.0 | 6.3* | 40 |
| it is parsed | 2.1 | 6.5* | 40 |
| its transaction leaves | 5.9 | 45* | 40 |
| the store answers | 19 | 79* | 40 |
| the caller has its answer | 21 | 82* | 40 |
| relays have it: half | 22 | 84* | 40 |
| relays have it: the last | 51 | 102* | 40 |
| relays have sent it: half | 64 | 369* | 40 |
| relays have sent it: the last | 2,720 | 11,643* | 40 |
| gateways apply it: half | 29 | 88* | 40 |
| gateways apply it: the last | 58 | 161* | 40 |
| each machine's first host: half | 27 | 88* | 40 |
| hosts apply it: half | 59 | 116* | 40 |
| hosts apply it: 90% | 131 | 657* | 40 |
| hosts apply it: the last | 429 | 4,712* | 40 |
| machines finish: half | 222 | 2,133* | 40 |
| machines finish: 90% | 347 | 3,780* | 40 |
| machines finish: the last | 429 | 4,712* | 40 |
| probes between VMs: half | 66 | 398* | 40 |
| probes between VMs: the last | 187 | 836* | 40 |
| **in effect** | 429 | 4,712* | 40 |
| the limit | 53 | 119* | 40 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.2 | 0.5 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 4.2 | 0.9 |
| the store: disk and round trips | 14 | 3.0 |
| sending to 90% of the hosts | 106 | 22.4 |
| the long tail | 346 | 73.2 |

What came last: the last host in 40.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 38 | 983 | 74,706 |
| a write: outside the server | 5.9 | 605 | 74,706 |
| a write: receive | 0.1 | 0.4 | 74,706 |
| a write: queue | 15 | 445 | 74,706 |
| a write: store | 17 | 80 | 74,706 |
| a write: answer | 1.2 | 15 | 74,706 |
| a read | 18 | 83 | 2,578 |
| a read: outside the server | 4.2 | 20 | 2,578 |
| a read: receive | 0.0 | 0.3 | 2,578 |
| a read: store | 13 | 77 | 2,578 |
| a read: answer | 0.1 | 0.8 | 2,578 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 9.7 | 511 | 2,885 |
| the pause before the slowest probe | 5.0 | 522 | 2,885 |
| the pause before the read that shows ACTIVE | 0.0 | 204 | 2,578 |
| that, and the read before it | 15 | 230 | 2,578 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 30 with control | 16.5 | 6.2 | 10.2 | 26.9 | 5.2 | 1.1 | 33.9 |
| 16 with gateways | 2.6 | 1.5 | 4.3 | 11.7 | 5.5 | 0.0 | 74.3 |
| 80 with hosts | 23.6 | 6.3 | 7.7 | 12.6 | 4.1 | 0.0 | 45.8 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 6.63 | 19.3 | 321 | 132 |
| gateway | 5.2 | 36.9 | 176 | 12.5 |
| host | 190 | 21.1 | 211 | 384 |
| relay | 15.2 | 32.2 | 182 | 139 |
| store | 5.18 | 24.0 | 155 | 24 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a probe between VMs: waiting for others, on sound machines | 15 | |
| rule, ended by the last host: waiting for others, on sound machines | 8 | |
| group, ended by the last host: waiting for others, on sound machines | 3 | |
| route, ended by the last host: waiting for others, on sound machines | 2 | |

## Violations and bare packets

| violation | all | located | bare packets failed at an end | only on the way | **they passed** | of those, cores were full | at an end they took, ms: p50; max | on machine (violations) |
|---|---|---|---|---|---|---|---|---|
| wrongly_allowed | 4 | 8 | 0 | 0 | 8 | 0 | 0.0; 0.0 | |
| broken_connections | 248 | 140 | 3 | 0 | 137 | 1 | 245; 245 | 123 (2), 58 (1) |
| applied_late | 1,652,269 | 220,667 | 7,176 | 0 | 213,491 | 0 | 235; 245 | 58 (4024), 123 (3152) |
| wrongly_dropped | 72 | 0 | 0 | 0 | 0 | 0 | 0.0; 0.0 | |

- `wrongly_allowed` while bare packets passed, from 28.509 to 28.514 s: host-4964 on machine 106, host-3965 on machine 32
- `wrongly_allowed` while bare packets passed, from 28.276 to 28.286 s: host-11803 on machine 43, host-9522 on machine 109
- `wrongly_allowed` while bare packets passed, from 28.169 to 28.175 s: host-8160 on machine 71, host-8298 on machine 57
- `wrongly_allowed` while bare packets passed, from 28.175 to 28.177 s: host-8160 on machine 71, host-8298 on machine 57
- `wrongly_allowed` while bare packets passed, from 28.344 to 28.368 s: host-6958 on machine 101, host-6418 on machine 94
- `broken_connections` while bare packets passed, from 27.823 to 30.833 s: host-1627 on machine 32, a gateway, an outside server on machine 31
- `broken_connections` while bare packets passed, from 28.027 to 31.412 s: host-8074 on machine 33, host-1556 on machine 109
- `broken_connections` while bare packets passed, from 27.872 to 30.889 s: host-1081 on machine 34, a gateway, an outside server on machine 85
- `broken_connections` while bare packets passed, from 28.210 to 32.054 s: host-7310 on machine 35, host-3203 on machine 52
- `broken_connections` while bare packets passed, from 28.367 to 31.389 s: host-4991 on machine 38, a gateway, an outside server on machine 49
- `applied_late` while bare packets passed, from 27.283 to 31.283 s: host-694 on machine 69, host-9047 on machine 97
- `applied_late` while bare packets passed, from 26.864 to 30.864 s: host-9205 on machine 73, host-1513 on machine 50
- `applied_late` while bare packets passed, from 27.603 to 31.603 s: host-788 on machine 75, host-861 on machine 110
- `applied_late` while bare packets passed, from 26.903 to 30.903 s: host-6293 on machine 97, host-8312 on machine 111
- `applied_late` while bare packets passed, from 26.935 to 30.935 s: host-1712 on machine 119, host-9109 on machine 88

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 22: relay-16 | 11; 159; 239 | 0 | 4; 13 | 8 of 9 | 1.9 | 0.26; 0.50 | 2.1 | 1.00 | 0.0 | 100% | 18,563; 14,032; 0.844 |
| 19: relay-13 | 7.3; 158; 279 | 0 | 1; 29 | 9 of 9 | 1.5 | 0.24; 0.41 | 2.1 | 1.00 | 0.0 | 100% | 20,381; 15,262; 0.912 |
| 52: 153 hosts | 27; 141; 237 | 0 | 3; 14 | 8 of 9 | 1.6 | 3.72; 4.50 | 3.2 | 1.00 | 33 | 78.4639% | 7,881; 4,538; 2.37 |
| 15: relay-9 | 8.7; 129; 236 | 0 | 0; 15 | 9 of 9 | 1.9 | 0.30; 0.49 | 2.2 | 1.00 | 0.0 | 100% | 17,852; 13,270; 1.18 |
| 18: relay-12 | 6.0; 129; 237 | 0 | 2; 4 | 3 of 9 | 1.2 | 0.15; 0.40 | 2.1 | 1.00 | 0.0 | 100% | 19,442; 15,525; 0.717 |
| 17: relay-11 | 9.5; 123; 220 | 0 | 2; 3 | 4 of 9 | 1.9 | 0.28; 0.41 | 2.1 | 1.00 | 0.0 | 100% | 18,105; 13,665; 0.993 |
| 58: 155 hosts | 11; 122; 235 | 0 | 0; 9 | 8 of 9 | 2.1 | 2.28; 4.25 | 4.0 | 1.00 | 28 | 91.4572% | 7,812; 5,339; 1.33 |
| 7: relay-1 | 6.9; 120; 256 | 0 | 0; 21 | 9 of 9 | 1.9 | 0.23; 0.35 | 2.1 | 1.00 | 0.0 | 100% | 19,171; 15,160; 0.846 |
| 123: 156 hosts | 3.3; 103; 245 | 0 | 0; 5 | 2 of 9 | 2.3 | 1.08; 4.22 | 4.1 | 1.00 | 17 | 93.128% | 8,211; 5,978; 1.09 |
| 11: relay-5 | 11; 100; 163 | 0 | 3; 2 | 4 of 9 | 1.5 | 0.24; 0.39 | 2.2 | 1.00 | 0.0 | 100% | 14,002; 10,853; 0.931 |
| 28: relay-22 | 8.6; 94; 156 | 0 | 3; 0 | 1 of 9 | 0.8 | 0.27; 0.46 | 2.1 | 1.00 | 0.0 | 100% | 16,471; 12,438; 1.08 |
| 21: relay-15 | 5.7; 86; 131 | 0 | 1; 0 | 1 of 9 | 1.4 | 0.20; 0.34 | 2.1 | 1.00 | 0.0 | 100% | 19,520; 15,586; 0.598 |

Only the twelve worst machines are kept here.
