# Where the time goes: corvale (scale 1, seed 1108, seed=1108, traffic.connections_per_s=100000)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 100 machines; started and loaded in 20.1 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.

PASSED: none of 17 kinds of violation occurred

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,199 | 23; 214 | 19; 199 | 9.6; 89 | 2.3; 2.4 | 343 from 41 s | 32; 273 | 16; 162 | 23; 214 |
| boot | 953 | 34; 260 | 31; 254 | 13; 93 | 2.6; 2.8 | 731 from 39 s | 34; 260 | 29; 225* | 34; 260 |
| move | 2,936 | 16; 202 | 14; 173 | 6.4; 93 | 2.5; 2.2 | 339 from 41 s | 16; 291 | 14; 156 | 16; 202 |
| rule | 180 | 57; 341 | 57; 341 | 18; 77 | 3.1; 4.4 | 343 from 35 s | 91; 227* | 17; 23* | 57; 341 |
| route | 56 | 81; 477* | 81; 477* | 20; 80* | 4.1; 6.0 | 477 from 31 s | 84; 477* | 17; 17* | 81; 477* |
| floating_ip | 41 | 33; 137* | 32; 135* | 19; 67* | 1.7; 2.0 | 137 from 20 s | 21; 33* | 36; 69* | 33; 137* |
| group | 33 | 39; 185* | 39; 185* | 14; 69* | 2.7; 2.7 | 185 from 35 s | 82; 185* | - | 39; 185* |
| edit on most hosts | 139 | 87; 341 | 87; 341 | 22; 79 | 3.9; 4.3 | 477 from 31 s | 89; 227 | - | 87; 341 |
| edit on fewer hosts | 130 | 32; 135 | 31; 135 | 13; 68 | 2.4; 2.0 | 343 from 35 s | - | 17; 23* | 32; 135 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 2.7 ms, and 2.07 within the control plane),
a sync of the store's disk (0.177 ms), a packet on a relay's link (5.42 µs) and a host's wake-up (29.8 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.2 | 953 |
| the API server has it | 1.9 | 4.3 | 953 |
| it is parsed | 2.0 | 4.4 | 953 |
| its transaction leaves | 2.6 | 6.9 | 953 |
| the store answers | 11 | 21 | 953 |
| the caller has its answer | 12 | 23 | 953 |
| relays have it: half | 11 | 22 | 953 |
| relays have it: the last | 13 | 31 | 953 |
| relays have sent it: half | 11 | 26 | 953 |
| relays have sent it: the last | 14 | 36 | 953 |
| its own host applies it | 14 | 44 | 953 |
| gateways apply it: half | 14 | 30 | 953 |
| gateways apply it: the last | 19 | 39 | 953 |
| probes between VMs: half | 23 | 74 | 953 |
| probes between VMs: the last | 30 | 260 | 953 |
| probes by a gateway: half | 30 | 117 | 953 |
| probes by a gateway: the last | 30 | 117 | 953 |
| the read that shows ACTIVE leaves | 19 | 64 | 953 |
| ACTIVE is read | 26 | 70 | 953 |
| **in effect** | 34 | 260 | 953 |
| the limit | 13 | 93 | 953 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.0 | 5.8 |
| computing in the API server | 0.1 | 0.3 |
| waiting in its queue, and deciding | 0.7 | 1.9 |
| the store: disk and round trips | 8.1 | 23.1 |
| sending to its host | 4.2 | 11.9 |
| probes | 19 | 54.8 |
| waiting for ACTIVE | 0.8 | 2.2 |

What came last: a probe by a gateway in 460, a probe between VMs in 343, ACTIVE in 150.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 12 | 24 | 2,936 |
| probes between VMs: half | 7.5 | 110 | 2,936 |
| probes between VMs: the last | 12 | 191 | 2,936 |
| probes by a gateway: half | 13 | 132 | 2,936 |
| probes by a gateway: the last | 13 | 133 | 2,936 |
| **in effect** | 16 | 202 | 2,936 |
| the limit | 6.4 | 93 | 2,936 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 8.4 | 47.5 |
| the other probes | 8.3 | 46.7 |
| waiting for an API call | 1.0 | 5.7 |

