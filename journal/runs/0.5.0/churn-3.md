# Where the time goes: corvale-churn (scale 1, seed 2106, seed=2106, traffic.connections_per_s=25000, duration_s=42)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 155 machines; started and loaded in 20.2 s, measured for 42 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

PASSED: none of 17 kinds of violation occurred

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,336 | 121; 2,536 | 117; 2,378 | 18; 72 | 6.5; 35.5 | 2,592 from 30 s | 449; 2,566 | 69; 159* | 121; 2,536 |
| boot | 3,811 | 134; 2,553 | 130; 2,385 | 18; 71 | 7.3; 35.8 | 2,592 from 30 s | 467; 2,576 | 88; 159* | 134; 2,553 |
| move | 189 | 43; 205 | 42; 205 | 15; 36 | 2.8; 5.7 | 292 from 2 s | 53; 292* | - | 43; 205 |
| rule | 151 | 117; 593 | 117; 593 | 23; 73 | 5.1; 8.1 | 593 from 24 s | 122; 593* | - | 117; 593 |
| route | 17 | 143; 355* | 143; 355* | 24; 59* | 6.1; 6.0 | 355 from 27 s | 152; 355* | - | 143; 355* |
| floating_ip | 22 | 50; 112* | 48; 107* | 22; 32* | 2.3; 3.5 | 112 from 15 s | 58; 78* | 69; 69* | 50; 112* |
| group | 146 | 113; 297 | 113; 297 | 22; 82 | 5.1; 3.6 | 297 from 19 s | 134; 297* | 25; 25* | 113; 297 |
| edit on most hosts | 239 | 121; 593 | 121; 593 | 22; 69 | 5.4; 8.6 | 593 from 24 s | 127; 593 | - | 121; 593 |
| edit on fewer hosts | 75 | 103; 247* | 101; 247* | 23; 82* | 4.4; 3.0 | 247 from 19 s | - | 25; 25* | 103; 247* |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 1.93 ms, and 4.96 within the control plane),
a sync of the store's disk (0.206 ms), a packet on a relay's link (3.92 µs) and a host's wake-up (30.2 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1,117 | 3,786 |
| the API server has it | 6.2 | 1,519 | 3,758 |
| it is parsed | 6.3 | 1,519 | 3,758 |
| its transaction leaves | 28 | 1,786 | 3,758 |
| the store answers | 55 | 1,823 | 3,758 |
| the caller has its answer | 64 | 2,272 | 3,758 |
| relays have it: half | 53 | 2,226 | 3,758 |
| relays have it: the last | 62 | 2,232 | 3,758 |
| relays have sent it: half | 55 | 2,227 | 3,758 |
| relays have sent it: the last | 77 | 2,253 | 3,758 |
| its own host applies it | 65 | 2,231 | 3,758 |
| gateways apply it: half | 57 | 2,231 | 3,758 |
| gateways apply it: the last | 78 | 2,247 | 3,758 |
| probes between VMs: half | 81 | 2,386 | 3,758 |
| probes between VMs: the last | 102 | 2,521 | 3,758 |
| probes by a gateway: half | 90 | 2,517 | 3,758 |
| probes by a gateway: the last | 90 | 2,517 | 3,758 |
| the read that shows ACTIVE leaves | 80 | 2,275 | 3,758 |
| ACTIVE is read | 126 | 2,378 | 3,758 |
| **in effect** | 134 | 2,553 | 3,811 |
| the limit | 18 | 71 | 3,811 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 20 | 13.0 |
| computing in the API server | 0.1 | 0.0 |
| waiting in its queue, and deciding | 50 | 33.2 |
| the store: disk and round trips | 20 | 13.1 |
| sending to its host | 13 | 8.5 |
| probes | 32 | 21.0 |
| waiting for ACTIVE | 17 | 11.2 |

What came last: ACTIVE in 2465, a probe between VMs in 955, a probe by a gateway in 338, a refusal in 53.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 38 | 205 | 189 |
| probes between VMs: half | 5.2 | 45 | 189 |
| probes between VMs: the last | 12 | 72 | 189 |
| probes by a gateway: half | 8.5 | 53 | 189 |
| probes by a gateway: the last | 8.5 | 53 | 189 |
| **in effect** | 43 | 205 | 189 |
| the limit | 15 | 36 | 189 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 8.7 | 20.1 |
| the other probes | 9.9 | 22.9 |
| waiting for an API call | 25 | 57.0 |

