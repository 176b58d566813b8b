# Where the time goes: corvale (scale 1, seed 2109, seed=2109)

4,000 hosts, 16 gateways, 90,000 VMs, 6,000 networks, 147 machines; started and loaded in 19.8 s, measured for 70 s.
The hold-down of a public address between tenants was shortened from 1,200 s to 1 s.
The switch was on, with a gap of at least 12 ms: 2,101,924 packets a second crossed between machines in 949,698 bundles. A packet waited 4.81 ms on average, and 0 bundles were lost.

FAILED: tenant 1652's first try 94.852% is below 95%

## Beside the limit

| p50; p99 in ms | timed | time to effect | without pauses | the limit | ratio | worst 10 s: p99 | largest tenant | small tenants | live hosts only |
|---|---|---|---|---|---|---|---|---|---|
| all | 4,201 | 48; 389 | 41; 341 | 21; 148 | 2.2; 2.6 | 702 from 37 s | 52; 485 | 42; 224 | 48; 389 |
| boot | 951 | 54; 485 | 49; 485 | 27; 169 | 2.0; 2.9 | 718 from 36 s | 53; 539 | 69; 444* | 54; 485 |
| move | 2,930 | 44; 239 | 35; 205 | 18; 130 | 2.4; 1.8 | 520 from 36 s | 45; 269 | 41; 224 | 44; 239 |
| rule | 182 | 69; 827 | 69; 827 | 28; 132 | 2.5; 6.2 | 936 from 35 s | 100; 827* | 33; 97* | 69; 827 |
| route | 61 | 90; 903* | 90; 903* | 38; 162* | 2.4; 5.6 | 903 from 36 s | 97; 903* | - | 90; 903* |
| floating_ip | 43 | 61; 330* | 57; 330* | 41; 97* | 1.5; 3.4 | 330 from 30 s | 62; 131* | 61; 68* | 61; 330* |
| group | 34 | 67; 180* | 67; 180* | 30; 136* | 2.2; 1.3 | 180 from 28 s | 73; 96* | 36; 39* | 67; 180* |
| edit on most hosts | 137 | 95; 827 | 95; 827 | 37; 162 | 2.6; 5.1 | 903 from 36 s | 97; 827 | - | 95; 827 |
| edit on fewer hosts | 140 | 47; 329 | 43; 329 | 21; 108 | 2.2; 3.0 | 936 from 35 s | - | 33; 97* | 47; 329 |

A * marks the slowest of fewer than 100, in place of a p99.
The limit is counted for each change from this run's bare round trips (typically 8.64 ms, and 2.42 within the control plane),
a sync of the store's disk (0.128 ms), a packet on a relay's link (5.98 µs) and a host's wake-up (22.1 µs).

## Phases

| boot: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.3 | 1.4 | 951 |
| the API server has it | 1.5 | 12 | 951 |
| it is parsed | 1.5 | 12 | 951 |
| its transaction leaves | 2.0 | 13 | 951 |
| the store answers | 8.6 | 33 | 951 |
| the caller has its answer | 9.9 | 42 | 951 |
| relays have it: half | 8.3 | 31 | 951 |
| relays have it: the last | 11 | 64 | 951 |
| relays have sent it: half | 8.7 | 31 | 951 |
| relays have sent it: the last | 12 | 115 | 951 |
| its own host applies it | 11 | 43 | 951 |
| gateways apply it: half | 11 | 34 | 951 |
| gateways apply it: the last | 18 | 76 | 951 |
| probes between VMs: half | 31 | 75 | 951 |
| probes between VMs: the last | 44 | 485 | 951 |
| probes by a gateway: half | 52 | 124 | 951 |
| probes by a gateway: the last | 52 | 124 | 951 |
| the read that shows ACTIVE leaves | 20 | 81 | 951 |
| ACTIVE is read | 26 | 98 | 951 |
| **in effect** | 54 | 485 | 951 |
| the limit | 27 | 169 | 951 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 1.9 | 3.4 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.5 | 0.9 |
| the store: disk and round trips | 7.5 | 13.3 |
| sending to its host | 2.8 | 4.9 |
| probes | 43 | 77.0 |
| waiting for ACTIVE | 0.1 | 0.2 |

