# Where the time goes: corvale-churn (scale 1, seed 4415, traffic.connections_per_s=25000, seed=4415)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 141 machines; started and loaded in 32.7 s, measured for 50 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

PASSED: none of 17 kinds of violation occurred

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 5,085 | 91; 475 | 82; 469 | 35; 74 | 2.6; 6.4 | 653 from 0 s | 96; 500 | 79; 118* | 91; 475 |
| boot | 4,457 | 90; 474 | 80; 467 | 35; 72 | 2.5; 6.6 | 653 from 0 s | 94; 491 | 60; 118* | 90; 474 |
| move | 196 | 29; 307 | 29; 292 | 29; 60 | 1.0; 5.1 | 324 from 0 s | 33; 324* | - | 29; 307 |
| rule | 186 | 142; 539 | 142; 539 | 36; 86 | 4.0; 6.3 | 539 from 23 s | 139; 521* | 94; 94* | 142; 539 |
| route | 17 | 152; 451* | 152; 451* | 35; 77* | 4.3; 5.9 | 451 from 0 s | 219; 451* | - | 152; 451* |
| floating_ip | 29 | 54; 662* | 52; 631* | 37; 47* | 1.5; 14.1 | 662 from 0 s | 82; 662* | - | 54; 662* |
| group | 200 | 149; 548 | 149; 548 | 35; 85 | 4.2; 6.4 | 554 from 0 s | 169; 548 | - | 149; 548 |
| edit on most hosts | 311 | 151; 548 | 151; 548 | 36; 86 | 4.2; 6.4 | 554 from 0 s | 161; 548 | - | 151; 548 |
| edit on fewer hosts | 92 | 119; 539* | 119; 539* | 35; 88* | 3.4; 6.2 | 539 from 23 s | - | 94; 94* | 119; 539* |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 2 ms, and 11.9 within the control plane),
a sync of the store's disk (0.171 ms), a packet on a relay's link (4.06 µs) and a host's wake-up (32.3 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.4 | 174 | 4,457 |
| the API server has it | 3.4 | 181 | 4,457 |
| it is parsed | 3.4 | 181 | 4,457 |
| its transaction leaves | 11 | 260 | 4,457 |
| the store answers | 25 | 371 | 4,457 |
| the caller has its answer | 29 | 377 | 4,457 |
| relays have it: half | 28 | 373 | 4,457 |
| relays have it: the last | 43 | 392 | 4,457 |
| relays have sent it: half | 38 | 380 | 4,457 |
| relays have sent it: the last | 147 | 2,443 | 4,457 |
| its own host applies it | 44 | 390 | 4,457 |
| gateways apply it: half | 35 | 381 | 4,457 |
| gateways apply it: the last | 62 | 409 | 4,457 |
| probes between VMs: half | 52 | 409 | 4,457 |
| probes between VMs: the last | 71 | 424 | 4,457 |
| probes by a gateway: half | 60 | 416 | 4,457 |
| probes by a gateway: the last | 60 | 416 | 4,457 |
| the read that shows ACTIVE leaves | 68 | 396 | 4,457 |
| ACTIVE is read | 84 | 470 | 4,457 |
| **in effect** | 90 | 474 | 4,457 |
| the limit | 35 | 72 | 4,457 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 4.0 | 4.6 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 9.0 | 10.2 |
| the store: disk and round trips | 15 | 17.0 |
| sending to its host | 17 | 19.6 |
| probes | 27 | 30.4 |
| waiting for ACTIVE | 16 | 18.1 |

What came last: ACTIVE in 3360, a probe between VMs in 965, a probe by a gateway in 132.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 28 | 292 | 196 |
| probes between VMs: half | 5.7 | 45 | 196 |
| probes between VMs: the last | 8.5 | 73 | 196 |
| probes by a gateway: half | 8.9 | 50 | 196 |
| probes by a gateway: the last | 9.0 | 50 | 196 |
| **in effect** | 29 | 307 | 196 |
| the limit | 29 | 60 | 196 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 7.0 | 16.7 |
| the other probes | 7.0 | 16.6 |
| waiting for an API call | 28 | 66.7 |