What came last: an API call in 163, a probe between VMs in 16, a probe by a gateway in 10.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.1 | 0.7* | 22 |
| the API server has it | 1.8 | 7.7* | 22 |
| it is parsed | 1.9 | 7.7* | 22 |
| its transaction leaves | 8.6 | 56* | 22 |
| the store answers | 23 | 105* | 22 |
| the caller has its answer | 26 | 114* | 22 |
| relays have it: half | 23 | 104* | 22 |
| relays have it: the last | 31 | 111* | 22 |
| relays have sent it: half | 24 | 106* | 22 |
| relays have sent it: the last | 42 | 218* | 22 |
| gateways apply it: half | 26 | 107* | 22 |
| gateways apply it: the last | 42 | 115* | 22 |
| probes by a gateway: half | 34 | 104* | 22 |
| probes by a gateway: the last | 50 | 112* | 22 |
| **in effect** | 50 | 112* | 22 |
| the limit | 22 | 32* | 22 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.6 | 5.4 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 6.5 | 13.4 |
| the store: disk and round trips | 14 | 29.7 |
| sending to gateways | 15 | 30.7 |
| probes | 10 | 20.6 |

What came last: a probe by a gateway in 22.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 29 | 239 |
| the API server has it | 2.4 | 43 | 239 |
| it is parsed | 2.4 | 43 | 239 |
| its transaction leaves | 12 | 438 | 239 |
| the store answers | 27 | 482 | 239 |
| the caller has its answer | 31 | 512 | 239 |
| relays have it: half | 27 | 466 | 239 |
| relays have it: the last | 35 | 474 | 239 |
| relays have sent it: half | 29 | 467 | 239 |
| relays have sent it: the last | 42 | 502 | 239 |
| gateways apply it: half | 32 | 473 | 239 |
| gateways apply it: the last | 46 | 504 | 239 |
| each machine's first host: half | 32 | 469 | 239 |
| hosts apply it: half | 55 | 493 | 239 |
| hosts apply it: 90% | 77 | 520 | 239 |
| hosts apply it: the last | 121 | 593 | 239 |
| machines finish: half | 81 | 525 | 239 |
| machines finish: 90% | 89 | 534 | 239 |
| machines finish: the last | 121 | 593 | 239 |
| probes between VMs: half | 52 | 501 | 239 |
| probes between VMs: the last | 82 | 538 | 239 |
| **in effect** | 121 | 593 | 239 |
| the limit | 22 | 69 | 239 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.8 | 2.4 |
| computing in the API server | 0.0 | 0.0 |
| waiting in its queue, and deciding | 8.9 | 7.4 |
| the store: disk and round trips | 17 | 14.6 |
| sending to 90% of the hosts | 49 | 40.5 |
| the long tail | 42 | 35.0 |

What came last: the last host in 233, a probe between VMs in 6.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 8.8* | 75 |
| the API server has it | 2.8 | 15* | 75 |
| it is parsed | 2.8 | 15* | 75 |
| its transaction leaves | 5.7 | 54* | 75 |
| the store answers | 18 | 94* | 75 |
| the caller has its answer | 22 | 102* | 75 |
| relays have it: half | 18 | 84* | 75 |
| relays have it: the last | 27 | 89* | 75 |
| relays have sent it: half | 21 | 89* | 75 |
| relays have sent it: the last | 34 | 134* | 75 |
| gateways apply it: half | 24 | 88* | 75 |
| gateways apply it: the last | 39 | 134* | 75 |
| each machine's first host: half | 27 | 91* | 75 |
| hosts apply it: half | 43 | 106* | 75 |
| hosts apply it: 90% | 69 | 130* | 75 |
| hosts apply it: the last | 101 | 247* | 75 |
| machines finish: half | 65 | 135* | 75 |
| machines finish: 90% | 77 | 142* | 75 |
| machines finish: the last | 101 | 247* | 75 |
| probes between VMs: half | 41 | 181* | 75 |
| probes between VMs: the last | 74 | 215* | 75 |
| **in effect** | 103 | 247* | 75 |
| the limit | 23 | 82* | 75 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.4 | 3.6 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 4.6 | 4.9 |
| the store: disk and round trips | 15 | 15.7 |
| sending to 90% of the hosts | 41 | 43.4 |
| the long tail | 31 | 32.4 |