What came last: a probe by a gateway in 633, a probe between VMs in 304, ACTIVE in 14.

| move: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the longer API call | 14 | 86 | 2,930 |
| probes between VMs: half | 26 | 102 | 2,930 |
| probes between VMs: the last | 37 | 227 | 2,930 |
| probes by a gateway: half | 38 | 156 | 2,930 |
| probes by a gateway: the last | 38 | 160 | 2,930 |
| **in effect** | 44 | 239 | 2,930 |
| the limit | 18 | 130 | 2,930 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| half of the probes | 26 | 59.0 |
| the other probes | 17 | 39.1 |
| waiting for an API call | 0.8 | 1.8 |

What came last: a probe by a gateway in 1479, a probe between VMs in 1253, an API call in 198.

| floating_ip: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 0.4* | 43 |
| the API server has it | 1.8 | 45* | 43 |
| it is parsed | 1.9 | 45* | 43 |
| its transaction leaves | 2.5 | 46* | 43 |
| the store answers | 13 | 69* | 43 |
| the caller has its answer | 15 | 115* | 43 |
| relays have it: half | 12 | 100* | 43 |
| relays have it: the last | 18 | 134* | 43 |
| relays have sent it: half | 12 | 100* | 43 |
| relays have sent it: the last | 18 | 136* | 43 |
| gateways apply it: half | 14 | 102* | 43 |
| gateways apply it: the last | 25 | 110* | 43 |
| probes by a gateway: half | 44 | 134* | 43 |
| probes by a gateway: the last | 61 | 330* | 43 |
| **in effect** | 61 | 330* | 43 |
| the limit | 41 | 97* | 43 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 3.2 | 5.4 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 0.6 | 1.0 |
| the store: disk and round trips | 11 | 18.3 |
| sending to gateways | 11 | 18.9 |
| probes | 33 | 56.2 |

What came last: a probe by a gateway in 43.

| edit on most hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 1.2 | 137 |
| the API server has it | 1.7 | 15 | 137 |
| it is parsed | 1.8 | 15 | 137 |
| its transaction leaves | 2.7 | 15 | 137 |
| the store answers | 12 | 45 | 137 |
| the caller has its answer | 13 | 59 | 137 |
| relays have it: half | 11 | 32 | 137 |
| relays have it: the last | 15 | 36 | 137 |
| relays have sent it: half | 18 | 37 | 137 |
| relays have sent it: the last | 25 | 46 | 137 |
| gateways apply it: half | 20 | 101 | 137 |
| gateways apply it: the last | 29 | 129 | 137 |
| each machine's first host: half | 14 | 36 | 137 |
| hosts apply it: half | 20 | 41 | 137 |
| hosts apply it: 90% | 28 | 49 | 137 |
| hosts apply it: the last | 89 | 658 | 137 |
| machines finish: half | 29 | 60 | 137 |
| machines finish: 90% | 33 | 62 | 137 |
| machines finish: the last | 89 | 658 | 137 |
| probes between VMs: half | 30 | 52 | 137 |
| probes between VMs: the last | 46 | 827 | 137 |
| **in effect** | 95 | 827 | 137 |
| the limit | 37 | 162 | 137 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.0 | 1.9 |
| computing in the API server | 0.1 | 0.1 |
| waiting in its queue, and deciding | 1.0 | 1.0 |
| the store: disk and round trips | 9.4 | 9.0 |
| sending to 90% of the hosts | 16 | 15.5 |
| the long tail | 76 | 72.5 |

What came last: the last host in 112, a probe between VMs in 25.