What came last: a probe by a gateway in 1150, a probe between VMs in 922, an API call in 864.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 0.8* | 41 |
| the API server has it | 1.7 | 3.7* | 41 |
| it is parsed | 1.8 | 3.8* | 41 |
| its transaction leaves | 2.2 | 4.1* | 41 |
| the store answers | 10 | 17* | 41 |
| the caller has its answer | 12 | 19* | 41 |
| relays have it: half | 11 | 24* | 41 |
| relays have it: the last | 13 | 32* | 41 |
| relays have sent it: half | 11 | 25* | 41 |
| relays have sent it: the last | 13 | 32* | 41 |
| gateways apply it: half | 13 | 32* | 41 |
| gateways apply it: the last | 18 | 39* | 41 |
| probes by a gateway: half | 22 | 79* | 41 |
| probes by a gateway: the last | 33 | 137* | 41 |
| **in effect** | 33 | 137* | 41 |
| the limit | 19 | 67* | 41 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.7 | 5.4 |
| computing in the API server | 0.1 | 0.4 |
| waiting in its queue, and deciding | 0.5 | 1.4 |
| the store: disk and round trips | 8.3 | 26.1 |
| sending to gateways | 8.9 | 28.1 |
| probes | 12 | 38.7 |

What came last: a probe by a gateway in 41.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.6 | 139 |
| the API server has it | 2.0 | 5.1 | 139 |
| it is parsed | 2.1 | 5.2 | 139 |
| its transaction leaves | 2.9 | 6.5 | 139 |
| the store answers | 11 | 32 | 139 |
| the caller has its answer | 13 | 36 | 139 |
| relays have it: half | 11 | 31 | 139 |
| relays have it: the last | 14 | 44 | 139 |
| relays have sent it: half | 21 | 39 | 139 |
| relays have sent it: the last | 27 | 75 | 139 |
| gateways apply it: half | 25 | 77 | 139 |
| gateways apply it: the last | 34 | 97 | 139 |
| each machine's first host: half | 16 | 37 | 139 |
| hosts apply it: half | 24 | 43 | 139 |
| hosts apply it: 90% | 33 | 66 | 139 |
| hosts apply it: the last | 85 | 227 | 139 |
| machines finish: half | 36 | 78 | 139 |
| machines finish: 90% | 41 | 159 | 139 |
| machines finish: the last | 85 | 227 | 139 |
| probes between VMs: half | 25 | 47 | 139 |
| probes between VMs: the last | 38 | 198 | 139 |
| **in effect** | 87 | 341 | 139 |
| the limit | 22 | 79 | 139 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.2 | 2.5 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.7 | 0.8 |
| the store: disk and round trips | 8.4 | 9.6 |
| sending to 90% of the hosts | 23 | 26.5 |
| the long tail | 53 | 60.6 |

What came last: the last host in 128, a probe between VMs in 11.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 2.3 | 130 |
| the API server has it | 1.7 | 6.0 | 130 |
| it is parsed | 1.8 | 6.2 | 130 |
| its transaction leaves | 2.1 | 6.6 | 130 |
| the store answers | 9.3 | 18 | 130 |
| the caller has its answer | 11 | 20 | 130 |
| relays have it: half | 9.5 | 18 | 130 |
| relays have it: the last | 12 | 27 | 130 |
| relays have sent it: half | 10 | 19 | 130 |
| relays have sent it: the last | 13 | 27 | 130 |
| gateways apply it: half | 17 | 79 | 130 |
| gateways apply it: the last | 25 | 111 | 130 |
| each machine's first host: half | 12 | 22 | 130 |
| hosts apply it: half | 12 | 25 | 130 |
| hosts apply it: 90% | 15 | 33 | 130 |
| hosts apply it: the last | 29 | 128 | 130 |
| machines finish: half | 12 | 30 | 130 |
| machines finish: 90% | 16 | 36 | 130 |
| machines finish: the last | 29 | 128 | 130 |
| probes between VMs: half | 15 | 34 | 130 |
| probes between VMs: the last | 21 | 122 | 130 |
| **in effect** | 32 | 135 | 130 |
| the limit | 13 | 68 | 130 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.9 | 5.7 |
| computing in the API server | 0.1 | 0.3 |
| waiting in its queue, and deciding | 0.3 | 0.9 |
| the store: disk and round trips | 7.5 | 22.0 |
| sending to 90% of the hosts | 6.6 | 19.4 |
| the long tail | 18 | 51.7 |