What came last: the last host in 68, a probe between VMs in 7.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 37 | 1,248 | 101,944 |
| a write: outside the server | 5.9 | 907 | 101,944 |
| a write: receive | 0.0 | 0.4 | 101,944 |
| a write: queue | 11 | 464 | 101,944 |
| a write: store | 18 | 85 | 101,944 |
| a write: answer | 1.0 | 50 | 101,944 |
| a read | 22 | 177 | 3,760 |
| a read: outside the server | 4.6 | 54 | 3,760 |
| a read: receive | 0.0 | 0.2 | 3,760 |
| a read: store | 16 | 147 | 3,760 |
| a read: answer | 0.0 | 0.5 | 3,760 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 0.0 | 204 | 4,336 |
| the pause before the slowest probe | 2.5 | 250 | 4,283 |
| the pause before the read that shows ACTIVE | 0.0 | 0.1 | 3,760 |
| that, and the read before it | 0.0 | 35 | 3,760 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 14.3 | 5.8 | 1.9 | 22.5 | 5.1 | 0.6 | 49.7 |
| 16 with gateways | 1.2 | 1.6 | 0.1 | 10.9 | 9.4 | 0.0 | 76.7 |
| 125 with hosts | 3.8 | 2.4 | 1.6 | 7.1 | 8.7 | 0.0 | 76.4 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 3.22 | 21.7 | 161 | 139 |
| gateway | 3.66 | 57.0 | 106 | 7.32 |
| host | 62.3 | 38.9 | 121 | 41.5 |
| relay | 4.17 | 34.0 | 256 | 59.2 |
| store | 3.76 | 29.2 | 101 | 66.2 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a refusal: more work: its cores were full | 28 | 4 (28) |
| boot, ended by a refusal: waiting for the write, on sound machines | 15 | |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|---|---|---|
| 144: 35 hosts | 4.7; 111; 248 | 0 | 1; 11 | 7 of 10 | 2.4 | 3.92; 5.96 | 1.2 | 1.00 | 42 | 99.0476% |
| 77: 34 hosts | 3.1; 83; 177 | 0 | 0; 1 | 1 of 10 | 2.6 | 2.82; 5.65 | 1.4 | 1.00 | 14 | 99.7692% |
| 9: relay-3 | 3.7; 59; 100 | 0 | 2; 1 | 1 of 10 | 1.6 | 0.19; 0.52 | 1.7 | 1.00 | 0.0 | 100% |
| 37: 32 hosts | 6.2; 40; 99 | 0 | 0; 0 | 0 of 10 | 2.7 | 4.35; 5.28 | 1.2 | 1.00 | 15 | 99.926% |
| 102: 1 gateways | 1.7; 40; 126 | 0 | 0; 0 | 0 of 10 | 1.3 | 1.11; 4.36 | 1.1 | 1.00 | 0.0 | 100% |
| 92: 35 hosts | 4.8; 35; 86 | 0 | 0; 0 | 0 of 10 | 1.2 | 3.60; 5.04 | 1.3 | 1.00 | 10 | 100% |
| 130: 34 hosts | 1.4; 33; 166 | 0 | 0; 0 | 0 of 10 | 0.9 | 0.94; 4.07 | 1.1 | 1.00 | 4.7 | 99.8267% |
| 54: 34 hosts | 1.5; 33; 74 | 0 | 0; 0 | 0 of 10 | 1.3 | 0.68; 4.30 | 1.3 | 1.00 | 4.9 | 100% |
| 143: 35 hosts | 1.8; 31; 56 | 0 | 1; 0 | 1 of 10 | 2.2 | 2.17; 5.18 | 1.1 | 1.00 | 10 | 100% |
| 12: relay-6 | 4.6; 31; 100 | 0 | 0; 0 | 0 of 10 | 0.9 | 0.37; 1.23 | 1.7 | 1.00 | 0.0 | 100% |
| 8: relay-2 | 3.0; 29; 72 | 0 | 0; 0 | 0 of 10 | 1.8 | 0.17; 0.42 | 1.9 | 1.00 | 0.0 | 100% |
| 74: 34 hosts | 1.5; 27; 66 | 0 | 0; 0 | 0 of 10 | 2.1 | 1.16; 5.04 | 1.0 | 1.00 | 8.7 | 99.9692% |

Only the twelve worst machines are kept here.