| edit on fewer hosts: ms since it was due | p50 | p99 | of |
|---|---|---|---|
| the call leaves | 0.2 | 0.9 | 140 |
| the API server has it | 1.7 | 32 | 140 |
| it is parsed | 1.8 | 32 | 140 |
| its transaction leaves | 2.0 | 32 | 140 |
| the store answers | 10 | 95 | 140 |
| the caller has its answer | 12 | 139 | 140 |
| relays have it: half | 9.7 | 57 | 140 |
| relays have it: the last | 14 | 69 | 140 |
| relays have sent it: half | 10 | 57 | 140 |
| relays have sent it: the last | 15 | 69 | 140 |
| gateways apply it: half | 17 | 112 | 140 |
| gateways apply it: the last | 28 | 169 | 140 |
| each machine's first host: half | 12 | 70 | 140 |
| hosts apply it: half | 12 | 70 | 140 |
| hosts apply it: 90% | 17 | 78 | 140 |
| hosts apply it: the last | 39 | 318 | 140 |
| machines finish: half | 13 | 70 | 140 |
| machines finish: 90% | 17 | 91 | 140 |
| machines finish: the last | 39 | 318 | 140 |
| probes between VMs: half | 23 | 89 | 140 |
| probes between VMs: the last | 36 | 241 | 140 |
| **in effect** | 47 | 329 | 140 |
| the limit | 21 | 108 | 140 |

| the fastest 90% spent | mean, ms | % |
|---|---|---|
| sending the call | 2.8 | 5.3 |
| computing in the API server | 0.1 | 0.2 |
| waiting in its queue, and deciding | 0.4 | 0.7 |
| the store: disk and round trips | 10 | 19.1 |
| sending to 90% of the hosts | 6.0 | 11.1 |
| the long tail | 34 | 63.7 |

What came last: a probe between VMs in 85, the last host in 55.

## Single requests

| in ms | p50 | p99 | of |
|---|---|---|---|
| a write | 12 | 63 | 11,454 |
| a write: outside the server | 2.7 | 30 | 11,454 |
| a write: receive | 0.1 | 0.2 | 11,454 |
| a write: queue | 0.3 | 4.2 | 11,454 |
| a write: store | 8.2 | 36 | 11,454 |
| a write: answer | 0.1 | 1.1 | 11,454 |
| a read | 5.8 | 41 | 951 |
| a read: outside the server | 2.1 | 19 | 951 |
| a read: receive | 0.0 | 0.1 | 951 |
| a read: store | 3.3 | 22 | 951 |
| a read: answer | 0.1 | 0.3 | 951 |

## What measuring adds

| at most, in ms | p50 | p99 | of |
|---|---|---|---|
| to a change's time, in all | 7.0 | 47 | 4,201 |
| the pause before the slowest probe | 7.4 | 47 | 4,201 |
| the pause before the read that shows ACTIVE | 0.0 | 0.1 | 951 |
| that, and the read before it | 5.1 | 17 | 951 |

## What the machines did

| % of the cores' time | Meshgate computes | it sends (in the kernel) | the benchmark | other programs | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| 14 with control | 4.5 | 2.9 | 4.3 | 12.0 | 9.7 | 0.2 | 66.4 |
| 16 with gateways | 2.4 | 2.6 | 5.1 | 12.8 | 9.9 | 0.0 | 67.2 |
| 117 with hosts | 5.2 | 4.0 | 8.6 | 8.3 | 12.4 | 0.0 | 61.5 |

| program | cores | % in the kernel | a wake-up runs, µs | and waits for a core |
|---|---|---|---|---|
| api | 0.707 | 36.2 | 59.1 | 0 |
| gateway | 6.35 | 51.3 | 287 | 18.6 |
| host | 85.7 | 43.8 | 46.9 | 59.7 |
| relay | 1.77 | 40.4 | 123 | 33.7 |
| store | 1.62 | 38.8 | 71.5 | 31 |

## Why the last were last