What came last: an API call in 176, a probe between VMs in 13, a probe by a gateway in 7.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 1.0* | 29 |
| the API server has it | 2.7 | 5.1* | 29 |
| it is parsed | 2.7 | 5.1* | 29 |
| its transaction leaves | 9.5 | 519* | 29 |
| the store answers | 20 | 603* | 29 |
| the caller has its answer | 22 | 605* | 29 |
| relays have it: half | 25 | 616* | 29 |
| relays have it: the last | 44 | 640* | 29 |
| relays have sent it: half | 33 | 639* | 29 |
| relays have sent it: the last | 65 | 661* | 29 |
| gateways apply it: half | 32 | 625* | 29 |
| gateways apply it: the last | 61 | 654* | 29 |
| probes by a gateway: half | 40 | 642* | 29 |
| probes by a gateway: the last | 54 | 662* | 29 |
| **in effect** | 54 | 662* | 29 |
| the limit | 37 | 47* | 29 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.6 | 2.9 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 13 | 14.3 |
| the store: disk and round trips | 40 | 46.0 |
| sending to gateways | 24 | 27.9 |
| probes | 7.8 | 8.9 |

What came last: a probe by a gateway in 29.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 3.6 | 311 |
| the API server has it | 2.3 | 9.1 | 311 |
| it is parsed | 2.3 | 9.1 | 311 |
| its transaction leaves | 9.9 | 159 | 311 |
| the store answers | 22 | 271 | 311 |
| the caller has its answer | 24 | 282 | 311 |
| relays have it: half | 26 | 286 | 311 |
| relays have it: the last | 38 | 306 | 311 |
| relays have sent it: half | 32 | 302 | 311 |
| relays have sent it: the last | 69 | 1,921 | 311 |
| gateways apply it: half | 33 | 289 | 311 |
| gateways apply it: the last | 57 | 323 | 311 |
| each machine's first host: half | 30 | 285 | 311 |
| hosts apply it: half | 60 | 324 | 311 |
| hosts apply it: 90% | 90 | 362 | 311 |
| hosts apply it: the last | 151 | 548 | 311 |
| machines finish: half | 106 | 374 | 311 |
| machines finish: 90% | 117 | 420 | 311 |
| machines finish: the last | 151 | 548 | 311 |
| probes between VMs: half | 56 | 313 | 311 |
| probes between VMs: the last | 90 | 364 | 311 |
| **in effect** | 151 | 548 | 311 |
| the limit | 36 | 86 | 311 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.5 | 1.7 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 11 | 7.0 |
| the store: disk and round trips | 22 | 14.3 |
| sending to 90% of the hosts | 63 | 41.9 |
| the long tail | 53 | 35.1 |

What came last: the last host in 307, a probe between VMs in 4.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.8* | 92 |
| the API server has it | 2.3 | 7.1* | 92 |
| it is parsed | 2.3 | 7.2* | 92 |
| its transaction leaves | 4.9 | 133* | 92 |
| the store answers | 14 | 313* | 92 |
| the caller has its answer | 17 | 316* | 92 |
| relays have it: half | 18 | 320* | 92 |
| relays have it: the last | 29 | 326* | 92 |
| relays have sent it: half | 24 | 322* | 92 |
| relays have sent it: the last | 72 | 1,018* | 92 |
| gateways apply it: half | 24 | 324* | 92 |
| gateways apply it: the last | 45 | 335* | 92 |
| each machine's first host: half | 26 | 329* | 92 |
| hosts apply it: half | 50 | 354* | 92 |
| hosts apply it: 90% | 76 | 377* | 92 |
| hosts apply it: the last | 119 | 539* | 92 |
| machines finish: half | 78 | 384* | 92 |
| machines finish: 90% | 96 | 427* | 92 |
| machines finish: the last | 119 | 539* | 92 |
| probes between VMs: half | 47 | 362* | 92 |
| probes between VMs: the last | 76 | 373* | 92 |
| **in effect** | 119 | 539* | 92 |
| the limit | 35 | 88* | 92 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.5 | 2.3 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 3.2 | 2.9 |
| the store: disk and round trips | 15 | 13.1 |
| sending to 90% of the hosts | 54 | 47.8 |
| the long tail | 38 | 33.8 |