What came last: the last host in 73, a probe between VMs in 57.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 11 | 21 | 11,451 |
| a write: outside the server | 2.7 | 7.6 | 11,451 |
| a write: receive | 0.1 | 0.3 | 11,451 |
| a write: queue | 0.3 | 1.5 | 11,451 |
| a write: store | 7.3 | 16 | 11,451 |
| a write: answer | 0.1 | 0.8 | 11,451 |
| a read | 7.4 | 15 | 954 |
| a read: outside the server | 2.9 | 7.5 | 954 |
| a read: receive | 0.1 | 0.5 | 954 |
| a read: store | 3.9 | 11 | 954 |
| a read: answer | 0.1 | 0.5 | 954 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 2.3 | 39 | 4,199 |
| the pause before the slowest probe | 2.9 | 39 | 4,199 |
| the pause before the read that shows ACTIVE | 0.0 | 0.0 | 954 |
| that, and the read before it | 5.9 | 14 | 954 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 4.9 | 2.9 | 0.5 | 14.7 | 5.2 | 0.2 | 71.5 |
| 16 with gateways | 2.7 | 2.1 | 0.1 | 18.5 | 5.8 | 0.0 | 70.7 |
| 70 with hosts | 8.1 | 4.4 | 3.3 | 15.2 | 8.2 | 0.0 | 60.8 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.938 | 33.0 | 89.2 | 19.3 |
| gateway | 6.05 | 43.8 | 269 | 23.5 |
| host | 69.6 | 35.4 | 73.4 | 66.6 |
| relay | 1.87 | 40.0 | 157 | 26.3 |
| store | 1.56 | 37.6 | 73.8 | 27.8 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 14 | 66 (8), 61 (5), 75 (1) |
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 12 | 66 (10), 61 (1), 75 (1) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 9 | 66 (5), 61 (3), 75 (1) |
| boot, ended by a probe by a gateway: a slower machine: its cores were stolen | 2 | 66 (1), 75 (1) |
| rule, ended by the last host: a slower machine: its cores were stolen | 2 | 61 (1), 66 (1) |
| route, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 66 (1) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 1 | 66 (1) |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try |
|---|---|---|---|---|---|---|---|---|---|---|
| 66: 61 hosts | 14; 160; 398 | 0 | 1; 87 | 9 of 9 | 2.4 | 3.61; 5.10 | 2.0 | 1.00 | 25 | 97.0446% |
| 75: 60 hosts | 2.8; 118; 185 | 0 | 2; 16 | 5 of 9 | 1.8 | 1.92; 5.26 | 2.0 | 1.00 | 22 | 98.0268% |
| 61: 61 hosts | 4.0; 87; 349 | 0 | 0; 33 | 7 of 9 | 2.1 | 2.63; 5.12 | 2.3 | 1.00 | 8.4 | 98.93% |
| 56: 60 hosts | 4.5; 46; 111 | 0 | 0; 0 | 0 of 9 | 1.5 | 1.87; 4.21 | 2.9 | 1.00 | 6.4 | 99.8883% |
| 8: relay-2 | 2.6; 24; 118 | 0 | 0; 0 | 0 of 9 | 1.3 | 0.67; 2.01 | 0.7 | 1.00 | 0.0 | 100% |
| 78: 1 gateways | 4.2; 19; 40 | 0 | 0; 0 | 0 of 9 | 1.5 | 1.24; 2.55 | 1.8 | 1.00 | 0.0 | 100% |
| 54: 60 hosts | 3.2; 18; 45 | 0 | 0; 0 | 0 of 9 | 1.6 | 1.90; 3.69 | 2.5 | 1.00 | 3.8 | 99.9413% |
| 74: 60 hosts | 2.6; 17; 84 | 0 | 2; 0 | 1 of 9 | 1.4 | 1.50; 3.87 | 2.7 | 1.00 | 2.8 | 99.9426% |
| 13: relay-7 | 2.3; 15; 32 | 0 | 0; 0 | 0 of 9 | 1.6 | 0.34; 0.86 | 1.1 | 1.00 | 0.0 | 100% |
| 6: relay-0 | 2.3; 15; 34 | 0 | 0; 0 | 0 of 9 | 2.6 | 0.24; 1.19 | 1.2 | 1.00 | 0.0 | 100% |