| the slowest 1% | changes | on machine (changes) |
|---|---|---|
| boot, ended by a probe between VMs: a slower machine: its cores were stolen | 22 | 67 (12), 143 (5), 20 (3), 51 (1), 1 more |
| move, ended by a probe between VMs: a slower machine: its cores were stolen | 7 | 67 (3), 91 (3), 143 (1) |
| move, ended by a probe by a gateway: a slower machine: its cores were stolen | 4 | 143 (2), 67 (1), 91 (1) |
| route, ended by a probe between VMs: a slower machine: its cores were stolen | 2 | 20 (1), 91 (1) |
| route, ended by the last host: a slower machine: its cores were stolen | 2 | 67 (1), 91 (1) |
| rule, ended by a probe between VMs: a slower machine: its cores were stolen | 2 | 91 (2) |
| rule, ended by the last host: a slower machine: its cores were stolen | 2 | 67 (1), 91 (1) |
| floating_ip, ended by a probe by a gateway: a slower machine: its cores were stolen | 1 | 143 (1) |

## Each machine, the worst first

| machine | its own bare round trip, ms: p50; p99; max | lost | over 200 ms: going out; coming in | with peers | clock error, ms | stolen cores: mean; worst second | busy cores | dealt share | guests' lag: p99 | first try | its switch: packets a second; bundles; wait, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 91: 36 hosts | 11; 304; 610 | 0 | 66; 77 | 10 of 10 | 1.4 | 2.68; 6.75 | 1.9 | 1.00 | 63 | 95.5247% | 13,870; 6,054; 7.15 |
| 67: 36 hosts | 9.6; 247; 488 | 0 | 41; 68 | 10 of 10 | 2.9 | 3.05; 6.26 | 1.9 | 1.00 | 40 | 95.5511% | 10,849; 5,658; 6.2 |
| 143: 37 hosts | 7.8; 194; 416 | 0 | 21; 49 | 10 of 10 | 1.2 | 2.33; 6.22 | 1.9 | 1.00 | 39 | 96.858% | 15,192; 6,620; 6.66 |
| 20: 24 hosts | 5.9; 158; 295 | 0 | 17; 22 | 9 of 10 | 1.2 | 1.92; 6.05 | 1.9 | 1.00 | 20 | 97.843% | 16,638; 5,526; 6.04 |
| 24: 29 hosts | 10; 128; 190 | 0 | 2; 2 | 4 of 10 | 2.1 | 2.92; 5.83 | 2.1 | 1.00 | 19 | 99.3684% | 11,602; 5,606; 5.37 |
| 51: 35 hosts | 10; 128; 246 | 0 | 13; 16 | 8 of 10 | 2.7 | 1.59; 5.64 | 2.1 | 1.00 | 23 | 98.6628% | 15,673; 6,603; 5.79 |
| 146: 37 hosts | 7.3; 84; 167 | 0 | 8; 12 | 2 of 10 | 2.9 | 2.20; 5.55 | 1.9 | 1.00 | 15 | 99.7176% | 11,132; 6,359; 4.59 |
| 79: 37 hosts | 7.4; 70; 194 | 0 | 1; 3 | 4 of 10 | 2.8 | 2.02; 5.74 | 2.1 | 1.00 | 10 | 99.4959% | 10,894; 6,105; 4.47 |
| 16: 5 hosts | 3.1; 59; 165 | 0 | 0; 0 | 0 of 10 | 2.3 | 1.48; 5.78 | 1.3 | 1.00 | 12 | 99.6592% | 17,559; 4,629; 5.74 |
| 65: 36 hosts | 4.9; 53; 139 | 0 | 0; 0 | 0 of 10 | 1.5 | 1.98; 4.71 | 2.1 | 1.00 | 10 | 99.8181% | 10,984; 6,264; 4.36 |
| 63: 1 gateways | 8.6; 46; 77 | 0 | 0; 0 | 0 of 10 | 2.9 | 1.34; 4.26 | 1.6 | 1.00 | 0.0 | 100% | 26,244; 7,472; 5.86 |
| 119: 36 hosts | 6.5; 46; 117 | 0 | 0; 0 | 0 of 10 | 1.2 | 2.01; 5.14 | 1.9 | 1.00 | 9.0 | 99.8464% | 10,542; 6,337; 4.18 |

Only the twelve worst machines are kept here.