What came last: the last host in 87, a probe between VMs in 5.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 25 | 275 | 117,642 |
| a write: outside the server | 4.5 | 19 | 117,642 |
| a write: receive | 0.0 | 0.2 | 117,642 |
| a write: queue | 6.3 | 138 | 117,642 |
| a write: store | 11 | 158 | 117,642 |
| a write: answer | 0.4 | 4.4 | 117,642 |
| a read | 13 | 130 | 4,476 |
| a read: outside the server | 4.0 | 18 | 4,476 |
| a read: receive | 0.0 | 0.2 | 4,476 |
| a read: store | 7.8 | 119 | 4,476 |
| a read: answer | 0.1 | 0.3 | 4,476 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 5.8 | 43 | 5,085 |
| the pause before the slowest probe | 2.3 | 16 | 5,085 |
| the pause before the read that shows ACTIVE | 0.0 | 0.3 | 4,476 |
| that, and the read before it | 11 | 47 | 4,476 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 11.5 | 4.8 | 1.8 | 17.5 | 9.9 | 0.6 | 54.0 |
| 16 with gateways | 1.4 | 1.8 | 0.1 | 12.6 | 5.1 | 0.0 | 79.0 |
| 111 with hosts | 4.2 | 2.9 | 2.0 | 9.2 | 4.5 | 0.0 | 77.2 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 3.91 | 22.6 | 197 | 54.7 |
| gateway | 3.79 | 56.3 | 110 | 7.83 |
| host | 61.3 | 40.7 | 119 | 21.4 |
| relay | 5.25 | 33.8 | 577 | 70.2 |
| store | 4.44 | 31.1 | 132 | 56.8 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by ACTIVE: waiting for the write, on sound machines | 43 | |
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 83 (1) |
| boot, ended by a probe between VMs: waiting for the write, on sound machines | 1 | |
| floating_ip, ended by a probe by a gateway: waiting for the write, on sound machines | 1 | |
| group, ended by the last host: waiting for others, on sound machines | 1 | |
| group, ended by the last host: waiting for others, while a relay's machine was slow | 1 | 9 (1) |
| rule, ended by the last host: waiting for others, on sound machines | 1 | |
| rule, ended by the last host: waiting for the write, on sound machines | 1 | |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|---|---|---|
| 83: 40 hosts | 2.0; 107; 180 | 0 | 1; 1 | 2 of 12 | 1.7 | 1.38; 5.38 | 1.4 | 1.00 | 15 | 99.5418% |
| 7: relay-1 | 9.2; 73; 258 | 0 | 6; 9 | 8 of 12 | 1.0 | 2.01; 2.83 | 1.3 | 1.00 | 0.0 | 100% |
| 9: relay-3 | 9.1; 70; 138 | 0 | 0; 0 | 0 of 12 | 1.1 | 0.92; 2.70 | 1.9 | 1.00 | 0.0 | 100% |
| 13: relay-7 | 18; 58; 89 | 0 | 0; 0 | 0 of 12 | 0.8 | 0.85; 1.47 | 2.2 | 1.00 | 0.0 | 100% |
| 8: relay-2 | 9.4; 44; 183 | 0 | 0; 4 | 3 of 12 | 0.9 | 0.62; 1.66 | 2.1 | 1.00 | 0.0 | 100% |
| 12: relay-6 | 5.9; 37; 149 | 0 | 0; 1 | 1 of 12 | 0.8 | 0.04; 0.15 | 2.1 | 1.00 | 0.0 | 100% |
| 6: relay-0 | 4.8; 34; 88 | 0 | 2; 0 | 1 of 12 | 1.1 | 0.08; 0.40 | 2.1 | 1.00 | 0.0 | 100% |
| 11: relay-5 | 7.8; 34; 100 | 0 | 0; 0 | 0 of 12 | 0.8 | 0.77; 1.58 | 2.0 | 1.00 | 0.0 | 100% |
| 50: 36 hosts | 2.7; 34; 81 | 0 | 0; 0 | 0 of 12 | 1.1 | 2.04; 5.20 | 1.6 | 1.00 | 7.6 | 100% |
| 10: relay-4 | 5.8; 30; 108 | 0 | 0; 0 | 0 of 12 | 1.2 | 0.10; 0.41 | 2.2 | 1.00 | 0.0 | 100% |
| 1: store-0 | 4.0; 29; 70 | 0 | 0; 0 | 0 of 12 | 1.2 | 2.17; 3.72 | 1.8 | 1.00 | 0.0 | 100% |
| 100: 39 hosts | 4.5; 29; 72 | 0 | 0; 0 | 0 of 12 | 1.9 | 1.58; 3.14 | 2.9 | 1.00 | 4.2 | 100% |

Only the twelve worst machines are kept here.
